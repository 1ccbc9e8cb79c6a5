#include "simulator/runner/seed_report.h"

#include <ctime>
#include <nlohmann/json.hpp>

#include "base/probe.h"

namespace cirrus::simulator {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SeedReport, seed, trace_hash, simulated_seconds, wall_seconds,
                                   cpu_seconds, violations, measurements, reached_probes)

namespace {

// Returns the line with the cause of a crash, or an empty string.
std::string find_crash_line(const std::string& output) {
  for (const char* marker : {"ssertion", "runtime error:", "SUMMARY:"}) {
    const size_t offset = output.rfind(marker);
    if (offset == std::string::npos) continue;
    const size_t begin = output.rfind('\n', offset) + 1;
    return output.substr(begin, output.find('\n', offset) - begin);
  }
  return {};
}

}  // namespace

SeedReport run_seed(Scenario scenario, const RunRequest& request, bool should_rerun) {
  const auto start_time = std::chrono::steady_clock::now();
  const std::clock_t start_cpu_time = std::clock();
  const RunResult result = scenario(request);
  SeedReport report{request.seed,
                    result.trace_hash,
                    to_seconds(result.simulated_time),
                    to_seconds(std::chrono::steady_clock::now() - start_time),
                    static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC,
                    result.violations,
                    result.measurements};
  if (should_rerun && report.violations.empty()) {
    const uint64_t second_hash = scenario(request).trace_hash;
    if (second_hash != result.trace_hash) {
      report.violations.push_back(fmt::format("determinism: trace hashes {:016x} and {:016x}",
                                              result.trace_hash, second_hash));
    }
  }
  const std::span<Probe> probes = get_probes();
  for (size_t index = 0; index < probes.size(); ++index) {
    if (probes[index].is_reached) report.reached_probes.push_back(index);
  }
  return report;
}

std::string encode_report(const SeedReport& report) {
  return nlohmann::json(report).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

SeedReport decode_report(const WorkerExit& exit) {
  SeedReport report{.seed = exit.seed};
  size_t report_offset = exit.output.size();
  if (exit.failure.empty()) {
    report_offset = exit.output.rfind('\n') + 1;
    nlohmann::json::parse(exit.output.substr(report_offset)).get_to(report);
    report.measurements["max_resident_bytes"] = static_cast<double>(exit.max_resident_bytes);
  } else {
    report.violations = {fmt::format("{}: {}", exit.failure, find_crash_line(exit.output))};
  }
  report.output = exit.output.substr(0, report_offset);
  return report;
}

}  // namespace cirrus::simulator
