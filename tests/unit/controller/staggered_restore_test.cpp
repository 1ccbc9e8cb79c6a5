// All nodes are restored from snapshots of two instants. The later ones hold a cluster state that
// has retired the generation whose logs the earlier ones hold.

#include <set>

#include "cluster/streams/stream_cursor.h"
#include "protocol/sequencer_messages.h"
#include "roles/distributor/distributor.h"
#include "roles/log/log_options.h"
#include "runtime/combinators.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class StaggeredRestore : public ClusterFixture {
 protected:
  static constexpr BytesView kValue = "committed before the snapshots";

  virtual ClusterOptions make_options() const {
    return {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
            .coordinator_count = 3};
  }

  void SetUp() override {
    start_cluster(make_options());
    for (const Machine& machine : cluster->get_machines()) {
      stateless_nodes.push_back(machine.nodes[0]);
      logs.push_back(machine.nodes[1]);
    }
    run_transactions(2s);
    ASSERT_TRUE(cluster->set_value("key", Bytes(kValue)).is_ok());
    get_world().run_for(500ms);
  }

  // The stateless nodes are the coordinators, and always keep their later disks.
  void take_early_snapshots(ProcessList late_nodes) {
    std::ranges::copy(stateless_nodes, std::back_inserter(late_nodes));
    for (Process* node : get_other_nodes(late_nodes)) {
      snapshots.emplace_back(node, node->snapshot_disk());
    }
    get_world().run_for(500ms);
  }

  void retire_generation() {
    logs[0]->restart();
    get_world().run_for(60s);
  }

  void replace_log_nodes() {
    for (Process* node : logs) {
      cluster->add_machine({kLogOnly});
      node->crash();
      get_world().run_for(60s);
    }
  }

  void restore_snapshots(const ProcessList& stopped_nodes = {}) {
    EXPECT_EQ(cluster->inspect().view->state.generations.size(), 1U);
    for (Process* node : cluster->get_nodes()) node->crash();
    for (const auto& [node, snapshot] : snapshots) node->restore_disk(snapshot);
    for (Process* node : get_other_nodes(stopped_nodes)) node->restart();
    get_world().run_for(10s);
  }

  // A restored copy exists, so the loss may cover only the last commits of the one tenant.
  static void check_range_loss(const LossReport& loss) {
    EXPECT_TRUE(loss.added_tenants.empty());
    EXPECT_TRUE(loss.removed_tenants.empty());
    std::set<Bytes> tenants;
    for (const LostRows& rows : loss.parts) {
      tenants.insert(rows.tenants.begin(), rows.tenants.end());
      EXPECT_TRUE(rows.best_copy.has_value());
      EXPECT_TRUE(rows.missing_version_count.has_value());
    }
    EXPECT_EQ(tenants, std::set<Bytes>{"default"});
  }

  // Returns the count of the losses of ranges that remained after a recovery.
  size_t accept_range_losses() {
    const std::vector<LossReport> losses = accept_reported_losses(*cluster);
    std::ranges::for_each(losses, check_range_loss);
    return losses.size();
  }

  // Accepts the plan with all its losses. Returns the count of those that consist of ranges.
  size_t recover_after_dry_run(bool may_omit_log_groups = false) {
    const Result<RecoveryPlan> plan =
        cluster->run(fetch_recovery_plan(*cluster, may_omit_log_groups));
    EXPECT_TRUE(plan.is_ok()) << plan.get_error().message;
    if (!plan.is_ok()) return 0;
    // The only other loss is that of later commits, of which no restored node knows.
    EXPECT_LE(
        std::ranges::count_if(plan->losses, [](const auto& loss) { return loss.parts.empty(); }),
        1);
    for (const LossReport& loss : plan->losses) {
      EXPECT_EQ(loss.last_committed_version, std::nullopt);
      if (loss.parts.empty()) {
        EXPECT_EQ(loss.last_kept_version, plan->newest_version);
      } else {
        check_range_loss(loss);
      }
    }
    EXPECT_TRUE(
        cluster->run(accept_plan(*cluster, *plan, plan->losses, may_omit_log_groups)).is_ok())
        << plan->waiting_for;
    get_world().run_for(60s);
    return std::ranges::count(plan->losses, std::optional<Version>(),
                              &LossReport::last_kept_version);
  }

  Bytes read_value(BytesView key) {
    cluster->reopen_database();
    const Result<std::optional<Bytes>> value = cluster->get_value(Bytes(key));
    return value.is_ok() ? value->value_or("absent") : value.get_error().to_string();
  }

  void check_restored_cluster() {
    get_world().run_for(60s);
    EXPECT_EQ(read_value("key"), kValue);
    ASSERT_TRUE(fetch_status().is_fully_replicated);
    EXPECT_EQ(cluster->inspect().view->state.generations.size(), 1U);
    check_acknowledged_commits();
  }

  ProcessList stateless_nodes;
  ProcessList logs;
  std::vector<std::pair<Process*, DiskImage>> snapshots;
};

