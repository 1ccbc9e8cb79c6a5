// A sample has all reads and commits of one tenant, however light it is, and no others.

#include "cluster/quotas/latency_buckets.h"
#include "restore/backup_client.h"
#include "unit/distributor/cluster_fixture.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

Task<> write_forever(Database& database, Bytes tenant, Bytes value, Duration pause) {
  for (;; co_await sleep_for(pause)) {
    static_cast<void>(co_await write_key(database, tenant, "key", value));
    static_cast<void>(co_await read_key(database, tenant, "key"));
  }
}

class TenantSampling : public TransactionFixture {
 protected:
  void start_writer(const Bytes& tenant, size_t value_bytes, Duration pause) {
    ASSERT_EQ(run_to_outcome(database_.create_tenant(tenant)), "ok");
    cluster_.get_client().spawn(write_forever(database_, tenant, Bytes(value_bytes, 'v'), pause));
  }

  Future<Result<TenantSample>> start_sample(const Bytes& tenant, Duration duration = 5s) {
    return start_task(
        client_.sample_tenant({*cluster_.run(database_.find_tenant_id(tenant)), duration}));
  }

  BackupClient client_{database_};
};

TEST_F(TenantSampling, ALightTenantIsCountedAmongManyHeavyOnes) {
  for (int index = 0; index < 40; ++index) start_writer(fmt::format("heavy{}", index), 2000, 50ms);
  start_writer("light", 1, 250ms);
  const auto future = start_sample("light");
  ASSERT_EQ(wait_for_outcome(future), "ok");
  const TenantSample& sample = *future.get_value();
  EXPECT_NEAR(sample.commits.served_count, 20, 2);
  EXPECT_NEAR(sample.reads.served_count, 20, 2);
  EXPECT_EQ(sample.reads.served_bytes, sample.reads.served_count);
  EXPECT_EQ(sample.commits.conflict_count, 0);
  EXPECT_GT(sample.commits.total_latency, sample.commits.total_wait);
  EXPECT_LT(compute_latency_quantile(sample.commits, 1), 50ms);
}

TEST_F(TenantSampling, ConflictsAreCountedAndTheSampleOutlastsTheRateLimiter) {
  start_writer("other", 1, 20ms);
  cluster_.find_role(RoleKind::rate_limiter).crash();
  const auto future = start_sample("default", 20s);
  world_.run_for(8s);
  for (int count = 0; count < 3; ++count) {
    Transaction loser(database_);
    ASSERT_EQ(run_to_outcome(loser.get("key")), "ok");
    loser.set("key", "loser");
    ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "winner")), "ok");
    ASSERT_EQ(run_to_outcome(loser.commit()), "not_committed");
  }
  ASSERT_EQ(wait_for_outcome(future), "ok");
  EXPECT_EQ(future.get_value()->commits.served_count, 6);
  EXPECT_EQ(future.get_value()->commits.conflict_count, 3);
  EXPECT_EQ(wait_for_outcome(start_sample("default", 1h)), "invalid_argument");
}

TEST(LatencyBuckets, AQuantileIsAtMostAFifthAboveItsLatency) {
  EXPECT_EQ(compute_latency_quantile({}, 0.5), std::nullopt);
  for (Duration latency = 125us; latency < 60s; latency += latency / 13) {
    OperationSample part;
    add_latency(part, 0s, 98);
    add_latency(part, latency, 2);
    OperationSample total;
    merge_samples(total, part);
    EXPECT_EQ(compute_latency_quantile(total, 0.5), 125us);
    EXPECT_GE(compute_latency_quantile(total, 0.99), latency);
    EXPECT_LE(compute_latency_quantile(total, 0.99), latency * 6 / 5);
  }
}

}  // namespace
}  // namespace cirrus::simulator
