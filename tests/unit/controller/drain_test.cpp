#include <gtest/gtest-spi.h>

#include "cluster/register/register_client.h"
#include "cluster/status/stop_conditions.h"
#include "protocol/log_messages.h"
#include "protocol/sequencer_messages.h"
#include "runtime/combinators.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class Drain : public ClusterFixture {
 protected:
  ClusterConfiguration get_configuration() { return cluster->inspect().view->state.configuration; }

  bool wait_until_retired(NodeId node, Duration timeout = 60s) {
    return run_transactions_until([&] { return get_configuration().is_retired(node); }, timeout);
  }

  bool has_blocker(NodeId node, std::string_view text) {
    const std::vector<std::string> blockers = find_drain_blockers(fetch_status(), node);
    return blockers.size() == 1 && blockers.front().find(text) != std::string::npos;
  }

  Process& add_node(NodeCapabilities capabilities) {
    Process& node = *cluster->add_machine({capabilities}).nodes.front();
    get_world().run_for(2s);
    return node;
  }

  // Replaces three machines that run only logs, and leaves them running.
  void replace_log_machines() {
    ClusterOptions options{.machines =
                               std::vector<MachineLayout>(5, {kStatelessOnly, kStorageOnly})};
    options.machines.insert(options.machines.end(), 3, MachineLayout{kLogOnly});
    start_cluster(options);
    old_logs = cluster->find_roles(RoleKind::log);
    for (const Process* log : old_logs) {
      old_log_ids.push_back(get_node_id(*log));
      new_logs.push_back(&add_node(kLogOnly));
    }
    ASSERT_TRUE(configure({.nodes_to_drain = old_log_ids}).is_ok());
    for (const NodeId node : old_log_ids) ASSERT_TRUE(wait_until_retired(node));
  }

  static void add_quarantine_directory(Process& node) {
    SimulatedFileSystem file_system(node.get_device());
    ASSERT_TRUE(file_system.create_directory("quarantine-1").is_ok());
    ASSERT_TRUE(file_system.sync_directory("").is_ok());
  }

  static void remove_quarantine_directories(Process& node) {
    SimulatedFileSystem file_system(node.get_device());
    const std::vector<std::string> names = *file_system.list_directory("");
    for (const std::string& name : names) {
      ASSERT_TRUE(!name.starts_with("quarantine-") || file_system.remove_recursively(name).is_ok());
    }
  }

  ProcessList old_logs;
  ProcessList new_logs;
  std::vector<NodeId> old_log_ids;
};

TEST_F(Drain, RetiredNodesGetNoLogAfterAPauseOfTheOthers) {
  replace_log_machines();
  for (Process* log : new_logs) log->pause();
  get_world().run_for(3s);
  new_logs.front()->resume();
  get_world().run_for(3s);
  for (const Process* log : old_logs) ASSERT_FALSE(has_role(*log, RoleKind::log));

  for (Process* log : new_logs) log->resume();
  run_transactions(100ms);
  for (Process* log : old_logs) {
    log->lose_power();
    log->wipe_disk();
  }
  check_acknowledged_commits();
}

TEST_F(Drain, RetiredNodeRefusesALogAfterARestartWithoutAView) {
  replace_log_machines();
  const ClusterSnapshot snapshot = cluster->inspect();
  run_transactions(1s);
  Process& node = *old_logs.front();
  for (Process* log : new_logs) log->pause();
  for (Process* other : get_other_nodes(new_logs)) other->restart();
  get_world().run_for(5s);

  RecruitLogRequest request{.instance = {snapshot.reports.at(old_log_ids.front()).node, 1000},
                            .generation = snapshot.view->get_generation()};
  ++request.generation.id;
  auto call = cluster->get_transport().call({node.get_address(), kNodeService}, request);
  const Result<rpc::Empty> reply = cluster->run(make_task<Result<rpc::Empty>>(std::move(call)));
  ASSERT_FALSE(reply.is_ok());
  EXPECT_NE(reply.get_error().message.find("is retired"), std::string::npos)
      << reply.get_error().message;
}