// No copy needs the retired generation, but the next one has yet to get a metadata snapshot.
TEST_F(StaggeredRestore, MarkedRestoreReadsTheMetadataFromARetiredGeneration) {
  call_on_event("recovery_completed", "", [this](Process& /*controller*/) {
    for (Process* node : logs) snapshots.emplace_back(node, node->snapshot_disk());
  });
  retire_generation();
  ASSERT_EQ(cluster->inspect().view->state.generations.size(), 1U);
  for (Process* node : cluster->get_nodes()) node->crash();
  for (const auto& [node, snapshot] : snapshots) node->restore_disk(snapshot);
  for (Process* node : cluster->get_nodes()) {
    ASSERT_TRUE(cluster->mark_restored(*node, /*restore_id=*/1).is_ok());
    node->restart();
  }
  get_world().run_for(10s);
  const Result<RecoveryPlan> plan = cluster->run(fetch_recovery_plan(*cluster, false));
  ASSERT_TRUE(plan.is_ok()) << plan.get_error().message;
  ASSERT_EQ(plan->waiting_for, "");
  ASSERT_EQ(plan->losses.size(), 1U);
  EXPECT_EQ(plan->losses[0].acceptance, LossAcceptance::implied);
  ASSERT_TRUE(cluster->run(accept_plan(*cluster, *plan, plan->losses, false)).is_ok());
  get_world().run_for(60s);
  check_restored_cluster();
}

TEST_F(StaggeredRestore, ForcedRecoveryReadsTheRetiredGeneration) {
  take_early_snapshots({logs[2]});
  retire_generation();
  restore_snapshots();
  EXPECT_EQ(recover_after_dry_run(), 1U);
  EXPECT_TRUE(accept_reported_losses(*cluster).empty());
  check_restored_cluster();
}

TEST_F(StaggeredRestore, CopiesEndBeforeAGenerationThatNoSnapshotHolds) {
  take_early_snapshots({logs[2]});
  retire_generation();
  ASSERT_TRUE(cluster->set_value("second key", "value").is_ok());
  retire_generation();
  ASSERT_TRUE(cluster->set_value("third key", "value").is_ok());
  restore_snapshots();
  EXPECT_EQ(recover_after_dry_run(), 1U);
  EXPECT_TRUE(accept_reported_losses(*cluster).empty());
  check_restored_cluster();
  EXPECT_EQ(read_value("third key"), "absent");
}

TEST_F(StaggeredRestore, RecoveryWithoutTheLastLogsReadsTheRetiredGeneration) {
  take_early_snapshots({});
  retire_generation();
  restore_snapshots();
  EXPECT_EQ(recover_after_dry_run(true), 1U);
  EXPECT_TRUE(accept_reported_losses(*cluster).empty());
  check_restored_cluster();
}

