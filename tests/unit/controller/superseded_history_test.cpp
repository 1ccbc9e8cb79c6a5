// Nodes of a history that an operator has superseded return beside the current incarnation.

#include "protocol/link_messages.h"
#include "unit/controller/restore_plan.h"
#include "unit/controller/single_history_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

constexpr IncarnationId kRestoreId = 1;

// `late_nodes` have no snapshots.
class SupersededHistory : public SingleHistory {
 protected:
  void add_late_nodes(size_t node_count, NodeCapabilities capabilities = kStatelessOnly) {
    take_snapshots(cluster->get_nodes());
    while (late_nodes.size() < node_count) {
      late_nodes.push_back(cluster->add_machine({capabilities}).nodes[0]);
    }
    get_world().run_for(5s);
  }

  void begin_epoch(const ProcessList& new_coordinators) {
    for (const size_t index : {1, 2}) coordinators[index]->crash();
    ASSERT_TRUE(force_change(new_coordinators).is_ok());
    for (const size_t index : {1, 2}) coordinators[index]->restart();
    get_world().run_for(20s);
  }

  // The cluster files are outside the snapshots.
  void restore_and_commit() {
    static_cast<void>(cluster->inspect());  // Updates get_cluster_file().
    for (const Process* node : cluster->get_nodes()) cluster->update_cluster_file(*node);
    restore_snapshots(kRestoreId);
    ASSERT_TRUE(accept_restore_plan(*cluster, coordinators).is_ok());
    static_cast<void>(cluster->inspect());
    cluster->reopen_database();
    run_transactions(1s);
  }

  void check_restarts_beside_late_nodes() {
    for (int index = 0; index < 5; ++index) {
      for (Process* node : cluster->get_nodes()) node->restart();
      ASSERT_LT(run_transactions(1s), 5s);
      check_acknowledged_commits();
    }
    for (const Process* node : late_nodes) EXPECT_TRUE(cluster->is_fenced(*node));
    for (const Process* node : get_other_nodes(late_nodes)) {
      const Lineage lineage = describe_node(*node).report.history_position.lineage;
      EXPECT_EQ(lineage.get_restore_id(), kRestoreId) << node->get_name();
    }
  }

  ProcessList late_nodes;
};

TEST_F(SupersededHistory, LateCoordinatorsDoNotReplaceTheRegister) {
  add_late_nodes(2);
  cause_recoveries(20);
  for (const Process* node : late_nodes) ASSERT_TRUE(has_role(*node, RoleKind::coordinator));
  restore_and_commit();
  check_restarts_beside_late_nodes();
}

TEST_F(SupersededHistory, NodeThatWasPausedDuringTheRestoreIsFenced) {
  add_late_nodes(1);
  cause_recoveries(20);
  late_nodes[0]->pause();
  restore_and_commit();
  late_nodes[0]->resume();
  EXPECT_LT(run_transactions(10s), 1s);
  EXPECT_TRUE(cluster->is_fenced(*late_nodes[0]));
}

TEST_F(SupersededHistory, LaterEpochWithARestoredCoordinatorDoesNotReplaceTheRegister) {
  add_late_nodes(1);
  ASSERT_NO_FATAL_FAILURE(begin_epoch({coordinators[0], late_nodes[0]}));
  restore_and_commit();
  check_restarts_beside_late_nodes();
}

TEST_F(SupersededHistory, SoleCoordinatorOfALaterEpochDoesNotReplaceTheRegister) {
  add_late_nodes(1);
  // This snapshot precedes the growth of the set.
  call_on_event("recovery_completed", "", [this](Process&) {
    snapshots.insert_or_assign("late", late_nodes[0]->snapshot_disk());
  });
  ASSERT_NO_FATAL_FAILURE(begin_epoch(late_nodes));
  restore_and_commit();
  late_nodes[0]->restore_disk(snapshots.at("late"));
  late_nodes[0]->restart();
  get_world().run_for(30s);
  check_restarts_beside_late_nodes();
}

TEST_F(SupersededHistory, CommittedVersionOfALateStorageNodeBlocksNoRecovery) {
  late_nodes = {get_nodes_at(2)[0]};
  take_snapshots(get_other_nodes(late_nodes));
  // Three jumps of at least kUnprovenJump exceed the single one after the restore.
  for (int index = 0; index < 3; ++index) {
    for (Process* node : get_nodes_at(1)) node->restart();
    get_world().run_for(3s);
  }
  ASSERT_TRUE(cluster->set_value("superseded", "value").is_ok());
  get_world().run_for(60s);
  restore_and_commit();
  check_restarts_beside_late_nodes();
}

