// Quotas must hold for uneven traffic, and while the roles that compute them do not answer.

#include "cluster/quotas/rate_quota.h"
#include "protocol/rate_limiter_messages.h"
#include "roles/controller/controller.h"
#include "roles/distributor/distributor.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr uint64_t kOperationsPerSecond = 100;
constexpr size_t kValueBytes = 50'000;

// Makes one attempt, without a retry.
Task<> attempt_operation(Database& database, OperationKind kind, int& served_count) {
  Transaction transaction(database, database.open_tenant("limited"));
  const Bytes key = "k" + database.get_runtime().get_random().draw_bytes(8);
  if (kind == OperationKind::read) {
    const Result<std::optional<Bytes>> value = co_await transaction.get(key);
    served_count += value.is_ok() ? 1 : 0;
  } else {
    transaction.set(key, "value");
    const Status status = co_await transaction.commit();
    served_count += status.is_ok() ? 1 : 0;
  }
}

Task<> insert_rows(Database& database, uint64_t& byte_count, Status& status) {
  while (status.is_ok()) {
    status = co_await write_key(database, "limited", encode_big_endian(byte_count),
                                Bytes(kValueBytes, 'v'));
    if (status.is_ok()) byte_count += kValueBytes;
    co_await sleep_for(50ms);
  }
}

Task<Status> clear_first_row(Transaction& transaction) {
  transaction.clear(encode_big_endian(uint64_t{0}));
  co_return Status();
}

class QuotaEnforcement : public testing::Test {
 protected:
  // Each stateless role gets a machine of its own.
  void start_cluster(const TenantQuota& quota) {
    ClusterOptions options = make_cluster_options(3);
    options.machines.insert(options.machines.end(), 8, {kStatelessOnly});
    options.configuration.commit_proxy_count = 3;
    *options.roles.distributor = {};
    options.roles.controller->maintenance_interval = maintenance_interval;
    cluster.emplace(1, options);
    ASSERT_TRUE(cluster->run(get_database().create_tenant("limited")).is_ok());
    ASSERT_TRUE(cluster->run(get_database().set_tenant_quota("limited", quota)).is_ok());
    run_for(10s);
  }

  Database& get_database() { return cluster->get_database(); }
  void run_for(Duration duration) { cluster->get_world().run_for(duration); }

  // The controller still reaches the role, and moves it in a check that depends on
  // `maintenance_interval`.
  void isolate_role(RoleKind kind) {
    const auto status = cluster->inspect_with_metadata();
    ProcessList callers;
    for (const RoleInstance& proxy : status.view->transaction_roles.commit_proxies) {
      callers.push_back(&cluster->get_process(proxy.node.address));
    }
    for (const TeamMember& member : status.metadata->get_teams().begin()->second.members) {
      callers.push_back(&cluster->get_process(member.node.address));
    }
    ASSERT_EQ(std::ranges::count(callers, &cluster->find_role(kind)), 0);
    cluster->get_world().get_network().partition(callers, {&cluster->find_role(kind)});
  }

  // Overwrites one row 200 times, with a timeout of 5 s for each commit.
  void expect_overwrites_to_commit() {
    for (int index = 0; index < 200; ++index) {
      auto write = write_key(get_database(), "limited", "key", Bytes(kValueBytes, 'v'));
      ASSERT_EQ(describe(cluster->run(std::move(write), 5s)), "ok") << "write " << index;
      run_for(50ms);
    }
  }

  // Sends `attempt_count` attempts every 10 ms, in bursts of 150 ms, for about 30 s.
  double measure_served_rate(OperationKind kind, Duration pause, int attempt_count = 10) {
    served_count = 0;
    Duration duration{};
    for (; duration < 30s; duration += 150ms + pause) {
      for (int step = 0; step < 15; ++step) {
        for (int index = 0; index < attempt_count; ++index) {
          cluster->get_client().spawn(attempt_operation(get_database(), kind, served_count));
        }
        run_for(10ms);
      }
      run_for(pause);
    }
    return served_count / to_seconds(duration);
  }

  Duration maintenance_interval = ClusterOptions().roles.controller->maintenance_interval;
  int served_count = 0;
  uint64_t written_bytes = 0;
  Status write_status;
  std::optional<SimulatedCluster> cluster;
};

TEST_F(QuotaEnforcement, BurstsOfReadsStayWithinTheRateQuota) {
  for (const Duration pause : {300ms, 450ms}) {
    start_cluster({.reads_per_second = kOperationsPerSecond});
    EXPECT_NEAR(measure_served_rate(OperationKind::read, pause), kOperationsPerSecond, 15);
  }
}

