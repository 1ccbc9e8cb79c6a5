#include <dlfcn.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <thread>

#include "base/software_version.h"
#include "simulator/runner/run_summary.h"
#include "simulator/runner/slab_allocator.h"
#include "simulator/scripts/fault_script.h"
#include "simulator/world/work_counter.h"
#include "workloads/workload.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kTraceTailLineCount = 40;

constinit SlabAllocator allocator;

const std::map<std::string, Scenario> kScenarios = {
    {"random", run_random_scenario},
    {"disaster", run_disaster_scenario},
    {"lost-disks", run_lost_disks_scenario},
    {"restore", run_restore_scenario},
    {"recreation", run_recreation_scenario},
    {"uneven-disks", run_uneven_disks_scenario},
    {"availability-zones", run_availability_zone_scenario},
    {"calibration", run_calibration_scenario},
    {"calibration-slice", run_slice_calibration_scenario},
    {"calibration-peak", run_peak_calibration_scenario},
    {"calibration-saturated-160", run_many_clients_calibration_scenario},
    {"calibration-saturated-20", run_few_clients_calibration_scenario},
    {"fleet", run_fleet_scenario},
    {"fleet-large", run_large_fleet_scenario},
    {"fleet-unbatched", run_unbatched_fleet_scenario}};
const std::map<std::string, std::optional<EngineKind>> kEngines = {{"any", std::nullopt},
                                                                   {"model", EngineKind::model},
                                                                   {"rocksdb", EngineKind::rocksdb},
                                                                   {"native", EngineKind::native},
                                                                   {"mixed", EngineKind::mixed}};
const std::map<std::string, FaultLevel> kFaultLevels = {
    {"none", FaultLevel::none}, {"transient", FaultLevel::transient}, {"all", FaultLevel::all}};

struct Arguments {
  std::string program;
  uint64_t first_seed = 1;
  uint64_t last_seed = 1;
  size_t job_count = std::max(1U, std::thread::hardware_concurrency());
  std::string scenario = "random";
  std::string engine = "any";
  std::string fault_level = "all";
  std::vector<std::string> workload_names;
  std::string script_name;
  size_t max_failure_count = 20;
  uint32_t cpu_limit_seconds = 1800;
  std::optional<double> time_limit_seconds;
  bool should_trace = false;
  bool should_trace_debug = false;
  bool should_rerun = false;
  bool should_report_probes = false;

  RunRequest make_request(uint64_t seed) const {
    return {seed, kEngines.at(engine), kFaultLevels.at(fault_level), workload_names, script_name};
  }
};

// Returns an error message, or an empty string.
std::string parse_seed_range(std::string_view text, Arguments& arguments) {
  const auto parse = [](std::string_view digits, uint64_t& seed) {
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), seed);
    return error == std::errc() && end == digits.end();
  };
  const size_t separator = text.find("..");
  const bool is_valid = separator != std::string_view::npos &&
                        parse(text.substr(0, separator), arguments.first_seed) &&
                        parse(text.substr(separator + 2), arguments.last_seed) &&
                        arguments.first_seed <= arguments.last_seed;
  return is_valid ? "" : fmt::format("{} is not a range; write FIRST..LAST, such as 1..2000", text);
}

void add_options(CLI::App& application, Arguments& arguments) {
  const std::vector<std::string_view> workload_views = get_workload_names();
  const std::vector<std::string> workload_names(workload_views.begin(), workload_views.end());
  const auto set_seed = [&](uint64_t seed) { arguments.first_seed = arguments.last_seed = seed; };
  CLI::Option* seeds =
      application.add_option("--seeds", "An inclusive range of seeds, FIRST..LAST")
          ->check([&](const std::string& text) { return parse_seed_range(text, arguments); });
  application.add_option_function<uint64_t>("--seed", set_seed, "One seed")->excludes(seeds);
  application.option_defaults()->always_capture_default();
  application.add_option("--jobs", arguments.job_count, "Seeds to run in parallel")
      ->check(CLI::PositiveNumber);
  application.add_option("--scenario", arguments.scenario)->check(CLI::IsMember(kScenarios));
  application.add_option("--engine", arguments.engine)->check(CLI::IsMember(kEngines));
  application.add_option("--faults", arguments.fault_level)->check(CLI::IsMember(kFaultLevels));
  application.add_option("--workload", arguments.workload_names, "Instead of each seed's own")
      ->check(CLI::IsMember(workload_names));
  std::vector<std::string> script_names;
  for (const FaultScript& script : list_fault_scripts()) script_names.emplace_back(script.name);
  application.add_option("--script", arguments.script_name, "A fault script for every seed")
      ->check(CLI::IsMember(script_names));
  application.add_option("--max-failures", arguments.max_failure_count, "Stop after this many")
      ->check(CLI::PositiveNumber);
  application.add_option("--cpu-limit", arguments.cpu_limit_seconds, "CPU seconds for each seed")
      ->check(CLI::PositiveNumber);
  application.add_option("--time-limit", arguments.time_limit_seconds,
                         "Start no seed after this many seconds");
  application.add_flag("--trace", arguments.should_trace, "Print every event; do not fork")
      ->excludes(seeds);
  application.add_flag("--trace-debug", arguments.should_trace_debug, "--trace with debug events")
      ->excludes(seeds);
  application.add_flag("--rerun", arguments.should_rerun, "Run twice and compare trace hashes");
  application.add_flag("--probes", arguments.should_report_probes, "List the unreached probes");
}

