#include "roles/storage/rows/value_cache.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace cirrus::storage {
namespace {

constexpr uint64_t kHashSeed = 7;

Bytes make_key(uint64_t index) { return fmt::format("key/{:06}", index); }

// Returns whether the read was a hit.
bool read_key(ValueCache& cache, const Bytes& key) {
  if (cache.find(key).has_value()) return true;
  cache.insert_value(key, Bytes(100, 'v'), false);
  EXPECT_TRUE(cache.find(key).has_value());
  return false;
}

TEST(ValueCache, NeverReturnsAReplacedOrInvalidatedValue) {
  size_t hit_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Random random(seed);
    const size_t max_capacity_bytes = 8 * kKibibyte << random.draw_below(5);
    const uint64_t key_count = uint64_t{16} << random.draw_below(8);
    const Bytes prefix(random.draw_below(2) * random.draw_between(50, 66), '\xff');
    const auto draw_key = [&] { return prefix + make_key(random.draw_below(key_count)); };
    ValueCache cache(max_capacity_bytes, seed);
    std::map<Bytes, std::optional<Bytes>> expected;
    for (int step = 0; step < 5000; ++step) {
      if (step % 500 == 0) {
        const size_t capacity_bytes = random.draw_below(max_capacity_bytes);
        cache.set_limits(capacity_bytes, 1);
        ASSERT_LE(cache.get_memory_bytes(), capacity_bytes);
      }
      const Bytes key = draw_key();
      if (random.draw_boolean(0.01)) {
        const Bytes end = random.draw_boolean(0.9) ? get_key_after(key) : draw_key();
        if (end <= key) continue;
        cache.invalidate_range({key, end});
        expected.erase(expected.lower_bound(key), expected.lower_bound(end));
      } else if (random.draw_boolean(0.3)) {
        std::optional<Bytes> value;
        if (random.draw_boolean(0.9)) value = random.draw_bytes(random.draw_below(100));
        if (!cache.accepts_value(key, value)) continue;
        cache.insert_value(key, value, random.draw_boolean());
        ASSERT_EQ(cache.find(key).value(), value);
        expected[key] = value;
      } else {
        const bool is_removal = random.draw_boolean(0.05);
        if (const KnownValue value = is_removal ? cache.take_reused_value(key) : cache.find(key)) {
          ASSERT_TRUE(expected.contains(key));
          ASSERT_EQ(*value, expected.at(key));
          ++hit_count;
        }
        if (is_removal) expected.erase(key);
      }
    }
  }
  EXPECT_GT(hit_count, 50'000);
}

TEST(ValueCache, KeysThatAreReadOnceDoNotDisplaceReusedOnes) {
  ValueCache cache(kMebibyte, kHashSeed);
  cache.set_limits(kMebibyte, 1);
  uint64_t next_index = 3000;
  for (uint64_t index = 0; index < 3000; ++index) {
    for (const uint64_t key_index : {index, index, next_index++}) {
      read_key(cache, make_key(key_index));
    }
  }
  while (next_index < 100'000) read_key(cache, make_key(next_index++));
  EXPECT_EQ(cache.get_memory_bytes(), kMebibyte);
  for (uint64_t index = 0; index < 3000; ++index) ASSERT_TRUE(read_key(cache, make_key(index)));
}

TEST(ValueCache, NewPopularKeysReplaceOldOnes) {
  constexpr uint64_t kKeyCount = 5000;
  ValueCache cache(kMebibyte, kHashSeed);
  cache.set_limits(kMebibyte, 1);
  for (const uint64_t first_index : {0, 10'000, 20'000}) {
    size_t hit_count = 0;
    for (int pass = 0; pass < 10; ++pass) {
      hit_count = 0;
      for (uint64_t index = first_index; index < first_index + kKeyCount; ++index) {
        hit_count += read_key(cache, make_key(index)) ? 1 : 0;
        read_key(cache, make_key(index));
      }
    }
    EXPECT_GT(hit_count, kKeyCount * 9 / 10);
  }
}

TEST(InvalidatedRanges, ManyClearsInOneSubspaceSpareOtherSubspaces) {
  InvalidatedRanges ranges(16);
  for (uint64_t index = 0; index < 3000; ++index) {
    const Bytes key = fmt::format("{}/queue/{:06}", index % 3, index);
    ranges.add_range({key, get_key_after(key)});
    ASSERT_LE(ranges.get_span_count(), 16);
  }
  for (uint64_t index = 0; index < 3000; ++index) {
    ASSERT_TRUE(ranges.is_invalidated(fmt::format("{}/queue/{:06}", index % 3, index), index));
    ASSERT_FALSE(ranges.is_invalidated(fmt::format("{}/session/{:06}", index % 3, index), 0));
  }
}

}  // namespace
}  // namespace cirrus::storage
