#include "cluster/register/register_client.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class CoordinatorChangeRace : public ClusterFixture {
 protected:
  // Forces the log nodes as coordinators, and restarts the superseded ones before any stateless
  // node has learned the new epoch.
  void expect_recovery_after_forced_change() {
    const ProcessList old_coordinators = cluster->find_roles(RoleKind::coordinator);
    const std::vector<Address> old_addresses = get_coordinator_addresses();
    std::vector<Address> new_addresses;
    for (const Process* node : cluster->find_roles(RoleKind::log)) {
      new_addresses.push_back(node->get_address());
    }
    for (Process* node : old_coordinators) node->crash();
    const Status status =
        cluster->run(force_coordinators(cluster->get_transport(), old_addresses, new_addresses));
    ASSERT_TRUE(status.is_ok());
    for (Process* node : old_coordinators) node->restart();
    get_world().run_for(10s);
    ASSERT_TRUE(std::ranges::is_permutation(get_coordinator_addresses(), new_addresses));
    EXPECT_LT(run_transactions(1s), 5s);
    check_acknowledged_commits();
  }

  std::vector<Address> get_coordinator_addresses() {
    return cluster->inspect().view->state.get_coordinator_addresses();
  }
};

TEST_F(CoordinatorChangeRace, SupersededMajorityReturnsWithinTheControllerLease) {
  std::vector<MachineLayout> machines(3, {kStorageOnly, kLogOnly});
  machines.back().push_back(kStatelessOnly);
  start_cluster({.machines = machines, .coordinator_count = 3});
  expect_recovery_after_forced_change();
}

// The random candidacy ids decide which of the three coordinators is elected.
TEST_F(CoordinatorChangeRace, SupersededMajorityReelectsARestartedController) {
  const std::vector<MachineLayout> machines(
      3, {kStatelessOnly, kLogOnly, kStorageOnly, kStatelessOnly});
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.machines = machines, .coordinator_count = 3}, seed);
    expect_recovery_after_forced_change();
  }
}

TEST_F(CoordinatorChangeRace, DrainAfterAnUndetectedFailureToleratesASecondFailure) {
  start_cluster(
      {.machines = std::vector<MachineLayout>(5, {kStatelessOnly, kLogOnly, kStorageOnly}),
       .coordinator_count = 5});
  ProcessList coordinators = cluster->find_roles(RoleKind::coordinator);
  std::erase(coordinators, &cluster->find_role(RoleKind::controller));
  const rpc::Endpoint controller{fetch_status().controller.value().address, kControllerService};
  ConfigureRequest request;
  for (const Process* node : cluster->get_machine(*coordinators[0]).nodes) {
    request.nodes_to_drain.push_back(get_node_id(*node));
  }
  request.configuration_version = cluster->inspect().view->state.configuration.version;

  coordinators[1]->lose_power();
  auto call = cluster->get_transport().call(controller, request);
  ASSERT_TRUE(cluster->run(make_task<Result<ClusterConfiguration>>(std::move(call))).is_ok());
  get_world().run_for(2s);
  coordinators[2]->lose_power();
  cluster->find_role(RoleKind::log).restart();
  ASSERT_LT(run_transactions(1s), 5s);

  for (const size_t index : {1, 2}) coordinators[index]->restart();
  EXPECT_TRUE(run_transactions_until(
      [&] { return !has_role(*coordinators[0], RoleKind::coordinator); }, 10s));
  check_acknowledged_commits();
}

}  // namespace
}  // namespace cirrus::simulator
