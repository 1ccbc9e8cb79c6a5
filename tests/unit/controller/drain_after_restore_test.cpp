// The drain of dead nodes that may hold the only copy of commits after a restore.

#include "cluster/status/stop_conditions.h"
#include "roles/controller/placement/drain_reconciler.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"
#include "unit/controller/registry_fixture.h"
#include "unit/controller/restore_plan.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

class DrainAfterRestore : public ClusterFixture {
 protected:
  void take_other_snapshots(Process& excluded) {
    for (Process* other : get_other_nodes({&excluded})) {
      snapshots.emplace_back(other, other->snapshot_disk());
    }
  }

  void restore_snapshots(std::optional<IncarnationId> restore_id = std::nullopt) {
    for (Process* other : cluster->get_nodes()) other->crash();
    for (const auto& [other, snapshot] : snapshots) {
      other->restore_disk(snapshot);
      if (restore_id) EXPECT_TRUE(cluster->mark_restored(*other, *restore_id).is_ok());
      other->restart();
    }
  }

  // Leaves `member` running with a newer copy, and cut off from its restored teammates.
  void strand_newer_member(bool is_copy_damaged = false) {
    ClusterOptions options{.machines = std::vector<MachineLayout>(5, {kStatelessOnly, kLogOnly})};
    options.machines.insert(options.machines.end(), 3, MachineLayout{kStorageOnly});
    start_cluster(options);
    const ProcessList members = cluster->find_roles(RoleKind::storage);
    member = members.front();
    member_id = get_node_id(*member);
    take_other_snapshots(*member);
    ASSERT_TRUE(cluster->set_value("key", "value").is_ok());
    get_world().run_for(60s);
    restore_snapshots();
    get_world().run_for(10s);
    // A node with an equal or higher generation id would be refused.
    for (int index = 0; index < 5; ++index) {
      find_worker(RoleKind::log).restart();
      get_world().run_for(3s);
    }

    get_network().partition({member}, {members[1], members[2]});
    for (const std::string& path : member->get_device().image.list_files()) {
      if (!is_copy_damaged || !path.starts_with("storage/engine-")) continue;
      FileContent& content = member->get_device().image.find(path)->content;
      content.resize(1);
    }
    member->restart();
    get_world().run_for(5s);
    ASSERT_TRUE(has_problem(is_copy_damaged ? "damaged" : "holds a stranded copy"));
  }

  void recover_as_advised() {
    for (int attempt_count = 0; !fetch_status().is_available; ++attempt_count) {
      ASSERT_LT(attempt_count, 6) << fmt::to_string(fmt::join(fetch_status().problems, "; "));
      run_advised_command(*cluster);
      get_world().run_for(10s);
    }
  }

  // Leaves `member` down with a commit that the restored cluster lacks in its role of `kind`.
  void restore_without_newer_node(RoleKind kind) {
    start_cluster(
        {.machines = std::vector<MachineLayout>(5, {kStatelessOnly, kLogOnly, kStorageOnly})});
    member = &find_worker(kind);
    member_id = get_node_id(*member);
    take_other_snapshots(*member);
    ASSERT_TRUE(cluster->set_value("key", "value").is_ok());
    if (kind == RoleKind::storage) get_world().run_for(60s);
    restore_snapshots();
    get_world().run_for(20s);
    ASSERT_NO_FATAL_FAILURE(recover_as_advised());
  }

  // Checks that the register lists `member` at all times from its restart until its quarantine is
  // reported, so that a crash at any of them would block its drain.
  void restart_and_check_holder_entry() {
    member->restart();
    for (int step_count = 0;; ++step_count) {
      ASSERT_LT(step_count, 3000);
      const ClusterStatus status = fetch_status();
      ASSERT_EQ(
          std::ranges::count(status.view->state.unused_data_holders, member_id, &NodeInfo::id), 1)
          << "step_count " << step_count;
      const ObservedNode* observed = status.find_node(member_id);
      if (observed != nullptr && observed->report.quarantined_directory_count > 0) return;
      get_world().run_for(10ms);
    }
  }

  // Starts `process` as a stateless node, and crashes it after it has registered.
  void run_without_disk_roles(Process& process) {
    cluster->set_capabilities(process, kStatelessOnly);
    process.restart();
    get_world().run_for(10s);
    const ClusterStatus status = fetch_status();
    const ObservedNode* observed = status.find_node(get_node_id(process));
    ASSERT_TRUE(observed != nullptr && observed->is_alive);
    EXPECT_TRUE(has_problem("has unopened data"));
    process.crash();
  }

