#include "roles/resolver/conflict_set.h"

#include <gtest/gtest.h>

#include <map>

#include "protocol/key_space.h"

namespace cirrus::resolver {
namespace {

// Keeps every write, and compares each read with each of them.
struct ConflictModel {
  struct Write {
    KeyRange range;
    Version version = 0;
  };

  bool has_conflict(const ConflictRanges& transaction) const {
    for (const KeyRangeView& read : transaction.reads) {
      const KeyRange range = make_absolute_range(transaction.tenant, read.begin, read.end);
      for (auto write = writes.rbegin();
           write != writes.rend() && write->version > transaction.read_version; ++write) {
        if (write->range.intersects(range)) return true;
      }
    }
    return false;
  }

  std::vector<Write> writes;
};

KeyRangeList draw_ranges(Random& random, int64_t key_count, double range_probability) {
  KeyRangeList ranges;
  for (int64_t count = random.draw_between(0, 3); count > 0; --count) {
    const int64_t index = random.draw_between(0, key_count);
    Bytes begin = encode_big_endian(index);
    if (random.draw_boolean(0.1)) begin.push_back('\0');
    Bytes end = get_key_after(begin);
    if (random.draw_boolean(range_probability)) {
      end = std::max(begin, encode_big_endian(index + random.draw_between(0, 8)));
    }
    ranges.push_back({begin, end});
  }
  return ranges;
}

class ConflictSetModel : public testing::TestWithParam<uint64_t> {};

TEST_P(ConflictSetModel, AgreesWithTheModel) {
  Random random(GetParam());
  const Version read_window = int64_t{1} << random.draw_between(3, 11);
  const int64_t key_count = int64_t{1} << random.draw_between(4, 16);
  const double range_probability = random.draw_fraction();
  const KeyRange all_keys = {{}, Bytes(kAbsoluteKeyEnd)};
  ConflictSet conflicts(0, read_window,
                        {.key_table_slot_count = size_t{1} << random.draw_between(0, 10)});
  ConflictModel model;
  int conflict_count = 0;
  for (Version version = 1; version < 3000; version += random.draw_between(1, 3)) {
    conflicts.begin_batch(version, all_keys);
    for (int64_t count = random.draw_between(0, 8); count > 0; --count) {
      const KeyRangeList reads = draw_ranges(random, key_count, range_probability);
      const KeyRangeList writes = draw_ranges(random, key_count, range_probability);
      const TenantId tenant = random.draw_below(2);
      const Version age = random.draw_between(1, random.draw_boolean(0.2) ? read_window + 2 : 4);
      const ConflictRanges transaction{
          tenant, version - age, {reads.get_encoded()}, {writes.get_encoded()}};
      const bool is_too_old = !reads.empty() && age > std::min(version, read_window);
      ASSERT_EQ(conflicts.is_too_old(transaction), is_too_old);
      if (is_too_old) continue;
      const bool has_conflict = model.has_conflict(transaction);
      ASSERT_EQ(conflicts.find_conflict(transaction).has_value(), has_conflict) << version;
      Version last_write = 0;
      for (const KeyRangeView& read : reads) {
        last_write = std::max(last_write, conflicts.find_last_write({tenant, read}));
      }
      ASSERT_TRUE(!has_conflict || last_write > transaction.read_version) << version;
      conflict_count += has_conflict ? 1 : 0;
      if (has_conflict) continue;
      conflicts.record_writes(transaction);
      for (const KeyRangeView& write : writes) {
        model.writes.push_back({make_absolute_range(tenant, write.begin, write.end), version});
      }
    }
  }
  EXPECT_GT(model.writes.size() + conflict_count, 1000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConflictSetModel, testing::Range<uint64_t>(0, 40));

TEST(LastWrite, IsAtLeastTheHandoverOfTheRange) {
  const FirstRead read{1, {"a", "z"}};
  ConflictSet conflicts(0, 1000, {});
  conflicts.begin_batch(10, {{}, make_absolute_key(1, "m")});
  EXPECT_EQ(conflicts.find_last_write({1, {"a", "m"}}), 0);
  EXPECT_EQ(conflicts.find_last_write(read), LastWrites::kUnknown);
  conflicts.begin_batch(20, {{}, Bytes(kAbsoluteKeyEnd)});
  EXPECT_EQ(conflicts.find_last_write(read), 10);
}

TEST(LastWrite, IsAtLeastTheStartOfTheGeneration) {
  ConflictSet conflicts(500, 1000, {});
  conflicts.begin_batch(510, {{}, Bytes(kAbsoluteKeyEnd)});
  EXPECT_EQ(conflicts.find_last_write({1, {"a", "z"}}), 500);
}

TEST(LastWrite, IncludesARangeClearBeforeTheScanHorizon) {
  ConflictSet conflicts(0, 5 * kVersionsPerSecond, {});
  KeyRangeList writes;
  writes.push_back({"a", "z"});
  conflicts.begin_batch(10, {{}, Bytes(kAbsoluteKeyEnd)});
  conflicts.record_writes({.tenant = 1, .writes = {writes.get_encoded()}});
  conflicts.begin_batch(kVersionsPerSecond, {{}, Bytes(kAbsoluteKeyEnd)});
  EXPECT_EQ(conflicts.find_last_write({1, {"key", get_key_after("key")}}), 10);
}

TEST(LastWrite, ScanHorizonFollowsTheCommitLag) {
  ConflictSet conflicts(0, 5 * kVersionsPerSecond, {});
  KeyRangeList writes;
  writes.push_back({"x", "z"});
  conflicts.begin_batch(kVersionsPerSecond, {{}, Bytes(kAbsoluteKeyEnd)});
  conflicts.record_writes({.tenant = 1, .writes = {writes.get_encoded()}});
  constexpr Version kCommitLag = kVersionsPerSecond / 5;
  conflicts.begin_batch(kVersionsPerSecond + kCommitLag, {{}, Bytes(kAbsoluteKeyEnd)});
  EXPECT_EQ(conflicts.find_last_write({1, {"a", "b"}}), kVersionsPerSecond);
  EXPECT_EQ(conflicts.find_last_write({1, {"a", "b"}}, kCommitLag), 0);
  EXPECT_EQ(conflicts.find_last_write({1, {"a", "y"}}, kCommitLag), kVersionsPerSecond);
}

TEST(LastWrite, ScansOfOneTenantExhaustOnlyItsOwnAllowance) {
  ConflictSet conflicts(0, 5 * kVersionsPerSecond, {});
  KeyRangeList writes;
  for (int count = 0; count < 500; ++count) writes.push_back({"x", "y"});
  conflicts.begin_batch(kVersionsPerSecond, {{}, Bytes(kAbsoluteKeyEnd)});
  for (const TenantId tenant : {1, 2}) {
    conflicts.record_writes({.tenant = tenant, .writes = {writes.get_encoded()}});
  }
  int complete_scan_count = 0;
  for (int count = 0; count < 10'000; ++count) {
    complete_scan_count += conflicts.find_last_write({1, {"a", "b"}}) == 0 ? 1 : 0;
  }
  EXPECT_GT(complete_scan_count, 100);
  EXPECT_LT(complete_scan_count, 500);
  EXPECT_EQ(conflicts.find_last_write({2, {"a", "b"}}), 0);
}

TEST(WriteHistory, FindsEachWriteOfALongHistoryOnlyBeforeItsVersion) {
  HistoryBudget budget{.max_tree_version_span = 1000, .max_bytes = kGibibyte};
  WriteHistory<KeyTree> history(budget);
  const auto make_range = [](Version version) {
    return make_single_key_range(encode_big_endian(Random(version).draw_bits()));
  };
  for (Version version = 1; version <= 100'000; ++version) {
    const KeyRange range = make_range(version);
    history.append({range.begin, range.end}, version);
  }
  for (Version oldest_version = 0; oldest_version < 100'000; oldest_version += 30'001) {
    history.discard_through(oldest_version);
    for (Version version = oldest_version + 1; version <= 100'000; version += 97) {
      const KeyRange range = make_range(version);
      ASSERT_TRUE(history.intersects_after({range.begin, range.end}, oldest_version));
      ASSERT_TRUE(history.intersects_after({range.begin, range.end}, version - 1));
      ASSERT_FALSE(history.intersects_after({range.begin, range.end}, version));
    }
  }
  EXPECT_LT(budget.used_bytes, 11'000 * 150);
  history.discard_through(100'000);
  EXPECT_EQ(budget.used_bytes, 0);
  EXPECT_TRUE(history.is_empty());
}

TEST(WriteHistory, RepeatedQueriesAtOneVersionSeeExactlyTheLaterWrites) {
  constexpr Version kWritesPerRound = 300;
  HistoryBudget budget{.max_tree_version_span = 500, .max_bytes = kGibibyte};
  WriteHistory<KeyTree> history(budget);
  const auto make_range = [](Version version) {
    return make_single_key_range(encode_big_endian(Random(version).draw_bits()));
  };
  Version last_version = 0;
  for (const Version read_version : {100, 100, 50, 700}) {
    for (Version count = 0; count < kWritesPerRound; ++count) {
      const KeyRange range = make_range(++last_version);
      history.append({range.begin, range.end}, last_version);
    }
    for (Version version = 1; version <= last_version + 10; ++version) {
      const KeyRange range = make_range(version);
      ASSERT_EQ(history.intersects_after({range.begin, range.end}, read_version),
                version > read_version && version <= last_version);
    }
  }
}

TEST(RangeTree, AgreesWithAnArrayOfVersionsForRangesOfAnyWidth) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Random random(seed);
    std::vector<Version> versions(size_t{1} << random.draw_between(5, 14));
    const auto draw_bounds = [&] {
      const size_t begin = random.draw_below(versions.size());
      const size_t max_width = size_t{1} << random.draw_below(random.draw_boolean(0.02) ? 14 : 3);
      return std::pair(begin, std::min(versions.size(), begin + 1 + random.draw_below(max_width)));
    };
    const auto make_key = [](size_t index) {
      return index == 0 ? Bytes() : encode_big_endian(index);
    };
    RangeTree tree;
    for (Version version = 1; version <= 20'000; ++version) {
      const auto [write_begin, write_end] = draw_bounds();
      tree.add_write({make_key(write_begin), make_key(write_end)}, version);
      std::fill(versions.begin() + write_begin, versions.begin() + write_end, version);
      const auto [begin, end] = draw_bounds();
      const Version last_version =
          *std::max_element(versions.begin() + begin, versions.begin() + end);
      ASSERT_FALSE(tree.intersects_after({make_key(begin), make_key(end)}, last_version));
      ASSERT_TRUE(tree.intersects_after({make_key(begin), make_key(end)}, last_version - 1));
    }
  }
}

TEST(KeyTree, AgreesWithAMapOfVersionsForHotKeysAndKeysOfAnyLength) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Random random(seed);
    const Bytes prefix(random.draw_below(12), 'p');
    const size_t max_key_size = 1 + seed;
    const auto draw_key = [&] {
      Bytes key(random.draw_below(max_key_size + 1), '\0');
      for (char& byte : key) byte = static_cast<char>(random.draw_below(4) * 85);
      return random.draw_boolean(0.5) ? prefix + key : key;
    };
    KeyTree tree;
    std::map<Bytes, Version> versions;
    for (Version version = 1; version <= 20'000; ++version) {
      const Bytes key = draw_key();
      tree.add_write({key, get_key_after(key)}, version);
      versions[key] = version;
      const Bytes begin = draw_key();
      const Bytes bound = random.draw_boolean(0.01) ? draw_key() : begin + draw_key();
      const Bytes end = std::max(get_key_after(begin), bound);
      Version last_version = 0;
      for (auto entry = versions.lower_bound(begin); entry != versions.end() && entry->first < end;
           ++entry) {
        last_version = std::max(last_version, entry->second);
      }
      ASSERT_FALSE(tree.intersects_after({begin, end}, last_version));
      ASSERT_EQ(tree.intersects_after({begin, end}, last_version - 1), last_version > 0);
    }
  }
}

TEST(KeyTree, RewritesOfOneKeyTakeBoundedMemory) {
  KeyTree tree;
  for (Version version = 1; version <= 100'000; ++version) {
    tree.add_write({"key", get_key_after("key")}, version);
  }
  EXPECT_LT(tree.get_byte_size(), 10 * kKibibyte);
}

TEST(WriteHistory, ExceedingTheBudgetMissesNoConflictAndAffectsNoOtherHistory) {
  constexpr Version kWriteCount = 100'000;
  HistoryBudget budget{.max_tree_version_span = kWriteCount, .max_bytes = 2 * kMebibyte};
  WriteHistory<RangeTree> large_history(budget);
  WriteHistory<RangeTree> small_history(budget);
  const auto make_key = [](Version version) { return "key/" + encode_big_endian(version); };
  for (Version version = 1; version <= kWriteCount; ++version) {
    const Bytes key = make_key(version);
    large_history.append({key, key + "a"}, version);
    if (version % 25 == 0) small_history.append({key, key + "a"}, version);
    ASSERT_LE(budget.used_bytes, budget.max_bytes);
  }
  for (Version version = 1; version <= kWriteCount; ++version) {
    const Bytes key = make_key(version);
    ASSERT_TRUE(large_history.intersects_after({key, key + "a"}, version - 1));
    ASSERT_EQ(small_history.intersects_after({key, key + "a"}, 0), version % 25 == 0);
  }
  EXPECT_FALSE(large_history.intersects_after({"other/a", "other/b"}, 0));
}

TEST(ConflictSet, IdleTenantsAreDiscardedAFewAtATime) {
  ConflictSet conflicts(0, 1000, {.key_table_slot_count = 16});
  KeyRangeList writes;
  writes.push_back({"key", get_key_after("key")});
  conflicts.begin_batch(1, {});
  for (TenantId tenant = 0; tenant < 500; ++tenant) {
    conflicts.record_writes({tenant, 0, {}, {writes.get_encoded()}});
  }
  for (Version version = 2; version <= 4000; ++version) {
    const size_t tenant_count = conflicts.get_tenant_count();
    conflicts.begin_batch(version, {});
    ASSERT_LE(tenant_count - conflicts.get_tenant_count(), version <= 1000 ? 0 : 2) << version;
  }
  EXPECT_EQ(conflicts.get_tenant_count(), 0);
}

TEST(ConflictSet, GainedRangeCountsAsWrittenAtTheHandover) {
  ConflictSet conflicts(100, 1000, {.key_table_slot_count = 16});
  conflicts.begin_batch(110, make_absolute_range(1, "m", "p"));
  conflicts.begin_batch(120, make_absolute_range(1, "f", "t"));
  const auto has_conflict = [&](const Bytes& key, Version read_version) {
    KeyRangeList reads;
    reads.push_back({key, get_key_after(key)});
    return conflicts.find_conflict({1, read_version, {reads.get_encoded()}}).has_value();
  };
  EXPECT_TRUE(has_conflict("g", 109));
  EXPECT_TRUE(has_conflict("s", 109));
  EXPECT_FALSE(has_conflict("n", 100));
  EXPECT_FALSE(has_conflict("g", 110));
}

}  // namespace
}  // namespace cirrus::resolver