TEST_F(Drain, UndoOfAZoneCoversANodeThatTheControllerHasNeverSeen) {
  start_cluster();
  const Machine machine = cluster->add_machine({kStorageOnly, kStorageOnly});
  get_world().run_for(2s);
  const NodeId node = get_node_id(*machine.nodes.front());
  ASSERT_TRUE(configure({.targets_to_drain = {{.zone = machine.zone}}}).is_ok());
  ASSERT_TRUE(wait_until_retired(node));
  machine.nodes.front()->crash();
  cluster->find_role(RoleKind::controller).restart();
  run_transactions(3s);
  EXPECT_FALSE(configure({.targets_to_undrain = {{.zone = machine.zone}}})->is_drained(node));
}

TEST_F(Drain, OnlyTheEntriesOfRolesBlockIt) {
  start_cluster();
  Process& holder = add_node(kStatelessOnly);
  const NodeId node = get_node_id(holder);
  const char* const log_path = "logs/0000000000000001-0000000000000100";
  SimulatedFileSystem file_system(holder.get_device());
  for (const char* path : {"logs", "storage", "logs/lost+found", "storage/lost+found", log_path}) {
    ASSERT_TRUE(file_system.create_directory(path).is_ok());
  }
  ASSERT_TRUE(configure({.nodes_to_drain = {node}}).is_ok());
  ASSERT_FALSE(wait_until_retired(node, 15s));
  ASSERT_TRUE(file_system.rename(log_path, "storage/engine-1").is_ok());
  ASSERT_FALSE(wait_until_retired(node, 15s));
  ASSERT_TRUE(file_system.remove_recursively("storage/engine-1").is_ok());
  EXPECT_TRUE(wait_until_retired(node, 15s));
}

TEST_F(Drain, DeadMemberOfAnAbandonedTeamBlocksIt) {
  ClusterOptions options{.machines = std::vector<MachineLayout>(5, {kStatelessOnly, kLogOnly})};
  options.machines.insert(options.machines.end(), 3, MachineLayout{kStorageOnly});
  start_cluster(options);
  const ProcessList members = cluster->find_roles(RoleKind::storage);
  const NodeId node = get_node_id(*members.front());
  for (Process* member : members) member->crash();
  for (size_t index = 0; index < members.size(); ++index) add_node(kStorageOnly);
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  for (int attempt_count = 0; !cluster->wait_until_fully_replicated(10s).is_ok(); ++attempt_count) {
    ASSERT_LT(attempt_count, 12);
    accept_reported_losses(*cluster);
  }
  ASSERT_TRUE(configure({.nodes_to_drain = {node}}).is_ok());
  get_world().run_for(20s);
  ASSERT_FALSE(get_configuration().is_retired(node));
  EXPECT_TRUE(has_blocker(node, "down with quarantined or stranded data"));

  members.front()->wipe_disk();
  members.front()->restart();
  get_world().run_for(20s);
  EXPECT_TRUE(get_configuration().is_retired(node));
}

TEST_F(Drain, DeadMemberThatIsNewerThanItsRestoredTeammatesBlocksIt) {
  ClusterOptions options{.machines = std::vector<MachineLayout>(5, {kStatelessOnly, kLogOnly})};
  options.machines.insert(options.machines.end(), 3, MachineLayout{kStorageOnly});
  start_cluster(options);
  const ProcessList members = cluster->find_roles(RoleKind::storage);
  const NodeId newer_node = get_node_id(*members.front());
  const NodeId restored_node = get_node_id(*members.back());
  std::vector<std::pair<Process*, DiskImage>> snapshots;
  for (Process* node : get_other_nodes({members.front()})) {
    snapshots.emplace_back(node, node->snapshot_disk());
  }
  ASSERT_TRUE(cluster->set_value("key", "value").is_ok());
  get_world().run_for(60s);
  members.front()->crash();
  for (const auto& [node, snapshot] : snapshots) {
    node->crash();
    node->restore_disk(snapshot);
    node->restart();
  }
  add_node(kStorageOnly);
  add_node(kStorageOnly);
  get_world().run_for(20s);

  members.back()->crash();
  ASSERT_TRUE(configure({.nodes_to_drain = {newer_node, restored_node}}).is_ok());
  get_world().run_for(60s);
  EXPECT_TRUE(get_configuration().is_retired(restored_node));
  ASSERT_FALSE(get_configuration().is_retired(newer_node));
  EXPECT_TRUE(has_blocker(newer_node, "down with quarantined or stranded data"));

  members.front()->restart();
  get_world().run_for(20s);
  EXPECT_TRUE(has_blocker(newer_node, "quarantined data, which may be a last copy"));
}

