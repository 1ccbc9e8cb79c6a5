#include "cluster/register/register_client.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class StaleCoordinator : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
         .coordinator_count = 3});
    coordinators = cluster->find_roles(RoleKind::coordinator);
    run_transactions(200ms);
  }

  // Leaves one coordinator, whose disk lacks the last generation, and two empty nodes.
  void roll_back_register() {
    const DiskImage old_disk = coordinators[0]->snapshot_disk();
    find_worker(RoleKind::log).restart();
    run_transactions(2s);
    for (Process* node : coordinators) {
      node->crash();
      node->wipe_disk();
    }
    coordinators[0]->restore_disk(old_disk);
    for (Process* node : cluster->get_nodes()) node->restart();
    get_world().run_for(1s);
  }

  Status force_same_addresses() {
    std::vector<Address> addresses;
    for (const Process* node : coordinators) addresses.push_back(node->get_address());
    return cluster->run(force_coordinators(cluster->get_transport(), addresses, addresses));
  }

  ProcessList coordinators;
};

TEST_F(StaleCoordinator, IsNamedUntilItHasStoredTheWriteThatItMissed) {
  Process& coordinator = find_worker(RoleKind::coordinator);
  get_network().isolate({&coordinator});
  run_transactions(2s);
  ASSERT_TRUE(configure({.spare_storage_count = 1}).is_ok());
  run_transactions(3s);
  coordinator.stall_disk(60s);
  get_network().heal();
  run_transactions(2s);
  EXPECT_FALSE(fetch_status().is_fully_replicated);
  EXPECT_TRUE(has_problem(coordinator.get_address().to_string() + " has not stored"));

  coordinator.stall_disk({});
  EXPECT_TRUE(run_transactions_until([&] { return fetch_status().is_fully_replicated; }, 30s));
}

TEST_F(StaleCoordinator, ForcedChangeTakesTheNewerStateOfTheLogs) {
  roll_back_register();
  ASSERT_TRUE(force_same_addresses().is_ok());
  check_acknowledged_commits();
}

TEST_F(StaleCoordinator, SecondForcedChangeCorrectsTheFirst) {
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  roll_back_register();
  for (Process* log : logs) log->crash();
  ASSERT_TRUE(force_same_addresses().is_ok());
  for (Process* log : logs) log->restart();
  get_world().run_for(2s);
  EXPECT_TRUE(has_problem("but the register ends at generation"));
  ASSERT_TRUE(force_same_addresses().is_ok());
  check_acknowledged_commits();
}

TEST_F(StaleCoordinator, StatusStopsAdvisingAForcedChangeThatHasSucceeded) {
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  roll_back_register();
  for (Process* log : logs) log->crash();
  ASSERT_TRUE(force_same_addresses().is_ok());
  logs.front()->restart();
  get_world().run_for(2s);
  ASSERT_TRUE(has_problem("but the register ends at generation"));
  ASSERT_TRUE(force_same_addresses().is_ok());
  get_world().run_for(2s);
  ASSERT_TRUE(has_problem("Phase fence"));
  EXPECT_FALSE(has_problem("force-coordinators"));
}

TEST_F(StaleCoordinator, ForcedChangeNeedsNoSurvivingCoordinator) {
  for (Process* node : coordinators) node->crash();
  for (Process* node : coordinators) {
    node->wipe_disk();
    node->restart();
  }
  get_world().run_for(1s);
  coordinators[0] = cluster->get_machines()[0].nodes.back();
  ASSERT_TRUE(force_same_addresses().is_ok());
  check_acknowledged_commits();
}

}  // namespace
}  // namespace cirrus::simulator