TEST_F(QuotaEnforcement, BurstsBelowTheRateQuotaAreServedOnceAnExcessIsRepaid) {
  start_cluster({.reads_per_second = kOperationsPerSecond});
  measure_served_rate(OperationKind::read, 450ms);
  run_for(3s);
  EXPECT_EQ(measure_served_rate(OperationKind::read, 450ms, 2), 50);
}

TEST_F(QuotaEnforcement, RateQuotasHoldWithoutTheRateLimiter) {
  maintenance_interval = 1h;
  start_cluster(
      {.reads_per_second = kOperationsPerSecond, .commits_per_second = kOperationsPerSecond});
  isolate_role(RoleKind::rate_limiter);
  const Process& isolated_process = cluster->find_role(RoleKind::rate_limiter);
  for (const OperationKind kind : {OperationKind::read, OperationKind::commit}) {
    const double rate = measure_served_rate(kind, 0s, 5);
    EXPECT_LT(rate, 1.1 * kOperationsPerSecond);
    EXPECT_GT(rate, 0.3 * kOperationsPerSecond);
  }
  EXPECT_EQ(&cluster->find_role(RoleKind::rate_limiter), &isolated_process);
}

TEST_F(QuotaEnforcement, StorageQuotaHoldsWithoutTheDistributor) {
  maintenance_interval = 1h;
  constexpr uint64_t kQuotaBytes = 3'000'000;
  constexpr uint64_t kBytesPerSecond = 1'000'000;
  start_cluster({.storage_bytes = kQuotaBytes});
  Database& database = get_database();
  ASSERT_TRUE(
      cluster->run(database.set_tenant_quota("default", {.storage_bytes = kQuotaBytes})).is_ok());
  cluster->get_client().spawn(insert_rows(database, written_bytes, write_status));
  run_for(2500ms);
  isolate_role(RoleKind::distributor);
  for (int second = 0; second < 10; ++second) {
    run_for(1s);
    EXPECT_EQ(describe(cluster->set_value("key", "value", 500ms)), "ok");
  }
  EXPECT_LE(written_bytes, kQuotaBytes + kBytesPerSecond);
  EXPECT_EQ(describe(write_status), "ok");
  auto clear = run_transaction(database, database.open_tenant("limited"), clear_first_row);
  EXPECT_EQ(describe(cluster->run(std::move(clear), 1s)), "ok");

  cluster->get_world().get_network().heal();
  run_for(20s);
  EXPECT_EQ(describe(write_status), "storage_quota_exceeded");
  EXPECT_NEAR(written_bytes, kQuotaBytes, kBytesPerSecond);
}

TEST_F(QuotaEnforcement, RateQuotasHoldWhileTheRateLimiterMoves) {
  for (const OperationKind kind : {OperationKind::read, OperationKind::commit}) {
    start_cluster(
        {.reads_per_second = kOperationsPerSecond, .commits_per_second = kOperationsPerSecond});
    const Process& initial_process = cluster->find_role(RoleKind::rate_limiter);
    served_count = 0;
    for (int second = 1; second <= 15; ++second) {
      if (second == 4) isolate_role(RoleKind::rate_limiter);
      for (int step = 0; step < 500; ++step, run_for(2ms)) {
        cluster->get_client().spawn(attempt_operation(get_database(), kind, served_count));
      }
      EXPECT_NEAR(served_count, second * kOperationsPerSecond, kOperationsPerSecond);
    }
    const auto view = cluster->inspect_with_metadata().view;
    EXPECT_NE(&cluster->get_process(view->rate_limiter.value().node.address), &initial_process);
  }
}

// The tenant writes 1 MB/s, so it reaches the quotas before, during and after the move.
TEST_F(QuotaEnforcement, StorageQuotaHoldsWhileTheDistributorMoves) {
  for (const uint64_t quota_bytes : {2'000'000, 2'500'000, 5'000'000}) {
    start_cluster({.storage_bytes = quota_bytes});
    written_bytes = 0;
    write_status = {};
    const Process& initial_process = cluster->find_role(RoleKind::distributor);
    cluster->get_client().spawn(insert_rows(get_database(), written_bytes, write_status));
    run_for(2s);
    isolate_role(RoleKind::distributor);
    run_for(20s);
    EXPECT_EQ(describe(write_status), "storage_quota_exceeded");
    EXPECT_GE(written_bytes, quota_bytes);
    EXPECT_LE(written_bytes, quota_bytes + 1'000'000);
    const auto view = cluster->inspect_with_metadata().view;
    EXPECT_NE(&cluster->get_process(view->distributor.value().node.address), &initial_process);
  }
}