TEST_F(Drain, UndoCompletesARecoveryThatLacksLogNodes) {
  replace_log_machines();
  new_logs.front()->crash();
  get_world().run_for(10s);
  ASSERT_TRUE(has_problem("cirruskv drain --undo"));
  const Duration start_time = get_world().get_time();
  ASSERT_TRUE(configure({.nodes_to_undrain = {old_log_ids.front()}}).is_ok());
  run_transactions(100ms);
  EXPECT_LT(get_world().get_time() - start_time, 2s);
  EXPECT_TRUE(has_role(*old_logs.front(), RoleKind::log));
  check_acknowledged_commits();
}

TEST_F(Drain, UndoIsDurableWhileNoLogAnswers) {
  replace_log_machines();
  for (Process* log : new_logs) log->pause();
  get_world().run_for(10s);
  ASSERT_TRUE(configure({.nodes_to_undrain = old_log_ids}).is_ok());
  cluster->get_process(fetch_status().controller.value().address).restart();
  new_logs.front()->resume();
  run_transactions(100ms);
  check_acknowledged_commits();
}

TEST_F(Drain, RepeatedDrainStartsUnfinished) {
  replace_log_machines();
  const NodeId node = old_log_ids.front();
  ASSERT_TRUE(configure({.nodes_to_undrain = {node}}).is_ok());
  new_logs.front()->crash();
  run_transactions(1s);
  ASSERT_TRUE(configure({.nodes_to_drain = {node}}).is_ok());
  EXPECT_FALSE(wait_until_retired(node, 15s));
}

TEST_F(Drain, DelayedProposalAddsNoRetiredNodeToATeam) {
  start_cluster();
  const NodeId spare = get_node_id(add_node(kStorageOnly));
  ASSERT_TRUE(configure({.nodes_to_drain = {spare}}).is_ok());
  ASSERT_TRUE(wait_until_retired(spare));

  const ClusterSnapshot snapshot = cluster->inspect_with_metadata();
  Team team = snapshot.metadata->get_teams().begin()->second;
  team.members.push_back({.node = snapshot.reports.at(spare).node});
  auto call = cluster->get_transport().call(
      snapshot.view->transaction_roles.sequencer.get_endpoint(),
      ProposeDeltaRequest{{snapshot.metadata->get_version(), {PutTeam{team}}}});
  EXPECT_TRUE(cluster->run(make_task<Result<ProposeDeltaReply>>(std::move(call)))
                  .has_error(ErrorCode::stale_metadata));
}

TEST_F(Drain, ZoneCoversNodesThatAppearBeforeItsEndOnly) {
  start_cluster();
  const Machine machine = cluster->add_machine({kStorageOnly, kStorageOnly, kStorageOnly});
  get_world().run_for(2s);
  Process& blocked_node = *machine.nodes[0];
  const NodeId early_node = get_node_id(*machine.nodes[1]);
  const NodeId late_node = get_node_id(*machine.nodes[2]);
  add_quarantine_directory(blocked_node);
  machine.nodes[1]->crash();
  machine.nodes[2]->crash();
  cluster->find_role(RoleKind::controller).restart();
  run_transactions(3s);

  ASSERT_TRUE(configure({.targets_to_drain = {{.zone = machine.zone}}}).is_ok());
  ASSERT_FALSE(get_configuration().is_drained(early_node));
  machine.nodes[1]->restart();
  ASSERT_TRUE(wait_until_retired(early_node));

  remove_quarantine_directories(blocked_node);
  ASSERT_TRUE(wait_until_retired(get_node_id(blocked_node)));
  machine.nodes[2]->restart();
  run_transactions(5s);
  EXPECT_FALSE(get_configuration().is_drained(late_node));
}

