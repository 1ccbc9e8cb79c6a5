#include "base/paged_map.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace cirrus {
namespace {

constexpr uint64_t kKeyCount = 60;

struct MapsAndModel {
  void expect_equal_contents() const {
    using Entries = std::vector<std::pair<Bytes, int>>;
    ASSERT_EQ(Entries(ordered.begin(), ordered.end()), Entries(model.begin(), model.end()));
    ASSERT_EQ(ordered.size(), model.size());
    for (uint64_t number = 0; number < kKeyCount; ++number) {
      const Bytes key = encode_big_endian(number);
      const int* value = hashed.find(number);
      ASSERT_EQ(value == nullptr ? -1 : *value, model.contains(key) ? model.at(key) : -1);
      if (model.upper_bound(key) == model.begin()) continue;
      ASSERT_EQ(std::prev(ordered.upper_bound(key))->first,
                std::prev(model.upper_bound(key))->first);
    }
  }

  PagedMap<int, 4> ordered;
  PagedHashMap<int> hashed;
  std::map<Bytes, int> model;
};

TEST(PagedMap, MatchesAModelAndIsolatesItsCopies) {
  Random random(1);
  std::array<MapsAndModel, 3> copies;
  for (int step = 0; step < 2000 && !HasFailure(); ++step) {
    MapsAndModel& maps = copies[random.draw_bits() % copies.size()];
    if (random.draw_boolean(0.1)) maps = copies[random.draw_bits() % copies.size()];
    const uint64_t number = random.draw_bits() % kKeyCount;
    const Bytes key = encode_big_endian(number);
    if (random.draw_boolean()) {
      const bool is_absent = maps.model.insert_or_assign(key, step).second;
      EXPECT_EQ(maps.ordered.insert_or_assign(key, step), is_absent);
      EXPECT_EQ(maps.hashed.insert_or_assign(number, step), is_absent);
    } else if (maps.model.erase(key) > 0) {
      const auto next = maps.ordered.erase(maps.ordered.find(key));
      EXPECT_TRUE(next == maps.ordered.lower_bound(key));
      maps.hashed.erase(number);
    }
    for (const MapsAndModel& copy : copies) copy.expect_equal_contents();
  }
}

TEST(PagedHashMap, PageCountFollowsTheSizeAndSplitsKeepEveryEntryOfEveryCopy) {
  constexpr uint64_t kLargeKeyCount = 70'000;
  PagedHashMap<Bytes> map;
  map.erase(0);
  std::map<uint64_t, PagedHashMap<Bytes>> copies_by_size;
  for (uint64_t key = 0; key < kLargeKeyCount; ++key) {
    if (key == 0 || key == 64 || key == 6400) copies_by_size[key] = map;
    ASSERT_TRUE(map.insert_or_assign(key, std::to_string(key)));
  }
  copies_by_size[kLargeKeyCount] = map;
  for (const auto& [size, copy] : copies_by_size) {
    EXPECT_EQ(copy.get_page_count(), std::min<size_t>(size / 64, 1024));
    for (uint64_t key = 0; key < kLargeKeyCount; ++key) {
      const Bytes* value = copy.find(key);
      ASSERT_EQ(value == nullptr ? "" : *value, key < size ? std::to_string(key) : "");
    }
  }
}

}  // namespace
}  // namespace cirrus
