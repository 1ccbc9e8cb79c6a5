#include <cstdio>

#include "cli/command.h"
#include "cli/connection.h"
#include "cluster/status/replica_verifier.h"

namespace cirrus::cli {
namespace {

constexpr Duration kProgressInterval = 5s;

struct VerifyCommandOptions {
  ConnectionOptions connection;
  uint32_t concurrent_shard_count = VerifyOptions().concurrent_shard_count;
  double timeout_seconds = to_seconds(VerifyOptions().range_timeout);
};

Task<Status> verify_cluster(ClusterSession& session, const VerifyCommandOptions& options) {
  Instant last_print_time = session.runtime.get_time();
  const auto print_progress = [&](const VerifyReport& report) {
    if (session.runtime.get_time() - last_print_time < kProgressInterval) return;
    last_print_time = session.runtime.get_time();
    fmt::print(stderr, "{} bytes of files, {} shards and {} rows so far\n", report.file_bytes,
               report.shard_count, report.row_count);
  };
  const VerifyOptions verify_options{.concurrent_shard_count = options.concurrent_shard_count,
                                     .range_timeout = from_seconds(options.timeout_seconds),
                                     .on_progress = print_progress};
  const Result<VerifyReport> report =
      co_await verify_replicas(session.transport, session.settings.cluster_file, verify_options);
  CIRRUS_CO_RETURN_IF_ERROR(report);
  for (const std::string& text : report->damaged_replicas) fmt::print("DAMAGED {}\n", text);
  for (const std::string& text : report->mismatches) fmt::print("MISMATCH {}\n", text);
  for (const std::string& text : report->unverified_ranges) fmt::print("UNVERIFIED {}\n", text);
  if (!report->is_clean()) {
    co_return make_error(ErrorCode::check_failed,
                         "{} replicas are damaged, {} ranges differ and {} could not be compared",
                         report->damaged_replicas.size(), report->mismatches.size(),
                         report->unverified_ranges.size());
  }
  fmt::print("All replicas agree: {} shards, {} rows.\n", report->shard_count, report->row_count);
  co_return Status();
}

}  // namespace

void add_verify_command(CommandSet& commands) {
  auto options = std::make_shared<VerifyCommandOptions>();
  CLI::App& command =
      commands.add("verify", "Check all replicas on disk and compare them, online", [options] {
        return run_with_cluster(options->connection, [&](ClusterSession& session) {
          return verify_cluster(session, *options);
        });
      });
  add_connection_options(command, options->connection);
  command.add_option("--concurrency", options->concurrent_shard_count, "Shards to compare at once")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  command
      .add_option("--timeout", options->timeout_seconds, "Seconds to retry an unreachable replica")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str();
}

}  // namespace cirrus::cli