TEST_F(Drain, UndoOfOneNodeEndsTheDrainOfItsZone) {
  start_cluster({.machines = std::vector<MachineLayout>(3, {kAnyRole}), .coordinator_count = 3});
  const Machine& machine = cluster->get_machines().front();
  const NodeId node = get_node_id(*machine.nodes.front());
  ASSERT_TRUE(configure({.targets_to_drain = {{.zone = machine.zone}}})->is_drained(node));
  const DrainTarget target{.address = machine.nodes.front()->get_address().to_string()};
  ASSERT_TRUE(configure({.targets_to_undrain = {target}}).is_ok());
  run_transactions(2s);
  EXPECT_FALSE(get_configuration().is_drained(node));
}

TEST_F(Drain, QuarantinedDataBlocksItAlsoWhileTheNodeIsDown) {
  start_cluster();
  Process& holder = add_node(kStorageOnly);
  const NodeId node = get_node_id(holder);
  add_quarantine_directory(holder);
  ASSERT_TRUE(configure({.nodes_to_drain = {node}}).is_ok());
  ASSERT_FALSE(wait_until_retired(node, 15s));
  EXPECT_TRUE(has_blocker(node, "quarantined data"));

  holder.crash();
  cluster->find_role(RoleKind::controller).restart();
  ASSERT_FALSE(wait_until_retired(node, 20s));
  EXPECT_TRUE(has_blocker(node, "down with quarantined"));
  holder.restart();
  ASSERT_FALSE(wait_until_retired(node, 5s));

  holder.crash();
  holder.wipe_disk();
  holder.restart();
  EXPECT_TRUE(wait_until_retired(node));
}

TEST_F(Drain, StrandedCopyIsQuarantinedAndBlocksIt) {
  start_cluster();
  Process& holder = cluster->find_role(RoleKind::storage);
  const NodeId node = get_node_id(holder);
  const ProcessList other_nodes = get_other_nodes({&holder});
  std::vector<DiskImage> old_disks;
  for (const Process* other : other_nodes) old_disks.push_back(other->snapshot_disk());
  ASSERT_TRUE(cluster->set_value("lost", "value").is_ok());
  get_world().run_for(60s);
  for (Process* process : cluster->get_nodes()) process->crash();
  for (size_t index = 0; index < other_nodes.size(); ++index) {
    other_nodes[index]->restore_disk(old_disks[index]);
    other_nodes[index]->restart();
  }
  add_node(kStorageOnly);
  ASSERT_TRUE(cluster->wait_until_fully_replicated(180s).is_ok());

  holder.restart();
  ASSERT_TRUE(configure({.nodes_to_drain = {node}}).is_ok());
  ASSERT_FALSE(wait_until_retired(node, 20s));
  ASSERT_TRUE(has_blocker(node, "quarantined data"));
  remove_quarantine_directories(holder);
  EXPECT_TRUE(wait_until_retired(node));
}

TEST_F(Drain, WaitsForTheDiskOfARestartingNode) {
  start_cluster();
  Process& holder = add_node(kStorageOnly);
  const NodeId node = get_node_id(holder);
  holder.crash();
  add_quarantine_directory(holder);
  ASSERT_TRUE(configure({.nodes_to_drain = {node}}).is_ok());
  run_transactions(5s);
  holder.restart();
  EXPECT_FALSE(wait_until_retired(node, 15s));
}

TEST_F(Drain, FinishesForADeadNodeAndForAHungDisk) {
  start_cluster();
  Process& dead_node = add_node(kStorageOnly);
  Process& hung_node = add_node(kStorageOnly);
  const std::vector<NodeId> nodes{get_node_id(dead_node), get_node_id(hung_node)};
  dead_node.crash();
  hung_node.stall_disk(1h);
  ASSERT_TRUE(configure({.nodes_to_drain = nodes}).is_ok());
  for (const NodeId node : nodes) {
    EXPECT_TRUE(wait_until_retired(node, 20s));
    EXPECT_FALSE(can_inspect_disk(fetch_status(), node));
  }
}

}  // namespace
}  // namespace cirrus::simulator
