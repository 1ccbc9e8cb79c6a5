#include "roles/log/space_gauge.h"

#include <gtest/gtest.h>

namespace cirrus::log_role {
namespace {

constexpr Instant kStartTime{};

TEST(SpaceGauge, MeasuresByBytesAndByTime) {
  SpaceGauge gauge;
  EXPECT_TRUE(gauge.count_frame(1, kStartTime));
  EXPECT_FALSE(gauge.count_frame(kMebibyte - 1, kStartTime));
  EXPECT_TRUE(gauge.count_frame(1, kStartTime));
  EXPECT_TRUE(gauge.count_frame(1, kStartTime + 100ms));
}

TEST(SpaceGauge, LeavesRoomForOneBatchOfEachMember) {
  SpaceGauge gauge;
  const DiskSpace space{1000 * kGibibyte, 3 * kGibibyte};
  gauge.record_space(space, 300 * kMebibyte, kStartTime);
  EXPECT_FALSE(gauge.has_shortage());
  gauge.record_space(space, 400 * kMebibyte, kStartTime);
  EXPECT_TRUE(gauge.has_shortage());
  gauge.record_space({1000 * kGibibyte, 4 * kGibibyte}, 900 * kGibibyte, kStartTime);
  EXPECT_FALSE(gauge.has_shortage());
}

TEST(SpaceGauge, OnlyAnUninterruptedShortageIsPersistent) {
  SpaceGauge gauge;
  const DiskSpace full_disk{kGibibyte, 0};
  gauge.record_space(full_disk, 0, kStartTime);
  gauge.record_space({kGibibyte, kGibibyte}, 0, kStartTime + 9s);
  gauge.record_space(full_disk, 0, kStartTime + 10s);
  gauge.record_space(full_disk, 0, kStartTime + 20s);
  EXPECT_FALSE(gauge.has_persistent_shortage(kStartTime + 20s));
  EXPECT_TRUE(gauge.has_persistent_shortage(kStartTime + 25s));
}

}  // namespace
}  // namespace cirrus::log_role