// The last generation has all its logs, so its recovery needs no operator. The view of that
// recovery replaces the stored states that describe the retired generation.
TEST_F(StaggeredRestore, UnforcedRecoveryReadsTheRetiredGeneration) {
  take_early_snapshots({});
  replace_log_nodes();
  restore_snapshots();
  EXPECT_FALSE(fetch_status().is_available);
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  get_world().run_for(60s);
  EXPECT_EQ(accept_range_losses(), 1U);
  check_restored_cluster();
}

// The parameter is whether the processes that know of the last commit keep running.
class StaggeredRestoreOfATail : public StaggeredRestore,
                                public testing::WithParamInterface<bool> {};

// The power loss precedes the record that marks the commit as committed. Without a witness, the
// next generation copies that commit, and later trims it.
TEST_P(StaggeredRestoreOfATail, CopiesReadItFromTheRetiredGeneration) {
  const bool has_witness = GetParam();
  ASSERT_TRUE(cluster->set_value("tail key", "value").is_ok());
  for (Process* node : logs) node->lose_power();
  if (!has_witness) {
    for (Process* node : stateless_nodes) node->restart();
  }
  take_early_snapshots({logs[2]});
  for (Process* node : logs) node->restart();
  get_world().run_for(60s);
  const Generation generation = cluster->inspect().view->get_generation();
  ASSERT_EQ(generation.begin_version == generation.recovery_version, has_witness);
  restore_snapshots();
  EXPECT_EQ(recover_after_dry_run(), 1U);
  EXPECT_TRUE(accept_reported_losses(*cluster).empty());
  check_restored_cluster();
  EXPECT_EQ(read_value("tail key"), "value");
}

INSTANTIATE_TEST_SUITE_P(HasWitness, StaggeredRestoreOfATail, testing::Bool());

// Only the log that starts late reaches the end of the retired generation.
TEST_F(StaggeredRestore, CopiesReadTheTailFromALateLog) {
  take_early_snapshots({logs[1], logs[2]});
  ASSERT_TRUE(cluster->set_value("tail key", "value").is_ok());
  for (Process* node : logs) node->lose_power();
  snapshots.emplace_back(logs[1], logs[1]->snapshot_disk());
  for (Process* node : logs) node->restart();
  get_world().run_for(60s);
  restore_snapshots({logs[1]});
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  cluster->add_machine({kLogOnly});
  get_world().run_for(60s);
  ASSERT_FALSE(fetch_status().is_available);
  logs[1]->restart();
  get_world().run_for(10s);
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  get_world().run_for(60s);
  EXPECT_EQ(accept_range_losses(), 1U);
  check_restored_cluster();
  EXPECT_EQ(read_value("tail key"), "value");
}

// A return to the earlier cluster state would abandon the later commit.
TEST_F(StaggeredRestore, LateStorageCopyKeepsTheLaterCommits) {
  take_early_snapshots({logs[2], cluster->find_roles(RoleKind::storage).back()});
  retire_generation();
  ASSERT_TRUE(cluster->set_value("later key", "value").is_ok());
  restore_snapshots();
  EXPECT_EQ(recover_after_dry_run(), 0U);
  check_restored_cluster();
  EXPECT_EQ(read_value("later key"), "value");
}

class StaggeredRestoreOfTwoTeams : public StaggeredRestore {
 protected:
  ClusterOptions make_options() const override {
    ClusterOptions options = StaggeredRestore::make_options();
    for (MachineLayout& layout : options.machines) layout.push_back(kStorageOnly);
    options.roles.distributor->max_moves_per_team = 0;
    return options;
  }

  void take_snapshot(Process& node) { snapshots.emplace_back(&node, node.snapshot_disk()); }
};

// The parameter says whether the earliest copy starts only after the first forced recovery.
class StaggeredRestoreOfAMove : public StaggeredRestoreOfTwoTeams,
                                public testing::WithParamInterface<bool> {};

