// All logs restart while a whole team is down, and only that team can show whether they are old.

#include <fmt/ranges.h>

#include "cluster/status/cluster_status.h"
#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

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

  void expect_advice() {
    const ClusterStatus status =
        cluster->run(fetch_cluster_status(cluster->get_transport(), cluster->get_cluster_file()));
    EXPECT_FALSE(status.is_available);
    const std::string problems = fmt::to_string(fmt::join(status.problems, "; "));
    EXPECT_NE(problems.find(members[0]->get_address().to_string()), std::string::npos) << problems;
    EXPECT_NE(problems.find("cirruskv recover"), std::string::npos) << problems;
  }

  void resume_other_team() {
    const RecoverOutcome outcome =
        cluster->run(run_recover_command(*cluster, {.is_data_loss_accepted = true}), 300s);
    ASSERT_EQ(describe(outcome.status), "ok");
    cluster->reopen_database();
    const Values values = read_values();
    EXPECT_EQ(values.at("default"), "unavailable");
    EXPECT_GT(std::ranges::count(values, "old", &Values::value_type::second), 0);
  }

  void start_members() {
    for (Process* node : members) node->restart();
    run_for(60s);
  }

  ProcessList members;
};

TEST_F(AbsentTeam, OldLogsWaitAndThePlanThenKeepsTheCommitOfTheTeam) {
  restart_without_team(/*are_logs_old=*/true);
  expect_advice();
  start_members();
  ASSERT_EQ(describe(run_recover()), "ok");
  accept_losses();
  EXPECT_EQ(read_values().at("default"), "new");
  expect_full_service();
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
  resume_other_team();
  start_members();
  EXPECT_EQ(read_values().at("default"), "unavailable");
  accept_losses();
  EXPECT_EQ(read_values().at("default"), "new");
  expect_full_service();
}

}  // namespace
}  // namespace cirrus::simulator
