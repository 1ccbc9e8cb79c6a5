// A bulk load and a restore of the same rows, in simulated fleets with a slow network and a slow
// store. No process spends CPU time on rows, so it shows the limits of the protocols. All times are
// simulated, so the arguments determine the output: one JSON object for each phase.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "restore/backup_client.h"
#include "restore/restore.h"
#include "roles/storage/storage_options.h"
#include "simulator/scenarios/fleet_layout.h"
#include "simulator/world/simulated_object_store.h"

namespace cirrus::simulator {
namespace {

constexpr const char* kUrl = "file:///backup";
constexpr Duration kPhaseTimeout = 1h;
constexpr size_t kLoadCommitBytes = 256 * kKibibyte;
constexpr size_t kLoadCommitCount = 384;

struct Arguments {
  size_t megabyte_count = 2000;
  size_t tenant_count = 1;
  size_t value_bytes = 4000;
  uint32_t proxy_count = 16;
  size_t team_count = 24;
  int latency_milliseconds = 16;
  bool has_running_backup = false;
  bool should_trace = false;
  // One restore runs for each pair of these.
  std::vector<size_t> window_mebibytes{RestoreOptions().max_in_flight_bytes / kMebibyte};
  std::vector<size_t> shard_mebibytes{RestoreOptions().min_shard_bytes / kMebibyte};
};

ClusterOptions make_options(const Arguments& arguments) {
  ClusterOptions options =
      make_fleet_options({.storage_machine_count = arguments.team_count,
                          .nodes_per_storage_machine = 1,
                          .configuration = {.replica_count = 1,
                                            .commit_proxy_count = arguments.proxy_count,
                                            .read_version_proxy_count = 3,
                                            .resolver_count = 1,
                                            .log_group_count = 5}});
  add_real_packet_costs(options);
  options.world.network.max_latency = 1ms * arguments.latency_milliseconds;
  options.world.network.min_latency = options.world.network.max_latency / 2;
  *options.roles.log = LogOptions();
  options.roles.storage->memory_bytes = 256 * kMebibyte;
  if (arguments.should_trace) options.world.printed_severity = Severity::info;
  return options;
}

Bytes make_tenant_name(size_t index) { return fmt::format("tenant{}", index); }

Task<Status> write_rows(Transaction& transaction, size_t first_index, size_t end_index,
                        BytesView value_pool, size_t value_bytes) {
  for (size_t index = first_index; index < end_index; ++index) {
    transaction.set(encode_big_endian(index),
                    value_pool.substr(index * value_bytes % (value_pool.size() / 2), value_bytes));
  }
  co_return Status();
}

// Writes the batches in random order, so that they spread over the shards.
Task<Status> load_rows(Database& database, const Arguments& arguments) {
  Random random(1);
  const Bytes value_pool = random.draw_bytes(4 * kMebibyte);
  const size_t row_count =
      arguments.megabyte_count * 1'000'000 / arguments.tenant_count / arguments.value_bytes;
  const size_t batch_row_count = kLoadCommitBytes / arguments.value_bytes;
  std::multimap<uint64_t, std::pair<size_t, size_t>> batches;
  for (size_t tenant = 0; tenant < arguments.tenant_count; ++tenant) {
    for (size_t index = 0; index < row_count; index += batch_row_count)
      batches.emplace(random.draw_bits(), std::pair(tenant, index));
  }
  TaskGroup commits(database.get_runtime().get_scheduler());
  for (const auto& [rank, batch] : batches) {
    co_await commits.wait_until_at_most(kLoadCommitCount - 1);
    const auto body = [&, first_index = batch.second](Transaction& transaction) {
      return write_rows(transaction, first_index,
                        std::min(first_index + batch_row_count, row_count), value_pool,
                        arguments.value_bytes);
    };
    commits.spawn(discard_result(
        run_transaction(database, database.open_tenant(make_tenant_name(batch.first)), body)));
  }
  co_await commits.join();
  co_return Status();
}

void run_phase(SimulatedCluster& cluster, const Arguments& arguments, const std::string& name,
               Task<Status> task) {
  const Duration start_time = cluster.get_world().get_time();
  const Status status = cluster.run(std::move(task), kPhaseTimeout);
  CIRRUS_ASSERT(status.is_ok(), "{} failed: {}", name, status.get_error().to_string());
  const double seconds = to_seconds(cluster.get_world().get_time() - start_time);
  fmt::print(R"({{"phase":"{}","seconds":{:.1f},"megabytes_per_second":{:.0f}}})"
             "\n",
             name, seconds, static_cast<double>(arguments.megabyte_count) / seconds);
  static_cast<void>(std::fflush(stdout));
}

Task<Status> complete_snapshot(Database& database) {
  BackupClient client(database);
  const Status status = co_await client.start_backup({{kUrl}});
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return (co_await client.wait_until_current(kPhaseTimeout)).to_status();
}

void slow_down_store(SimulatedCluster& cluster, const char* url) {
  cluster.get_world().get_object_store(url)->get_faults() = {
      .min_latency = 20ms, .max_latency = 60ms, .bytes_per_second = 30e6};
}

std::map<std::string, Bytes> make_backup(const Arguments& arguments) {
  SimulatedCluster source(1, make_options(arguments));
  Database& database = source.get_database();
  source.get_world().run_for(60s);
  TenantChanges changes;
  for (size_t index = 0; index < arguments.tenant_count; ++index)
    changes.created_names.push_back(make_tenant_name(index));
  CIRRUS_ASSERT(source.run(database.change_tenants(std::move(changes))).is_ok());
  run_phase(source, arguments, "load", load_rows(database, arguments));
  source.get_world().run_for(60s);
  slow_down_store(source, kUrl);
  run_phase(source, arguments, "snapshot", complete_snapshot(database));
  return source.get_world().get_object_store(kUrl)->get_objects();
}

Task<> print_progress(const RestoreProgress& progress) {
  for (int seconds = 0;; seconds += 2, co_await sleep_for(2s))
    fmt::print("progress: {} MB after {} s\n", progress.written_bytes / 1'000'000, seconds);
}

void run_restore(const Arguments& arguments, const std::map<std::string, Bytes>& objects,
                 const RestoreOptions& options) {
  constexpr const char* kTargetUrl = "file:///target";
  SimulatedCluster target(2, make_options(arguments));
  BackupClient client(target.get_database());
  target.get_world().get_object_store(kUrl)->get_objects() = objects;
  slow_down_store(target, kUrl);
  slow_down_store(target, kTargetUrl);
  target.get_world().run_for(90s);
  if (arguments.has_running_backup) {
    CIRRUS_ASSERT(target.run(client.start_backup({{kTargetUrl}})).is_ok());
    target.get_world().run_for(10s);
  }
  RestoreProgress progress;
  if (arguments.should_trace) target.get_client().spawn(print_progress(progress));
  run_phase(
      target, arguments,
      fmt::format("restore, window {} MiB, shards {} MiB", options.max_in_flight_bytes / kMebibyte,
                  options.min_shard_bytes / kMebibyte),
      restore_tenants(target.get_database(), {.store = {{kUrl}}, .options = options}, progress));
  if (!arguments.has_running_backup) return;
  const BackupProgress backup = target.run(client.wait_until_current(30s))->progress;
  CIRRUS_ASSERT(backup.is_window_open && backup.windows.size() == 1);
}

}  // namespace
}  // namespace cirrus::simulator

