#include "roles/commit_proxy/queue_policy.h"

#include <gtest/gtest.h>

#include <memory>
#include <set>
#include <vector>

#include "protocol/proxy_messages.h"

namespace cirrus::commit_proxy {
namespace {

struct QueuedCommit {
  CommitRequest request;
  size_t work_bytes = 0;
  Instant queue_time;
};

class QueuePolicyTest : public testing::Test {
 protected:
  static constexpr TenantId kHeavyTenant = 1;
  static constexpr TenantId kLightTenant = 2;
  static constexpr size_t kBulkBytes = 32 * kKibibyte;
  static constexpr size_t kBaseBytes = CommitProxyOptions().base_credit_bytes;
  static constexpr size_t kMaxBytes = CommitProxyOptions().max_credit_bytes;

  void add_commit(TenantId tenant, size_t work_bytes) {
    policy_.add_commit(std::make_unique<QueuedCommit>(CommitRequest{tenant}, work_bytes, now_));
  }

  // Admits commits of `commit_bytes_` until the credit is used up.
  std::vector<Charge> exhaust_credit(TenantId tenant) {
    std::vector<Charge> charges;
    while (policy_.get_credits().has_credit(tenant, now_)) {
      add_commit(tenant, commit_bytes_);
      for (const auto& [index, charge] : policy_.select_batch(0, now_).charges) {
        policy_.get_credits().record_commit(charge, now_);
        charges.push_back(charge);
      }
    }
    return charges;
  }

  // Returns the work that one credit admits. Storage applies it after `lag`.
  size_t run_cycle(Duration lag, TenantId tenant = kHeavyTenant) {
    const Instant commit_time = now_;
    size_t work_bytes = 0;
    for (const Charge& charge : exhaust_credit(tenant)) {
      now_ = commit_time + lag;
      last_pause_ = policy_.get_credits().record_application(charge, commit_time, now_);
      policy_.refund_charge(charge, now_);
      work_bytes += charge.work_bytes;
    }
    return work_bytes;
  }

  size_t run_cycles(int cycle_count, Duration lag) {
    while (--cycle_count > 0) run_cycle(lag);
    return run_cycle(lag);
  }

