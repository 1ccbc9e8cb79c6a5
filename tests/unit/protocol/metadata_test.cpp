#include "protocol/metadata.h"

#include <gtest/gtest.h>

#include "protocol/cluster_state.h"

namespace cirrus {
namespace {

using enum TeamControl::Kind;
using Controls = std::vector<std::tuple<TeamId, TeamControl::Kind, KeyRange>>;

constexpr TeamId kFirst = kFirstTeamId;
constexpr TeamId kSecond = kFirstTeamId + 1;

class MetadataTest : public testing::Test {
 protected:
  MetadataTest() {
    apply({PutTeam{{.id = kFirst}}, PutTeam{{.id = kSecond}},
           AssignShard{{"", Bytes(kAbsoluteKeyEnd)}, {kFirst}}});
  }

  Controls apply(std::vector<MetadataChange> changes) {
    std::vector<AddressedControl> controls;
    metadata.apply({metadata.get_version(), std::move(changes)}, ++version, &controls);
    Controls summary;
    for (const auto& [team, control] : controls)
      summary.emplace_back(team, control.kind, control.range);
    return summary;
  }

  Metadata metadata;
  Version version = 100;
};

TEST_F(MetadataTest, AMoveTellsBothTeams) {
  const KeyRange range{"a", "m"};
  EXPECT_EQ(apply({AssignShard{range, {kFirst}}}), Controls{});
  EXPECT_EQ(apply({AssignShard{range, {kFirst, kSecond}}}),
            (Controls{{kSecond, fetch_range, range}}));
  EXPECT_EQ(apply({AssignShard{range, {kSecond}}}),
            (Controls{{kSecond, own_range, range}, {kFirst, drop_range, range}}));
  EXPECT_EQ(metadata.get_shards().find("b").value, Shard{kSecond});
}

TEST_F(MetadataTest, ACancelledMoveDropsTheDestination) {
  const KeyRange range{"a", "m"};
  apply({AssignShard{range, {kFirst, kSecond}}});
  EXPECT_EQ(apply({AssignShard{range, {kFirst}}}), (Controls{{kSecond, drop_range, range}}));
}

TEST_F(MetadataTest, TenantChangesReachEveryTeamAndPrefixesAreNotReused) {
  const TenantId id = make_tenant_id(metadata.get_next_tenant_number());
  EXPECT_EQ(apply({PutTenant{{.id = id, .name = "shop"}}}),
            (Controls{{kFirst, add_tenants, {}}, {kSecond, add_tenants, {}}}));
  EXPECT_EQ(apply({RemoveTenant{id}}),
            (Controls{{kFirst, remove_tenants, {}}, {kSecond, remove_tenants, {}}}));
  EXPECT_EQ(metadata.find_tenant_by_name("shop"), nullptr);
  EXPECT_EQ(metadata.get_removed_tenant_count(), 1);
  EXPECT_NE(make_tenant_id(metadata.get_next_tenant_number()), id);
}

TEST_F(MetadataTest, ASnapshotRestoresEverything) {
  apply({PutTenant{{.id = make_tenant_id(kOutcomeBucketCount), .name = "shop"}},
         AssignShard{{"a", "m"}, {kFirst, kSecond}}});
  const Result<Metadata> restored = deserialize<Metadata>(serialize(metadata));
  EXPECT_EQ(serialize(*restored), serialize(metadata));
  EXPECT_EQ(restored->get_shards().size(), 3);
  EXPECT_EQ(restored->find_team(kFirst)->created_version, 101);
  EXPECT_NE(restored->find_tenant_by_name("shop"), nullptr);
}

TEST(ClusterState, ServiceVersionsSkipJumps) {
  const ClusterState state{.recent_jumps = {{100, 1000}, {1010, 2000}}};
  EXPECT_EQ(state.subtract_service_versions(2050, 30), 2020);
  EXPECT_EQ(state.subtract_service_versions(2050, 55), 1005);
  EXPECT_EQ(state.subtract_service_versions(2050, 70), 90);
  EXPECT_EQ(state.subtract_service_versions(500, 10), 90);
  EXPECT_EQ(state.subtract_service_versions(2050, 500), 0);
}

}  // namespace
}  // namespace cirrus