  // Requires: `process` is down, and has the id `node`.
  void expect_blocked_drain(Process& process, NodeId node) {
    ASSERT_TRUE(configure({.nodes_to_drain = {node}}).is_ok());
    get_world().run_for(90s);
    const ClusterStatus status = fetch_status();
    ASSERT_FALSE(status.view->state.configuration.is_retired(node));
    const std::vector<std::string> blockers = find_drain_blockers(status, node);
    ASSERT_EQ(blockers.size(), 1U);
    EXPECT_NE(blockers.front().find("may have lost commits"), std::string::npos)
        << blockers.front();

    process.wipe_disk();
    process.restart();
    get_world().run_for(30s);
    EXPECT_TRUE(fetch_status().view->state.configuration.is_retired(node));
  }

  std::vector<std::pair<Process*, DiskImage>> snapshots;
  Process* member = nullptr;
  NodeId member_id = 0;
};

TEST_F(DrainAfterRestore, DeadLogThatJoinedATeamAfterTheSnapshotsBlocksIt) {
  ClusterOptions options{.machines = std::vector<MachineLayout>(5, {kStatelessOnly})};
  options.machines.insert(options.machines.end(), 3, MachineLayout{kLogOnly, kStorageOnly});
  start_cluster(options);
  const ProcessList members = cluster->find_roles(RoleKind::storage);
  Process& spare = *cluster->add_machine({{.stateless = false}}).nodes.front();
  get_world().run_for(2s);
  const NodeId node = get_node_id(spare);
  ASSERT_TRUE(configure({.nodes_to_drain = {get_node_id(find_worker(RoleKind::log))}}).is_ok());
  get_world().run_for(60s);
  ASSERT_TRUE(has_role(spare, RoleKind::log));
  ASSERT_FALSE(has_role(spare, RoleKind::storage));
  take_other_snapshots(spare);

  ASSERT_TRUE(configure({.nodes_to_drain = {get_node_id(*members.front())}}).is_ok());
  ASSERT_TRUE(cluster->set_value("key", "value").is_ok());
  get_world().run_for(60s);
  ASSERT_TRUE(has_role(spare, RoleKind::storage));
  restore_snapshots();
  cluster->add_machine({kLogOnly});
  get_world().run_for(20s);
  ASSERT_NO_FATAL_FAILURE(recover_as_advised());

  expect_blocked_drain(spare, node);
}

TEST_F(DrainAfterRestore, MemberThatFailsWhileItReplacesItsNewerCopyBlocksIt) {
  ASSERT_NO_FATAL_FAILURE(strand_newer_member());
  member->crash();
  cluster->add_machine({kStorageOnly});
  expect_blocked_drain(*member, member_id);
}

TEST_F(DrainAfterRestore, MemberThatFailsWhileItReplacesItsDamagedNewerCopyBlocksIt) {
  ASSERT_NO_FATAL_FAILURE(strand_newer_member(true));
  member->crash();
  cluster->add_machine({kStorageOnly});
  expect_blocked_drain(*member, member_id);
}

TEST_F(DrainAfterRestore, MemberWhoseDiskHangsWithADamagedNewerCopyBlocksIt) {
  ASSERT_NO_FATAL_FAILURE(strand_newer_member(true));
  member->get_device().stalled_until = get_world().get_time() + 1h;
  cluster->add_machine({kStorageOnly});
  ASSERT_TRUE(configure({.nodes_to_drain = {member_id}}).is_ok());
  get_world().run_for(90s);
  const ClusterStatus status = fetch_status();
  ASSERT_TRUE(status.find_node(member_id)->is_alive);
  ASSERT_FALSE(status.view->state.configuration.is_retired(member_id));
  const std::vector<std::string> blockers = find_drain_blockers(status, member_id);
  ASSERT_EQ(blockers.size(), 1U);
  EXPECT_TRUE(blockers.front().starts_with("a hung disk")) << blockers.front();
}

TEST_F(DrainAfterRestore, MemberThatFailsJustAfterItsQuarantineBlocksIt) {
  ASSERT_NO_FATAL_FAILURE(strand_newer_member());
  bool has_rebuilt_copy = false;
  call_on_event("storage_opened", "", [&](Process&) { has_rebuilt_copy = true; });
  get_network().heal();
  for (int step_count = 0; !has_rebuilt_copy; ++step_count) {
    ASSERT_LT(step_count, 6000);
    get_world().run_for(10ms);
  }
  get_world().run_for(500ms);
  member->crash();
  cluster->add_machine({kStorageOnly});
  expect_blocked_drain(*member, member_id);
}

