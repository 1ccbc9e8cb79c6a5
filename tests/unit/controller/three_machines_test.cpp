#include <gtest/gtest-spi.h>

#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// The parameter is the seed. Even seeds run three nodes on each machine.
class ThreeMachines : public ClusterFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static MachineLayout get_layout() {
    return GetParam() % 2 == 0 ? MachineLayout{kStatelessOnly, kLogOnly, kStorageOnly}
                               : MachineLayout{kAnyRole};
  }
};

TEST_P(ThreeMachines, CommitWithinFiveSecondsIfOneCannotConnectToAnother) {
  for (size_t client_index = 0; client_index < 3; ++client_index) {
    for (const size_t server_index : {(client_index + 1) % 3, (client_index + 2) % 3}) {
      SCOPED_TRACE(fmt::format("client_index {}, server_index {}", client_index, server_index));
      start_cluster({.machines = std::vector(3, get_layout()), .coordinator_count = 3}, GetParam());
      get_network().block_connections(cluster->get_machines()[client_index].nodes,
                                      cluster->get_machines()[server_index].nodes);
      EXPECT_LT(run_transactions(15s), 5s);
      check_acknowledged_commits();
    }
  }
}

// Each block meets the placement and the penalties that the earlier ones have left.
TEST_P(ThreeMachines, CommitWithinFiveSecondsInEachOfManyBlocks) {
  start_cluster({.machines = std::vector(3, get_layout()), .coordinator_count = 3}, GetParam());
  Random random(GetParam());
  for (int block_index = 0; block_index < 8; ++block_index) {
    const size_t client_index = random.draw_below(3);
    const size_t server_index = (client_index + 1 + random.draw_below(2)) % 3;
    SCOPED_TRACE(fmt::format("block_index {}, client_index {}, server_index {}", block_index,
                             client_index, server_index));
    get_network().block_connections(cluster->get_machines()[client_index].nodes,
                                    cluster->get_machines()[server_index].nodes);
    EXPECT_LT(run_transactions(10s), 5s);
    get_network().heal();
    EXPECT_LT(run_transactions(5s), 5s);
  }
  check_acknowledged_commits();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ThreeMachines, testing::Range<uint64_t>(1, 5));

using ElectionKnownIssue = ClusterFixture;

// Nodes take turns as the controller, so each node of a machine without the link gets a term.
TEST_F(ElectionKnownIssue, BlockOfConnectionsStopsCommitsLongerWithManyNodesOnAMachine) {
  start_cluster({.machines = std::vector(3, MachineLayout(4, kAnyRole)), .coordinator_count = 3});
  Duration max_gap{};
  for (size_t index = 0; index < 12; ++index) {
    get_network().block_connections(cluster->get_machines()[index % 3].nodes,
                                    cluster->get_machines()[(index + 1 + index / 6) % 3].nodes);
    max_gap = std::max(max_gap, run_transactions(15s));
    get_network().heal();
    run_transactions(5s);
  }
  check_acknowledged_commits();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_gap, 5s), "max_gap");
}

// A candidate needs only outgoing connections, but no node can register with this one.
TEST_F(ElectionKnownIssue, NodeWithABlockedPortBecomesTheController) {
  Duration max_gap{};
  for (size_t index = 0; index < 4; ++index) {
    SCOPED_TRACE(index);
    start_cluster({.machines = std::vector(5, MachineLayout{kAnyRole}), .coordinator_count = 5});
    Process& controller = cluster->find_role(RoleKind::controller);
    Process* blocked_node = get_other_nodes({&controller})[index];
    ProcessList clients = get_other_nodes({blocked_node});
    clients.push_back(&cluster->get_client());
    get_network().block_connections(clients, {blocked_node});
    get_world().run_for(4s);
    controller.crash();
    max_gap = std::max(max_gap, run_transactions(1s));
    check_acknowledged_commits();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_gap, 5s), "max_gap");
}

}  // namespace
}  // namespace cirrus::simulator
