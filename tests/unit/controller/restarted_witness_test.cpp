// All disks but one return to a snapshot without marks. Only the memory of a storage node, the
// witness, knows of the last commit.

#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class RestartedWitness : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
         .coordinator_count = 3});
    run_transactions(2s);
    witness = cluster->find_roles(RoleKind::storage).front();
    logs = cluster->find_roles(RoleKind::log);
    other_nodes = get_other_nodes({witness});
    std::vector<DiskImage> snapshots;
    for (Process* node : other_nodes) snapshots.push_back(node->snapshot_disk());
    get_world().run_for(500ms);
    ASSERT_TRUE(cluster->set_value("later key", "value").is_ok());
    get_world().run_for(1s);
    for (Process* node : other_nodes) node->crash();
    for (size_t index = 0; index < other_nodes.size(); ++index) {
      current_disks.push_back(other_nodes[index]->snapshot_disk());
      other_nodes[index]->restore_disk(snapshots[index]);
    }
    for (Process* node : other_nodes) node->restart();
  }

  void restart_witness_after(Duration delay) {
    get_world().run_for(delay);
    witness->lose_power();
    witness->restart();
  }

  void expect_wait() {
    get_world().run_for(60s);
    EXPECT_FALSE(fetch_status().is_available);
    EXPECT_TRUE(has_problem("that has the committed version"));
  }

  Process* witness = nullptr;
  ProcessList logs;
  ProcessList other_nodes;
  std::vector<DiskImage> current_disks;  // Of `other_nodes`.
};

TEST_F(RestartedWitness, RecoveryWaitsAfterARestartOfAllNodes) {
  restart_witness_after(2s);
  expect_wait();
  for (Process* node : cluster->get_nodes()) node->restart();
  expect_wait();
}

// The register has yet to record the version.
TEST_F(RestartedWitness, RecoveryWaitsIfAllNodesFailJustAfterTheWitnessHasReported) {
  const auto is_blocked = std::make_shared<bool>(false);
  get_world().get_trace().add_observer([is_blocked](const TraceEvent& event) {
    *is_blocked |= event.message.find("that has the committed version") != std::string::npos;
  });
  ASSERT_TRUE(get_world().run_until([&] { return *is_blocked; }, 10s));
  get_world().run_for(150ms);
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : cluster->get_nodes()) node->restart();
  expect_wait();
}

TEST_F(RestartedWitness, PlanRequiresTheAcceptanceOfTheLoss) {
  restart_witness_after(2s);
  expect_wait();
  const Result<RecoveryPlan> plan = cluster->run(fetch_recovery_plan(*cluster, false));
  ASSERT_TRUE(plan.is_ok());
  EXPECT_NE(plan->find_unaccepted_loss({}), nullptr);
  ASSERT_TRUE(cluster->run(accept_plan(*cluster, *plan, plan->losses, false)).is_ok());
  get_world().run_for(60s);
  EXPECT_TRUE(fetch_status().is_fully_replicated);
}

TEST_F(RestartedWitness, CurrentLogsEndTheWait) {
  restart_witness_after(2s);
  expect_wait();
  for (size_t index = 0; index < other_nodes.size(); ++index) {
    if (std::ranges::count(logs, other_nodes[index]) == 0) continue;
    other_nodes[index]->crash();
    other_nodes[index]->restore_disk(current_disks[index]);
    other_nodes[index]->restart();
  }
  get_world().run_for(60s);
  cluster->reopen_database();
  const Result<std::optional<Bytes>> value = cluster->get_value("later key");
  ASSERT_TRUE(value.is_ok()) << value.get_error().to_string();
  EXPECT_EQ(*value, "value");
}

}  // namespace
}  // namespace cirrus::simulator
