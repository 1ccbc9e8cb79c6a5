// All logs restart while a whole team is down, and only that team can show whether they are old.

#include <fmt/ranges.h>
#include <gtest/gtest-spi.h>

#include "cluster/status/cluster_status.h"
#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

enum class OldDisks : uint8_t { none, logs, all_running_nodes };

class AbsentTeam : public ForcedRecovery {
 protected:
  // The other team is down during the commit, and the team of the default tenant afterwards.
  void restart_without_team(bool are_logs_old) {
    start_cluster(6);
    members = list_members();
    const ProcessList logs = cluster->find_roles(RoleKind::log);
    for (Process* node : cluster->find_roles(RoleKind::storage)) {
      if (std::ranges::count(members, node) == 0) node->lose_power();
    }
    if (are_logs_old) take_snapshots(logs);
    ASSERT_EQ(describe(cluster->set_value("key", "new")), "ok");
    run_for(kPersistenceDelay);
    for (Process* node : cluster->get_nodes()) node->lose_power();
    if (are_logs_old) replace_disks(logs);
    for (Process* node : cluster->get_nodes()) {
      if (std::ranges::count(members, node) == 0) node->restart();
    }
    run_for(300s);
  }

  void expect_advice() { expect_advice(members[0]->get_address().to_string()); }

  void expect_advice(std::string_view awaited) {
    const ClusterStatus status =
        cluster->run(fetch_cluster_status(cluster->get_transport(), cluster->get_cluster_file()));
    EXPECT_FALSE(status.is_available);
    const std::string problems = fmt::to_string(fmt::join(status.problems, "; "));
    EXPECT_NE(problems.find(awaited), std::string::npos) << problems;
    EXPECT_NE(problems.find("cirruskv recover"), std::string::npos) << problems;
  }

  void resume_other_team() {
    const RecoverOutcome outcome =
        cluster->run(run_recover_command(*cluster, {.is_data_loss_accepted = true}), 300s);
    ASSERT_EQ(describe(outcome.status), "ok");
    expect_service_of_other_team();
  }

  void expect_service_of_other_team() {
    cluster->reopen_database();
    const Values values = read_values();
    EXPECT_EQ(values.at("default"), "unavailable");
    EXPECT_GT(std::ranges::count(values, "old", &Values::value_type::second), 0);
  }

  void start_members() {
    for (Process* node : members) node->restart();
    run_for(60s);
  }

  // The last `old_count` members stop `delay` before the snapshots of the logs, and their teammates
  // store a later commit. Only the old members return with the logs.
  void restart_with_old_members(size_t old_count, Duration delay, bool is_isolated = false,
                                bool are_logs_old = true) {
    start_cluster(3);
    members = list_members();
    const ProcessList logs = cluster->find_roles(RoleKind::log);
    const ProcessList old_members(members.end() - static_cast<ptrdiff_t>(old_count), members.end());
    SimulatedNetwork& network = cluster->get_world().get_network();
    if (is_isolated) network.isolate(old_members);
    for (Process* node : is_isolated ? ProcessList() : old_members) node->lose_power();
    run_for(delay);
    if (are_logs_old) take_snapshots(logs);
    ASSERT_EQ(describe(cluster->set_value("key", "new")), "ok");
    run_for(kPersistenceDelay);
    for (Process* node : cluster->get_nodes()) {
      if (!is_isolated || std::ranges::count(old_members, node) == 0) node->lose_power();
    }
    if (are_logs_old) replace_disks(logs);
    for (Process* node : cluster->get_nodes()) {
      if (std::ranges::count(members, node) == 0) node->restart();
    }
    network.heal();
    for (Process* node : is_isolated ? ProcessList() : old_members) node->restart();
    run_for(60s);
  }