// Both teams have passed the retired generation, but the destination's copies precede the move, and
// the source's later copies have deleted the range. Only the earliest copy has its rows.
TEST_P(StaggeredRestoreOfAMove, OldCopyOfAMovedRangeReadsTheRetiredGeneration) {
  get_world().run_for(60s);
  const Metadata metadata = *cluster->inspect_with_metadata().metadata;
  const KeyRange range = get_tenant_range(metadata.find_tenant_by_name("default")->id);
  const Team& source = *metadata.find_team(metadata.get_shards().find(range.begin).value.owner);
  ASSERT_EQ(metadata.get_teams().size(), 2U);
  const Team& destination = std::ranges::find_if(metadata.get_teams(), [&](const auto& entry) {
                              return entry.first != source.id;
                            })->second;
  Process& earliest_node = cluster->get_process(source.members[0].node.address);
  take_snapshot(earliest_node);
  ASSERT_TRUE(cluster->set_value("logged key", "value").is_ok());
  get_world().run_for(500ms);
  take_snapshot(*logs[1]);
  retire_generation();
  for (const TeamMember& member : destination.members)
    take_snapshot(cluster->get_process(member.node.address));

  const ProposeDeltaRequest move{{cluster->inspect_with_metadata().metadata->get_version(),
                                  {AssignShard{range, {source.id, destination.id}}}}};
  const rpc::Endpoint sequencer =
      cluster->inspect().view->transaction_roles.sequencer.get_endpoint();
  ASSERT_TRUE(cluster
                  ->run(make_task<Result<ProposeDeltaRequest::Reply>>(
                      cluster->get_transport().call(sequencer, move)))
                  .is_ok());
  run_transactions(60s);
  ASSERT_EQ(cluster->inspect_with_metadata().metadata->get_shards().find(range.begin).value.owner,
            destination.id);

  restore_snapshots(GetParam() ? ProcessList{&earliest_node} : ProcessList());
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  get_world().run_for(60s);
  if (GetParam()) {
    earliest_node.restart();
    get_world().run_for(60s);
  }
  EXPECT_EQ(accept_range_losses(), 1U);
  get_world().run_for(60s);
  EXPECT_EQ(read_value("key"), kValue);
  EXPECT_EQ(read_value("logged key"), "value");
}

INSTANTIATE_TEST_SUITE_P(IsLate, StaggeredRestoreOfAMove, testing::Bool());

// The last generation lacks a log, so every copy is still open when the plan is made. The parameter
// is the log group count.
class StaggeredRestoreOfMoves : public StaggeredRestoreOfTwoTeams,
                                public testing::WithParamInterface<uint32_t> {
 protected:
  ClusterOptions make_options() const override {
    ClusterOptions options = StaggeredRestoreOfTwoTeams::make_options();
    options.configuration.log_group_count = GetParam();
    // Each log has one segment, so the last generation is never trimmed.
    options.roles.log->initial_segment_bytes = options.roles.log->segment_bytes;
    return options;
  }

  void SetUp() override {
    StaggeredRestoreOfTwoTeams::SetUp();
    ASSERT_TRUE(cluster->run(cluster->get_database().create_tenant("other")).is_ok());
    get_world().run_for(60s);
    const Metadata metadata = get_metadata();
    ASSERT_EQ(metadata.get_teams().size(), 2U);
    for (const auto& [id, team] : metadata.get_teams())
      (id == get_owner("default") ? source : destination) = team;
    if (get_owner("other") != source.id) move_tenant("other", source.id, 60s);
  }

  Metadata get_metadata() { return *cluster->inspect_with_metadata().metadata; }

  KeyRange get_range(const Bytes& tenant) {
    return get_tenant_range(get_metadata().find_tenant_by_name(tenant)->id);
  }

  TeamId get_owner(const Bytes& tenant) {
    return get_metadata().get_shards().find(get_range(tenant).begin).value.owner;
  }

  Process& get_process(const TeamMember& member) {
    return cluster->get_process(member.node.address);
  }

  void move_tenant(const Bytes& tenant, TeamId team, Duration later_duration) {
    const ProposeDeltaRequest move{{get_metadata().get_version(),
                                    {AssignShard{get_range(tenant), {get_owner(tenant), team}}}}};
    auto call = cluster->get_transport().call(
        cluster->inspect().view->transaction_roles.sequencer.get_endpoint(), move);
    ASSERT_TRUE(cluster->run(make_task<Result<ProposeDeltaReply>>(std::move(call))).is_ok());
    get_world().run_for(later_duration);
    ASSERT_EQ(get_owner(tenant), team);
  }

  // Only the first member of `source` has the default tenant, and only `logs[1]` continues it.
  void move_default_tenant_after_a_gap() {
    take_snapshot(get_process(source.members[0]));
    ASSERT_TRUE(cluster->set_value("logged key", "value").is_ok());
    get_world().run_for(500ms);
    take_snapshot(*logs[1]);
    retire_generation();
    retire_generation();
    for (const TeamMember& member : destination.members) take_snapshot(get_process(member));
    move_tenant("default", destination.id, 60s);
  }

  void recover_from_snapshots() {
    restore_snapshots();
    ASSERT_FALSE(cluster->inspect().view.has_value());
    EXPECT_EQ(recover_after_dry_run(), 1U);
    EXPECT_LE(accept_range_losses(), 1U);
    get_world().run_for(60s);
  }

  Team source;
  Team destination;
};