TEST_F(QuotaEnforcement, ClearEndsARefusalAlthoughOneReplicaDoesNotPersistIt) {
  maintenance_interval = 1h;
  start_cluster({.storage_bytes = 1'000'000});
  Database& database = get_database();
  cluster->get_client().spawn(insert_rows(database, written_bytes, write_status));
  run_for(40s);
  ASSERT_EQ(describe(write_status), "storage_quota_exceeded");
  const auto view = cluster->inspect_with_metadata().view;
  ProcessList logs;
  for (const LogGroup& group : view->get_generation().log_groups) {
    for (const RoleInstance& log : group.replicas)
      logs.push_back(&cluster->get_process(log.node.address));
  }
  cluster->get_world().get_network().partition({&cluster->find_role(RoleKind::storage)}, logs);
  ASSERT_TRUE(
      cluster->run(run_transaction(database, database.open_tenant("limited"), clear_keys)).is_ok());
  run_for(20s);
  EXPECT_EQ(describe(cluster->run(write_key(database, "limited", "key", "value"))), "ok");
}

TEST(RateQuotaShareTest, UsageUnderAnEarlierQuotaDoesNotCountAgainstALowerOne) {
  Instant now;
  RateQuotaShare share;
  share.set_allowance({1, 10'000, 10'000'000}, {}, now);
  for (int index = 0; index < 1000; ++index) ASSERT_TRUE(share.try_admit(now));
  share.charge_bytes(3'000'000, now);

  share.set_allowance({1, 10, 10'000}, {}, now);
  now += 200ms;
  EXPECT_TRUE(share.try_admit(now));
  share.charge_bytes(1000, now);
  TenantUsage usage;
  share.take_granted_tokens(now, usage);
  EXPECT_NEAR(usage.operation_quota_seconds, 0.1, 0.01);
  EXPECT_NEAR(usage.byte_quota_seconds, 0.1, 0.01);
}

// The cached read of each pair is charged at once, and the read from disk after it.
TEST(RateQuotaShareTest, PointReadsThatAreChargedLateKeepTheByteRate) {
  constexpr size_t kBytesPerSecond = 1'000'000;
  constexpr size_t kDiskReadBytes = 10'000;
  Instant now;
  RateQuotaShare share;
  share.set_allowance({1, 0, kBytesPerSecond}, {}, now);
  ASSERT_TRUE(share.try_admit(now));
  share.charge_bytes(kBytesPerSecond, now);

  size_t byte_count = 0;
  for (const Instant end_time = now + 10s; now < end_time; now += 1ms) {
    if (!share.try_admit(now, {.is_point_read = true})) continue;
    if (share.try_admit(now, {.is_point_read = true})) share.charge_bytes(8, now);
    share.charge_bytes(kDiskReadBytes, now);
    byte_count += kDiskReadBytes;
  }
  EXPECT_GT(byte_count, 8 * kBytesPerSecond);
  EXPECT_LT(byte_count, 10 * kBytesPerSecond);
}

TEST_F(QuotaEnforcement, DistributorMovesIfCommitProxiesCannotReachIt) {
  start_cluster({.storage_bytes = 20'000'000});
  isolate_role(RoleKind::distributor);
  expect_overwrites_to_commit();

  cluster->get_client().spawn(insert_rows(get_database(), written_bytes, write_status));
  run_for(40s);
  EXPECT_EQ(describe(write_status), "storage_quota_exceeded");
}

TEST_F(QuotaEnforcement, DistributorMovesIfItCannotReachARoleThatItNeeds) {
  for (const RoleKind kind : {RoleKind::sequencer, RoleKind::read_version_proxy}) {
    start_cluster({.storage_bytes = 20'000'000});
    const GenerationId generation = cluster->inspect_with_metadata().view->get_generation().id;
    Process& distributor = cluster->find_role(RoleKind::distributor);
    Process& peer = cluster->find_role(kind);
    ASSERT_NE(&distributor, &peer);
    cluster->get_world().get_network().partition({&distributor}, {&peer});
    expect_overwrites_to_commit();
    EXPECT_EQ(cluster->inspect_with_metadata().view->get_generation().id, generation);
  }
}

TEST_F(QuotaEnforcement, RateLimiterMovesOnceIfAStorageNodeCannotReachIt) {
  start_cluster({.reads_per_second = kOperationsPerSecond});
  const auto status = cluster->inspect_with_metadata();
  const NodeInfo& storage = status.metadata->get_teams().begin()->second.members.front().node;
  cluster->get_world().get_network().partition({&cluster->get_process(storage.address)},
                                               {&cluster->find_role(RoleKind::rate_limiter)});
  run_for(5s);
  const auto moved_instance = cluster->inspect_with_metadata().view->rate_limiter;
  ASSERT_TRUE(moved_instance.has_value());
  EXPECT_NE(moved_instance->node.id, status.view->rate_limiter->node.id);
  run_for(30s);
  EXPECT_TRUE(cluster->inspect_with_metadata().view->rate_limiter == moved_instance);
}

}  // namespace
}  // namespace cirrus::simulator
