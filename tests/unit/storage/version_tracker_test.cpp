#include "roles/storage/versions/version_tracker.h"

#include <gtest/gtest.h>

#include "protocol/outcome_record.h"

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

// A forced recovery has ended the stream of team 3 at version 100, and continued at 1000.
class FollowerVersions : public testing::Test {
 protected:
  FollowerVersions() {
    ClusterView view;
    view.state.history = {{{10, 0}, {1000, 100, {100}}}, 1000, {1000, 100, {100}}};
    versions.set_followed_view(std::make_shared<const ClusterView>(view));
  }

  void apply_mutation(Version version, const MutationView& mutation) {
    MutationList mutations;
    mutations.push_back(mutation);
    versions.detect_salvage(version, mutations.get_encoded());
    versions.mark_applied(version);
  }

  void apply_control(Version version, const TeamControl& control) {
    apply_mutation(version, {MutationType::control, {}, serialize(control)});
  }

  Version get_fork_version(Version version) const {
    return versions.find_unsalvaged_fork(version).value_or(UnsalvagedFork()).fork_version;
  }

  const TenantId tenant = make_tenant_id(kOutcomeBucketCount);
  VersionTracker versions{{3, 50, 10}, kVersionsPerSecond};
};

TEST_F(FollowerVersions, KeepTheForkUntilATransactionCommits) {
  apply_control(1010, {TeamControl::Kind::remove_tenants, {}, {tenant}});
  apply_mutation(1020, {MutationType::clear_range, make_absolute_key(tenant, kUserKeyEnd),
                        make_absolute_key(tenant, kRelativeKeyEnd)});
  apply_mutation(1030,
                 {MutationType::byte_max, make_outcome_horizon_key(get_outcome_bucket(0)), "1"});
  apply_mutation(1040, {MutationType::set, make_absolute_key(tenant, "key"), "value"});
  EXPECT_EQ(get_fork_version(100), 0);
  EXPECT_EQ(get_fork_version(1039), 100);
  EXPECT_EQ(get_fork_version(1040), 0);
  versions.roll_back(1030);
  EXPECT_EQ(get_fork_version(1040), 100);
}

TEST_F(FollowerVersions, EndTheForkAtTheEntryOfTheSalvage) {
  Metadata metadata;
  metadata.apply({0, {PutTeam{{.id = 3}}}}, 20);
  std::vector<AddressedControl> controls;
  metadata.apply({1, {Salvage{.has_tenant_controls = true}}}, 1010, &controls);
  for (const AddressedControl& entry : controls) apply_control(1010, entry.control);
  EXPECT_EQ(get_fork_version(1009), 100);
  EXPECT_EQ(get_fork_version(1010), 0);
}

TEST_F(FollowerVersions, EndTheForkIfTheMetadataHasKeptTheTeam) {
  versions.mark_applied(1020);
  versions.advance_committed(1020);
  Metadata metadata;
  metadata.apply({0, {PutTeam{{.id = 3}}}}, 20);
  Metadata metadata_without_team = metadata;
  metadata_without_team.apply({1, {Salvage{.abandoned_teams = {3}}}}, 1010);
  versions.detect_salvage(metadata);
  versions.detect_salvage(metadata_without_team);
  EXPECT_EQ(get_fork_version(1020), 100);
  metadata.apply({1, {Salvage{}}}, 1010);
  versions.detect_salvage(metadata);
  EXPECT_EQ(get_fork_version(1009), 100);
  EXPECT_EQ(get_fork_version(1010), 0);
}

}  // namespace
}  // namespace cirrus::storage
