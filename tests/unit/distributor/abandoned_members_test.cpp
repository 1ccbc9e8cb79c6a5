// All nodes restart after `recover` has abandoned a commit that two absent members hold.

#include <fmt/ranges.h>

#include "cluster/status/cluster_status.h"
#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

class AbandonedMembers : public ForcedRecovery {
 protected:
  // Only `current_member` stores the value "later". All nodes then lose power.
  void commit_and_lose_power(bool are_logs_old) {
    start_cluster(3);
    const ProcessList members = list_members();
    current_member = members[0];
    const auto is_abandoned = [&](Process* node) {
      return node == members[1] || node == members[2];
    };
    ProcessList old_nodes = cluster->find_roles(RoleKind::log);
    old_nodes.push_back(current_member);
    take_snapshots(old_nodes);
    write_values("abandoned");
    run_for(kPersistenceDelay);
    for (Process* node : cluster->get_nodes()) node->lose_power();
    replace_disks(old_nodes);
    for (Process* node : cluster->get_nodes()) {
      if (!is_abandoned(node) && std::ranges::count(old_nodes, node) == 0) node->restart();
    }
    ASSERT_EQ(describe(run_recover()), "ok");
    ASSERT_EQ(read_values().at("default"), "old");
    run_for(kPersistenceDelay);
    const ProcessList logs = cluster->find_roles(RoleKind::log);
    snapshots.clear();
    if (are_logs_old) take_snapshots(logs);
    ASSERT_EQ(describe(cluster->set_value("key", "later")), "ok");
    run_for(kPersistenceDelay);
    for (Process* node : cluster->get_nodes()) {
      if (!is_abandoned(node)) node->lose_power();
    }
    if (are_logs_old) replace_disks(logs);
  }

  Process* current_member = nullptr;
};

TEST_F(AbandonedMembers, PowerLossNeedsNoOperatorIfAllNodesStart) {
  commit_and_lose_power(/*are_logs_old=*/false);
  for (Process* node : cluster->get_nodes()) node->restart();
  run_for(60s);
  cluster->reopen_database();
  EXPECT_EQ(read_values().at("default"), "later");
}

TEST_F(AbandonedMembers, DoNotEndTheWaitForTheirTeammate) {
  commit_and_lose_power(/*are_logs_old=*/true);
  for (Process* node : cluster->get_nodes()) {
    if (node != current_member) node->restart();
  }
  run_for(60s);
  const ClusterStatus status =
      cluster->run(fetch_cluster_status(cluster->get_transport(), cluster->get_cluster_file()));
  EXPECT_FALSE(status.is_available);
  const std::string problems = fmt::to_string(fmt::join(status.problems, "; "));
  const std::string advice =
      fmt::format("start one of {} with its copy", current_member->get_address().to_string());
  EXPECT_NE(problems.find(advice), std::string::npos) << problems;
  current_member->restart();
  run_for(60s);
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(read_values().at("default"), "later");
}

}  // namespace
}  // namespace cirrus::simulator