TEST_P(StaggeredRestoreOfMoves, OpenCopyWithTheOnlyRowsOfARangeReadsTheRetiredGeneration) {
  ASSERT_NO_FATAL_FAILURE(move_default_tenant_after_a_gap());
  ASSERT_NO_FATAL_FAILURE(recover_from_snapshots());
  EXPECT_EQ(read_value("logged key"), "value");
}

TEST_P(StaggeredRestoreOfMoves, RowsOnBothSidesOfAGapAreContinued) {
  ASSERT_NO_FATAL_FAILURE(move_default_tenant_after_a_gap());
  take_snapshot(get_process(source.members[1]));
  ASSERT_NO_FATAL_FAILURE(move_tenant("other", destination.id, 15s));
  ASSERT_TRUE(
      cluster->run(write_key(cluster->get_database(), "other", "moved key", "value")).is_ok());
  ASSERT_NO_FATAL_FAILURE(recover_from_snapshots());

  EXPECT_EQ(read_value("logged key"), "value");
  const Result<std::optional<Bytes>> value =
      cluster->run(read_key(cluster->get_database(), "other", "moved key"));
  ASSERT_TRUE(value.is_ok());
  EXPECT_EQ(*value, "value");
}

INSTANTIATE_TEST_SUITE_P(LogGroupCounts, StaggeredRestoreOfMoves, testing::Values(1U, 2U));

// A replaced machine has an outdated copy and a retired log without any restore. The parameter says
// whether an operator has drained it.
class ReturnedMachine : public ClusterFixture, public testing::WithParamInterface<bool> {};

