// A restore uses many teams and many commits at once, and yields to queues and to the backup.

#include "restore/backup_backlog.h"
#include "restore/staging_splits.h"
#include "restore/write_window.h"
#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

using restore::BackupBacklog;
using restore::WriteWindow;

// Keeps the window full for many commits. Each waits behind the others in flight, of which the
// cluster commits `bytes_per_second`. It refuses those beyond `max_queued_bytes` once.
void run_commits(WriteWindow& window, double bytes_per_second, double max_queued_bytes = 1e9) {
  constexpr size_t kCommitBytes = 256 * kKibibyte;
  size_t running_count = 0;
  for (int index = 0; index < 5000; ++index, --running_count) {
    for (; window.has_room(); ++running_count) window.record_start(kCommitBytes);
    const auto queued_bytes = static_cast<double>(running_count * kCommitBytes);
    const Duration latency =
        std::max<Duration>(100ms, from_seconds(queued_bytes / bytes_per_second));
    window.record_commit(kCommitBytes, latency, queued_bytes > max_queued_bytes);
    window.record_end(kCommitBytes);
  }
  for (; running_count > 0; --running_count) window.record_end(kCommitBytes);
}

TEST(RestoreWindow, ItFollowsTheCapacityOfTheClusterWithinItsBounds) {
  WriteWindow window(128 * kMebibyte);
  EXPECT_EQ(window.get_limit_bytes(), 8 * kMebibyte);
  run_commits(window, 1e9);
  EXPECT_EQ(window.get_limit_bytes(), 128 * kMebibyte);
  run_commits(window, 100e6);
  EXPECT_NEAR(static_cast<double>(window.get_limit_bytes()), 70e6, 2e6);
  run_commits(window, 100e6, 30e6);
  EXPECT_NEAR(static_cast<double>(window.get_limit_bytes()), 28e6, 4e6);
  run_commits(window, 1e6);
  EXPECT_EQ(window.get_limit_bytes(), 8 * kMebibyte);
}

TEST(RestoreWindow, ItBoundsTheCountOfSmallCommits) {
  WriteWindow window(128 * kMebibyte);
  size_t commit_count = 0;
  for (; window.has_room(); ++commit_count) window.record_start(1);
  EXPECT_EQ(commit_count, 256);
}

// The restore writes 100 bytes in each second, and the cluster's version is that second.
bool is_excessive_at(BackupBacklog& backlog, int second, Version copied_version) {
  backlog.record_status({.configuration = BackupConfiguration(),
                         .progress = {.copied_version = copied_version},
                         .committed_version = second},
                        100ULL * second, Instant() + 1s * second);
  return backlog.is_excessive();
}

