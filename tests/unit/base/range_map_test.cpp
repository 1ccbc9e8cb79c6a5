#include "base/range_map.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"

namespace cirrus {
namespace {

constexpr int kKeyCount = 20;

Bytes make_key(int64_t index) { return index == 0 ? "" : Bytes(1, static_cast<char>('a' + index)); }

TEST(RangeMap, MatchesAnArrayModel) {
  Random random(1);
  RangeMap<int> map(make_key(kKeyCount));
  std::array<int, kKeyCount> model{};
  for (int step = 0; step < 5000; ++step) {
    const int64_t begin = random.draw_between(0, kKeyCount - 1);
    const int64_t end = random.draw_between(begin + 1, kKeyCount);
    const int value = static_cast<int>(random.draw_below(3));
    const KeyRange range{make_key(begin), make_key(end)};
    map.assign(range, value);
    map.coalesce(range);
    std::fill(model.begin() + begin, model.begin() + end, value);

    size_t run_count = 0;
    for (int index = 0; index < kKeyCount; ++index) {
      ASSERT_EQ(map.find(make_key(index)).value, model[index]);
      ASSERT_EQ(map.find_before(make_key(index + 1)).value, model[index]);
      run_count += index == 0 || model[index] != model[index - 1] ? 1 : 0;
    }
    ASSERT_EQ(map.size(), run_count);
  }
}

TEST(RangeMap, FindsIntersectingRanges) {
  RangeMap<int> map("z");
  map.assign({"c", "f"}, 1);
  map.assign({"f", "k"}, 2);
  std::vector<int> values;
  for (const auto entry : map.find_intersecting("d", "k")) values.push_back(entry.value);
  EXPECT_EQ(values, (std::vector{1, 2}));
}

}  // namespace
}  // namespace cirrus
