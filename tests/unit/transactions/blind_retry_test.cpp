#include <algorithm>

#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

// Clients that rewrite one of a few keys, and retry with a new Transaction and no on_error().
class BlindRetry : public TransactionFixture {
 protected:
  static constexpr int kClientCount = 200;

  Task<Status> rewrite_key(Bytes key) {
    Transaction transaction(database_);
    const Result<std::optional<Bytes>> value = co_await transaction.get(key);
    CIRRUS_CO_RETURN_IF_ERROR(value);
    co_await sleep_for(random_.draw_duration(0ms, 2ms));
    transaction.set(key, "value");
    co_return co_await transaction.commit();
  }

  Task<> run_client() {
    while (true) {
      const Bytes key = std::to_string(random_.draw_below(4));
      for (int attempt_count = 1;; ++attempt_count) {
        max_attempt_count_ = std::max(max_attempt_count_, attempt_count);
        const Status status = co_await rewrite_key(key);
        if (status.is_ok()) break;
      }
      ++commit_count_;
    }
  }

  Random random_{7};
  int max_attempt_count_ = 0;
  int commit_count_ = 0;
};

TEST_F(BlindRetry, NewTransactionInheritsThePriorityOfTheDiscardedOne) {
  for (int index = 0; index < kClientCount; ++index) cluster_.get_client().spawn(run_client());
  world_.run_for(10s);
  EXPECT_GT(commit_count_, 10 * kClientCount);
  EXPECT_LE(max_attempt_count_, 4);
  world_.shut_down();
}

}  // namespace
}  // namespace cirrus::simulator
