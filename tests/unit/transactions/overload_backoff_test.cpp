#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class OverloadBackoff : public TransactionFixture {};

TEST_F(OverloadBackoff, FirstRetryWaitsAboutAsLongAsACommitMayQueue) {
  const Duration start_time = world_.get_time();
  EXPECT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::server_overloaded, {}})), "ok");
  EXPECT_GE(world_.get_time() - start_time, 100ms);
  EXPECT_LE(world_.get_time() - start_time, 201ms);
}

}  // namespace
}  // namespace cirrus::simulator
