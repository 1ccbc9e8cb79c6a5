#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr uint64_t kItemCount = 200;

class QueueDrain : public TransactionFixture {
 protected:
  QueueDrain() {
    for (uint64_t index = 0; index < kItemCount; ++index) transaction_.set(make_key(index), "");
    EXPECT_EQ(run_to_outcome(transaction_.commit()), "ok");
    transaction_.reset();
  }

  static Bytes make_key(uint64_t index) { return "item/" + encode_big_endian(2 * index); }

  // Reads and clears the first item, until none is left.
  void drain_queue() {
    for (uint64_t index = 0; index < kItemCount; ++index) {
      const Result<RangeResult> result =
          cluster_.run(transaction_.get_range({"item/", "item0"}, {.row_limit = 1}));
      ASSERT_EQ(get_outcome_name(result), "ok");
      ASSERT_EQ(result->rows.begin()->key, make_key(index));
      transaction_.clear(make_key(index));
    }
  }
};

TEST_F(QueueDrain, ConflictRangesGrowLinearly) {
  ASSERT_NO_FATAL_FAILURE(drain_queue());
  EXPECT_LT(transaction_.get_approximate_size(), 200 * kItemCount);
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "ok");
}

TEST_F(QueueDrain, ConflictsWithAnInsertionAmongTheDrainedKeys) {
  ASSERT_NO_FATAL_FAILURE(drain_queue());
  ASSERT_TRUE(cluster_.set_value("item/" + encode_big_endian(3), "").is_ok());
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "not_committed");
}

using RepeatedRead = TransactionFixture;

TEST_F(RepeatedRead, KeyWithAtomicOperationsIsFetchedOnceAndStillConflicts) {
  transaction_.apply_atomic(MutationType::append_if_fits, "key", "1");
  ASSERT_EQ(*cluster_.run(transaction_.get("key")), "old1");
  transaction_.apply_atomic(MutationType::append_if_fits, "key", "2");
  network_.isolate({&cluster_.get_client()});
  EXPECT_EQ(*cluster_.run(transaction_.get("key")), "old12");
  network_.heal();
  ASSERT_TRUE(cluster_.set_value("key", "new").is_ok());
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "not_committed");
}

}  // namespace
}  // namespace cirrus::simulator
