#include "roles/storage/storage_options.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

ClusterOptions make_small_read_queue_options() {
  ClusterOptions options;
  options.roles.storage->max_pending_read_count = 32;
  options.roles.storage->tenant_turn_budget = 1;
  options.limits.read_window = kVersionsPerSecond / 2;
  options.database.min_hedge_delay = 50ms;
  return options;
}

class SmallReadQueue : public TransactionFixture {
 protected:
  SmallReadQueue() : TransactionFixture(make_small_read_queue_options()) {}

  void expect_concurrent_reads_to_succeed() {
    std::vector<Future<Result<std::optional<Bytes>>>> reads(1000);
    for (auto& read : reads) read = start_task(transaction_.get("key"));
    for (const auto& read : reads) {
      ASSERT_EQ(wait_for_outcome(read), "ok");
      EXPECT_EQ(*read.get_value(), "old");
    }
  }
};

TEST_F(SmallReadQueue, TransactionWithMoreConcurrentReadsCompletes) {
  expect_concurrent_reads_to_succeed();
}

// Each read that the live replicas refuse also waits for the silent one.
TEST_F(SmallReadQueue, SilentReplicaDoesNotDelayEachResend) {
  const ClusterSnapshot snapshot = cluster_.inspect_with_metadata();
  for (const auto& [id, team] : snapshot.metadata->get_teams()) {
    cluster_.get_process(team.members.front().node.address).pause();
  }
  expect_concurrent_reads_to_succeed();
}

}  // namespace
}  // namespace cirrus::simulator
