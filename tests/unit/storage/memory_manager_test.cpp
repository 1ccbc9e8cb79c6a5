#include "roles/storage/rows/memory_manager.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "runtime/task_group.h"

namespace cirrus::storage {
namespace {

// A table with a few popular rows, far below its minimal limit.
class PopularRows : public testing::Test {
 protected:
  static constexpr size_t kMemoryBytes = 256 * kMebibyte;
  static constexpr int kSamplesPerSecond = 50;
  static constexpr Version kEngineVersion = 10;

  PopularRows() {
    tasks_.spawn(memory_.evict_rows());
    rows_.cache_value("popular", "stored", kEngineVersion);
    rows_.write("changed", "unpersisted", kEngineVersion + 1);
    for (int count = 0; count < Row::kMaxUseCount; ++count) EXPECT_TRUE(is_cached("popular"));
  }

  bool is_cached(BytesView key) { return rows_.find(key, kEngineVersion + 1).has_value(); }

  void run_at_resident_size(size_t resident_bytes, int seconds) {
    for (int count = 0; count < seconds * kSamplesPerSecond; ++count) {
      memory_.adapt_to_resident_bytes(resident_bytes);
      scheduler_.run_turn(now_ += 20ms);
    }
  }

  Scheduler scheduler_;
  Instant now_;
  RowTable rows_{kEngineVersion, 1};
  DeadlineIndex deadlines_;
  MemoryManager memory_{rows_, deadlines_, {.memory_bytes = kMemoryBytes}};
  TaskGroup tasks_{scheduler_};
};

TEST_F(PopularRows, OutlastShortExcessesOfTheResidentSize) {
  for (int cycle = 0; cycle < 5; ++cycle) {
    run_at_resident_size(kMemoryBytes, 4);
    run_at_resident_size(kMemoryBytes / 2, 1);
  }
  EXPECT_TRUE(is_cached("popular"));
}

TEST_F(PopularRows, AreEvictedOnceInALastingExcess) {
  run_at_resident_size(kMemoryBytes, 6);
  EXPECT_FALSE(is_cached("popular"));
  EXPECT_EQ(rows_.find("changed", kEngineVersion + 1), KnownValue("unpersisted"));

  rows_.cache_value("popular", "stored", kEngineVersion);
  run_at_resident_size(kMemoryBytes, 20);
  EXPECT_TRUE(is_cached("popular"));
}

TEST_F(PopularRows, MakeTheStreamWaitOnlyNearTheLimitAndUntilTheyAreEvicted) {
  const Bytes value(30'000, 'v');
  for (int index = 0; index < 2000; ++index) {
    rows_.cache_value(std::to_string(index), value, kEngineVersion);
  }
  memory_.adapt_to_resident_bytes(kMemoryBytes / 100 * 85);
  EXPECT_FALSE(memory_.is_eviction_behind());
  memory_.adapt_to_resident_bytes(kMemoryBytes / 100 * 90);
  EXPECT_TRUE(memory_.is_eviction_behind());
  run_at_resident_size(kMemoryBytes / 100 * 90, 1);
  EXPECT_FALSE(memory_.is_eviction_behind());
}

// Reads of large values from the page cache add 2 GB each second, and never pause.
TEST_F(PopularRows, LoadsDoNotOutrunTheEviction) {
  const Bytes value(100'000, 'v');
  Random random(1);
  size_t peak_bytes = 0;
  for (int index = 0; index < 10'000; ++index) {
    rows_.cache_value(random.draw_bytes(8), value, kEngineVersion);
    memory_.request_eviction();
    peak_bytes = std::max(peak_bytes, rows_.get_memory_bytes());
    if (index % 10 == 9) scheduler_.run_turn(now_ += 500us);
  }
  EXPECT_LT(peak_bytes, memory_.get_budget().get_max_row_table_bytes());
}

TEST(MemoryManager, TheValueCacheYieldsToALargeCommitBeforeTheNextSample) {
  constexpr size_t kMemoryBytes = 16 * kMebibyte;
  RowTable rows(1, 1, MemoryBudget(kMemoryBytes).get_max_value_cache_bytes());
  const DeadlineIndex deadlines;
  MemoryManager memory(rows, deadlines, {.memory_bytes = kMemoryBytes});
  memory.adapt_to_resident_bytes(kMemoryBytes / 2);
  const Bytes value(1000, 'v');
  for (int index = 0; index < 10'000; ++index) rows.cache_value(std::to_string(index), value, 1);
  const size_t cache_bytes = rows.get_value_cache().get_memory_bytes();
  ASSERT_GT(cache_bytes, kMemoryBytes / 4);
  for (int index = 0; rows.get_unpersisted_bytes() < cache_bytes / 2; ++index) {
    rows.write(fmt::format("new/{}", index), value, 2);
    memory.request_eviction();
  }
  EXPECT_LT(rows.get_value_cache().get_memory_bytes(), cache_bytes / 5 * 3);
}

}  // namespace
}  // namespace cirrus::storage
