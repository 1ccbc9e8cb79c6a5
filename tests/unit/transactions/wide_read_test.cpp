#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

ClusterOptions make_small_read_queue_options() {
  ClusterOptions options;
  options.roles.storage.max_pending_read_count = 32;
  options.roles.storage.tenant_turn_budget = 1;
  return options;
}

class SmallReadQueue : public TransactionFixture {
 protected:
  SmallReadQueue() : TransactionFixture(make_small_read_queue_options()) {}
};

TEST_F(SmallReadQueue, TransactionWithMoreConcurrentReadsCompletes) {
  std::vector<Future<Result<std::optional<Bytes>>>> reads(1000);
  for (auto& read : reads) read = start_task(transaction_.get("key"));
  for (const auto& read : reads) {
    ASSERT_EQ(wait_for_outcome(read), "ok");
    EXPECT_EQ(*read.get_value(), "old");
  }
}

}  // namespace
}  // namespace cirrus::simulator