  // Two members share their disks with logs, and the third stays down after a power loss.
  void restart_with_members_on_log_nodes(OldDisks old_disks) {
    ClusterOptions options;
    options.machines.assign(5, {kStatelessOnly});
    options.machines.push_back({kStorageOnly});
    options.machines.push_back({kLogOnly});
    options.machines.resize(9, {{.stateless = false, .log = true, .storage = true}});
    cluster.emplace(1, options);
    ASSERT_EQ(describe(cluster->wait_until_fully_replicated(60s)), "ok");
    ASSERT_EQ(describe(cluster->set_value("key", "old")), "ok");
    run_for(kPersistenceDelay);
    members = {cluster->get_machines()[5].nodes.front()};
    ProcessList old_nodes;
    if (old_disks == OldDisks::logs) old_nodes = cluster->find_roles(RoleKind::log);
    if (old_disks == OldDisks::all_running_nodes) old_nodes = cluster->get_nodes();
    std::erase(old_nodes, members[0]);
    take_snapshots(old_nodes);
    ASSERT_EQ(describe(cluster->set_value("key", "new")), "ok");
    run_for(kPersistenceDelay);
    for (Process* node : cluster->get_nodes()) node->lose_power();
    replace_disks(old_nodes);
    for (Process* node : cluster->get_nodes()) {
      if (node != members[0]) node->restart();
    }
    run_for(60s);
    cluster->reopen_database();
  }

  void expect_wait_for_marked_version() {
    expect_advice("that has the committed version");
    expect_recovered_commit();
  }

  void expect_commit_after_return() {
    expect_advice();
    expect_recovered_commit();
  }

  void expect_recovered_commit() {
    start_members();
    ASSERT_EQ(describe(run_recover()), "ok");
    accept_losses();
    EXPECT_EQ(read_values().at("default"), "new");
  }

  ProcessList members;
};

TEST_F(AbsentTeam, MemberThatStoppedAtTheSnapshotsDoesNotEndTheWait) {
  restart_with_old_members(1, 0s);
  expect_commit_after_return();
}

TEST_F(AbsentTeam, IsolatedMemberDoesNotEndTheWait) {
  restart_with_old_members(1, 0s, /*is_isolated=*/true);
  expect_commit_after_return();
}

TEST_F(AbsentTeam, CommitMarksShowOldLogsIfTwoMembersStoppedAtTheSnapshots) {
  restart_with_old_members(2, 0s);
  expect_wait_for_marked_version();
}

TEST_F(AbsentTeam, CommitMarksShowOldLogsIfTwoMembersStoppedBeforeTheSnapshots) {
  restart_with_old_members(2, 10s);
  expect_wait_for_marked_version();
}

TEST_F(AbsentTeam, CommitMarksShowOldLogsIfTwoMembersShareTheirDisks) {
  restart_with_members_on_log_nodes(OldDisks::logs);
  expect_wait_for_marked_version();
}

TEST_F(AbsentTeam, CommitMarksOutlastRestartsDuringTheWait) {
  restart_with_old_members(2, 0s);
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : cluster->get_nodes()) {
    if (node != members[0]) node->restart();
  }
  run_for(60s);
  expect_wait_for_marked_version();
}

TEST_F(AbsentTeam, PlanAfterCommitMarksNeedsTheIdOfTheLoss) {
  restart_with_old_members(2, 0s);
  const RecoveryPlan plan = *cluster->run(fetch_recovery_plan(*cluster, false));
  EXPECT_NE(plan.find_unaccepted_loss({}), nullptr);
  EXPECT_GT(plan.losses.back().last_committed_version, plan.newest_version);
}

TEST_F(AbsentTeam, PlanDuringTheWaitForATeamCountsCommitMarks) {
  restart_with_old_members(1, 0s);
  expect_advice();
  const RecoveryPlan plan = *cluster->run(fetch_recovery_plan(*cluster, false));
  ASSERT_NE(plan.find_unaccepted_loss({}), nullptr);
  EXPECT_GT(plan.losses.back().last_committed_version, plan.newest_version);
  const RecoverOutcome outcome =
      cluster->run(run_recover_command(*cluster, {.is_data_loss_accepted = true}), 300s);
  EXPECT_FALSE(outcome.status.is_ok());
  expect_commit_after_return();
}

TEST_F(AbsentTeam, IdOfTheMarkedLossEndsTheWaitForATeam) {
  restart_with_old_members(1, 0s);
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(read_values().at("default"), "old");
}

using OldMajorityKnownIssue = AbsentTeam;

