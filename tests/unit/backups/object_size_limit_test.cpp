#include "roles/backup/object_size_limit.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace cirrus::backup {
namespace {

TEST(ObjectSizeLimit, FollowsTheRateOfTheUploads) {
  ObjectSizeLimit limit(8 * kMebibyte);
  limit.record_upload(100, 1ms);
  EXPECT_EQ(limit.get_bytes(), kMebibyte / 2 + 1);
  limit.record_upload(8 * kMebibyte, 1s);
  limit.record_upload(8 * kMebibyte, 80s);
  EXPECT_EQ(limit.get_bytes(), kMebibyte + 1);
  limit.record_upload(kMebibyte, 9s);
  EXPECT_EQ(limit.get_bytes(), kMebibyte + 1);
  for (int count = 0; count < 3; ++count) limit.record_upload(limit.get_bytes(), 1s);
  EXPECT_EQ(limit.get_bytes(), 8 * kMebibyte);
}

}  // namespace
}  // namespace cirrus::backup