// The later history has replaced every machine, and runs while the restored coordinators are down.
TEST_F(SupersededHistory, RestoredWorkersDoNotJoinTheLaterMajority) {
  const ProcessList workers = get_other_nodes(coordinators);
  ConfigureRequest drain;
  for (const Process* node : cluster->get_nodes())
    drain.nodes_to_drain.push_back(get_node_id(*node));
  add_late_nodes(3, NodeCapabilities());
  ASSERT_TRUE(configure(drain).is_ok());
  get_world().run_for(90s);
  restore_and_commit();
  get_world().run_for(20s);
  // The accepted plan has quarantined the logs of the snapshots.
  const auto list_quarantined_files = [this] {
    std::set<std::string> paths;
    for (Process* node : cluster->get_nodes()) {
      for (const std::string& path : node->get_device().image.list_files()) {
        if (path.starts_with(kQuarantinePrefix)) paths.insert(node->get_name() + "/" + path);
      }
    }
    return paths;
  };
  const std::set<std::string> quarantined_files = list_quarantined_files();

  for (Process* node : cluster->get_nodes()) node->crash();
  for (Process* node : late_nodes) node->restart();
  get_world().run_for(60s);
  ASSERT_TRUE(fetch_status_at(late_nodes).is_available);
  PingPeersRequest ping{{}, 1s};
  for (const auto& [id, report] : cluster->inspect().reports) ping.peers.push_back(report.node);
  for (Process* node : workers) {
    node->restart();
    get_world().run_for(1s);
    auto call = cluster->get_transport().call({node->get_address(), kLinkService}, ping);
    ASSERT_TRUE(cluster->run(make_task<Result<PingPeersReply>>(std::move(call))).is_ok());
  }
  get_world().run_for(120s);
  EXPECT_FALSE(fetch_status_at(late_nodes).is_available);
  check_restarts_beside_late_nodes();
  EXPECT_EQ(list_quarantined_files(), quarantined_files);
}

TEST_F(SupersededHistory, IsolatedMajorityIsDurablyFencedOnceItMeetsTheForcedCoordinators) {
  constexpr BytesView kValue = "committed by the old majority";
  start_cluster({.machines = std::vector<MachineLayout>(6, {NodeCapabilities()})});
  coordinators = cluster->find_roles(RoleKind::coordinator);
  // Each side has three zones, a log and a storage copy. The old one has three coordinators.
  ProcessList old_nodes;
  for (ProcessList nodes = cluster->get_nodes(); old_nodes.empty();) {
    get_world().get_random().shuffle(nodes);
    const ProcessList side(nodes.begin(), nodes.begin() + 3);
    const auto count_roles = [&](RoleKind role) {
      return std::ranges::count_if(side, [&](Process* node) { return has_role(*node, role); });
    };
    if (count_roles(RoleKind::coordinator) == 3 && count_roles(RoleKind::log) == 2)
      old_nodes = side;
  }
  const ProcessList new_nodes = get_other_nodes(old_nodes);
  get_network().partition(old_nodes, new_nodes);
  get_world().run_for(10s);
  ASSERT_TRUE(cluster->set_value("key", Bytes(kValue)).is_ok());
  auto call = cluster->get_transport().call(
      {new_nodes[0]->get_address(), kCoordinatorService},
      ForceCoordinatorsRequest{list_addresses(coordinators), list_addresses(new_nodes)});
  ASSERT_TRUE(cluster->run(make_task<Result<ClusterIncarnation>>(std::move(call))).is_ok());
  get_world().run_for(10s);
  ASSERT_NE(get_incarnation_id(*new_nodes[0]), get_incarnation_id(*old_nodes[0]));

  get_network().heal();
  get_world().run_for(10s);
  for (const Process* node : new_nodes) EXPECT_FALSE(cluster->is_fenced(*node));
  for (Process* node : new_nodes) node->crash();
  for (Process* node : old_nodes) node->restart();
  get_world().run_for(30s);
  EXPECT_FALSE(fetch_status_at(old_nodes).is_available);
  for (Process* node : old_nodes) {
    EXPECT_TRUE(cluster->is_fenced(*node)) << node->get_name();
    EXPECT_TRUE(has_bytes_in_directory(*node, "", kValue)) << node->get_name();
  }
}

}  // namespace
}  // namespace cirrus::simulator