// The running disks equal those after a power loss at the time of the snapshots.
TEST_F(OldMajorityKnownIssue, OldDisksOfAllRunningNodesEndTheWait) {
  restart_with_members_on_log_nodes(OldDisks::all_running_nodes);
  const Bytes value = read_values().at("default");
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(value, "old"), "old");
}

TEST_F(AbsentTeam, PowerLossWithOneAbsentMemberNeedsNoOperator) {
  start_cluster(3);
  members = list_members();
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : cluster->get_nodes()) {
    if (node != members[0]) node->restart();
  }
  run_for(10s);
  EXPECT_EQ(read_values(), make_values("old"));
}

TEST_F(AbsentTeam, RecoverAfterAPowerLossWithTwoAbsentMembersLosesNothing) {
  start_cluster(3);
  members = list_members();
  write_values("new");
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : cluster->get_nodes()) {
    if (node != members[0] && node != members[1]) node->restart();
  }
  run_for(10s);
  expect_advice();
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(read_values(), make_values("new"));
  start_members();
  expect_full_service();
}

TEST_F(AbsentTeam, PowerLossNeedsNoOperatorIfTheTeammatesOfTheAbsentMemberHadLogs) {
  restart_with_members_on_log_nodes(OldDisks::none);
  EXPECT_EQ(read_values().at("default"), "new");
}

TEST_F(AbsentTeam, PowerLossNeedsNoOperatorIfTheTeammatesOfTheAbsentMemberStoppedEarlier) {
  restart_with_old_members(2, 10s, /*is_isolated=*/false, /*are_logs_old=*/false);
  cluster->reopen_database();
  EXPECT_EQ(read_values().at("default"), "new");
}

TEST_F(AbsentTeam, OldLogsWaitAndThePlanThenKeepsTheCommitOfTheTeam) {
  restart_without_team(/*are_logs_old=*/true);
  expect_advice();
  start_members();
  ASSERT_EQ(describe(run_recover()), "ok");
  accept_losses();
  EXPECT_EQ(read_values().at("default"), "new");
  expect_full_service();
}

TEST_F(AbsentTeam, StatusNamesRecoverOnceAllMembersHaveEmptyDisks) {
  start_cluster(3);
  members = list_members();
  replace_disks(members);
  run_for(20s);
  expect_advice("all members of team");
}

TEST_F(AbsentTeam, MemberWithoutItsCopyDoesNotEndTheWait) {
  restart_without_team(/*are_logs_old=*/true);
  ASSERT_TRUE(SimulatedFileSystem(members[1]->get_device()).remove_recursively("storage").is_ok());
  members[1]->restart();
  cluster->set_capabilities(*members[2], kStatelessOnly);
  members[2]->restart();
  run_for(60s);
  expect_advice();
}

TEST_F(AbsentTeam, RecoverResumesTheOthersAndTheTeamReturnsWithItsCommit) {
  restart_without_team(/*are_logs_old=*/false);
  expect_advice();
  resume_other_team();
  start_members();
  EXPECT_EQ(read_values().at("default"), "new");
  expect_full_service();
}

TEST_F(AbsentTeam, RecoverFromOldLogsKeepsTheCopiesOfTheTeamForASecondPlan) {
  restart_without_team(/*are_logs_old=*/true);
  const RecoveryPlan plan = *cluster->run(fetch_recovery_plan(*cluster, false));
  ASSERT_NE(plan.find_unaccepted_loss({}), nullptr);
  const RecoverOptions options{.is_data_loss_accepted = true,
                               .accepted_losses = {plan.losses.back().id}};
  const RecoverOutcome outcome = cluster->run(run_recover_command(*cluster, options), 300s);
  ASSERT_TRUE(outcome.is_applied);
  // With a loss id, the command also reports the unaccepted loss of the absent team as an error.
  EXPECT_EQ(describe(outcome.status), "operation_failed");
  ASSERT_EQ(outcome.losses.size(), 1U);
  EXPECT_TRUE(outcome.losses[0].is_team_down);
  expect_service_of_other_team();
  start_members();
  EXPECT_EQ(read_values().at("default"), "unavailable");
  accept_losses();
  EXPECT_EQ(read_values().at("default"), "new");
  expect_full_service();
}

}  // namespace
}  // namespace cirrus::simulator