TEST_P(ReturnedMachine, ForcedRecoveryNeedsNoLossIdForATeamThatIsDown) {
  const bool is_drained = GetParam();
  const MachineLayout layout = {kStatelessOnly, kLogOnly, kStorageOnly};
  start_cluster({.machines = std::vector<MachineLayout>(3, layout), .coordinator_count = 3});
  run_transactions(2s);
  const ProcessList replaced_nodes = cluster->get_machines()[2].nodes;
  ConfigureRequest drain;
  for (Process* node : replaced_nodes) drain.nodes_to_drain.push_back(get_node_id(*node));
  for (Process* node : replaced_nodes) node->crash();
  cluster->add_machine(layout);
  run_transactions(10s);
  if (is_drained) ASSERT_TRUE(configure(drain).is_ok());
  run_transactions(60s);
  ASSERT_TRUE(run_transactions_until([this] { return fetch_status().is_fully_replicated; }, 20min));
  const auto& machines = cluster->get_machines();
  Process& log = *machines[0].nodes[1];
  log.restart();
  run_transactions(60s);
  ASSERT_EQ(cluster->inspect().view->state.generations.size(), 1U);

  const ProcessList members = {machines[0].nodes[2], machines[1].nodes[2], machines[3].nodes[2]};
  for (Process* node : get_other_nodes(replaced_nodes)) node->crash();
  log.wipe_disk();
  for (Process* node : get_other_nodes(members)) node->restart();
  get_world().run_for(10s);
  const GenerationId generation = fetch_status().controller.value().recovery.previous_generation;
  const RecoverOutcome outcome =
      cluster->run(run_recover_command(*cluster, {.is_data_loss_accepted = true}));
  ASSERT_TRUE(outcome.is_applied);
  get_world().run_for(60s);
  EXPECT_EQ(fetch_status().controller.value().recovery.phase, RecoveryPhase::complete);
  const bool is_reinstated = cluster->inspect().view->state.generations.front().id < generation;
  EXPECT_TRUE(is_reinstated);

  for (Process* node : members) node->restart();
  get_world().run_for(60s);
  ASSERT_TRUE(fetch_status().is_fully_replicated);
  check_acknowledged_commits();
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutDrain, ReturnedMachine, testing::Bool());

TEST_F(StaggeredRestore, RetiredLogThatStartsLateIsRead) {
  take_early_snapshots({});
  replace_log_nodes();
  restore_snapshots(logs);
  for (Process* node : logs) node->restart();
  get_world().run_for(10s);
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  get_world().run_for(60s);
  EXPECT_EQ(accept_range_losses(), 1U);
  get_world().run_for(60s);
  EXPECT_EQ(read_value("key"), kValue);
}

TEST_F(StaggeredRestore, TeamThatStartsLateReadsTheRetiredLogs) {
  const ProcessList members = cluster->find_roles(RoleKind::storage);
  take_early_snapshots({});
  replace_log_nodes();
  restore_snapshots(members);
  get_world().run_for(60s);
  for (Process* node : members) node->restart();
  get_world().run_for(10s);
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  get_world().run_for(60s);
  EXPECT_EQ(accept_range_losses(), 1U);
  get_world().run_for(60s);
  EXPECT_EQ(read_value("key"), kValue);
}

// Only the log of machine 1 holds "later key". That machine's log and storage nodes start late.
TEST_F(StaggeredRestore, RecoveryWithAnAbsentMemberOmitsNoLogWithoutALossId) {
  take_early_snapshots({logs[1], logs[2]});
  ASSERT_TRUE(cluster->set_value("later key", "value").is_ok());
  get_world().run_for(500ms);
  snapshots.emplace_back(logs[1], logs[1]->snapshot_disk());
  get_world().run_for(500ms);
  retire_generation();
  retire_generation();
  const ProcessList stopped_nodes = {logs[1], cluster->get_machines()[1].nodes[2]};
  restore_snapshots(stopped_nodes);

  // The request accepts no loss, so it must either fail or keep the absent log readable.
  cluster->run(run_recover_command(*cluster, {.is_data_loss_accepted = true}), 10min);
  get_world().run_for(60s);
  for (Process* node : stopped_nodes) node->restart();
  get_world().run_for(10s);
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  get_world().run_for(60s);
  EXPECT_LE(accept_range_losses(), 1U);
  check_restored_cluster();
  EXPECT_EQ(read_value("later key"), "value");
}