TEST_F(DrainAfterRestore, MemberThatLastRanWithoutTheStorageRoleBlocksIt) {
  ASSERT_NO_FATAL_FAILURE(strand_newer_member());
  member->crash();
  get_network().heal();
  cluster->add_machine({kStorageOnly});
  get_world().run_for(90s);
  ASSERT_NO_FATAL_FAILURE(run_without_disk_roles(*member));
  expect_blocked_drain(*member, member_id);
}

TEST_F(DrainAfterRestore, NewerLogThatLastRanWithoutTheLogRoleBlocksIt) {
  ASSERT_NO_FATAL_FAILURE(restore_without_newer_node(RoleKind::log));
  ASSERT_NO_FATAL_FAILURE(run_without_disk_roles(*member));
  expect_blocked_drain(*member, member_id);
}

TEST_F(DrainAfterRestore, NewerLogRemainsADataHolderDuringItsQuarantine) {
  ASSERT_NO_FATAL_FAILURE(restore_without_newer_node(RoleKind::log));
  ASSERT_NO_FATAL_FAILURE(restart_and_check_holder_entry());
}

TEST_F(DrainAfterRestore, DrainedNewerCopyRemainsADataHolderDuringItsQuarantine) {
  ASSERT_NO_FATAL_FAILURE(restore_without_newer_node(RoleKind::storage));
  ASSERT_TRUE(configure({.nodes_to_drain = {member_id}}).is_ok());
  get_world().run_for(90s);
  ASSERT_NO_FATAL_FAILURE(restart_and_check_holder_entry());
}

TEST_F(DrainAfterRestore, NewerLogThatFailsJustAfterItsQuarantineBlocksIt) {
  ASSERT_NO_FATAL_FAILURE(restore_without_newer_node(RoleKind::log));
  bool has_quarantined_log = false;
  call_on_event("log_quarantined", "", [&](Process& process) {
    has_quarantined_log = has_quarantined_log || &process == member;
  });
  member->restart();
  for (int step_count = 0; !has_quarantined_log; ++step_count) {
    ASSERT_LT(step_count, 6000);
    get_world().run_for(10ms);
  }
  get_world().run_for(300ms);
  member->crash();
  expect_blocked_drain(*member, member_id);
}

TEST_F(DrainAfterRestore, RestartedLogWithoutLostCommitsDoesNotBlockIt) {
  ASSERT_NO_FATAL_FAILURE(restore_without_newer_node(RoleKind::log));
  Process& log = *cluster->add_machine({kLogOnly}).nodes.front();
  get_world().run_for(5s);
  const NodeId node = get_node_id(log);
  ASSERT_TRUE(configure({.nodes_to_drain = {get_node_id(find_worker(RoleKind::log))}}).is_ok());
  get_world().run_for(60s);
  ASSERT_TRUE(has_role(log, RoleKind::log));
  log.restart();
  get_world().run_for(1s);
  log.crash();
  ASSERT_TRUE(configure({.nodes_to_drain = {node}}).is_ok());
  get_world().run_for(90s);
  EXPECT_TRUE(fetch_status().view->state.configuration.is_retired(node));
}

