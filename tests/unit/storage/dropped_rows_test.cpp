#include "protocol/salvage_messages.h"
#include "unit/quarantined_files.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

constexpr const char* kValue = "value-of-a-dropped-row";

// While node 0 is down, the tenant leaves its team, and a salvage then abandons a team. The node
// cannot tell whether the current owner still has the rows.
class RowsDroppedBeforeASalvage : public StorageFixture {
 protected:
  void SetUp() override {
    start_cluster();
    set("a", kValue);
    world_.run_for(kPersistenceDelay);
    nodes_[0].process->crash();
    const KeyRange range = get_tenant_range(tenant_);
    log_.append_delta({AssignShard{range, {kTeam, kOtherTeam}}});
    assign_members(kOtherTeam + 1, {4});
    world_.run_for(2 * kPersistenceDelay);
    log_.append_delta({AssignShard{range, {kOtherTeam}}});
    world_.run_for(kPersistenceDelay);
    log_.append_delta({Salvage{.abandoned_teams = {kOtherTeam + 1}}});
  }
};

TEST_F(RowsDroppedBeforeASalvage, AreQuarantinedByAMember) {
  restart_node(0);
  world_.run_for(3 * kPersistenceDelay);
  EXPECT_TRUE(has_quarantined_bytes(*nodes_[0].process, kValue));
  EXPECT_FALSE(has_quarantined_file(*nodes_[1].process));
  const CopyDescription copy = *call(0, DescribeCopyRequest{});
  for (const HeldRange& held : copy.ranges) EXPECT_EQ(held.dropped_version, 0);
}

TEST_F(RowsDroppedBeforeASalvage, AreKeptByAFormerMember) {
  restart_node(0);
  world_.run_for(1s);
  assign_members(kTeam, {1});
  world_.run_for(3 * kPersistenceDelay);
  assign_members(kTeam, {0, 1});
  world_.run_for(kPersistenceDelay);
  EXPECT_TRUE(has_quarantined_bytes(*nodes_[0].process, kValue));
}

}  // namespace
}  // namespace cirrus::storage
