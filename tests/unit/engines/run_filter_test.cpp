// The first attempt at a read excludes the upper runs that have nothing for it.

#include <bit>

#include "roles/storage/native/native_engine.h"
#include "roles/storage/persistence/missed_blocks.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr uint64_t kRunCount = 8;
constexpr uint64_t kKeyCount = 4000;

class RunFilter : public testing::Test {
 protected:
  // Key N is in run N modulo kRunCount. The scan loads all indexes.
  void write_interleaved_runs() {
    for (uint64_t first = 0; first < kRunCount; ++first) {
      MutationList batch;
      for (uint64_t number = first; number < kKeyCount; number += kRunCount) {
        batch.push_back({MutationType::set, make_key(number), Bytes(100, 'v')});
      }
      ASSERT_TRUE(write_without_maintenance(*engine_, batch).is_ok());
    }
    ASSERT_EQ(read_all_rows(*engine_)->size(), kKeyCount);
  }

  static int count_skipped_runs(const auto& read) {
    MissedBlocks blocks;
    static_cast<void>(blocks.run_attempt(read));
    return std::popcount(blocks.get_search_progress().skipped_run_mask);
  }

  std::vector<Bytes> scan_keys(const KeyRange& range, bool is_reverse) {
    std::vector<Bytes> keys;
    const auto add_key = [&](BytesView key, BytesView /*value*/) {
      keys.emplace_back(key);
      return true;
    };
    EXPECT_TRUE(
        engine_->scan(range.begin, range.end, is_reverse, ReadMode::blocking, add_key).is_ok());
    if (is_reverse) std::ranges::reverse(keys);
    return keys;
  }

  DiskDevice device_;
  SimulatedFileSystem file_system_{device_};
  std::shared_ptr<Engine> engine_ =
      *open_native_engine_in(std::make_shared<native_engine::Environment>(file_system_),
                             {"engine", true, 256 * kKibibyte, 256 * kKibibyte});
};

TEST_F(RunFilter, GetSearchesOnlyTheRunWithItsKey) {
  write_interleaved_runs();
  uint64_t searched_run_count = 0;
  for (uint64_t number = 0; number < kKeyCount; ++number) {
    const auto get = [&] { return engine_->get(make_key(number), ReadMode::memory_only); };
    searched_run_count += kRunCount - count_skipped_runs(get);
  }
  EXPECT_GE(searched_run_count, kKeyCount);
  EXPECT_LT(searched_run_count, kKeyCount + kKeyCount / 10);
}

TEST_F(RunFilter, ShortScanSearchesOnlyTheRunsWithItsRows) {
  write_interleaved_runs();
  uint64_t searched_run_count = 0;
  for (uint64_t number = 0; number < kKeyCount; ++number) {
    const auto scan = [&] {
      return engine_->scan(make_key(number), make_key(number + 2), number % 2 == 0,
                           ReadMode::memory_only, [](BytesView, BytesView) { return true; });
    };
    searched_run_count += kRunCount - count_skipped_runs(scan);
  }
  EXPECT_GE(searched_run_count, 2 * kKeyCount - 1);
  EXPECT_LT(searched_run_count, 2 * kKeyCount + kKeyCount / 10);
}

// The key lists have prefixes of such keys, and one prefix may begin the next.
TEST_F(RunFilter, KeepsEveryRunWithALongKeyOrAClearedRange) {
  Random random(1);
  const auto draw_key = [&] {
    Bytes key;
    for (uint64_t count = 1 + random.draw_below(7); count > 0; --count) {
      key += Bytes(12, static_cast<char>('a' + random.draw_below(3)));
    }
    return key;
  };
  const auto draw_range = [&] {
    const Bytes begin = draw_key();
    const Bytes end = begin.substr(0, random.draw_below(begin.size() + 1)) + draw_key();
    return KeyRange{std::min(begin, end), std::max(begin, end)};
  };
  std::set<Bytes> keys;
  for (uint64_t run_index = 0; run_index < 2 * kRunCount; ++run_index) {
    MutationList batch;
    const Bytes prefix = draw_key();
    batch.push_back({MutationType::clear_range, prefix + "a", prefix + "c"});
    keys.erase(keys.lower_bound(prefix + "a"), keys.lower_bound(prefix + "c"));
    std::set<Bytes> new_keys;
    while (new_keys.size() < 150) new_keys.insert(draw_key());
    for (const Bytes& key : new_keys) batch.push_back({MutationType::set, key, Bytes(100, 'v')});
    keys.merge(new_keys);
    ASSERT_TRUE(write_without_maintenance(*engine_, batch).is_ok());
    for (int count = 0; count < 500; ++count) {
      const KeyRange range = draw_range();
      ASSERT_EQ(scan_keys(range, random.draw_boolean()),
                std::vector(keys.lower_bound(range.begin), keys.lower_bound(range.end)))
          << range.to_string();
      ASSERT_EQ(engine_->get(range.begin, ReadMode::blocking)->has_value(),
                keys.contains(range.begin));
    }
  }
}

}  // namespace
}  // namespace cirrus::simulator