// No restored disk has a record of `late_node`, so the drain of its zone does not select it.
TEST_F(DrainAfterRestore, DeadNodeThatJoinedAfterTheSnapshotsPreventsTheApprovalOfItsZone) {
  constexpr std::string_view kLostValue = "commit-after-the-snapshots";
  ClusterOptions options{.machines = std::vector<MachineLayout>(5, {kStatelessOnly, kLogOnly})};
  options.machines.insert(options.machines.end(), 3, MachineLayout{kStorageOnly});
  start_cluster(options);
  const NodeId replaced_member = get_node_id(*cluster->find_roles(RoleKind::storage).front());
  const Machine machine = cluster->add_machine({kStatelessOnly, kStorageOnly});
  Process& late_node = *machine.nodes[1];
  late_node.crash();
  get_world().run_for(30s);
  const DrainTarget target{.zone = machine.zone};
  const std::vector<NodeInfo> known_nodes = select_nodes(fetch_status(), {target});
  ASSERT_EQ(known_nodes.size(), 1U);
  const auto check_target = [&](const DrainTarget& checked_target) {
    return check_targets_are_known(fetch_status().view->state.history, {checked_target},
                                   known_nodes);
  };
  EXPECT_TRUE(check_target(target).is_ok());
  take_other_snapshots(late_node);

  late_node.restart();
  ASSERT_TRUE(configure({.nodes_to_drain = {replaced_member}}).is_ok());
  ASSERT_TRUE(cluster->set_value("key", Bytes(kLostValue)).is_ok());
  get_world().run_for(60s);
  ASSERT_TRUE(has_role(late_node, RoleKind::storage));
  restore_snapshots(/*restore_id=*/1);
  get_world().run_for(10s);
  ASSERT_TRUE(accept_restore_plan(*cluster, get_other_nodes({&late_node})).is_ok());
  get_world().run_for(30s);
  const auto restored_value = cluster->get_value("key");
  ASSERT_TRUE(restored_value.is_ok());
  ASSERT_FALSE(restored_value->has_value());
  for (Process* node : cluster->get_nodes()) {
    ASSERT_EQ(has_bytes_in_directory(*node, "", kLostValue), node == &late_node)
        << node->get_name();
  }

  const Result<ClusterConfiguration> configuration = configure({.targets_to_drain = {target}});
  ASSERT_TRUE(configuration.is_ok());
  ASSERT_TRUE(controller::has_unfinished_drain(*configuration));
  get_world().run_for(90s);
  const ClusterStatus status = fetch_status();
  ASSERT_TRUE(status.is_available);
  const Address& address = known_nodes.front().address;
  EXPECT_TRUE(check_target(target).has_error(ErrorCode::operation_failed));
  EXPECT_TRUE(check_target({.address = address.host}).has_error(ErrorCode::operation_failed));
  EXPECT_TRUE(check_target({.address = address.to_string()}).is_ok());
}

TEST(RepeatedDrain, SelectsARecordedNodeOnlyIfNoOtherMayHaveItsAddress) {
  const NodeInfo node{1, {"10.0.0.1", 4500}, "old"};
  ClusterStatus status{.view = ClusterView()};
  ClusterState& state = status.view->state;
  state.drained_node_locations = {node};
  const auto count_selected = [&] {
    return select_nodes_to_drain(status, {{.zone = "old"}}).size();
  };
  EXPECT_EQ(count_selected(), 0U) << "the drain was undone";
  state.configuration.drained_nodes = {node.id};
  EXPECT_EQ(count_selected(), 1U);

  const NodeInfo successor{2, node.address, "new"};
  const NodeInfo moved_node{node.id, {"10.0.0.2", 4500}, "new"};
  for (const NodeInfo& listed_node : {successor, moved_node}) {
    status.nodes = {ObservedNode{{.report = {.node = listed_node}}}};
    EXPECT_EQ(count_selected(), 0U) << listed_node.id;
  }
  status.nodes.clear();
  state.history.lineage.begin_incarnation(1, IncarnationCause::restore);
  EXPECT_EQ(count_selected(), 0U);
}

using UnusedDataRecord = controller::RegistryFixture;

TEST_F(UnusedDataRecord, CoversANodeThatStopsBeforeItDetectsItsLostVersions) {
  ClusterState state;
  state.history.timelines = {{.start_version = 10},
                             {.start_version = 2 * kUnprovenJump, .fork_version = 100}};
  const auto add_stopped_node = [&](Version committed_version) {
    const NodeId node = add_node();
    reports[node].storage = {.team = 1, .committed_version = committed_version, .timeline = 10};
    registry.record_heartbeat(reports[node]);
    disconnect_node(node);
    return node;
  };
  add_stopped_node(100);
  const NodeId newer_node = add_stopped_node(101);
  controller::record_orphaned_data(registry, state);
  ASSERT_EQ(state.unused_data_holders.size(), 1U);
  EXPECT_EQ(state.unused_data_holders.front().id, newer_node);
}

TEST_F(UnusedDataRecord, CoversAStrandedMemberOnlyIfItMayHoldLostCommits) {
  const NodeId node = add_node();
  for (const bool may_hold_lost_commits : {false, true}) {
    reports[node].storage = {
        .team = 1, .is_stranded = true, .may_hold_lost_commits = may_hold_lost_commits};
    registry.record_heartbeat(reports[node]);
    ClusterState state;
    controller::record_orphaned_data(registry, state);
    EXPECT_EQ(state.unused_data_holders.size(), may_hold_lost_commits ? 1U : 0U);
  }
}

}  // namespace
}  // namespace cirrus::simulator