  QueuePolicy<std::unique_ptr<QueuedCommit>> policy_{CommitProxyOptions()};
  Instant now_;
  size_t commit_bytes_ = kBulkBytes;
  Duration last_pause_{};
};

TEST_F(QueuePolicyTest, TenantsTakeTurnsAtTheFirstIndexOfABatch) {
  constexpr TenantId kOrdinaryTenant = 3;
  for (const TenantId tenant : {kHeavyTenant, kHeavyTenant, kLightTenant, kLightTenant}) {
    policy_.add_commit(std::make_unique<QueuedCommit>(
        CommitRequest{.tenant = tenant, .is_first_in_batch = true}, 100, now_));
  }
  for (const TenantId expected : {kHeavyTenant, kLightTenant, kHeavyTenant, kLightTenant}) {
    add_commit(kOrdinaryTenant, 100);
    std::set<TenantId> tenants;
    for (const auto& commit : policy_.select_batch(0, now_).admitted)
      EXPECT_TRUE(tenants.insert(commit->request.tenant).second);
    EXPECT_EQ(tenants, std::set({expected, kOrdinaryTenant}));
  }
  EXPECT_FALSE(policy_.has_ready_commits());
}

TEST_F(QueuePolicyTest, ServesALightTenantBeforeTheBacklogOfAHeavyOne) {
  for (size_t index = 1; index <= 50; ++index) add_commit(kHeavyTenant, 1000 + index);
  add_commit(kLightTenant, 1000);
  const auto selection = policy_.select_batch(0, now_);
  ASSERT_EQ(selection.admitted.size(), 51);
  for (size_t index = 0; index <= 50; ++index) {
    EXPECT_EQ(selection.admitted[index]->work_bytes, 1000 + index);
  }
  EXPECT_EQ(policy_.get_queued_bytes(), 0);
}

TEST_F(QueuePolicyTest, FullQueueRefusesOnlyTenantsAboveTheirShare) {
  constexpr size_t kLimitBytes = CommitProxyOptions().max_queued_bytes;
  for (TenantId tenant = 1; tenant <= 20; ++tenant) {
    const size_t other_bytes = policy_.get_queued_bytes();
    while (policy_.has_capacity({tenant})) add_commit(tenant, kBulkBytes);
    // The share is half of the free bytes, but at least one commit.
    const size_t free_bytes = kLimitBytes - std::min(other_bytes, kLimitBytes);
    EXPECT_EQ(policy_.get_queued_bytes() - other_bytes, std::max(free_bytes / 2, kBulkBytes))
        << "tenant " << tenant;
  }
  // The first 12 tenants fill the queue.
  EXPECT_EQ(policy_.get_queued_bytes(), kLimitBytes + 8 * kBulkBytes);
}

TEST_F(QueuePolicyTest, ExhaustedCreditStopsOnlyItsTenant) {
  const std::vector<Charge> charges = exhaust_credit(kHeavyTenant);
  add_commit(kHeavyTenant, 1000);
  EXPECT_FALSE(policy_.has_ready_commits());
  add_commit(kLightTenant, 10 * kMebibyte);
  EXPECT_EQ(policy_.select_batch(0, now_).admitted.at(0)->request.tenant, kLightTenant);
  policy_.refund_charge(charges.front(), now_);
  EXPECT_EQ(policy_.select_batch(0, now_).admitted.at(0)->request.tenant, kHeavyTenant);
}

TEST_F(QueuePolicyTest, SweepsPassOnlyTheWaitingCommitsOfTheirTenantWithoutCredit) {
  const std::vector<Charge> charges = exhaust_credit(kHeavyTenant);
  for (int count = 0; count < 10; ++count) {
    const CommitRequest sweep{.tenant = kHeavyTenant, .is_internal = true};
    policy_.add_commit(std::make_unique<QueuedCommit>(sweep, kBulkBytes, now_));
  }
  EXPECT_FALSE(policy_.has_ready_commits());

  add_commit(kHeavyTenant, kBulkBytes);
  const auto selection = policy_.select_batch(0, now_);
  EXPECT_EQ(selection.admitted.size(), 10);
  for (const auto& commit : selection.admitted) EXPECT_TRUE(commit->request.is_internal);

  for (const Charge& charge : charges) policy_.refund_charge(charge, now_);
  EXPECT_FALSE(policy_.has_ready_commits());
  for (const auto& [index, charge] : selection.charges) policy_.refund_charge(charge, now_);
  EXPECT_EQ(policy_.select_batch(0, now_).admitted.size(), 1);
}

TEST_F(QueuePolicyTest, ShedsOnlyTheOldCommitsBehindATenantsFirst) {
  for (const TenantId tenant : {kHeavyTenant, kHeavyTenant, kLightTenant}) add_commit(tenant, 1000);
  now_ += 1s;
  add_commit(kHeavyTenant, 1000);
  const auto selection = policy_.select_batch(0, now_);
  EXPECT_EQ(selection.admitted.size(), 3);
  ASSERT_EQ(selection.shed.size(), 1);
  EXPECT_EQ(selection.shed[0]->request.tenant, kHeavyTenant);
}

TEST_F(QueuePolicyTest, CommitWithReadsPassesItsTenantsBacklogOfBlindWrites) {
  const std::vector<Charge> charges = exhaust_credit(kHeavyTenant);
  for (int count = 0; count < 10; ++count) add_commit(kHeavyTenant, kMebibyte);
  CommitRequest request{kHeavyTenant};
  request.read_ranges.push_back({"a", "b"});
  policy_.add_commit(std::make_unique<QueuedCommit>(request, 1000, now_));
  now_ += 200ms;
  for (const Charge& charge : charges) policy_.refund_charge(charge, now_);
  const auto selection = policy_.select_batch(0, now_);
  ASSERT_EQ(selection.admitted.size(), 2);
  EXPECT_EQ(selection.admitted[0]->work_bytes, 1000);
  EXPECT_EQ(selection.admitted[1]->work_bytes, kMebibyte);
}

TEST_F(QueuePolicyTest, FreedCommitIsShedEvenIfItIsTheOnlyOneOfItsKind) {
  add_commit(kHeavyTenant, 1000);
  CommitRequest request{kHeavyTenant};
  request.read_ranges.push_back({"a", "b"});
  policy_.shed_after_backlog(std::make_unique<QueuedCommit>(request, kMebibyte, now_));
  const auto selection = policy_.select_batch(0, now_);
  EXPECT_EQ(selection.admitted.size(), 1);
  EXPECT_EQ(selection.shed.size(), 1);
}

TEST_F(QueuePolicyTest, LagShrinksTheCreditOnlyWhileItLasts) {
  EXPECT_EQ(run_cycle(5ms), kBaseBytes);
  EXPECT_GE(run_cycles(12, 5ms), kMaxBytes);
  EXPECT_EQ(run_cycles(2, 1s), kBaseBytes / 4);
  EXPECT_GE(run_cycles(15, 5ms), kMaxBytes);
}

TEST_F(QueuePolicyTest, OneSmallCommitLimitsABulkWriterForATenthOfASecond) {
  run_cycles(12, 5ms);
  add_commit(kLightTenant, 1000);
  EXPECT_EQ(run_cycles(10, 5ms), kBaseBytes);
  EXPECT_EQ(last_pause_, 15ms);
  EXPECT_GE(run_cycles(11, 5ms), kMaxBytes);
  EXPECT_EQ(last_pause_, 0s);
}

TEST_F(QueuePolicyTest, WriterOfSmallCommitsYieldsInProportionToItsNeighbors) {
  commit_bytes_ = 1000;
  // Each cycle takes 5 ms, so a neighbor with one commit has 200 a second.
  const auto run_shared_cycles = [&](size_t neighbor_commit_count, Duration lag) {
    size_t work_bytes = 0;
    for (int cycle = 0; cycle < 100; ++cycle) {
      for (size_t index = 0; index < neighbor_commit_count; ++index) add_commit(kLightTenant, 100);
      for (const auto& [index, charge] : policy_.select_batch(0, now_).charges) {
        policy_.refund_charge(charge, now_);
      }
      work_bytes = run_cycle(lag);
    }
    return work_bytes;
  };
  EXPECT_GT(run_shared_cycles(1, 5ms), 8 * kBaseBytes);
  EXPECT_LT(last_pause_, 1ms);
  EXPECT_LE(run_shared_cycles(100, 5ms), kBaseBytes + kBaseBytes / 4);
  EXPECT_EQ(last_pause_, 15ms);
  // Slow storage gets no more than the base.
  EXPECT_LE(run_shared_cycles(1, 30ms), kBaseBytes + kBaseBytes / 4);
  // The same cycle is no sign of a backlog if the logs take half of it.
  policy_.get_credits().record_commit_latency(15ms);
  EXPECT_GT(run_shared_cycles(1, 30ms), 8 * kBaseBytes);
  EXPECT_LE(run_shared_cycles(1, 70ms), 2 * kBaseBytes + kBaseBytes / 2);
}

TEST_F(QueuePolicyTest, BulkWritersDoNotRaiseEachOthersCredit) {
  policy_.get_credits().record_commit_latency(15ms);
  for (TenantId index = 0; index < 100; ++index) {
    add_commit(kLightTenant, 100);
    EXPECT_LE(run_cycle(1ms, 10 + index % 4), 2 * kBaseBytes + kBulkBytes);
  }
}

TEST_F(QueuePolicyTest, IdleTenantsLeaveNoState) {
  for (TenantId tenant = 1; tenant <= 1000; ++tenant) add_commit(tenant, 1000);
  EXPECT_EQ(policy_.select_batch(0, now_).admitted.size(), 1000);
  now_ += 1s;
  add_commit(kLightTenant, 1000);
  EXPECT_EQ(policy_.get_credits().get_account_count(), 1);
}

}  // namespace
}  // namespace cirrus::commit_proxy
