// The backup and its tools keep up with a store whose connections are slow.

#include "backup/verification.h"
#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

// The sizes and the store's rates are a 64th of those in production.
class BackupThroughput : public BackupFixture {
 protected:
  static constexpr size_t kScale = 64;
  static constexpr size_t kValueBytes = 16'000;

  BackupThroughput() {
    options.roles.backup->object_bytes /= kScale;
    options.roles.backup->page_bytes /= kScale;
    options.roles.log->cache_bytes /= kScale;
    options.roles.log->max_batch_bytes /= kScale;
    options.roles.log->extent_bytes /= kScale;
  }

  void set_store_speed(double bytes_per_second) {
    get_store().get_faults() = {
        .min_latency = 100ms, .max_latency = 100ms, .bytes_per_second = bytes_per_second / kScale};
  }

  // Each value stands for 1 MB, and cannot be compressed.
  void write_values(int count, size_t key_count = 20) {
    Transaction transaction(get_database());
    for (int index = 0; index < count; ++index) {
      Bytes value;
      while (value.size() < kValueBytes) append_big_endian(value, random.draw_bits());
      transaction.set(fmt::format("filler/{}", value_count++ % key_count), value);
    }
    ASSERT_EQ(describe(cluster->run(transaction.commit())), "ok");
  }

  // Writes 100 MB/s, and returns the highest lag.
  Duration run_load(Duration duration) {
    World& world = cluster->get_world();
    const auto end_time = world.get_time() + duration;
    Duration max_lag{};
    for (auto time = world.get_time() + 50ms; time < end_time; time += 50ms) {
      write_values(5);
      max_lag = std::max(max_lag, get_status().progress.lag.value());
      run_for(std::max<Duration>(time - world.get_time(), 0s));
    }
    return max_lag;
  }

  Random random{1};
  size_t value_count = 0;
};

TEST_F(BackupThroughput, TheLagStaysLowAtThreeTimesTheRateOfAConnectionAndReturnsAfterAStall) {
  start_cluster();
  start_backup();
  set_store_speed(30e6);
  EXPECT_LT(run_load(15s), 5s);
  get_store().get_faults().is_unresponsive = true;
  run_load(30s);
  set_store_speed(30e6);
  run_load(55s);
  EXPECT_LT(run_load(5s), 5s);
  get_store().get_faults() = {};
  check_window(wait_for_current_window(), 3);
  EXPECT_EQ(get_status().progress.windows.size(), 1);
}

TEST_F(BackupThroughput, ABurstThatNeedsMinutesIsUploadedOnce) {
  start_cluster();
  start_backup();
  tenant->request_stop();
  set_store_speed(0.5e6);
  for (int count = 0; count < 100; ++count) write_values(5);
  run_for(60s);
  wait_for_current_window();
  EXPECT_LT(get_store().count_stored_bytes(), value_count * kValueBytes * 5 / 4);
}

TEST_F(BackupThroughput, ABurstUsesASlowSharedLinkOnlyOnce) {
  options.machines.insert(options.machines.end(), 4, {kStatelessOnly});
  start_cluster();
  start_backup();
  tenant->request_stop();
  // The link needs 400 s for the burst.
  get_store().get_faults().link_bytes_per_second = 0.5e6 / kScale;
  for (int count = 0; count < 200; ++count, run_for(50ms)) write_values(1);
  run_for(360s);
  wait_for_current_window();
  EXPECT_LT(get_store().count_stored_bytes(), value_count * kValueBytes * 5 / 4);
}

TEST_F(BackupThroughput, AnyNodeThatLosesTheStoreButTheManagersCausesNoStall) {
  options.machines.insert(options.machines.end(), 3, {kStatelessOnly});
  start_cluster();
  start_backup();
  const Process& manager = cluster->find_role(RoleKind::backup);
  for (Process* node : cluster->get_nodes()) {
    if (node == &manager) continue;
    get_store().get_faults().cut_off_client = &node->get_runtime().get_scheduler();
    for (int count = 0; count < 16; ++count, run_for(500ms))
      ASSERT_LT(get_status().progress.lag.value(), 6s) << node->get_name();
  }
  get_store().get_faults() = {};
  check_window(wait_for_current_window(), 3);
}

TEST_F(BackupThroughput, VerificationAndRetentionOverlapTheirRequests) {
  options.roles.backup->retention_interval = 1s;
  start_cluster();
  start_backup();
  for (int count = 0; count < 400; ++count) write_values(5);
  wait_for_current_window();
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).stop_backup())), "ok");
  set_store_speed(30e6);
  World& world = cluster->get_world();
  const backup::Repository repository =
      *cluster->run(backup::Repository::open_existing(get_database().get_runtime(), store));
  backup::VerificationReport report;
  const auto start_time = world.get_time();
  ASSERT_EQ(describe(cluster->run(verify_backup(repository, report, [](const Error&) {}))), "ok");
  // 40 TB in a day.
  EXPECT_GT(static_cast<double>(report.byte_count * kScale),
            463e6 * to_seconds(world.get_time() - start_time));

  // A pass of 40 TB and the mutations of a day are about 7 million objects, or 81 a second.
  const std::map<std::string, Bytes>& objects = get_store().get_objects();
  const size_t object_count = objects.size();
  start_backup(1s);
  while (objects.size() >= object_count) run_for(100ms);
  run_for(1ms * (1000 * object_count / 81));
  EXPECT_LT(objects.size(), object_count / 4);
}

TEST_F(BackupThroughput, APassOfOneTeamWithSeveralShardsRunsSeveralTasks) {
  options.machines.insert(options.machines.end(), 4, {kStatelessOnly});
  options.roles.distributor->max_split_bytes = 500'000;
  start_cluster();
  for (int count = 0; count < 100; ++count) write_values(5, 500);
  run_for(20s);
  set_store_speed(30e6);
  start_backup();
  get_store().get_faults() = {};
  size_t max_range_count = 0;
  for (const backup::Manifest& manifest : read_manifests()) {
    const backup::RunningPass pass = manifest.state.running_pass.value_or(backup::RunningPass());
    max_range_count = std::max(max_range_count, pass.remaining_ranges.size());
  }
  EXPECT_GT(max_range_count, 2);
  check_window(wait_for_current_window(), 1);
}

}  // namespace
}  // namespace cirrus::simulator
