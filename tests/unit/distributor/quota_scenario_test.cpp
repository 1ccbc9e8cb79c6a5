#include <numeric>

#include "cluster/status/cluster_status.h"
#include "roles/distributor/distributor.h"
#include "runtime/disk_space.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kValueBytes = 50'000;

struct Progress {
  uint64_t byte_count = 0;
  uint64_t refusal_count = 0;
  Status last_status;
};

// Writes `key_count` keys in rotation, one in each `interval`, and continues after a refusal.
Task<> write_rows(Database& database, Bytes tenant, Duration interval, uint64_t key_count,
                  Progress& progress) {
  Runtime& runtime = database.get_runtime();
  while (true) {
    const Instant next_time = runtime.get_time() + interval;
    const Bytes key = encode_big_endian(progress.byte_count / kValueBytes % key_count);
    progress.last_status = co_await write_key(database, tenant, key, Bytes(kValueBytes, 'v'));
    if (progress.last_status.is_ok()) {
      progress.byte_count += kValueBytes;
    } else {
      ++progress.refusal_count;
      co_await sleep_for(200ms);
    }
    co_await sleep_for(std::max(next_time - runtime.get_time(), Duration()));
  }
}

Task<> read_row(Database& database, Bytes tenant, Progress& progress) {
  while (true) {
    const Result<std::optional<Bytes>> value = co_await read_key(database, tenant, "key");
    if (value.is_ok()) progress.byte_count += value->value_or("").size();
  }
}

class QuotaScenario : public testing::Test {
 protected:
  void start(uint64_t seed = 1) {
    ClusterOptions options = make_cluster_options(3);
    *options.roles.distributor = {};
    cluster.emplace(seed, options);
    ASSERT_TRUE(
        cluster->run(get_database().change_tenants({.created_names = {"noisy", "quiet"}})).is_ok());
  }

  Database& get_database() { return cluster->get_database(); }
  void run_for(Duration duration) { cluster->get_world().run_for(duration); }

  void set_quota(const TenantQuota& quota) {
    ASSERT_TRUE(cluster->run(get_database().set_tenant_quota("noisy", quota)).is_ok());
  }

  void write_noisy_rows(uint64_t row_count) {
    for (uint64_t index = 0; index < row_count; ++index) {
      auto write =
          write_key(get_database(), "noisy", encode_big_endian(index), Bytes(kValueBytes, 'v'));
      ASSERT_TRUE(cluster->run(std::move(write)).is_ok());
    }
  }

  void start_noisy_writer(Duration interval, uint64_t key_count = UINT64_MAX) {
    cluster->get_client().spawn(write_rows(get_database(), "noisy", interval, key_count, noisy));
  }

  // One storage node gets 100 MB of free space, which the noisy tenant fills at 1 MB/s. The quiet
  // one overwrites its rows throughout.
  void fill_disk() {
    DiskDevice& device = cluster->find_role(RoleKind::storage).get_device();
    device.image.remove(kBallastFileName);
    device.capacity_bytes = device.image.get_used_bytes() + 100'000'000;
    cluster->get_client().spawn(write_rows(get_database(), "quiet", 200ms, 10, quiet));
    start_noisy_writer(50ms);
    for (int second = 0; second < 100 && noisy.refusal_count == 0; ++second) run_for(1s);
    run_for(20s);
  }

  // A real checkpoint consists of hard links, which the simulated file system lacks. The capacity
  // therefore grows by the size of the checkpoints.
  void run_with_linked_checkpoints(DiskDevice& device, Duration duration) {
    const auto update_capacity = [&device, base_bytes = device.capacity_bytes] {
      device.capacity_bytes = base_bytes;
      for (const std::string& path : device.image.list_files()) {
        if (!path.starts_with("storage/checkpoint")) continue;
        device.capacity_bytes += device.image.find(path)->content.get_bytes().size();
      }
    };
    device.sync_observer = [update_capacity](const FileContent&) { update_capacity(); };
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      run_for(10ms);
      update_capacity();
    }
  }

  ClusterStatus fetch_status() {
    return cluster->run(fetch_cluster_status(cluster->get_transport(), cluster->get_cluster_file(),
                                             {.include_largest_tenants = true}));
  }

  int finished_count = 0;
  Progress noisy;
  Progress quiet;
  std::optional<SimulatedCluster> cluster;
};

