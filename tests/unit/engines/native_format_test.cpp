#include <gtest/gtest.h>

#include <set>

#include "base/checksum.h"
#include "base/random.h"
#include "roles/storage/native/files/block_cache.h"
#include "roles/storage/native/format/section_index.h"

namespace cirrus::native_engine {
namespace {

// Few distinct bytes make many keys prefixes of each other.
Bytes draw_key(Random& random) {
  Bytes key(random.draw_boolean(0.2) ? 70 : 0, 'p');
  for (uint64_t count = random.draw_below(random.draw_boolean() ? 5 : 40); count > 0; --count) {
    key.push_back("\0a\xff"[random.draw_below(3)]);
  }
  return key;
}

std::set<Bytes> draw_keys(Random& random) {
  std::set<Bytes> keys;
  for (uint64_t count = random.draw_below(200); count > 0; --count) keys.insert(draw_key(random));
  return keys;
}

TEST(NativeEntryList, SeeksAndStepsLikeASet) {
  Random random(1);
  for (int list_count = 0; list_count < 200; ++list_count) {
    const std::set<Bytes> keys = draw_keys(random);
    Bytes list;
    EntryListBuilder builder(list);
    for (const Bytes& key : keys) builder.add_entry(EntryKind::value, key, key + "value");
    builder.finish_list();
    const IndexedEntryList indexed_list(list);
    EntryCursor cursor = list_count % 2 == 0 ? EntryCursor(list) : EntryCursor(indexed_list);
    for (int seek_count = 0; seek_count < 100; ++seek_count) {
      const Bytes target = draw_key(random);
      const auto expected = keys.lower_bound(target);
      cursor.seek(target);
      ASSERT_EQ(cursor.is_valid(), expected != keys.end());
      if (cursor.is_valid()) ASSERT_EQ(cursor.get_value(), Bytes(cursor.get_key()) + "value");
      if (cursor.is_valid()) ASSERT_EQ(cursor.get_key(), *expected);
      cursor.move_to_previous();
      ASSERT_EQ(cursor.is_valid(), expected != keys.begin());
      if (cursor.is_valid()) ASSERT_EQ(cursor.get_key(), *std::prev(expected));
    }
    EXPECT_FALSE(cursor.is_malformed());
  }
}

TEST(NativeKeyHeads, CountsLikeASearchOfTheKeys) {
  Random random(1);
  for (int list_count = 0; list_count < 500; ++list_count) {
    const Bytes prefix(random.draw_boolean(0.2) ? 300 : random.draw_below(12), 'p');
    std::vector<Bytes> keys;
    for (const Bytes& key : draw_keys(random)) keys.push_back(prefix + key);
    const KeyHeads heads(keys.size(), [&](size_t index) { return BytesView(keys[index]); });
    for (int search_count = 0; search_count < 100; ++search_count) {
      const size_t size =
          random.draw_boolean(0.8) ? prefix.size() : random.draw_below(prefix.size() + 1);
      const Bytes key = prefix.substr(0, size) + draw_key(random);
      EXPECT_EQ(heads.count_preceding_keys(key, [&](size_t index) { return keys[index] < key; }),
                std::ranges::lower_bound(keys, key) - keys.begin());
      EXPECT_EQ(heads.count_preceding_keys(key, [&](size_t index) { return keys[index] <= key; }),
                std::ranges::upper_bound(keys, key) - keys.begin());
    }
  }
}

TEST(NativeKeyHeads, SeparatesTheKeysOfOneTenantByTheirNext16Bytes) {
  Random random(1);
  const auto draw_tenant_key = [&] {
    Bytes key;
    append_big_endian(key, random.draw_below(3) << 56);
    return key + draw_key(random);
  };
  const auto get_padded_prefix = [](const Bytes& key) {
    return (key + Bytes(16, 0)).substr(0, 24);
  };
  std::set<Bytes> key_set;
  while (key_set.size() < 500) key_set.insert(draw_tenant_key());
  const std::vector<Bytes> keys(key_set.begin(), key_set.end());
  const KeyHeads heads(keys.size(), [&](size_t index) { return BytesView(keys[index]); });
  for (int search_count = 0; search_count < 5000; ++search_count) {
    const Bytes key = draw_tenant_key();
    const auto ties = std::ranges::equal_range(keys, get_padded_prefix(key), {}, get_padded_prefix);
    const auto [first, end] = heads.find_candidates(key);
    ASSERT_EQ(first, ties.begin() - keys.begin());
    ASSERT_EQ(end, ties.end() - keys.begin());
  }
}

TEST(NativeEntryList, KeyOutOfOrderIsMalformed) {
  for (const BytesView second_key : {"ab", "aa", "a", ""}) {
    Bytes list;
    EntryListBuilder builder(list);
    builder.add_entry(EntryKind::key_only, "ab");
    builder.add_entry(EntryKind::key_only, second_key);
    builder.finish_list();
    EntryCursor cursor(list);
    cursor.seek_to_index(1);
    EXPECT_TRUE(cursor.is_malformed());
  }
}

TEST(NativeSectionIndex, FiltersPassEveryStoredKeyAndFewOthers) {
  for (const FilterLevel level : {FilterLevel::bloom_filter, FilterLevel::key_list}) {
    Random random(1);
    int absent_count = 0;
    int false_positive_count = 0;
    for (int index_count = 0; index_count < 200; ++index_count) {
      const std::set<Bytes> keys = draw_keys(random);
      if (keys.empty()) continue;
      SectionIndexBuilder builder(level);
      for (BytesView previous_key; const Bytes& key : keys) {
        builder.add_row_key(key, count_common_bytes(std::exchange(previous_key, key), key));
      }
      builder.add_block(100, 100);
      Bytes encoded;
      builder.finish_index(encoded);
      SectionIndex index(encoded);
      ASSERT_TRUE(index.decode(100));
      for (const Bytes& key : keys) ASSERT_TRUE(index.may_contain(key, compute_checksum(key)));
      for (const Bytes& key : draw_keys(random)) {
        if (keys.contains(key)) continue;
        ++absent_count;
        false_positive_count += index.may_contain(key, compute_checksum(key)) ? 1 : 0;
      }
    }
    EXPECT_LT(false_positive_count, absent_count / (level == FilterLevel::key_list ? 1000 : 50));
  }
}

TEST(NativeBlockCodec, CompressesAndRejectsABlockAtAnotherAddress) {
  const Bytes payload(4000, 'x');
  Bytes block = payload;
  BlockEncoder().finish_block(block, 0, {7, 100}, true);
  EXPECT_LT(block.size(), 100);
  ReadBuffer buffer;
  EXPECT_EQ(decode_block(block, {7, 100}, buffer), payload);
  EXPECT_EQ(decode_block(block, {7, 101}, buffer), std::nullopt);
  EXPECT_EQ(decode_block(block, {8, 100}, buffer), std::nullopt);
}

TEST(NativeBlockCache, KeepsAHotBlockWithinItsCapacity) {
  BlockCache<Bytes> cache(10'000);
  for (uint64_t offset = 0; offset < 100; ++offset) {
    cache.insert_block({1, offset}, std::make_shared<Bytes>(1000, 'x'));
    ASSERT_NE(cache.find_block({1, 0}), nullptr);
    ASSERT_LE(cache.get_used_bytes(), 10'000);
  }
  EXPECT_EQ(cache.find_block({1, 1}), nullptr);
}

}  // namespace
}  // namespace cirrus::native_engine
