#include "roles/commit_proxy/growth_bound.h"

#include <gtest/gtest.h>

#include <map>

#include "base/checksum.h"
#include "base/random.h"
#include "protocol/stored_value.h"

namespace cirrus::commit_proxy {
namespace {

constexpr uint64_t kChecksumSeed = 7;

using Rows = std::map<Bytes, Bytes>;  // With stored values.

int64_t count_bytes(const Rows& rows) {
  int64_t byte_count = 0;
  for (const auto& [key, value] : rows) byte_count += std::ssize(key) + std::ssize(value);
  return byte_count;
}

void apply_mutation(Rows& rows, const MutationView& mutation, bool has_deadline) {
  const Bytes key(mutation.key);
  std::optional<Bytes> value;
  if (mutation.type == MutationType::clear_range) {
    rows.erase(rows.lower_bound(key), rows.lower_bound(Bytes(mutation.value)));
    return;
  }
  if (mutation.type == MutationType::set) {
    value = StoredValue{mutation.value, UnixTime(has_deadline ? 1 : 0)}.encode();
  } else if (mutation.type != MutationType::clear) {
    StoredValueEditor editor(rows.contains(key) ? std::optional(rows[key]) : std::nullopt);
    editor.apply_operation(mutation.type, mutation.value);
    value = editor.take_stored_value();
  }
  rows.erase(key);
  if (value.has_value()) rows[key] = *value;
}

// Counts one row at a time.
RowSizes measure_rows(const Rows& rows, const KeyRange& range) {
  const auto row = rows.lower_bound(range.begin);
  if (row == rows.end() || row->first >= range.end) return {};
  const BytesView value = StoredValue::decode(row->second).value;
  return {.byte_count = row->first.size() + row->second.size(),
          .counted_range = make_single_key_range(row->first),
          .has_more = true,
          .has_header = value.size() < row->second.size(),
          .value_checksum = compute_checksum(value, kChecksumSeed)};
}

// Returns the bound's excess over the real growth of a random commit.
int64_t measure_random_commit(Random& random, std::span<const MutationType> types) {
  const auto draw_key = [&] { return Bytes(1, static_cast<char>('a' + random.draw_bits() % 6)); };
  const auto draw_value = [&] { return Bytes(random.draw_bits() % 5, 'v'); };
  Rows stored_rows;
  for (int count = 0; count < 5; ++count) {
    apply_mutation(stored_rows, {MutationType::set, draw_key(), draw_value()}, count % 2 == 0);
  }
  MutationList mutations;
  for (int count = 0; count < 6; ++count) {
    const MutationType type = types[random.draw_bits() % types.size()];
    const Bytes key = draw_key();
    mutations.push_back(
        {type, key, type == MutationType::clear_range ? std::max(key, draw_key()) : draw_value()});
  }
  GrowthBound bound(kChecksumSeed);
  Rows rows = stored_rows;
  for (const MutationView mutation : mutations) {
    const bool has_deadline = mutation.type == MutationType::set && random.draw_bits() % 2 == 0;
    bound.add_mutation(mutation, has_deadline);
    apply_mutation(rows, mutation, has_deadline);
  }
  const int64_t growth_bytes = count_bytes(rows) - count_bytes(stored_rows);
  while (const std::optional<GrowthBound::Read> read = bound.take_read()) {
    EXPECT_GE(bound.get_max_bytes(), growth_bytes);
    bound.apply_sizes(*read, measure_rows(stored_rows, read->range));
  }
  return bound.get_max_bytes() - growth_bytes;
}

TEST(GrowthBound, IsExactUnlessTheResultDependsOnAComparison) {
  using enum MutationType;
  constexpr std::array kTypes{set, clear, clear_range, add, append_if_fits};
  Random random(1);
  for (int index = 0; index < 20'000; ++index) {
    ASSERT_EQ(measure_random_commit(random, kTypes), 0) << index;
  }
}

TEST(GrowthBound, IsNeverBelowTheGrowth) {
  using enum MutationType;
  constexpr std::array kTypes{set,      clear,    clear_range,       add,
                              byte_min, byte_max, compare_and_clear, append_if_fits};
  Random random(1);
  for (int index = 0; index < 20'000; ++index) {
    ASSERT_GE(measure_random_commit(random, kTypes), 0) << index;
  }
}

TEST(GrowthBound, OmitsTheOffsetOfAVersionstamp) {
  const Bytes stamp(kVersionstampBytes + sizeof(uint32_t), '\0');
  GrowthBound bound(kChecksumSeed);
  bound.add_mutation({MutationType::set_versionstamped_value, "k", stamp}, false);
  bound.add_mutation({MutationType::set_versionstamped_key, stamp, "v"}, false);
  EXPECT_EQ(bound.get_max_bytes(), 2 * (1 + kVersionstampBytes));
}

}  // namespace
}  // namespace cirrus::commit_proxy
