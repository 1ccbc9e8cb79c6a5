#include "roles/storage/versions/version_tracker.h"

#include <gtest/gtest.h>

namespace cirrus::storage {
namespace {

class SeedVersions : public testing::Test {
 protected:
  void apply_entry(Version version) {
    versions.start_version(version);
    versions.mark_applied(version);
  }

  VersionTracker versions{{3, 99, 10, UncorrectedSeed{100, {40, true}}}, kVersionsPerSecond};
};

TEST_F(SeedVersions, AreCorrectedFromTheFirstEntryOn) {
  apply_entry(100);
  apply_entry(110);
  versions.roll_back(100);
  versions.advance_committed(100);
  EXPECT_TRUE(versions.get_uncorrected_seed(99).has_value());
  EXPECT_FALSE(versions.get_uncorrected_seed(100).has_value());
}

TEST_F(SeedVersions, StayUncorrectedIfARecoverySkipsTheFirstEntry) {
  apply_entry(100);
  versions.roll_back(99);
  apply_entry(1000);
  versions.advance_committed(1000);
  EXPECT_TRUE(versions.get_uncorrected_seed(1000).has_value());
}

}  // namespace
}  // namespace cirrus::storage
