#include "unit/quarantined_files.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

using OutdatedView = StorageFixture;

// Node 2 has moved from kOtherTeam to kTeam. After a restart it receives a view that lacks its
// timeline, and metadata from before the move.
TEST_F(OutdatedView, DoesNotReplaceTheCopy) {
  start_cluster();
  const Version old_version = set("a", "0");
  assign_members(kOtherTeam, {3});
  assign_members(kTeam, {0, 1, 2});
  world_.run_for(2 * kPersistenceDelay);
  for (const size_t index : {0, 1}) nodes_[index].process->crash();
  log_.trim_teams(old_version);

  log_.pause_stream(kMetadataDeltaStream, old_version);
  restart_node(2);
  ClusterView view = log_.get_view();
  ++view.id.sequence;
  view.state.history.timelines = {{.start_version = view.get_generation().start_version}};
  nodes_[2].views->update(view);
  world_.run_for(10s);
  EXPECT_TRUE(nodes_[2].role->get_progress().is_stranded);

  ++view.id.sequence;
  view.state.history = log_.get_view().state.history;
  nodes_[2].views->update(view);
  log_.resume_stream(kMetadataDeltaStream);
  world_.run_for(10s);
  EXPECT_FALSE(has_quarantined_file(*nodes_[2].process));
  EXPECT_EQ(get(2, "a"), "0");
}

using NewTeam = StorageFixture;

TEST_F(NewTeam, ReplacesTheCopiesOfAnEarlierTeamAfterAPowerLoss) {
  start_cluster();
  const KeyRange range = get_tenant_range(tenant_);
  for (const Shard& shard :
       {Shard{kTeam, kOtherTeam}, Shard{kOtherTeam}, Shard{kOtherTeam, kTeam}}) {
    log_.append_delta({AssignShard{range, shard}});
    world_.run_for(2 * kPersistenceDelay);
  }
  // Without the confirmation of node 1, the others delete their copies only to replace them.
  for (const size_t index : {1, 2, 3}) nodes_[index].process->lose_power();
  const Team team{.id = kOtherTeam + 1, .members = {{nodes_[2].info}, {nodes_[3].info}}};
  log_.append_delta({AssignShard{range, {kTeam}}, RemoveTeam{kOtherTeam}, PutTeam{team}});
  ClusterView view = log_.get_view();
  ++view.id.sequence;
  view.state.history.branch_version = log_.get_version() + 1;
  for (const size_t index : {2, 3}) {
    restart_node(index);
    nodes_[index].views->update(view);
  }
  world_.run_for(10s);
  EXPECT_TRUE(nodes_[2].role->get_progress().has_complete_copy);
}

}  // namespace
}  // namespace cirrus::storage