TEST_F(QuotaScenario, StorageQuotaOvershootsByLessThanASecondOfWritesThroughACrash) {
  constexpr uint64_t kBytesPerSecond = 1'000'000;
  constexpr uint64_t kQuotaBytes = 3'000'000;
  using enum RoleKind;
  for (uint64_t seed = 1;
       const RoleKind role : {rate_limiter, distributor, commit_proxy, storage}) {
    start(seed++);
    noisy = {};
    set_quota({.storage_bytes = kQuotaBytes});
    Process& victim = cluster->find_role(role);
    start_noisy_writer(Duration(1s) * kValueBytes / kBytesPerSecond);
    run_for(2500ms);
    victim.crash();
    run_for(10s);
    EXPECT_EQ(describe(noisy.last_status), "storage_quota_exceeded") << get_role_name(role);
    EXPECT_GE(noisy.byte_count, kQuotaBytes) << get_role_name(role);
    EXPECT_LE(noisy.byte_count, kQuotaBytes + kBytesPerSecond) << get_role_name(role);
  }
}

TEST_F(QuotaScenario, SamplingErrorRefusesNoSmallTenantAndAClearEndsARefusal) {
  start();
  std::vector<Bytes> names(1000);
  for (size_t index = 0; index < names.size(); ++index) names[index] = fmt::format("{:04}", index);
  ASSERT_TRUE(cluster->run(get_database().set_default_quota({.storage_bytes = 2000})).is_ok());
  ASSERT_TRUE(cluster->run(get_database().change_tenants({.created_names = names})).is_ok());
  const auto count_refusals = [&](const Bytes& key, size_t value_bytes) {
    return std::ranges::count_if(names, [&](const Bytes& name) {
      return !cluster->run(write_key(get_database(), name, key, Bytes(value_bytes, 'v'))).is_ok();
    });
  };
  for (const Bytes key : {"a", "b", "c"}) {
    EXPECT_EQ(count_refusals(key, 500), 0);
    run_for(500ms);
  }

  EXPECT_EQ(count_refusals("large", 33'000), 0);
  run_for(30s);
  EXPECT_EQ(count_refusals("d", 1), names.size());
  run_for(30s);
  EXPECT_EQ(count_refusals("large", 0), 0);
  run_for(12s);
  EXPECT_EQ(count_refusals("d", 1), 0);
}

// A sample of once in 32 KiB misses most rows of 5,000 bytes.
TEST_F(QuotaScenario, SamplingErrorAdmitsNoInsertOfASmallTenantAboveItsQuota) {
  start();
  ASSERT_TRUE(cluster->run(get_database().set_default_quota({.storage_bytes = 2000})).is_ok());
  for (int index = 0; index < 20; ++index) {
    const Bytes name = fmt::format("small-{}", index);
    ASSERT_TRUE(cluster->run(get_database().create_tenant(name)).is_ok());
    ASSERT_TRUE(cluster->run(write_key(get_database(), name, "a", Bytes(5000, 'v'))).is_ok());
    run_for(1s);
    EXPECT_EQ(describe(cluster->run(write_key(get_database(), name, "b", "v"))),
              "storage_quota_exceeded")
        << name;
  }
}

TEST_F(QuotaScenario, StatusListsASmallTenantNearItsQuotaBesideTheLargest) {
  start();
  std::vector<Bytes> names(50);
  for (size_t index = 0; index < names.size(); ++index) names[index] = fmt::format("{:04}", index);
  ASSERT_TRUE(cluster->run(get_database().change_tenants({.created_names = names})).is_ok());
  for (const Bytes& name : names) {
    ASSERT_TRUE(cluster->run(write_key(get_database(), name, "a", Bytes(99'000, 'v'))).is_ok());
  }
  set_quota({.storage_bytes = kValueBytes + kValueBytes / 20});
  write_noisy_rows(1);
  run_for(20s);
  const std::vector<TenantSize> sizes = fetch_status().largest_tenants;
  ASSERT_EQ(sizes.size(), FindLargestTenantsRequest::kMaxTenantCount + 1);
  EXPECT_EQ(sizes.back().name, "noisy");
}

TEST_F(QuotaScenario, OverwritesDoNotUseUpAStorageQuota) {
  start();
  set_quota({.storage_bytes = 1'000'000});
  start_noisy_writer(50ms, 4);
  run_for(10s);
  EXPECT_GT(noisy.byte_count, 5'000'000);
  EXPECT_EQ(noisy.refusal_count, 0);
}

TEST_F(QuotaScenario, EnlargedValuesCountBeforeTheyArePersisted) {
  start();
  set_quota({.storage_bytes = 1'000'000});
  for (uint64_t index = 0; index < 100; ++index) {
    ASSERT_TRUE(
        cluster->run(write_key(get_database(), "noisy", encode_big_endian(index), "v")).is_ok());
  }
  start_noisy_writer(50ms);
  run_for(2s);
  EXPECT_EQ(describe(noisy.last_status), "storage_quota_exceeded");
}

TEST_F(QuotaScenario, OverwritesOfUncachedRowsDoNotUseUpAStorageQuota) {
  constexpr uint64_t kRowCount = 40;
  start();
  set_quota({.storage_bytes = kRowCount * kValueBytes * 5 / 4});
  write_noisy_rows(kRowCount);
  run_for(40s);
  cluster->find_role(RoleKind::storage).restart();
  run_for(10s);
  start_noisy_writer(50ms, kRowCount);
  run_for(10s);
  EXPECT_GT(noisy.byte_count, 5'000'000);
  EXPECT_EQ(noisy.refusal_count, 0);
}

// Adds kValueBytes in all.
Task<Status> append_to_rows(Transaction& transaction) {
  constexpr uint64_t kRowCount = 50;
  for (uint64_t index = 0; index < kRowCount; ++index) {
    transaction.apply_atomic(MutationType::append_if_fits, encode_big_endian(index),
                             Bytes(kValueBytes / kRowCount, 'v'));
  }
  co_return Status();
}

TEST_F(QuotaScenario, AppendsCountBeforeTheyArePersistedButOnlyIfTheyFit) {
  for (const bool is_cached : {true, false}) {
    start();
    set_quota({.storage_bytes = 60 * kValueBytes});
    write_noisy_rows(50);
    run_for(40s);
    if (!is_cached) {
      for (Process* node : cluster->get_nodes()) node->restart();
      run_for(20s);
    }
    const auto count_accepted_appends = [this](int max_count) {
      Database& database = get_database();
      int count = 0;
      for (; count < max_count; ++count, run_for(50ms)) {
        auto append = run_transaction(database, database.open_tenant("noisy"), append_to_rows);
        if (!cluster->run(std::move(append)).is_ok()) break;
      }
      return count;
    };
    EXPECT_NEAR(count_accepted_appends(40), 18, 10) << is_cached;
    set_quota({.storage_bytes = 55 * kMaxValueBytes});
    run_for(3s);
    EXPECT_EQ(count_accepted_appends(100), 100) << is_cached;
  }
}

TEST_F(QuotaScenario, PausedReplicaDoesNotDelayTheDeletionOfTenants) {
  start();
  std::vector<Bytes> names(100);
  for (size_t index = 0; index < names.size(); ++index)
    names[index] = fmt::format("tenant{}", index);
  ASSERT_TRUE(cluster->run(get_database().change_tenants({.created_names = names})).is_ok());
  cluster->find_role(RoleKind::storage).pause();
  EXPECT_TRUE(cluster->run(get_database().change_tenants({.deleted_names = names}), 5s).is_ok());
}

TEST_F(QuotaScenario, TenantThatFillsADiskIsRefusedAloneThroughARecovery) {
  start();
  fill_disk();
  cluster->find_role(RoleKind::sequencer).crash();
  run_for(20s);
  EXPECT_EQ(describe(noisy.last_status), "disk_full");
  EXPECT_GT(noisy.byte_count, 15'000'000);
  EXPECT_EQ(quiet.refusal_count, 0);
  EXPECT_EQ(describe(cluster->run(write_key(get_database(), "quiet", "new", "value"))), "ok");

  const ClusterStatus status = fetch_status();
  EXPECT_TRUE(status.load.throttling_reasons.at(0).starts_with("tenant \"noisy\" has almost"));
  EXPECT_EQ(status.largest_tenants.at(0).name, "noisy");
  EXPECT_NEAR(status.largest_tenants.at(0).stored_bytes, noisy.byte_count, 1'000'000);
  EXPECT_EQ(status.load.heaviest_tenants.at(0).name, "quiet");
}

TEST_F(QuotaScenario, ClearEndsARestriction) {
  start();
  fill_disk();
  Database& database = get_database();
  ASSERT_TRUE(
      cluster->run(run_transaction(database, database.open_tenant("noisy"), clear_keys)).is_ok());
  const uint64_t byte_count = noisy.byte_count;
  run_for(30s);
  EXPECT_GT(noisy.byte_count, byte_count + 5'000'000);
}

// One machine replaces the small member; three form a team that takes shards.
// With three machines, the replaced node forms a new team. Balancing may give it the shard that the
// tenant appends to, so that its disk fills once more.
TEST_F(QuotaScenario, AddedMachinesEndARestriction) {
  for (const auto [seed, machine_count] : {std::pair(1, 1), {1, 3}, {61, 3}, {77, 3}}) {
    SCOPED_TRACE(fmt::format("seed {}, machine_count {}", seed, machine_count));
    start(seed);
    noisy = quiet = {};
    DiskDevice& device = cluster->find_role(RoleKind::storage).get_device();
    fill_disk();
    ASSERT_EQ(describe(noisy.last_status), "disk_full");
    for (int index = 0; index < machine_count; ++index) cluster->add_machine({kStorageOnly});
    std::vector<Duration> restriction_durations;
    bool was_restricted = false;
    for (Duration elapsed{}; elapsed < 40s || was_restricted; elapsed += 1s) {
      const uint64_t refusal_count = noisy.refusal_count;
      run_with_linked_checkpoints(device, 1s);
      const bool is_restricted = noisy.refusal_count > refusal_count;
      if (!std::exchange(was_restricted, is_restricted) && is_restricted) {
        restriction_durations.emplace_back();
      }
      if (!is_restricted) continue;
      restriction_durations.back() += 1s;
      ASSERT_LE(restriction_durations.back(), 15s);
    }
    EXPECT_EQ(describe(noisy.last_status), "ok");
    EXPECT_LE(restriction_durations.size(), machine_count == 1 ? 1 : 2);
    EXPECT_EQ(quiet.refusal_count, 0);
  }
}

TEST_F(QuotaScenario, ByteRatesHoldAcrossReplicasAndThroughACrashOfTheRateLimiter) {
  constexpr uint64_t kBytesPerSecond = 300'000;
  start();
  ASSERT_TRUE(
      cluster->run(write_key(get_database(), "noisy", "key", Bytes(kValueBytes, 'v'))).is_ok());
  set_quota({.read_bytes_per_second = kBytesPerSecond, .write_bytes_per_second = kBytesPerSecond});
  run_for(1s);
  Progress& reads = quiet;
  for (int client = 0; client < 16; ++client) {
    cluster->get_client().spawn(read_row(get_database(), "noisy", reads));
    start_noisy_writer(0s, 1);
  }
  run_for(10s);
  cluster->find_role(RoleKind::rate_limiter).crash();
  run_for(10s);
  EXPECT_NEAR(reads.byte_count, 20 * kBytesPerSecond, 5 * kBytesPerSecond);
  EXPECT_NEAR(noisy.byte_count, 20 * kBytesPerSecond, 5 * kBytesPerSecond);
}

Task<Status> read_row_twenty_times(Transaction& transaction) {
  for (int count = 0; count < 20; ++count) {
    const Result<std::optional<Bytes>> value = co_await transaction.get("key");
    CIRRUS_CO_RETURN_IF_ERROR(value);
  }
  co_return Status();
}

TEST_F(QuotaScenario, TransactionMayReadMoreThanTheBurstOfItsQuota) {
  start();
  Database& database = get_database();
  ASSERT_TRUE(cluster->run(write_key(database, "noisy", "key", Bytes(kValueBytes, 'v'))).is_ok());
  set_quota({.read_bytes_per_second = 10 * kValueBytes});
  run_for(1s);
  auto task = run_transaction(database, database.open_tenant("noisy"), read_row_twenty_times);
  EXPECT_EQ(describe(cluster->run(std::move(task), 5s)), "ok");
}

Task<> repeat_read_transactions(Database& database, int& finished_count,
                                Task<Status> (*read_rows)(Transaction&) = read_row_twenty_times) {
  while (true) {
    const Status status =
        co_await run_transaction(database, database.open_tenant("noisy"), read_rows);
    finished_count += status.is_ok() ? 1 : 0;
  }
}

TEST_F(QuotaScenario, ManyConcurrentTransactionsFinishAtTheReadQuota) {
  for (uint64_t seed = 1; const int transaction_count : {10, 60, 200, 1000}) {
    start(seed++);
    set_quota({.reads_per_second = 100});
    run_for(1s);
    for (int index = 0; index < transaction_count; ++index) {
      cluster->get_client().spawn(repeat_read_transactions(get_database(), finished_count));
    }
    run_for(10s);
    finished_count = 0;
    run_for(20s);
    // The quota permits 100.
    EXPECT_NEAR(finished_count, 90, 20) << transaction_count;
  }
}

Task<> retry_with_new_transactions(Database& database, int& finished_count) {
  while (true) {
    Transaction transaction(database, database.open_tenant("noisy"));
    const Status status = co_await read_row_twenty_times(transaction);
    if (status.is_ok()) {
      ++finished_count;
    } else {
      co_await sleep_for(100ms);
    }
  }
}

TEST_F(QuotaScenario, RetriesWithoutOnErrorFinishAtTheReadQuota) {
  start();
  set_quota({.reads_per_second = 100});
  run_for(1s);
  for (int index = 0; index < 500; ++index) {
    cluster->get_client().spawn(retry_with_new_transactions(get_database(), finished_count));
  }
  run_for(60s);
  // The quota permits 300.
  RecordProperty("finished_count", finished_count);
  EXPECT_GT(finished_count, 150);
  EXPECT_LE(finished_count, 300);
}

// The keys have different preferred replicas.
Task<Status> read_fifty_keys(Transaction& transaction) {
  for (int index = 0; index < 50; ++index) {
    const Result<std::optional<Bytes>> value = co_await transaction.get(std::to_string(index));
    CIRRUS_CO_RETURN_IF_ERROR(value);
  }
  co_return Status();
}

class SharedReadQuota : public QuotaScenario {
 protected:
  // Returns the finished transactions of each of 60 processes. The quota permits two a second.
  std::vector<int> run_readers(Duration duration) {
    std::vector<int> finished_counts(60);
    start();
    set_quota({.reads_per_second = 100});
    run_for(1s);
    for (size_t index = 0; index < finished_counts.size(); ++index) {
      Process& process = cluster->get_world().add_process(fmt::format("reader-{}", index));
      process.spawn(repeat_read_transactions(cluster->open_database(process),
                                             finished_counts[index], read_fifty_keys));
    }
    run_for(duration);
    cluster.reset();
    return finished_counts;
  }
};

TEST_F(SharedReadQuota, TransactionsOfManyProcessesFinish) {
  const std::vector<int> finished_counts = run_readers(120s);
  const int total_count = std::reduce(finished_counts.begin(), finished_counts.end());
  EXPECT_GT(total_count, 100);
  EXPECT_LE(total_count, 240);
  // About six processes can run at once, so others must get turns.
  EXPECT_GE(std::ranges::count_if(finished_counts, [](int count) { return count > 0; }), 12);
}

using SharedReadQuotaKnownIssue = SharedReadQuota;

// With equal turns, each process would finish about one transaction.
TEST_F(SharedReadQuotaKnownIssue, MostProcessesGetNoTurn) {
  EXPECT_GT(std::ranges::count(run_readers(40s), 0), 30);
}

Task<Status> scan_rows(Transaction& transaction) {
  for (uint64_t index = 0; index < 20; index += 10) {
    const Result<RangeResult> page = co_await transaction.get_range(
        {encode_big_endian(index), encode_big_endian(index + 10)}, {});
    CIRRUS_CO_RETURN_IF_ERROR(page);
  }
  co_return Status();
}

TEST_F(QuotaScenario, PointReadDoesNotWaitForThrottledScans) {
  start();
  write_noisy_rows(20);
  set_quota({.read_bytes_per_second = 20 * kValueBytes});
  run_for(1s);
  for (int index = 0; index < 64; ++index) {
    cluster->get_client().spawn(
        repeat_read_transactions(get_database(), finished_count, scan_rows));
  }
  for (int index = 0; index < 40; ++index) {
    run_for(500ms);
    const Duration start_time = cluster->get_world().get_time();
    ASSERT_TRUE(cluster->run(read_key(get_database(), "noisy", "key"), 60s).is_ok());
    ASSERT_LT(cluster->get_world().get_time() - start_time, 1s) << index;
  }
  EXPECT_GT(finished_count, 5);
}

TEST_F(QuotaScenario, PointReadsAndScansTogetherKeepTheByteRate) {
  constexpr uint64_t kScanBytes = 20 * kValueBytes;
  start();
  write_noisy_rows(20);
  ASSERT_TRUE(
      cluster->run(write_key(get_database(), "noisy", "key", Bytes(kValueBytes, 'v'))).is_ok());
  set_quota({.read_bytes_per_second = kScanBytes});
  run_for(1s);
  Progress points;
  for (int index = 0; index < 4; ++index) {
    cluster->get_client().spawn(
        repeat_read_transactions(get_database(), finished_count, scan_rows));
    cluster->get_client().spawn(read_row(get_database(), "noisy", points));
  }
  run_for(60s);
  cluster.reset();
  EXPECT_GT(points.byte_count, kScanBytes);
  EXPECT_GT(finished_count, 5);
  EXPECT_LT(points.byte_count + finished_count * kScanBytes, 66 * kScanBytes);
}

Task<> read_and_count(Transaction& transaction, Bytes key, int& finished_count) {
  static_cast<void>(co_await transaction.get(key));
  ++finished_count;
}

Task<> read_keys_concurrently(Database& database, uint64_t key_count, int& finished_count) {
  Transaction transaction(database, database.open_tenant("noisy"));
  TaskGroup reads(database.get_runtime().get_scheduler());
  for (uint64_t index = 0; index < key_count; ++index) {
    reads.spawn(read_and_count(transaction, encode_big_endian(index), finished_count));
  }
  co_await sleep_forever();
}

TEST_F(QuotaScenario, ExpiredReadsFailWithoutWaitingForTheQuota) {
  start();
  set_quota({.reads_per_second = 20});
  run_for(1s);
  cluster->get_client().spawn(read_keys_concurrently(get_database(), 500, finished_count));
  run_for(7s);
  EXPECT_EQ(finished_count, 500);
}

TEST_F(QuotaScenario, DefaultQuotaSurvivesARestartAndAppliesToNewTenantsOnly) {
  start();
  const TenantQuota quota{1, 2, 3, 4, 5};
  ASSERT_TRUE(cluster->run(get_database().set_default_quota(quota)).is_ok());
  for (int restart = 0; restart < 2; ++restart) {
    for (Process* node : cluster->get_nodes()) node->restart();
    run_for(20s);
  }
  EXPECT_EQ(*cluster->run(get_database().get_default_quota()), quota);
  ASSERT_TRUE(cluster->run(get_database().create_tenant("new")).is_ok());
  const std::vector<TenantInfo> tenants = *cluster->run(get_database().list_tenants());
  ASSERT_EQ(tenants.size(), 4);
  for (const TenantInfo& tenant : tenants) {
    EXPECT_EQ(tenant.quota, tenant.name == "new" ? quota : TenantQuota{}) << tenant.name;
  }
}

}  // namespace
}  // namespace cirrus::simulator