// The storage nodes are drained after their snapshots, and their replacements have no snapshots.
TEST_F(StaggeredRestore, CopiesOfDrainedNodesReadTheLoggedCommits) {
  // With five coordinators beforehand, no replacement becomes one.
  for (size_t index = 0; index < 2; ++index) {
    stateless_nodes.push_back(cluster->add_machine({kStatelessOnly}).nodes[0]);
  }
  get_world().run_for(60s);
  ASSERT_TRUE(cluster->set_value("logged key", "value").is_ok());
  get_world().run_for(500ms);
  take_early_snapshots({logs[2]});
  ConfigureRequest drain;
  ProcessList replacements;
  for (Process* node : cluster->find_roles(RoleKind::storage)) {
    drain.nodes_to_drain.push_back(get_node_id(*node));
    replacements.push_back(cluster->add_machine({kStorageOnly}).nodes[0]);
  }
  get_world().run_for(10s);
  ASSERT_TRUE(configure(drain).is_ok());
  get_world().run_for(120s);
  for (const NodeId id : drain.nodes_to_drain) {
    ASSERT_TRUE(cluster->inspect().view->state.configuration.is_retired(id));
  }
  retire_generation();
  for (Process* node : replacements) {
    node->crash();
    node->wipe_disk();
  }
  restore_snapshots();
  EXPECT_EQ(recover_after_dry_run(), 1U);
  EXPECT_EQ(accept_range_losses(), 0U);
  get_world().run_for(60s);
  EXPECT_EQ(read_value("logged key"), "value");
}

// The parameter says whether the storage nodes are drained after their snapshots.
class RestoreWithLateNodes : public StaggeredRestore, public testing::WithParamInterface<bool> {
 protected:
  // Only the snapshot of `logs[1]` holds "later key".
  void SetUp() override {
    StaggeredRestore::SetUp();
    for (size_t index = 0; index < 2; ++index) {
      stateless_nodes.push_back(cluster->add_machine({kStatelessOnly}).nodes[0]);
    }
    get_world().run_for(60s);
    storage_nodes = cluster->find_roles(RoleKind::storage);
    take_early_snapshots({logs[1], logs[2]});
    ASSERT_TRUE(cluster->set_value("later key", "value").is_ok());
    get_world().run_for(500ms);
    snapshots.emplace_back(logs[1], logs[1]->snapshot_disk());
    get_world().run_for(500ms);
    ProcessList replacements;
    if (GetParam()) {
      ConfigureRequest drain;
      for (Process* node : storage_nodes) {
        drain.nodes_to_drain.push_back(get_node_id(*node));
        replacements.push_back(cluster->add_machine({kStorageOnly}).nodes[0]);
      }
      get_world().run_for(10s);
      ASSERT_TRUE(configure(drain).is_ok());
      get_world().run_for(120s);
    }
    retire_generation();
    retire_generation();
    for (Process* node : replacements) {
      node->crash();
      node->wipe_disk();
    }
  }

  // The first forced recovery precedes the start of `late_nodes`, and accepts no loss.
  void recover_with_late_nodes(const ProcessList& late_nodes) {
    restore_snapshots(late_nodes);
    ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
    // The recovery needs a third log zone.
    cluster->add_machine({kLogOnly});
    get_world().run_for(60s);
    ASSERT_FALSE(fetch_status().is_available);
    for (Process* node : late_nodes) node->restart();
    get_world().run_for(10s);
    ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
    get_world().run_for(60s);
    EXPECT_EQ(accept_range_losses(), 1U);
    get_world().run_for(60s);
  }

  ProcessList storage_nodes;
};

TEST_P(RestoreWithLateNodes, NextForcedRecoveryReadsTheLongerLog) {
  recover_with_late_nodes({logs[1]});
  EXPECT_EQ(read_value("later key"), "value");
}

TEST_P(RestoreWithLateNodes, LateCopiesReadTheRetiredLogs) {
  recover_with_late_nodes(storage_nodes);
  EXPECT_EQ(read_value("later key"), "value");
}

TEST_P(RestoreWithLateNodes, LateCopiesReadALateLog) {
  ProcessList late_nodes = storage_nodes;
  late_nodes.push_back(logs[1]);
  recover_with_late_nodes(late_nodes);
  EXPECT_EQ(read_value("later key"), "value");
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutDrain, RestoreWithLateNodes, testing::Bool());

}  // namespace
}  // namespace cirrus::simulator
