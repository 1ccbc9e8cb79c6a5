#include "roles/storage/reads/watch_index.h"

#include <gtest/gtest.h>

namespace cirrus::storage {
namespace {

TEST(WatchIndex, NotifiesOnceForEachSubscription) {
  WatchIndex index;
  WatchIndex::Watch watch(index, "key");
  watch.subscribe(1);
  EXPECT_EQ(watch.take_version(), 1);
  index.notify_key("ke", 2);
  index.notify_range("a", "key", 2);
  EXPECT_FALSE(watch.has_version());

  index.notify_key("key", 3);
  index.notify_range("a", "z", 4);
  EXPECT_EQ(watch.take_version(), 3);
  EXPECT_FALSE(watch.has_version());

  watch.subscribe(4);
  index.notify_range("a", "z", 5);
  EXPECT_EQ(watch.take_version(), 4);
  EXPECT_EQ(watch.take_version(), 5);
}

}  // namespace
}  // namespace cirrus::storage
