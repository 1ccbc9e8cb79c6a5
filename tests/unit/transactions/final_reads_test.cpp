#include "workloads/random_operations/final_reads.h"

#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

using random_operations::Operation;
using FinalReads = TransactionFixture;

TEST_F(FinalReads, SplitCoversAllKeysAndBoundsTheRowsOfEachRead) {
  const std::vector<Operation> unsplit_reads = random_operations::make_final_reads({}, "default");
  ASSERT_EQ(unsplit_reads.size(), 1);
  // With the fixture's key, the tenant has 160 rows.
  for (int index = 1; index < 160; ++index) transaction_.set(fmt::format("marker/{}", index), "");
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");

  const std::vector<Operation> reads = *cluster_.run(random_operations::split_reads_by_row_count(
      database_, database_.get_default_tenant(), unsplit_reads));
  transaction_.reset();
  Bytes previous_end;
  for (const Operation& read : reads) {
    EXPECT_EQ(read.begin.key, std::exchange(previous_end, read.end.key));
    EXPECT_TRUE(read.is_concurrent);
    const KeyRange range{read.begin.key, read.end.key};
    EXPECT_EQ(cluster_.run(transaction_.get_range(range, {}))->rows.size(), 10);
  }
  EXPECT_EQ(previous_end, kUserKeyEnd);
}

}  // namespace
}  // namespace cirrus::simulator