int main(int argument_count, char** argument_values) {
  using namespace cirrus;
  simulator::Arguments arguments;
  CLI::App application("Measures a bulk load and a restore in a simulated fleet.");
  application.option_defaults()->always_capture_default();
  application.add_option("--megabytes", arguments.megabyte_count)->check(CLI::Range(1, 20'000));
  application.add_option("--tenants", arguments.tenant_count)->check(CLI::Range(1, 10'000));
  application.add_option("--value-bytes", arguments.value_bytes)->check(CLI::Range(1, 100'000));
  application.add_option("--proxies", arguments.proxy_count)->check(CLI::Range(1, 32));
  application.add_option("--teams", arguments.team_count)->check(CLI::Range(1, 300));
  application.add_option("--latency-ms", arguments.latency_milliseconds, "At most, one way")
      ->check(CLI::Range(1, 500));
  application.add_option("--window-mib", arguments.window_mebibytes)->check(CLI::Range(1, 4096));
  application.add_option("--shard-mib", arguments.shard_mebibytes, "A large one prevents splits");
  application.add_flag("--running-backup", arguments.has_running_backup);
  application.add_flag("--trace", arguments.should_trace);
  CLI11_PARSE(application, argument_count, argument_values);
  const std::map<std::string, Bytes> objects = simulator::make_backup(arguments);
  for (const size_t window_mebibytes : arguments.window_mebibytes) {
    for (const size_t shard_mebibytes : arguments.shard_mebibytes) {
      simulator::run_restore(arguments, objects,
                             {.max_in_flight_bytes = window_mebibytes * kMebibyte,
                              .min_shard_bytes = shard_mebibytes * kMebibyte});
    }
  }
}
