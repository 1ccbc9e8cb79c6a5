#include <gtest/gtest.h>

#include "cluster/disaster_recovery/salvage_losses.h"
#include "protocol/metadata_snapshot.h"

namespace cirrus {
namespace {

// Node 1 has followed a forced recovery that cut off node 2. A second one has reset the metadata.
class UnsalvagedForkTest : public testing::Test {
 protected:
  static constexpr Version kFirstStart = 2 * kUnprovenJump;
  static constexpr Version kSecondStart = 4 * kUnprovenJump;

  UnsalvagedForkTest() {
    const Timeline second{kSecondStart, kFirstStart, {kFirstStart}};
    state.history = {{{10, 0}, {kFirstStart, 100, {100}}, second}, kSecondStart, second};
    add_copy(1, {kFirstStart, kFirstStart + 50}).unsalvaged_fork = {kFirstStart, 100};
    add_copy(2, {10, 170});
  }

  CopyDescription& add_copy(NodeId node, HistoryPoint point) {
    const KeyRange all_keys{"", Bytes(kAbsoluteKeyEnd)};
    inventory[node] = {{.node = {node}},
                       {CopyDescription::State::stranded, 3, point, {{all_keys, true, true}}}};
    return inventory[node].description;
  }

  SalvageSources get_sources() const { return {metadata, state, inventory}; }
  RangeSource find_source() const { return get_sources().find_sources(true).find("key").value; }

  Metadata metadata = make_reset_snapshot(kFirstStart, kSecondStart).metadata;
  ClusterState state{.configuration = {.replica_count = 1}};
  CopyInventory inventory;
};

TEST_F(UnsalvagedForkTest, PrefersTheRowsThatTheFollowerLacks) {
  EXPECT_EQ(find_source(), (RangeSource{{170, true}, 2}));
  EXPECT_EQ(get_sources().count_missing_versions(100), 70);
  EXPECT_FALSE(get_sources().may_be_abandoned(inventory[1].description));
  EXPECT_TRUE(get_sources().may_be_abandoned(inventory[2].description));
}

TEST_F(UnsalvagedForkTest, PrefersThoseRowsIfTheRegisterLacksTheFirstRecovery) {
  const Timeline second{kSecondStart, 100, {100}};
  state.history = {{{10, 0}, second}, kSecondStart, second};
  metadata = make_reset_snapshot(100, kSecondStart).metadata;
  EXPECT_EQ(find_source(), (RangeSource{{170, true}, 2}));
  EXPECT_TRUE(find_losses(get_sources()).empty());
}

TEST_F(UnsalvagedForkTest, ListsTheRangesOfTheFollowerAsALoss) {
  inventory.erase(2);
  EXPECT_EQ(find_losses(get_sources()).size(), 1);
}

TEST_F(UnsalvagedForkTest, AbandonsTheCutOffCopyIfAnotherHasPassedTheSalvage) {
  add_copy(3, {kFirstStart, kFirstStart + 60});
  EXPECT_EQ(find_source().node, 3);
  EXPECT_EQ(get_sources().get_row_version(inventory[2].description), (RowVersion{100, false, 170}));
}

}  // namespace
}  // namespace cirrus
