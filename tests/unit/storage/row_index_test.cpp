#include "roles/storage/rows/row_index.h"

#include <gtest/gtest.h>

#include <set>

namespace cirrus::storage {
namespace {

// Few symbols, zero bytes and long shared prefixes cause ties between fragments.
Bytes draw_key(Random& random) {
  Bytes key;
  for (int64_t count = random.draw_between(1, 6); count > 0; --count) {
    const size_t run_size = random.draw_boolean(0.3) ? 13 : 1;
    key.append(run_size, "\0a\xff"[random.draw_below(3)]);
  }
  return key;
}

void check_iteration(const RowIndex& index, const std::set<Bytes>& keys) {
  const auto has_key = [](const Row& row, const Bytes& key) { return row.get_key() == key; };
  ASSERT_TRUE(std::equal(index.begin(), index.end(), keys.begin(), keys.end(), has_key));
  ASSERT_TRUE(std::equal(std::make_reverse_iterator(index.end()),
                         std::make_reverse_iterator(index.begin()), keys.rbegin(), keys.rend(),
                         has_key));
}

TEST(HashedRows, KeysThatCollideUnderOneSeedSpreadUnderAnother) {
  constexpr uint64_t kBucketCount = 256;
  const HashedRows known(0);
  const HashedRows secret(7);
  std::set<uint64_t> buckets;
  for (uint64_t index = 0; index < 100 * kBucketCount; ++index) {
    const Bytes key = encode_big_endian(index);
    if (known.compute_hash(key) % kBucketCount != 0) continue;
    buckets.insert(secret.compute_hash(key) % kBucketCount);
  }
  EXPECT_GT(buckets.size(), 50);
}

TEST(RowIndex, MatchesOrderedSetWhileItGrowsAndShrinks) {
  Random random(1);
  RowIndex index(7);
  std::set<Bytes> keys{""};
  for (int step = 0; step < 400'000; ++step) {
    const Bytes key = draw_key(random);
    const auto expected = keys.lower_bound(key);
    const RowIndex::Iterator position = index.find_at_or_after(key);
    ASSERT_EQ(position == index.end(), expected == keys.end());
    ASSERT_EQ(index.find_at_or_before(key)->get_key(), *std::prev(keys.upper_bound(key)));
    ASSERT_EQ(index.find(key) != nullptr, keys.contains(key));

    const double insertion_probability = step / 20'000 % 2 == 0 ? 0.9 : 0.3;
    if (random.draw_boolean(insertion_probability)) {
      if (keys.insert(key).second) ASSERT_EQ(index.insert(position, key)->get_key(), key);
    } else if (expected != keys.end()) {
      ASSERT_EQ(position->get_key(), *expected);
      const auto expected_next = keys.erase(expected);
      const RowIndex::Iterator next = index.erase(position);
      ASSERT_EQ(next == index.end(), expected_next == keys.end());
      if (next != index.end()) ASSERT_EQ(next->get_key(), *expected_next);
    }
    if (step % 1000 == 0) ASSERT_NO_FATAL_FAILURE(check_iteration(index, keys));
  }
}

}  // namespace
}  // namespace cirrus::storage
