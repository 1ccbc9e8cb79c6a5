#include "roles/storage/memory_budget.h"

#include <gtest/gtest.h>

namespace cirrus::storage {
namespace {

// The ceiling of this node is 204.8 MiB.
class SmallNodeBudget : public testing::Test {
 protected:
  static constexpr size_t kTableBytes = 100 * kMebibyte;
  static constexpr int kSamplesPerSecond = 50;

  SmallNodeBudget() {
    budget_.set_table_bytes(kTableBytes);
    budget_.adapt_to_resident_bytes(180 * kMebibyte);
  }

  // The table fills each limit at once. Returns the lowest limit.
  size_t run_at_resident_size(size_t resident_mebibytes, int sample_count) {
    size_t min_limit_bytes = SIZE_MAX;
    for (int count = 0; count < sample_count; ++count) {
      budget_.adapt_to_resident_bytes(resident_mebibytes * kMebibyte);
      budget_.set_table_bytes(budget_.get_row_table_bytes());
      min_limit_bytes = std::min(min_limit_bytes, budget_.get_row_table_bytes());
    }
    return min_limit_bytes;
  }

  MemoryBudget budget_{256 * kMebibyte};
  const double max_table_bytes_ = static_cast<double>(budget_.get_row_table_bytes());
};

TEST_F(SmallNodeBudget, TableKeepsItsSizeWhileTheResidentSizeFluctuates) {
  for (int cycle = 0; cycle < 20; ++cycle) {
    ASSERT_NEAR(run_at_resident_size(188, 5 * kSamplesPerSecond), kTableBytes, 100);
    ASSERT_NEAR(run_at_resident_size(208, kSamplesPerSecond), kTableBytes, 100);
  }
}

TEST_F(SmallNodeBudget, LargeExcessLowersTheLimitsAtOnce) {
  EXPECT_NEAR(run_at_resident_size(213, 1), max_table_bytes_ / 8, 100);
  EXPECT_LT(budget_.get_max_unpersisted_bytes(), budget_.get_row_table_bytes());
  EXPECT_NEAR(run_at_resident_size(206, 1), max_table_bytes_ / 8, 100);
}

TEST_F(SmallNodeBudget, LastingExcessLowersTheLimitsAndThenTheHeldSize) {
  EXPECT_NEAR(run_at_resident_size(206, 2 * kSamplesPerSecond), max_table_bytes_ / 8, 100);
  EXPECT_NEAR(run_at_resident_size(195, 1), kTableBytes * 15.0 / 16, 100);
}

// Connections now take the memory of half of the table, and buffers vary by 6 MiB.
TEST_F(SmallNodeBudget, TableSettlesAfterOtherAllocationsHaveGrown) {
  size_t table_bytes = kTableBytes;
  for (int count = 0; count < 150 * kSamplesPerSecond; ++count) {
    const size_t buffer_bytes = count / kSamplesPerSecond % 5 == 0 ? 6 * kMebibyte : 0;
    budget_.set_table_bytes(table_bytes);
    budget_.adapt_to_resident_bytes(150 * kMebibyte + table_bytes + buffer_bytes);
    // The table refills at 5 MiB/s, and eviction frees 100 MiB/s.
    table_bytes = std::clamp(budget_.get_row_table_bytes(), table_bytes - 2 * kMebibyte,
                             table_bytes + kMebibyte / 10);
    if (count < 60 * kSamplesPerSecond) continue;
    ASSERT_GT(budget_.get_row_table_bytes(), 36 * kMebibyte) << "sample " << count;
  }
}

TEST_F(SmallNodeBudget, TableGrowsToItsMaximumWhileTheResidentSizeIsConstant) {
  run_at_resident_size(195, 180 * kSamplesPerSecond);
  EXPECT_EQ(budget_.get_row_table_bytes(), max_table_bytes_);
}

TEST_F(SmallNodeBudget, LimitsReturnAtOnceAfterALongExcess) {
  run_at_resident_size(250, 600 * kSamplesPerSecond);
  EXPECT_EQ(run_at_resident_size(150, 1), max_table_bytes_);
}

TEST_F(SmallNodeBudget, ValueCacheYieldsAtOnceAndGrowsBackSlowly) {
  EXPECT_EQ(budget_.get_value_cache_bytes(), 44 * kMebibyte);
  run_at_resident_size(230, 1);
  EXPECT_EQ(budget_.get_value_cache_bytes(), 0);
  run_at_resident_size(200, 10 * kSamplesPerSecond);
  EXPECT_EQ(budget_.get_value_cache_bytes(), 0);
  run_at_resident_size(200, 90 * kSamplesPerSecond);
  EXPECT_EQ(budget_.get_value_cache_bytes(), 24 * kMebibyte);
}

TEST(MemoryBudget, LargeNodeEvictsBeforeTheCeiling) {
  MemoryBudget budget(10'000 * kMebibyte);
  const auto max_table_bytes = static_cast<double>(budget.get_row_table_bytes());
  budget.set_table_bytes(budget.get_row_table_bytes());
  budget.adapt_to_resident_bytes(8700 * kMebibyte);
  budget.adapt_to_resident_bytes(9250 * kMebibyte);
  EXPECT_NEAR(budget.get_row_table_bytes(), max_table_bytes / 2, 100);
}

}  // namespace
}  // namespace cirrus::storage
