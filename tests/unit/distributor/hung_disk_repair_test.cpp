#include "roles/controller/controller.h"
#include "roles/storage/storage_options.h"
#include "simulator/checks/copy_invariants.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// Two teams without a spare. A member of the first one has a hung disk.
class HungDiskRepair : public testing::Test {
 protected:
  static constexpr uint64_t kRowCount = 200;

  void SetUp() override {
    options.tap = &tap;
    // The stall is detected before the member is released, which cancels the first moves.
    options.roles.storage->persist_interval = 3s;
    options.roles.controller->storage_flush_timeout = 20s;
    cluster.emplace(1, options);
    for (uint64_t index = 0; index < kRowCount; ++index) {
      ASSERT_EQ(describe(cluster->set_value(encode_big_endian(index), make_value(index))), "ok");
    }
    cluster->get_world().run_for(60s);
    const Metadata metadata = *cluster->inspect_with_metadata().metadata;
    ASSERT_EQ(metadata.get_teams().size(), 2);
    for (const auto& [id, team] : metadata.get_teams()) {
      members.push_back(&cluster->get_process(team.members.front().node.address));
    }
    members[0]->stall_disk(24h);
  }

  static Bytes make_value(uint64_t index) { return Random(index).draw_bytes(500); }

  void expect_repair() {
    ASSERT_EQ(describe(cluster->wait_until_fully_replicated(120s, true)), "ok");
    EXPECT_EQ(describe(compare_replicas(*cluster)), "ok");
    for (uint64_t index = 0; index < kRowCount; ++index) {
      ASSERT_TRUE(*cluster->get_value(encode_big_endian(index)) == make_value(index)) << index;
    }
    EXPECT_EQ(violations.get_messages(), std::vector<std::string>());
  }

  ClusterOptions options = make_cluster_options(6);
  MessageTap tap;
  Violations violations;
  CopyInvariants invariants{tap, options, violations};
  std::optional<SimulatedCluster> cluster;
  ProcessList members;  // One of each team.
};

TEST_F(HungDiskRepair, CompletesIfTheOtherTeamHasAHungDisk) {
  members[1]->stall_disk(24h);
  expect_repair();
}

TEST_F(HungDiskRepair, CompletesIfTheOtherTeamHasLostAMember) {
  members[1]->lose_power();
  expect_repair();
}

}  // namespace
}  // namespace cirrus::simulator
