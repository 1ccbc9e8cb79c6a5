#include <sched.h>

#include <fstream>
#include <random>

#include "cli/command.h"
#include "cli/connection.h"
#include "protocol/key_space.h"
#include "workloads/bench/report.h"
#include "workloads/expensive_requests/request_catalog.h"
#include "workloads/traffic/value_codec.h"

namespace cirrus::cli {
namespace {

// An absent value means the workload's default.
struct JobArguments {
  std::string workload_name;
  double rate_per_second = 0;
  std::optional<uint32_t> client_count;
  std::optional<uint32_t> process_count;
  uint32_t threads_per_process = 1;
  std::optional<std::string> dataset;
  std::optional<uint32_t> tenant_count;
  std::optional<uint64_t> key_count;
  std::optional<uint32_t> value_bytes;
  std::optional<double> zipf_exponent;
  std::optional<uint32_t> write_key_count;
  std::optional<uint32_t> scan_row_count;
  std::optional<uint32_t> conflict_range_count;
  std::optional<uint32_t> clear_key_count;
  std::optional<double> change_rate;
  std::optional<uint32_t> ttl_ms;
  std::string request_name;
  bool is_retry_immediate = false;
  bool is_redrawing_keys = false;
};

struct BenchArguments {
  ConnectionOptions connection;
  JobArguments job{.workload_name = "tenant-mix"};
  JobArguments neighbor;
  std::optional<uint64_t> seed;
  std::string library_path;
  std::string key_mode = "tenants";
  std::string server_pids_path;
  std::string history_path;
  double duration_seconds = 10;
  double warmup_seconds = 2;
  double stall_timeout_seconds = 120;
  double start_unix_seconds = 0;
  std::pair<uint32_t, uint32_t> partition{0, 1};
  bool is_load_only = false;
  bool is_loading_skipped = false;
  bool is_cache_warmup_skipped = false;
  bool is_server_cpu_skipped = false;
  bool is_timing_operations = false;
  bool is_audit_skipped = false;
  bool is_quiet = false;
  bool is_json = false;
};

// An open loop needs enough clients to keep sending while replies are slow.
uint32_t choose_client_count(const JobArguments& arguments, uint32_t default_count) {
  constexpr double kCoveredLatencySeconds = 0.04;
  return arguments.client_count.value_or(std::max(
      default_count, static_cast<uint32_t>(arguments.rate_per_second * kCoveredLatencySeconds)));
}

uint32_t choose_process_count() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return std::clamp(CPU_COUNT(&cores) / 8, 1, 4);
}

void override_traffic_options(const JobArguments& arguments, traffic::TrafficOptions& options) {
  options.dataset = arguments.dataset.value_or(options.dataset);
  options.tenant_count = arguments.tenant_count.value_or(options.tenant_count);
  options.key_count = arguments.key_count.value_or(options.key_count);
  options.value_bytes = arguments.value_bytes.value_or(options.value_bytes);
  options.zipf_exponent = arguments.zipf_exponent.value_or(options.zipf_exponent);
  options.min_write_key_count = arguments.write_key_count.value_or(options.min_write_key_count);
  options.max_write_key_count = arguments.write_key_count.value_or(options.max_write_key_count);
  options.scan_row_count = arguments.scan_row_count.value_or(options.scan_row_count);
  options.conflict_range_count =
      arguments.conflict_range_count.value_or(options.conflict_range_count);
  options.clear_key_count = arguments.clear_key_count.value_or(options.clear_key_count);
  if (arguments.ttl_ms.has_value()) options.max_time_to_live = *arguments.ttl_ms * 1ms;
  options.commits_per_writer_second =
      arguments.change_rate.value_or(options.commits_per_writer_second);
  options.request_name = arguments.request_name;
  options.is_redrawing_keys = arguments.is_redrawing_keys;
}

Result<bench::JobOptions> make_job_options(const JobArguments& arguments, uint64_t seed) {
  const Result<traffic::CatalogEntry> entry = traffic::find_catalog_entry(arguments.workload_name);
  CIRRUS_RETURN_IF_ERROR(entry);
  bench::JobOptions job{
      .workload_name = arguments.workload_name,
      .traffic = entry->options,
      .load = {.seed = seed,
               .client_count = choose_client_count(arguments, entry->client_count),
               .rate_per_second = arguments.rate_per_second,
               .is_retry_immediate = arguments.is_retry_immediate},
      .threads_per_process = arguments.threads_per_process,
      .is_timing_operations = arguments.workload_name == "latency"};
  job.traffic.seed = seed;
  override_traffic_options(arguments, job.traffic);
  job.process_count =
      arguments.process_count.value_or(std::min(choose_process_count(), job.load.client_count));
  if (job.load.client_count < job.get_worker_count()) {
    return make_error(ErrorCode::invalid_argument,
                      "{} clients are too few for {} processes with {} threads each",
                      job.load.client_count, job.process_count, job.threads_per_process);
  }
  return job;
}

Status apply_partition(const BenchArguments& arguments, bench::JobOptions& job) {
  traffic::TrafficOptions& options = job.traffic;
  const auto [index, count] = arguments.partition;
  if (index >= count) {
    return make_error(ErrorCode::invalid_argument,
                      "--partition {}/{} needs an index below the count", index, count);
  }
  options.partition_index = index;
  options.partition_count = count;
  options.is_loading_skipped =
      arguments.is_loading_skipped || (count > 1 && !arguments.is_load_only);
  if (count > 1) job.process_count = arguments.job.process_count.value_or(1);
  job.load.seed += uint64_t{index} << 32;
  const bool needs_whole_state =
      options.data_model != traffic::DataModel::table ||
      options.mix.front().kind == traffic::TransactionKind::write_sessions_blindly;
  if (needs_whole_state && (count > 1 || options.is_loading_skipped)) {
    return make_error(
        ErrorCode::invalid_argument,
        "{} supports neither --partition nor --skip-load; give each run its own --dataset",
        job.workload_name);
  }
  return {};
}

Status add_jobs(const BenchArguments& arguments, bench::BenchOptions& options) {
  const uint64_t seed = arguments.seed.value_or(std::random_device()());
  Result<bench::JobOptions> job = make_job_options(arguments.job, seed);
  CIRRUS_RETURN_IF_ERROR(job);
  CIRRUS_RETURN_IF_ERROR(apply_partition(arguments, *job));
  job->traffic.history_path = arguments.history_path;
  job->is_timing_operations |= arguments.is_timing_operations;
  options.jobs.push_back(*job);
  if (arguments.neighbor.workload_name.empty()) return {};
  Result<bench::JobOptions> neighbor = make_job_options(arguments.neighbor, seed + 1);
  CIRRUS_RETURN_IF_ERROR(neighbor);
  neighbor->traffic.dataset.insert(0, "neighbor-");
  options.jobs.push_back(*neighbor);
  return {};
}

Result<std::vector<int>> read_process_ids(const std::string& path) {
  std::ifstream file(path);
  std::vector<int> process_ids;
  for (int process_id = 0; file >> process_id;) process_ids.push_back(process_id);
  if (file.eof() && !process_ids.empty()) return process_ids;
  return make_error(ErrorCode::invalid_argument, "{} must hold one process id on each line", path);
}

Result<bench::BenchOptions> make_bench_options(const BenchArguments& arguments) {
  bench::BenchOptions options{.library_path = arguments.library_path,
                              .cluster_file_path = arguments.connection.cluster_file_path,
                              .key_mode = arguments.key_mode == "prefixes"
                                              ? bench::KeyMode::prefixes
                                              : bench::KeyMode::tenants,
                              .is_server_cpu_measured = !arguments.is_server_cpu_skipped,
                              .is_load_only = arguments.is_load_only,
                              .is_warming_caches = !arguments.is_cache_warmup_skipped,
                              .start_unix_time = from_seconds(arguments.start_unix_seconds),
                              // Many partitions share a machine, so each polls less often.
                              .poll_interval = arguments.partition.second > 1 ? 20ms : 2ms,
                              .warmup = from_seconds(arguments.warmup_seconds),
                              .duration = from_seconds(arguments.duration_seconds),
                              .stall_timeout = from_seconds(arguments.stall_timeout_seconds),
                              .is_audited = !arguments.is_audit_skipped,
                              .is_printing_progress = !arguments.is_quiet};
  CIRRUS_RETURN_IF_ERROR(add_jobs(arguments, options));
  if (!arguments.server_pids_path.empty()) {
    Result<std::vector<int>> process_ids = read_process_ids(arguments.server_pids_path);
    CIRRUS_RETURN_IF_ERROR(process_ids);
    options.server_process_ids = *std::move(process_ids);
  }
  const Result<ConnectionSettings> settings = load_connection_settings(arguments.connection);
  if (!settings.is_ok() && options.library_path.empty()) return settings.get_error();
  // FoundationDB's cluster files begin with "description:id".
  if (settings.is_ok() && (options.library_path.empty() ||
                           settings->cluster_file.cluster_id.find(':') == std::string::npos)) {
    options.cluster_file = settings->cluster_file;
    options.transport = settings->transport;
  }
  return options;
}

Status run_bench_command(const BenchArguments& arguments) {
  const Result<bench::BenchOptions> options = make_bench_options(arguments);
  CIRRUS_RETURN_IF_ERROR(options);
  const Result<bench::BenchResult> result = bench::run_bench(*options);
  CIRRUS_RETURN_IF_ERROR(result);
  if (!arguments.is_load_only) {
    fmt::print("{}", arguments.is_json ? format_report_json(*result) : format_report_text(*result));
  }
  if (result->get_violation_count() > 0) {
    return make_error(ErrorCode::check_failed, "{} checks failed", result->get_violation_count());
  }
  if (!arguments.is_load_only && result->jobs.front().statistics.get_commit_count() == 0) {
    return make_error(ErrorCode::unavailable, "no transaction committed in {} s",
                      arguments.duration_seconds);
  }
  return {};
}

std::vector<std::string> list_request_names() {
  std::vector<std::string> names;
  for (const auto& request : traffic::list_expensive_requests({})) names.emplace_back(request.name);
  return names;
}

// `prefix` is "--" for the measured workload and "--neighbor-" for its neighbor.
void add_job_options(CLI::App& group, const std::string& prefix, JobArguments& job) {
  const auto add_option = [&](const char* name, auto& value, const char* description, auto minimum,
                              auto maximum) {
    group.add_option(prefix + name, value, description)
        ->check(CLI::Range(minimum, maximum).description(""));
  };
  add_option("rate", job.rate_per_second, "Open loop: transactions per second", 1e-3, 2.5e7);
  add_option("clients", job.client_count, "Concurrent transactions in all", 1, 1'000'000);
  add_option("processes", job.process_count, "Client processes", 1, 1024);
  add_option("threads", job.threads_per_process, "Event loops in each process", 1, 256);
  add_option("tenants", job.tenant_count, "Tenants", 1, 1'000'000);
  add_option("keys", job.key_count, "Keys in all tenants", 1LL, 4'000'000'000LL);
  add_option("value-bytes", job.value_bytes, "One size for all values",
             traffic::ValueCodec::kMinValueBytes, kMaxValueBytes);
  add_option("zipf", job.zipf_exponent, "Skew of tenants and reads; 0 is uniform", 0.0, 0.999);
  add_option("keys-per-write", job.write_key_count, "Keys that a write changes", 1, 100'000);
  add_option("scan-rows", job.scan_row_count, "Rows that a scan reads", 1, 1'000'000);
  add_option("conflict-ranges", job.conflict_range_count, "Explicit ranges in a rewrite", 0,
             200'000);
  add_option("clear-keys", job.clear_key_count, "Sequential keys in one clear", 0, 1'000'000'000);
  add_option("ttl-ms", job.ttl_ms, "The longest time to live in expiry; 0 means none", 0U,
             UINT32_MAX);
  add_option("change-rate", job.change_rate, "Commits per second of change-feed's writer", 1.0,
             1e6);
  group.add_option(prefix + "dataset", job.dataset, "The prefix of the tenant names");
  group.add_option(prefix + "request", job.request_name, "The only request of expensive-requests")
      ->check(CLI::IsMember(list_request_names()).description(""));
  group.add_flag(prefix + "retry-immediately", job.is_retry_immediate,
                 "Restart after a conflict without on_error");
  group.add_flag(prefix + "redraw-keys", job.is_redrawing_keys, "Rewrite other keys on each retry");
}

void add_fleet_options(CLI::App& group, BenchArguments& arguments) {
  group
      .add_option(
          "--partition", arguments.partition,
          "This is run I of N that share one dataset; implies --skip-load unless --load-only")
      ->delimiter('/')
      ->type_name("I/N");
  CLI::Option* load_only =
      group.add_flag("--load-only", arguments.is_load_only, "Load the data and exit");
  group
      .add_flag("--skip-load", arguments.is_loading_skipped,
                "Assume that the data is loaded; audit only the written keys")
      ->excludes(load_only);
  group
      .add_option("--start-at", arguments.start_unix_seconds,
                  "The Unix time at which the warm-up begins")
      ->check(CLI::Range(0.0, 9e9).description(""));
  group.add_flag("--no-cache-warmup", arguments.is_cache_warmup_skipped,
                 "Do not read from every tenant first");
  group.add_flag("--no-server-cpu", arguments.is_server_cpu_skipped,
                 "Do not ask the servers for their CPU time");
}

std::string describe_workloads() {
  std::string text = "Workloads:";
  for (const traffic::CatalogEntry& entry : traffic::get_catalog()) {
    text += fmt::format("\n  {:<20}{}", entry.name, entry.description);
  }
  return text;
}

}  // namespace

void add_bench_command(CommandSet& commands) {
  auto arguments = std::make_shared<BenchArguments>();
  CLI::App& command = commands.add("bench", "Run a checked workload and measure it",
                                   [arguments] { return run_bench_command(*arguments); });
  command.footer(describe_workloads());
  add_connection_options(command, arguments->connection);
  const auto add_seconds = [&](const char* name, double& seconds, const char* description) {
    command.add_option(name, seconds, description)
        ->check(CLI::Range(0.0, 1e7).description(""))
        ->capture_default_str();
  };
  command.add_option("--workload", arguments->job.workload_name, "The measured workload")
      ->capture_default_str();
  command.add_option("--neighbor", arguments->neighbor.workload_name,
                     "A second workload, in other tenants and processes");
  command.add_option("--seed", arguments->seed, "Seed of the data and traffic; default: random");
  add_seconds("--duration", arguments->duration_seconds, "Measured seconds");
  add_seconds("--warmup", arguments->warmup_seconds, "Seconds of load before the measurement");
  add_seconds("--stall-timeout", arguments->stall_timeout_seconds,
              "Seconds without progress after which loading or auditing fails");
  CLI::Option* library = command.add_option("--library", arguments->library_path,
                                            "A libfdb_c.so to use instead of the native client");
  command.add_option("--key-mode", arguments->key_mode, "How the library separates tenants")
      ->check(CLI::IsMember({"tenants", "prefixes"}))
      ->needs(library);
  command.add_option("--server-pids", arguments->server_pids_path,
                     "A file with the ids of the server processes, for their CPU time");
  command.add_option("--history", arguments->history_path, "Where list-append writes its history");
  command.add_flag("--time-operations", arguments->is_timing_operations,
                   "Also time each read version, read and commit");
  command.add_flag("--no-audit", arguments->is_audit_skipped, "Skip the final audit");
  command.add_flag("--quiet", arguments->is_quiet, "Print no progress");
  command.add_flag("--json", arguments->is_json, "Print the report as one line of JSON");
  add_fleet_options(*command.add_option_group("Several machines"), *arguments);
  add_job_options(*command.add_option_group("Workload"), "--", arguments->job);
  add_job_options(*command.add_option_group("Neighbor"), "--neighbor-", arguments->neighbor);
}

}  // namespace cirrus::cli
