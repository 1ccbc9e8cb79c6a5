#include "roles/storage/rows/leaf_directory.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace cirrus::storage {
namespace {

TEST(LeafDirectory, MatchesOrderedMapWhileBlocksSplitAndDisappear) {
  Random random(1);
  LeafDirectory directory;
  std::map<Bytes, const RowLeaf*> leaves{{"", &directory.find_leaf("")}};
  for (int step = 0; step < 200'000; ++step) {
    // Half of the keys differ only after their KeyPrefix.
    const Bytes key =
        Bytes(random.draw_boolean(0.5) ? 30 : 0, 'k') + encode_big_endian(random.draw_below(5000));
    const auto expected = std::prev(leaves.upper_bound(key));
    ASSERT_EQ(&directory.find_leaf(key), expected->second);

    const bool is_growing = step / 10'000 % 2 == 0;
    if (is_growing && expected->first != key) {
      leaves.emplace(key, &directory.add_leaf(key));
    } else if (!is_growing && expected != leaves.begin()) {
      directory.erase_leaf(*expected->second);
      leaves.erase(expected);
    }
  }
}

}  // namespace
}  // namespace cirrus::storage