TEST(RestoreBacklog, ItDelaysARestoreOnlyForALaggingBackupAndForAMinute) {
  BackupBacklog backlog(150);
  for (int second = 1; second <= 10; ++second)
    EXPECT_FALSE(is_excessive_at(backlog, second, second - 3));
  for (int second = 11; second <= 200; ++second)
    EXPECT_EQ(is_excessive_at(backlog, second, 7), second > 11 && second <= 68) << second;
  EXPECT_FALSE(is_excessive_at(backlog, 201, 200));
  EXPECT_TRUE(is_excessive_at(backlog, 205, 200));
  backlog.record_status({}, 30'000, Instant() + 206s);
  EXPECT_FALSE(backlog.is_excessive());
}

TEST(RestoreSplits, ALargeTenantGetsEvenShardsFromABoundedHistogram) {
  constexpr uint64_t kObjectCount = 96'000;
  const std::vector<TenantId> tenants{make_tenant_id(100), make_tenant_id(101)};
  backup::PageSizes sizes;
  const auto add_object = [&](TenantId tenant, uint64_t index) {
    sizes.add_object(
        {{.size = 8 * kMebibyte},
         make_absolute_range(tenant, encode_big_endian(index), encode_big_endian(index + 1))});
  };
  // The objects of 96 tasks alternate.
  for (uint64_t count = 0; count < kObjectCount; ++count)
    add_object(tenants[0], count % 96 * 1000 + count / 96);
  add_object(tenants[1], 0);
  EXPECT_LT(sizes.get_bucket_count(), 13'000);

  const std::vector<StagingSplit> splits = restore::plan_splits(sizes, tenants, 16 * kMebibyte);
  ASSERT_EQ(splits.size(), 1);
  ASSERT_EQ(splits[0].keys.size(), 63);
  for (uint64_t previous_index = 0; const Bytes& key : splits[0].keys) {
    const uint64_t index = decode_big_endian(key);
    EXPECT_NEAR(index - std::exchange(previous_index, index), kObjectCount / 64.0, 50);
  }
}

class RestorePacing : public BackupFixture {
 protected:
  void SetUp() override {
    options = make_cluster_options(12);
    options.roles.backup->object_bytes = 16 * kKibibyte;
    options.roles.backup->page_bytes = 4 * kKibibyte;
    start_cluster();
    tenant->request_stop();
    for (int index = 0; index < 200; ++index) {
      const Bytes value = cluster->get_world().get_random().draw_bytes(2000);
      ASSERT_TRUE(cluster->set_value(fmt::format("{:03}", index), value).is_ok());
    }
    run_for(60s);
    start_backup();
  }

  Future<Status> start_restore(RestoreOptions restore_options) {
    process = &cluster->get_world().add_process("restorer");
    Future<Status> result = cluster->get_world().start(
        *process, restore_tenants(cluster->open_database(*process),
                                  {store, "default", "copy", {}, restore_options}, progress));
    EXPECT_TRUE(cluster->get_world().run_until([&] { return progress.written_bytes > 0; }));
    return result;
  }

  void expect_success(const Future<Status>& result) {
    ASSERT_TRUE(cluster->get_world().run_until([&] { return result.is_ready(); }));
    ASSERT_EQ(describe(result.get_value()), "ok");
    for (int index = 0; index < 200; ++index) {
      const Bytes key = fmt::format("{:03}", index);
      EXPECT_EQ(*cluster->run(read_key(get_database(), "copy", key)), *cluster->get_value(key));
    }
  }

  Process* process = nullptr;
};

TEST_F(RestorePacing, TheEmptyShardsOfALargeTenantSpreadOverAllTeams) {
  const Future<Status> result =
      start_restore({.transaction_bytes = 256, .max_in_flight_bytes = 1, .min_shard_bytes = 1});
  process->pause();
  run_for(40s);
  const Metadata metadata = get_metadata();
  const KeyRange range =
      get_tenant_range(metadata.get_tenant_names().lower_bound(kStagingNamePrefix)->second);
  std::map<TeamId, size_t> shard_counts;
  for (const auto shard : metadata.get_shards().find_intersecting(range.begin, range.end))
    ++shard_counts[shard.value.owner];
  ASSERT_GT(metadata.get_teams().size(), 2);
  EXPECT_EQ(shard_counts.size(), metadata.get_teams().size());
  for (const auto& [team, shard_count] : shard_counts) EXPECT_GT(shard_count, 3);
  process->resume();
  expect_success(result);
}

TEST_F(RestorePacing, ItWaitsForALaggingBackup) {
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).stop_backup())), "ok");
  const backup::StoreAccess source = std::exchange(store, {{"file:///other"}});
  start_backup();
  ObjectStoreFaults& faults =
      cluster->get_world().get_object_store(store.location.url)->get_faults();
  store = source;
  faults.is_unresponsive = true;
  // The restore then takes 20 s.
  Process& proxy = cluster->find_role(RoleKind::commit_proxy);
  const Future<Status> result = start_restore(
      {.transaction_bytes = 256, .max_in_flight_bytes = 1, .backup_backlog_bytes = 1000});
  cluster->get_world().get_network().delay_traffic(*process, proxy, 100ms);
  run_for(5s);
  const uint64_t written_bytes = progress.written_bytes;
  run_for(30s);
  EXPECT_EQ(progress.written_bytes, written_bytes);
  ASSERT_FALSE(result.is_ready());
  faults = {};
  run_for(15s);
  EXPECT_GT(progress.written_bytes, written_bytes);
  expect_success(result);
  EXPECT_EQ(get_status().progress.windows.size(), 1);
}

}  // namespace
}  // namespace cirrus::simulator
