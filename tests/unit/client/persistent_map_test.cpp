#include "client/writes/persistent_map.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace cirrus::client {
namespace {

using Model = std::map<Bytes, int>;

Model copy_entries(const PersistentMap<int>& map) {
  Model entries;
  for (const auto* entry = map.find_first_from(""); entry != nullptr;
       entry = map.find_first_after(entry->key)) {
    const auto* previous = map.find_last_before(entry->key);
    EXPECT_EQ(previous == nullptr ? "" : previous->key,
              entries.empty() ? "" : entries.rbegin()->first);
    entries.emplace(entry->key, entry->value);
  }
  return entries;
}

TEST(PersistentMap, EachCopyMatchesItsOwnModel) {
  Random random(1);
  std::array<std::pair<PersistentMap<int>, Model>, 4> copies;
  for (int step = 0; step < 3000; ++step) {
    auto& [map, model] = random.draw_element(copies);
    const uint64_t index = random.draw_below(100);
    const Bytes key = encode_big_endian(index);
    if (random.draw_boolean(0.1)) {
      random.draw_element(copies) = std::pair(map, model);
    } else if (random.draw_boolean(0.2)) {
      const Bytes end = encode_big_endian(index + random.draw_below(10));
      map.erase_range(key, end);
      model.erase(model.lower_bound(key), model.lower_bound(end));
    } else {
      ++map.get_or_insert(key, step);
      ++model.try_emplace(key, step).first->second;
    }
    for (const auto& copy : copies) ASSERT_EQ(copy_entries(copy.first), copy.second);
  }
}

}  // namespace
}  // namespace cirrus::client
