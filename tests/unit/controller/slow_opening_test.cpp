#include "node/session_options.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

using testing::IsSubstring;

class SlowOpening : public ClusterFixture {
 protected:
  void start_machines(size_t count, const MachineLayout& layout) {
    start_cluster({.machines = std::vector<MachineLayout>(count, layout), .coordinator_count = 3});
  }

  void restart_with_slow_opening(Process& node, Duration duration) {
    node.get_device().engine_opening_end_time = get_world().get_time() + duration;
    node.restart();
  }

  // Stops the only team, adds spares, and returns the members.
  ProcessList stop_team() {
    const ProcessList members = cluster->find_roles(RoleKind::storage);
    for (Process* member : members) member->lose_power();
    for (size_t index = 0; index < members.size(); ++index) cluster->add_machine({kStorageOnly});
    get_world().run_for(10s);
    return members;
  }

  RecoverOutcome run_recover(RecoverOptions options) {
    return cluster->run(run_recover_command(*cluster, std::move(options)), 300s);
  }
};

TEST_F(SlowOpening, NodeServesItsLogAndCoordinatorMeanwhile) {
  start_machines(3, {kAnyRole});
  Process& node = *cluster->get_nodes().back();
  restart_with_slow_opening(node, 60s);
  EXPECT_LT(run_transactions(10s), 3s);
  EXPECT_TRUE(has_role(node, RoleKind::log));
  EXPECT_TRUE(has_problem(node.get_address().to_string() + " is opening its copy"));
  EXPECT_TRUE(cluster->wait_until_fully_replicated(120s).is_ok());
  check_acknowledged_commits();
}

TEST_F(SlowOpening, MemberIsReplacedOnlyAfterTheFailureTimeout) {
  start_machines(4, {kAnyRole});
  Process& node = *cluster->find_roles(RoleKind::storage).front();
  size_t join_count = 0;
  get_world().get_trace().add_observer(
      [&](const TraceEvent& event) { join_count += event.name == "storage_joined_team" ? 1 : 0; });
  restart_with_slow_opening(node, 1h);
  run_transactions(10s);
  EXPECT_EQ(join_count, 0);
  EXPECT_TRUE(cluster->wait_until_fully_replicated(300s).is_ok());
  EXPECT_EQ(join_count, 1);
  check_acknowledged_commits();
}

TEST_F(SlowOpening, PlanWaitsForTheLastCopyAndNamesItsNode) {
  start_machines(3, {{true, true, false}, kStorageOnly});
  Process& member = *stop_team().front();
  restart_with_slow_opening(member, 60s);
  get_world().run_for(5s);
  const RecoverOutcome outcome = run_recover({.is_data_loss_accepted = true});
  EXPECT_TRUE(outcome.losses.empty());
  ASSERT_FALSE(outcome.status.is_ok());
  EXPECT_PRED_FORMAT2(IsSubstring, member.get_address().to_string() + " to open its copy",
                      outcome.status.get_error().message);
  check_acknowledged_commits();
}

TEST_F(SlowOpening, EarlierLossIdDoesNotEmptyTheRangesOfAnOpeningCopy) {
  start_machines(3, {{true, true, false}, kStorageOnly});
  Process& member = *stop_team().front();
  const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
  ASSERT_EQ(losses.size(), 1);
  restart_with_slow_opening(member, 60s);
  get_world().run_for(5s);
  const RecoverOutcome outcome =
      run_recover({.is_data_loss_accepted = true, .accepted_losses = {losses.front().id}});
  EXPECT_TRUE(outcome.accepted_losses.empty());
  check_acknowledged_commits();
}

// The member registers between the recovery and the distributor's first inventory.
TEST_F(SlowOpening, AcceptedLossWaitsForACopyThatHasReturnedSince) {
  ClusterOptions options{
      .machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
      .coordinator_count = 3};
  options.roles.session->storage_opening_wait = 0s;
  start_cluster(options);
  Process& member = *stop_team().front();
  call_on_event("recovery_completed", "", [&](Process&) {
    get_world().call_after(0s, [&] { restart_with_slow_opening(member, 40s); });
  });
  ASSERT_EQ(accept_reported_losses(*cluster).size(), 1);
  get_world().run_for(60s);
  cluster->reopen_database();
  check_acknowledged_commits();
}

// Only the copies know that the logs are old. They open long after absent_team_wait.
TEST_F(SlowOpening, RecoveryFromRestartedLogsWaitsForOneCopyOfEachTeam) {
  start_machines(3, {{true, true, false}, kStorageOnly});
  std::map<Process*, DiskImage> old_disks;
  for (Process* log : cluster->find_roles(RoleKind::log))
    old_disks.emplace(log, log->snapshot_disk());
  const ProcessList members = cluster->find_roles(RoleKind::storage);
  ASSERT_TRUE(cluster->set_value("late", "value").is_ok());
  get_world().run_for(60s);
  ASSERT_EQ(recovery_count, 0);
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (auto& [log, disk] : old_disks) {
    log->restore_disk(disk);
    log->restart();
  }
  for (Process* member : members) restart_with_slow_opening(*member, 90s);
  get_world().run_for(80s);
  EXPECT_TRUE(has_problem("to open its copy"));
  get_world().run_for(40s);
  EXPECT_EQ(recovery_count, 0);
}

}  // namespace
}  // namespace cirrus::simulator