std::string format_replay_command(const Arguments& arguments, uint64_t seed) {
  const Arguments defaults;
  std::string command = fmt::format("{} --seed {}", arguments.program, seed);
  if (arguments.scenario != defaults.scenario) command += " --scenario " + arguments.scenario;
  if (arguments.engine != defaults.engine) command += " --engine " + arguments.engine;
  if (arguments.fault_level != defaults.fault_level)
    command += " --faults " + arguments.fault_level;
  for (const std::string& name : arguments.workload_names) command += " --workload " + name;
  if (!arguments.script_name.empty()) command += " --script " + arguments.script_name;
  return command + (arguments.should_rerun ? " --rerun --trace" : " --trace");
}

std::string_view get_last_lines(std::string_view text, size_t line_count) {
  size_t offset = text.size();
  for (size_t count = 0; count <= line_count; ++count) {
    offset = offset == 0 ? std::string_view::npos : text.rfind('\n', offset - 1);
    if (offset == std::string_view::npos) return text;
  }
  return text.substr(offset + 1);
}

void print_failure(const Arguments& arguments, const SeedReport& report) {
  if (report.violations.empty()) return;
  if (arguments.first_seed == arguments.last_seed) {
    fmt::print("{}", get_last_lines(report.output, kTraceTailLineCount));
    for (const std::string& violation : report.violations) fmt::print("violation: {}\n", violation);
  } else {
    fmt::print("seed {} failed: {}\n", report.seed, report.violations.front());
  }
  fmt::print("  replay: {}\n", format_replay_command(arguments, report.seed));
  std::fflush(stdout);
}

void run_in_workers(const Arguments& arguments, RunSummary& summary) {
  WorkerPool pool{std::chrono::seconds(arguments.cpu_limit_seconds)};
  const auto collect_report = [&] {
    const SeedReport report = decode_report(pool.wait_for_exit());
    print_failure(arguments, report);
    summary.add_report(report);
  };
  const auto should_stop = [&] {
    return summary.get_failure_count() >= arguments.max_failure_count ||
           (arguments.time_limit_seconds &&
            summary.get_wall_seconds() > *arguments.time_limit_seconds);
  };
  for (uint64_t seed = arguments.first_seed; !should_stop(); ++seed) {
    RunRequest request = arguments.make_request(seed);
    if (arguments.first_seed == arguments.last_seed) request.printed_severity = Severity::info;
    pool.start_worker(seed, [&] {
      allocator.enable();
      const Scenario scenario = kScenarios.at(arguments.scenario);
      fmt::print("{}", encode_report(run_seed(scenario, request, arguments.should_rerun)));
    });
    if (seed == arguments.last_seed) break;
    if (pool.get_worker_count() >= arguments.job_count) collect_report();
  }
  while (pool.get_worker_count() > 0) collect_report();
}

void run_with_trace(const Arguments& arguments, RunSummary& summary) {
  allocator.enable();
  RunRequest request = arguments.make_request(arguments.first_seed);
  request.printed_severity = arguments.should_trace_debug ? Severity::debug : Severity::info;
  const SeedReport report =
      run_seed(kScenarios.at(arguments.scenario), request, arguments.should_rerun);
  print_failure(arguments, report);
  summary.add_report(report);
}

int run_simulator(const Arguments& arguments) {
  RunSummary summary;
  const bool should_trace = arguments.should_trace || arguments.should_trace_debug;
  should_trace ? run_with_trace(arguments, summary) : run_in_workers(arguments, summary);
  if (arguments.should_report_probes) fmt::print("{}", summary.format_probe_report());
  fmt::print("{}\n", summary.format_json());
  return summary.get_failure_count() == 0 ? 0 : 1;
}

}  // namespace
}  // namespace cirrus::simulator

using cirrus::simulator::WorkCounter;

// The linker's --wrap option defines these symbol names.
int compare_uncounted(const void* left, const void* right, size_t size) asm("__real_memcmp");
int compare_counted(const void* left, const void* right, size_t size) asm("__wrap_memcmp");
[[gnu::alias("__wrap_memcmp")]] int test_equality_counted(const void* left, const void* right,
                                                          size_t size) asm("__wrap_bcmp");

int compare_counted(const void* left, const void* right, size_t size) {
  WorkCounter::count_comparison();
  return compare_uncounted(left, right, size);
}

// AddressSanitizer must see every allocation.
#if !__has_feature(address_sanitizer)
using cirrus::simulator::allocator;
void* operator new(size_t size) {
  WorkCounter::count_allocation(size);
  return allocator.allocate(size);
}
void* operator new[](size_t size) { return operator new(size); }
void operator delete(void* pointer) noexcept { allocator.deallocate(pointer); }
void operator delete[](void* pointer) noexcept { allocator.deallocate(pointer); }
void operator delete(void* pointer, size_t /*size*/) noexcept { allocator.deallocate(pointer); }
void operator delete[](void* pointer, size_t /*size*/) noexcept { allocator.deallocate(pointer); }

// RocksDB asks for the size of blocks from operator new.
extern "C" [[gnu::visibility("default")]] size_t malloc_usable_size(void* pointer) noexcept {
  static const auto get_malloc_size =
      reinterpret_cast<size_t (*)(void*)>(dlsym(RTLD_NEXT, "malloc_usable_size"));
  return allocator.owns_block(pointer) ? allocator.get_block_size(pointer)
                                       : get_malloc_size(pointer);
}
#endif

int main(int argument_count, char** argument_values) {
  CLI::App application("Runs CirrusKV on simulated time, network and disks, with seeded faults.",
                       "cirruskv-sim");
  application.set_version_flag("--version",
                               fmt::format("cirruskv-sim {}", cirrus::get_software_version()));
  cirrus::simulator::Arguments arguments{.program = argument_values[0]};
  cirrus::simulator::add_options(application, arguments);
  CLI11_PARSE(application, argument_count, argument_values);
  return cirrus::simulator::run_simulator(arguments);
}
