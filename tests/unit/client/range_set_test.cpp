#include "client/writes/range_set.h"

#include <gtest/gtest.h>

#include <bitset>

#include "base/random.h"

namespace cirrus::client {
namespace {

constexpr int kKeyCount = 24;

Bytes make_key(int64_t index) { return {static_cast<char>('a' + index)}; }

TEST(RangeSet, MatchesABitsetAndKeepsItsRangesApart) {
  Random random(1);
  RangeSet ranges;
  std::bitset<kKeyCount> model;
  for (int step = 0; step < 5000; ++step) {
    const int64_t begin = random.draw_between(0, kKeyCount - 1);
    const int64_t end = random.draw_between(begin, std::min<int64_t>(begin + 6, kKeyCount));
    const bool is_insertion = random.draw_boolean();
    bool has_any_key = false;
    for (int64_t index = begin; index < end; ++index) has_any_key |= model[index];
    ASSERT_EQ(ranges.intersects(make_key(begin), make_key(end)), has_any_key);

    is_insertion ? ranges.insert(make_key(begin), make_key(end))
                 : ranges.erase(make_key(begin), make_key(end));
    for (int64_t index = begin; index < end; ++index) model[index] = is_insertion;
    for (int index = 0; index < kKeyCount; ++index) {
      ASSERT_EQ(ranges.contains(make_key(index)), model[index]);
      ASSERT_EQ(ranges.find_before(make_key(index + 1)).has_value(), model[index]);
    }
    const size_t run_count = (model & ~(model << 1)).count();
    ASSERT_EQ(ranges.to_list().size(), run_count);
  }
}

}  // namespace
}  // namespace cirrus::client
