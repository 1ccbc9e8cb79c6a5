#include "protocol/metadata.h"

#include <gtest/gtest.h>

#include "protocol/cluster_state.h"
#include "protocol/metadata_snapshot.h"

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
    for (const AddressedControl& entry : controls) {
      summary.emplace_back(entry.team, entry.control.kind, entry.control.range);
    }
    return summary;
  }

  TenantId create_tenant(const Bytes& name) {
    const TenantId id = make_tenant_id(metadata.get_next_tenant_number());
    apply({PutTenant{{id, name}}});
    return id;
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

Bytes encode_whole(const Metadata& metadata) {
  return serialize(SnapshotSplitter(metadata).take_part(1, SIZE_MAX));
}

TEST_F(MetadataTest, ASnapshotOfBoundedPartsRestoresItsFirstVersionDespiteLaterChanges) {
  constexpr size_t kPartBytes = kKibibyte;
  for (int index = 0; index < 1000; ++index) {
    apply({AssignShard{get_tenant_range(create_tenant(std::to_string(index))), {kFirst, kSecond}}});
  }
  const Bytes expected = encode_whole(metadata);
  const Version first_version = version;
  SnapshotSplitter splitter(metadata);
  SnapshotAssembler assembler;
  std::optional<Snapshot> snapshot;
  while (!snapshot.has_value()) {
    const Bytes payload = serialize(splitter.take_part(version, kPartBytes));
    ASSERT_LT(payload.size(), 2 * kPartBytes);
    snapshot = *assembler.add_entry(version, payload);
    const TenantId tenant = std::prev(metadata.get_tenant_names().end())->second;
    apply({RemoveTenant{tenant}, AssignShard{get_tenant_range(tenant), {kFirst}}});
  }
  EXPECT_EQ(snapshot->version, first_version);
  EXPECT_EQ(encode_whole(snapshot->metadata), expected);
  EXPECT_EQ(snapshot->metadata.get_shards().size(), 2001);
  EXPECT_EQ(snapshot->metadata.find_team(kFirst)->created_version, 101);
  EXPECT_NE(snapshot->metadata.find_tenant_by_name("999"), nullptr);
}

TEST_F(MetadataTest, ASnapshotWithAMissingPartIsSkipped) {
  for (const char* name : {"a", "b", "c"}) create_tenant(name);
  for (Version missing_version = 1; missing_version <= 4; ++missing_version) {
    SnapshotSplitter splitter(metadata);
    SnapshotAssembler assembler;
    for (Version part_version = 1; part_version <= 4; ++part_version) {
      const SnapshotPart part = splitter.take_part(part_version, 1);
      ASSERT_EQ(part.is_last, part_version == 4);
      if (part_version == missing_version) continue;
      EXPECT_FALSE(assembler.add_entry(part_version, serialize(part))->has_value());
    }
    EXPECT_EQ((*assembler.add_entry(5, encode_whole(metadata)))->version, 5);
  }
}

TEST_F(MetadataTest, ANewTeamLearnsOfTheTenantsInBoundedSteps) {
  constexpr TeamId kThird = kSecond + 1;
  const std::vector ids{create_tenant("a"), create_tenant("b"), create_tenant("c"),
                        create_tenant("d")};
  EXPECT_EQ(apply({PutTeam{{.id = kThird, .unannounced_name = ""}}}), Controls{});
  const auto announce_tenants = [&] {
    std::vector<AddressedControl> controls;
    metadata.apply({metadata.get_version(), {AnnounceTenants{kThird, 2}}}, ++version, &controls);
    return controls.at(0).control.tenants;
  };
  EXPECT_EQ(announce_tenants(), (std::vector{ids[0], ids[1]}));
  apply({RemoveTenant{ids[2]}});
  EXPECT_EQ(announce_tenants(), std::vector{ids[3]});
  EXPECT_FALSE(metadata.find_team(kThird)->unannounced_name.has_value());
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
