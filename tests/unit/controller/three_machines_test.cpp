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

// The parameter says whether the controller restarts at the start of each block.
class ManyNodesOnAMachine : public ClusterFixture, public testing::WithParamInterface<bool> {};

// A term for each node of a machine without the link would take over 5 s.
TEST_P(ManyNodesOnAMachine, BlockOfConnectionsStopsCommitsForLessThanFiveSeconds) {
  start_cluster({.machines = std::vector(3, MachineLayout(4, kAnyRole)), .coordinator_count = 3});
  Duration max_gap{};
  for (size_t index = 0; index < 12; ++index) {
    get_network().block_connections(cluster->get_machines()[index % 3].nodes,
                                    cluster->get_machines()[(index + 1 + index / 6) % 3].nodes);
    if (GetParam()) cluster->find_role(RoleKind::controller).restart();
    max_gap = std::max(max_gap, run_transactions(15s));
    get_network().heal();
    run_transactions(5s);
  }
  check_acknowledged_commits();
  EXPECT_LT(max_gap, 5s);
}

INSTANTIATE_TEST_SUITE_P(Restarts, ManyNodesOnAMachine, testing::Bool());

class BlockedPort : public ClusterFixture {
 protected:
  void start_machines(const MachineLayout& layout, uint64_t seed) {
    start_cluster({.machines = std::vector(5, layout), .coordinator_count = 5}, seed);
  }

  // Blocks the connections from all other machines.
  void block_machine(size_t index) {
    const ProcessList& nodes = cluster->get_machines()[index].nodes;
    ProcessList clients = get_other_nodes(nodes);
    clients.push_back(&cluster->get_client());
    get_network().block_connections(clients, nodes);
  }
};

// A candidate needs only outgoing connections, but no node can register with this one.
TEST_F(BlockedPort, OnASuccessorStopsCommitsForLessThanFiveSeconds) {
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
  EXPECT_LT(max_gap, 5s);
}

TEST_F(BlockedPort, InTwoOfFiveZonesStopsCommitsForLessThanFiveSeconds) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    start_machines({kAnyRole}, seed);
    block_machine(seed % 5);
    block_machine((seed + 1 + seed % 2) % 5);
    EXPECT_LT(run_transactions(8s), 5s);
    check_acknowledged_commits();
  }
}

// The blocked nodes reach each other, and have the lowest penalties for their roles. A term for
// each of them would take over 5 s.
TEST_F(BlockedPort, OnAMachineWithManyCandidatesStopsCommitsForLessThanFiveSeconds) {
  std::vector machines(5, MachineLayout{kAnyRole});
  machines[0] = MachineLayout(6, kStatelessOnly);
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.machines = machines, .coordinator_count = 5}, seed);
    Process& controller = cluster->find_role(RoleKind::controller);
    block_machine(0);
    controller.crash();
    EXPECT_LT(run_transactions(3s), 5s);
    check_acknowledged_commits();
  }
}

TEST_F(BlockedPort, IsNotSuspectedInASlowNetwork) {
  for (const Duration delay : {100ms, 220ms, 350ms}) {
    SCOPED_TRACE(delay / 1ms);
    start_machines({kAnyRole}, 1);
    get_world().get_trace().add_observer([](const TraceEvent& event) {
      EXPECT_FALSE(event.message.ends_with("cannot connect to this node")) << event.message;
    });
    cluster->find_role(RoleKind::controller).crash();
    for (const Process* node : cluster->get_nodes()) {
      for (const Process* peer : cluster->get_nodes()) {
        if (node != peer) get_network().delay_traffic(*node, *peer, delay);
      }
    }
    EXPECT_TRUE(get_world().run_until([&] { return recovery_count > 0; }, 60s));
  }
}

TEST_F(BlockedPort, OnTheOnlyCandidateStopsCommitsOnlyUntilItOpens) {
  std::vector machines(5, MachineLayout{kLogOnly, kStorageOnly});
  machines[0] = machines[1] = {kStatelessOnly};
  start_cluster({.machines = machines, .coordinator_count = 5});
  Process& controller = cluster->find_role(RoleKind::controller);
  block_machine(cluster->get_machines()[0].nodes[0] == &controller ? 1 : 0);
  controller.crash();
  get_world().run_for(30s);
  get_network().heal();
  EXPECT_LT(run_transactions(1s), 5s);
  check_acknowledged_commits();
}

}  // namespace
}  // namespace cirrus::simulator
