#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class DuplicateNode : public ClusterFixture {
 protected:
  bool wait_for_refusal(const Process& process) {
    return get_world().run_until([&] { return process.get_exit_error().has_value(); }, 10s) &&
           process.get_exit_error()->code == ErrorCode::duplicate_node;
  }
};

Task<Status> register_node(rpc::Transport& transport, Address controller, NodeReport report) {
  auto views = transport.open_stream({controller, kControllerService}, RegisterNodeRequest{report});
  const Result<ClusterView> view = co_await views.read_next();
  co_return view.to_status();
}

TEST_F(DuplicateNode, CopiesOfARunningClusterExitWithoutDisturbingIt) {
  start_cluster();
  for (const CopyKind kind : {CopyKind::own_address, CopyKind::original_address, CopyKind::moved}) {
    ProcessList copies;
    for (const Process* node : cluster->get_nodes())
      copies.push_back(&cluster->copy_node(*node, kind));
    for (Process* copy : copies) copy->restart();
    for (Process* copy : copies) {
      EXPECT_TRUE(wait_for_refusal(*copy)) << copy->get_name();
      copy->lose_power();
    }
  }
  EXPECT_EQ(recovery_count, 0);
  EXPECT_TRUE(fetch_status().is_fully_replicated);
}

TEST_F(DuplicateNode, CopyOfASoleCoordinatorExits) {
  start_cluster({.machines = {{kStatelessOnly, kLogOnly, kStorageOnly}},
                 .coordinator_count = 1,
                 .configuration = {.replica_count = 1}});
  Process& copy =
      cluster->copy_node(cluster->find_role(RoleKind::coordinator), CopyKind::original_address);
  copy.restart();
  EXPECT_TRUE(wait_for_refusal(copy));
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(DuplicateNode, CopyThatClaimsTheAddressOfAStoppedNodeDoesNotRegister) {
  start_cluster();
  Process& original = find_worker(RoleKind::storage);
  const NodeId id = get_node_id(original);
  original.crash();
  // The next controller has no earlier boot id to compare with.
  cluster->find_role(RoleKind::controller).restart();
  Process& copy = cluster->copy_node(original, CopyKind::original_address);
  copy.restart();
  run_transactions(3s);
  EXPECT_FALSE(fetch_status().find_node(id)->is_alive);
  original.restart();
  EXPECT_TRUE(wait_for_refusal(copy));
}

TEST_F(DuplicateNode, MovedOriginalExitsWhileItsCopyRuns) {
  start_cluster();
  Process& original = find_worker(RoleKind::storage);
  original.crash();
  Process& copy = cluster->copy_node(original, CopyKind::moved);
  cluster->replace_node(original, copy);
  copy.restart();
  run_transactions(10s);
  // Two moves give the stale directory the higher move count.
  Process& stale_copy =
      cluster->copy_node(cluster->copy_node(original, CopyKind::moved), CopyKind::moved);
  stale_copy.restart();
  ASSERT_TRUE(wait_for_refusal(stale_copy));
  EXPECT_FALSE(copy.get_exit_error().has_value());

  const NodeId id = get_node_id(copy);
  copy.crash();
  cluster->replace_node(copy, stale_copy);
  run_transactions(10s);
  EXPECT_EQ(fetch_status().find_node(id)->report.node.address, stale_copy.get_address());
}

// As after a pause in which its host name passed to a copy.
TEST_F(DuplicateNode, ProcessThatHasLostItsAddressGetsNoSession) {
  start_cluster();
  const ClusterStatus status = fetch_status();
  NodeReport report = status.find_node(get_node_id(find_worker(RoleKind::log)))->report;
  ++report.boot_id;
  EXPECT_TRUE(
      cluster->run(register_node(cluster->get_transport(), status.controller->address, report))
          .has_error(ErrorCode::duplicate_node));
  run_transactions(1s);
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(DuplicateNode, ProcessWhoseHostNameHasPassedToANewNodeExits) {
  start_cluster();
  Process& original = find_worker(RoleKind::storage);
  const NodeReport report = fetch_status().find_node(get_node_id(original))->report;
  original.pause();
  Process& replacement = cluster->copy_node(original, CopyKind::original_address);
  replacement.wipe_disk();
  get_world().get_network().reassign_host_name(original, replacement);
  get_world().get_network().reset_connections(original);
  replacement.restart();
  run_transactions(10s);
  const Address controller = fetch_status().controller->address;
  EXPECT_TRUE(cluster->run(register_node(cluster->get_transport(), controller, report))
                  .has_error(ErrorCode::unavailable));
  original.resume();
  EXPECT_TRUE(wait_for_refusal(original));
  EXPECT_TRUE(replacement.is_running());
}

TEST_F(DuplicateNode, NodeWhoseFormerIpAddressHasPassedToAnotherNodeRejoins) {
  start_cluster();
  Process& node = find_worker(RoleKind::storage);
  get_network().reassign_host_name(node, find_worker(RoleKind::log));
  get_network().reset_connections(node);
  // Only a node without a session asks who has its address.
  get_network().partition({&node}, {&cluster->find_role(RoleKind::controller)});
  EXPECT_FALSE(wait_for_refusal(node));
  get_network().heal();
  get_network().reassign_host_name(node, node);
  EXPECT_TRUE(run_transactions_until([&] { return fetch_status().is_fully_replicated; }, 60s));
}

}  // namespace
}  // namespace cirrus::simulator
