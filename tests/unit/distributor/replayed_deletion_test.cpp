#include "base/probe.h"
#include "client/transaction.h"
#include "cluster/streams/stream_cursor.h"
#include "protocol/controller_messages.h"
#include "protocol/sequencer_messages.h"
#include "roles/distributor/distributor.h"
#include "roles/log/log_options.h"
#include "runtime/combinators.h"
#include "unit/distributor/expected_loss.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

Task<Status> append_and_replace(Transaction& transaction, Bytes key) {
  transaction.apply_atomic(MutationType::append_if_fits, "log", "x");
  transaction.clear_range("last/", "last0");
  transaction.set(key, "value");
  co_return Status();
}

// One member each of two teams returns on an old disk, and all their teammates are lost. A dead
// member of a third team keeps the logs from being trimmed, so the two replay all that happened.
class ReplayedDeletion : public testing::Test {
 protected:
  // The logs are retained by one further team for each log group.
  explicit ReplayedDeletion(size_t lost_team_count = 2, uint32_t log_group_count = 1,
                            const LogOptions& log_options = {})
      : lost_team_count(lost_team_count),
        log_group_count(log_group_count),
        cluster(1, make_options(log_options)) {}

  ClusterOptions make_options(const LogOptions& log_options) const {
    ClusterOptions options = make_cluster_options(3 * (lost_team_count + log_group_count));
    options.machines.insert(options.machines.end(), 3 * (log_group_count - 1), {kLogOnly});
    options.configuration.log_group_count = log_group_count;
    *options.roles.log = log_options;
    options.roles.distributor->failure_timeout = 1h;
    options.roles.distributor->max_moves_per_team = 0;
    options.roles.distributor->salvage_timeout = 5s;
    return options;
  }

  void SetUp() override {
    ASSERT_EQ(describe(cluster.set_value("key", "value")), "ok");
    cluster.get_world().run_for(10s);
    const Metadata metadata = get_metadata();
    range = get_tenant_range(metadata.find_tenant_by_name("default")->id);
    for (const auto& [id, team] : metadata.get_teams()) {
      teams.insert(id == get_owner() ? teams.begin() : teams.end(), team);
    }
    ASSERT_EQ(teams.size(), lost_team_count + log_group_count);
    std::set<uint32_t> retained_groups;
    for (size_t index = lost_team_count; index < teams.size(); ++index) {
      get_first_member(index).crash();
      retained_groups.insert(teams[index].id % log_group_count);
    }
    ASSERT_EQ(retained_groups.size(), log_group_count);
    cluster.get_world().run_for(40s);
    for (size_t index = 0; index < lost_team_count; ++index)
      old_disks.push_back(get_first_member(index).snapshot_disk());
  }

  Metadata get_metadata() { return *cluster.inspect_with_metadata().metadata; }
  TeamId get_owner() { return get_metadata().get_shards().find(range.begin).value.owner; }
  Process& get_first_member(size_t team_index) {
    return cluster.get_process(teams[team_index].members[0].node.address);
  }

  template <typename Request>
  void send_request(const rpc::Endpoint& endpoint, const Request& request,
                    Duration later_duration = 20s) {
    using Outcome = Result<typename Request::Reply>;
    const Outcome reply =
        cluster.run(make_task<Outcome>(cluster.get_transport().call(endpoint, request)));
    ASSERT_EQ(describe(reply.to_status()), "ok");
    cluster.get_world().run_for(later_duration);
  }

  rpc::Endpoint get_controller() {
    return {cluster.inspect().view->controller, kControllerService};
  }

  void move_range(TeamId destination) {
    write_rows();
    const AssignShard move{range, {get_owner(), destination}};
    send_request(cluster.inspect().view->transaction_roles.sequencer.get_endpoint(),
                 ProposeDeltaRequest{{get_metadata().get_version(), {move}}});
    ASSERT_EQ(get_owner(), destination);
    write_rows();
  }

  void restore_old_disks() {
    const Metadata metadata = get_metadata();
    for (size_t index = 0; index < lost_team_count; ++index) {
      for (const TeamMember& member : metadata.find_team(teams[index].id)->members) {
        cluster.get_process(member.node.address).lose_power();
      }
      get_first_member(index).crash();
      get_first_member(index).restore_disk(old_disks[index]);
    }
    // The second start finds on its disk what the first one has replayed.
    for (int start_count = 0; start_count < 2; ++start_count) {
      for (size_t index = 0; index < lost_team_count; ++index) get_first_member(index).restart();
      cluster.get_world().run_for(40s);
    }
  }

  // Each call appends a byte to "log", and replaces the row "last/N" by the next one.
  void write_rows() {
    const Bytes key = fmt::format("last/{}", ++write_count);
    const auto body = [&](Transaction& transaction) {
      return append_and_replace(transaction, key);
    };
    Transaction transaction(cluster.get_database());
    const Status status = cluster.run(run_transaction(transaction, body));
    ASSERT_EQ(describe(status), "ok");
  }

  void expect_all_rows() {
    const auto expect_value = [&](const Bytes& key, const std::optional<Bytes>& expected) {
      const Result<std::optional<Bytes>> value = cluster.get_value(key);
      ASSERT_EQ(describe(value.to_status()), "ok");
      EXPECT_EQ(*value, expected) << key;
    };
    expect_value("key", "value");
    expect_value("log", Bytes(write_count, 'x'));
    expect_value(fmt::format("last/{}", write_count), "value");
    for (size_t index = 1; index < write_count; ++index)
      expect_value(fmt::format("last/{}", index), std::nullopt);
  }

  void expect_recovery_from_old_disks() {
    restore_old_disks();
    EXPECT_TRUE(fetch_reported_losses(cluster).empty());
    ASSERT_EQ(describe(cluster.run(force_recovery(cluster, true))), "ok");
    cluster.get_world().run_for(20s);
    expect_all_rows();
  }

  size_t lost_team_count;
  uint32_t log_group_count;
  SimulatedCluster cluster;
  KeyRange range;
  std::vector<Team> teams;  // The first one owns `range` on the old disks.
  std::vector<DiskImage> old_disks;
  size_t write_count = 0;
};

TEST_F(ReplayedDeletion, OfAMovedShardKeepsTheLastCopy) {
  move_range(teams[1].id);
  expect_recovery_from_old_disks();
}

// A fenced log has freed its cache, so the scan of the moved rows reads the stalled disks.
TEST_F(ReplayedDeletion, OfAMovedShardIsNoLossWhileTheLogsAreSlow) {
  move_range(teams[1].id);
  restore_old_disks();
  const ProcessList logs = cluster.find_roles(RoleKind::log);
  cluster.find_role(RoleKind::sequencer).restart();
  cluster.get_world().run_for(20s);
  for (const Duration stall : {3s, 6s, 20s}) {
    for (Process* log : logs) log->stall_disk(stall);
    const Result<RecoveryPlan> plan = cluster.run(fetch_recovery_plan(cluster, false));
    ASSERT_EQ(describe(plan.to_status()), "ok");
    EXPECT_TRUE(plan->losses.empty()) << to_seconds(stall);
    cluster.get_world().run_for(30s);
  }
}

TEST_F(ReplayedDeletion, OfAReturnedShardKeepsTheLastCopy) {
  move_range(teams[1].id);
  move_range(teams[0].id);
  expect_recovery_from_old_disks();
}

TEST_F(ReplayedDeletion, OfAMembershipKeepsTheLastCopy) {
  const NodeId node = teams[0].members[0].node.id;
  cluster.add_machine({kStorageOnly});
  send_request(get_controller(), ConfigureRequest{.nodes_to_drain = {node}});
  ASSERT_EQ(get_metadata().find_team_of_node(node), nullptr);
  ASSERT_EQ(describe(cluster.set_value("later key", "value")), "ok");
  restore_old_disks();
  EXPECT_TRUE(fetch_reported_losses(cluster).empty());
  ASSERT_EQ(describe(cluster.run(force_recovery(cluster, true))), "ok");
  for (const char* key : {"key", "later key"}) EXPECT_EQ(*cluster.get_value(key), "value");
}

// The streams of `teams` are in the log group without the metadata, and only that group is
// retained.
class RemovedTeam : public ReplayedDeletion {
 protected:
  RemovedTeam()
      : ReplayedDeletion(
            4, 2, {.initial_segment_bytes = 64 * kKibibyte, .segment_bytes = 64 * kKibibyte}) {}

  void SetUp() override {
    ASSERT_EQ(describe(cluster.set_value("key", "value")), "ok");
    cluster.get_world().run_for(10s);
    const Metadata metadata = get_metadata();
    range = get_tenant_range(metadata.find_tenant_by_name("default")->id);
    for (const auto& [id, team] : metadata.get_teams()) {
      if (get_log_group_index(id, 2) != get_log_group_index(kMetadataDeltaStream, 2))
        teams.push_back(team);
    }
    ASSERT_EQ(teams.size(), 3);
    if (get_owner() != teams[0].id) move_range(teams[0].id);
    get_first_member(2).crash();
    cluster.get_world().run_for(40s);
    lost_team_count = 1;
    old_disks.push_back(get_first_member(0).snapshot_disk());
  }

  void propose_changes(std::vector<MetadataChange> changes) {
    send_request(cluster.inspect().view->transaction_roles.sequencer.get_endpoint(),
                 ProposeDeltaRequest{{get_metadata().get_version(), std::move(changes)}});
  }

  void remove_team(const Team& team) {
    const Metadata metadata = get_metadata();
    std::vector<MetadataChange> moves;
    for (const auto shard : metadata.get_shards()) {
      if (shard.value.owner == team.id)
        moves.emplace_back(AssignShard{shard.get_range(), {team.id, kFirstTeamId}});
    }
    if (!moves.empty()) propose_changes(std::move(moves));
    for (const TeamMember& member : team.members) cluster.get_process(member.node.address).crash();
    propose_changes({RemoveTeam{team.id}});
    ASSERT_EQ(get_metadata().find_team(team.id), nullptr);
  }

  // A new generation writes a snapshot of the metadata, which permits the trim.
  void trim_metadata_after(Version version) {
    cluster.find_role(RoleKind::sequencer).restart();
    cluster.get_world().run_for(40s);
    ViewHolder views;
    views.update(*cluster.inspect().view);
    const Status status = cluster.run(read_first_delta(views, version));
    ASSERT_EQ(describe(status), "stream_trimmed");
  }

  Task<Status> read_first_delta(ViewHolder& views, Version version) {
    StreamCursor cursor(cluster.get_transport(), views, kMetadataDeltaStream, version, {});
    const Result<CursorBatch> batch = co_await cursor.read_next();
    co_return batch.to_status();
  }
};

TEST_F(RemovedTeam, ContinuesRowsAlthoughNoLogHasItsRemoval) {
  ASSERT_NO_FATAL_FAILURE(move_range(teams[1].id));
  ASSERT_NO_FATAL_FAILURE(move_range(teams[0].id));
  const Version version =
      cluster.inspect().reports.at(teams[0].members[0].node.id).storage->durable_version;
  ASSERT_NO_FATAL_FAILURE(remove_team(teams[1]));
  ASSERT_NO_FATAL_FAILURE(trim_metadata_after(version));
  expect_recovery_from_old_disks();
}

// Each step has an operation whose repetition or omission changes the final rows.
Task<Status> apply_atomic_step(Transaction& transaction, size_t step) {
  const Bytes operand = fmt::format("{},", step);
  transaction.apply_atomic(MutationType::append_if_fits, "steps", operand);
  transaction.apply_atomic(MutationType::add, "count", "\x01");
  transaction.set(fmt::format("padding/{}", step % 3), Bytes(90'000, static_cast<char>(step)));
  if (step % 25 == 0) transaction.clear_range("cleared", "cleared0");
  if (step % 25 == 0) transaction.set("replaced", "");
  transaction.apply_atomic(MutationType::append_if_fits, "cleared", operand);
  transaction.apply_atomic(MutationType::append_if_fits, "replaced", operand);
  co_return Status();
}

enum class ContinuationFault : uint8_t { none, source_crash, source_power_loss, distributor_crash };

// The range passes through three teams, and each stream has several batches of its mutations.
class ContinuedRows : public ReplayedDeletion,
                      public testing::WithParamInterface<std::tuple<uint32_t, ContinuationFault>> {
 protected:
  ContinuedRows() : ReplayedDeletion(3, std::get<0>(GetParam())) {}

  void move_range_through(std::initializer_list<size_t> team_indexes) {
    for (const size_t index : team_indexes) {
      apply_steps(10);
      move_range(teams[index].id);
      apply_steps(30);
    }
  }

  void apply_steps(size_t count) {
    for (const size_t end = step_count + count; step_count < end; ++step_count) {
      const auto body = [&](Transaction& transaction) {
        return apply_atomic_step(transaction, step_count);
      };
      Transaction transaction(cluster.get_database());
      ASSERT_EQ(describe(cluster.run(run_transaction(transaction, body))), "ok");
    }
  }

  // Returns whether a node has started a continuation within 30 s.
  bool wait_for_continuation() {
    Probe& probe = *std::ranges::find_if(get_probes(), [](const Probe& each) {
      return std::string_view(each.description).starts_with("a recovery plan continues moved rows");
    });
    probe.is_reached = false;
    for (int poll_count = 0; poll_count < 30'000 && !probe.is_reached; ++poll_count)
      cluster.get_world().run_for(1ms);
    return probe.is_reached;
  }

  // Interrupts each attempt later than the previous one, until the continuation has completed.
  void interrupt_continuations(ContinuationFault fault) {
    ASSERT_TRUE(wait_for_continuation());
    if (fault == ContinuationFault::none) return;
    Duration delay = 2ms;
    do {
      ASSERT_LT(delay, 10s);
      cluster.get_world().run_for(delay);
      delay += delay / 2;
      Process& process = fault == ContinuationFault::distributor_crash
                             ? cluster.find_role(RoleKind::distributor)
                             : get_first_member(0);
      fault == ContinuationFault::source_power_loss ? process.lose_power() : process.crash();
      process.restart();
    } while (wait_for_continuation());
  }

  std::string list_steps(size_t first_step) const {
    std::string steps;
    for (size_t step = first_step; step < step_count; ++step) steps += fmt::format("{},", step);
    return steps;
  }

  void expect_each_mutation_once() {
    restore_old_disks();
    EXPECT_TRUE(fetch_reported_losses(cluster).empty());
    ASSERT_EQ(describe(cluster.run(force_recovery(cluster, true))), "ok");
    ASSERT_NO_FATAL_FAILURE(interrupt_continuations(std::get<1>(GetParam())));
    cluster.get_world().run_for(20s);
    ASSERT_NO_FATAL_FAILURE(expect_all_rows());
    EXPECT_EQ(*cluster.get_value("steps"), list_steps(0));
    EXPECT_EQ(*cluster.get_value("count"), Bytes(1, static_cast<char>(step_count)));
    for (const char* key : {"cleared", "replaced"})
      EXPECT_EQ(*cluster.get_value(key), list_steps((step_count - 1) / 25 * 25)) << key;
  }

  size_t step_count = 0;
};

TEST_P(ContinuedRows, HaveEachMutationOfAChainOnce) {
  ASSERT_NO_FATAL_FAILURE(move_range_through({1, 2}));
  expect_each_mutation_once();
}

TEST_P(ContinuedRows, HaveEachMutationOfACycleOnce) {
  ASSERT_NO_FATAL_FAILURE(move_range_through({1, 0, 2, 1}));
  expect_each_mutation_once();
}

INSTANTIATE_TEST_SUITE_P(LogGroupsAndFaults, ContinuedRows,
                         testing::Combine(testing::Values(1U, 2U),
                                          testing::Values(ContinuationFault::none,
                                                          ContinuationFault::source_crash,
                                                          ContinuationFault::source_power_loss,
                                                          ContinuationFault::distributor_crash)));

using SlowContinuation = ContinuedRows;

// The source restarts after the salvage's timeout of 5 s, but within that time of its last answer.
TEST_P(SlowContinuation, SourceThatRestartsLateKeepsItsRows) {
  ASSERT_NO_FATAL_FAILURE(move_range_through({1, 2}));
  restore_old_disks();
  ASSERT_EQ(describe(cluster.run(force_recovery(cluster, true))), "ok");
  ASSERT_TRUE(wait_for_continuation());
  Process& source = get_first_member(0);
  cluster.get_world().get_network().partition({&source}, cluster.find_roles(RoleKind::log));
  cluster.get_world().run_for(8s);
  source.crash();
  cluster.get_world().get_network().heal();
  cluster.get_world().run_for(3s);
  source.restart();
  cluster.get_world().run_for(20s);
  ASSERT_NO_FATAL_FAILURE(expect_all_rows());
  EXPECT_EQ(*cluster.get_value("steps"), list_steps(0));
}

INSTANTIATE_TEST_SUITE_P(OneLogGroup, SlowContinuation,
                         testing::Values(std::tuple(1U, ContinuationFault::none)));

// The source of a move has deleted the range, and all disks of the destination are lost. Only a
// trimmed member of the source has the rows.
class TrimmedSourceOfAMove : public ReplayedDeletion {
 protected:
  TrimmedSourceOfAMove()
      : ReplayedDeletion(3, 1,
                         {.initial_segment_bytes = 64 * kKibibyte,
                          .segment_bytes = 64 * kKibibyte,
                          .cache_bytes = 1}) {}
};

// The loss of the third team is accepted first, after which the member must quarantine its copy.
TEST_F(TrimmedSourceOfAMove, KeepsItsRowsAvailableToALaterPlan) {
  get_first_member(3).restart();
  ASSERT_NO_FATAL_FAILURE(move_range(teams[1].id));
  cluster.get_world().run_for(60s);
  for (const size_t index : {1, 2}) {
    for (const TeamMember& member : teams[index].members)
      cluster.get_process(member.node.address).lose_power();
  }
  get_first_member(0).crash();
  get_first_member(0).restore_disk(old_disks[0]);
  get_first_member(0).restart();
  cluster.get_world().run_for(20s);

  const Result<RecoveryPlan> plan = cluster.run(fetch_recovery_plan(cluster, false));
  ASSERT_EQ(describe(plan.to_status()), "ok");
  std::vector<LossReport> losses = plan->losses;
  std::erase_if(losses, [&](const LossReport& loss) { return loss.team != teams[2].id; });
  ASSERT_EQ(losses.size(), 1);
  ASSERT_EQ(describe(cluster.run(accept_plan(cluster, *plan, losses, false))), "ok");
  cluster.get_world().run_for(60s);
  ASSERT_TRUE(has_quarantined_file(get_first_member(0)));

  ASSERT_EQ(accept_reported_losses(cluster).size(), 1);
  cluster.get_world().run_for(60s);
  cluster.reopen_database();
  EXPECT_EQ(*cluster.get_value("key"), "value");
}

// The destination of a move returns on old disks. It has also received a range that no copy has, so
// the first plan leaves it blocked, while all other members catch up.
using BlockedDestination = TrimmedSourceOfAMove;

TEST_F(BlockedDestination, KeepsTheLogsThatContinueItsRows) {
  ProcessList old_members{&get_first_member(0)};
  for (const TeamMember& member : teams[1].members)
    old_members.push_back(&cluster.get_process(member.node.address));
  std::vector<DiskImage> disks;
  for (Process* member : old_members) disks.push_back(member->snapshot_disk());
  const Metadata metadata = get_metadata();
  for (const auto shard : metadata.get_shards()) {
    if (shard.value.owner != teams[2].id) continue;
    const AssignShard move{shard.get_range(), {teams[2].id, teams[1].id}};
    send_request(cluster.inspect().view->transaction_roles.sequencer.get_endpoint(),
                 ProposeDeltaRequest{{get_metadata().get_version(), {move}}}, 30s);
    break;
  }
  ASSERT_NO_FATAL_FAILURE(move_range(teams[1].id));
  write_rows();
  // The next generation then copies the last commit.
  const ProcessList logs = cluster.find_roles(RoleKind::log);
  for (Process* log : logs) log->lose_power();
  for (Process* member : old_members) member->crash();
  for (size_t index = 0; index < disks.size(); ++index)
    old_members[index]->restore_disk(disks[index]);
  logs[0]->wipe_disk();
  for (Process* node : cluster.get_nodes()) {
    if (!node->is_running()) node->restart();
  }
  cluster.get_world().run_for(20s);
  ASSERT_EQ(describe(cluster.run(force_recovery(cluster, true))), "ok");
  cluster.get_world().run_for(120s);

  const std::vector<LossReport> losses = accept_reported_losses(cluster);
  ASSERT_EQ(losses.size(), 1);
  for (const LostRows& rows : losses[0].parts)
    EXPECT_EQ(std::ranges::count(rows.tenants, "default"), 0);
  cluster.get_world().run_for(60s);
  cluster.reopen_database();
  expect_all_rows();
}

// The last commit before a move's end is on no disk of the destination until that persists again.
class DeletionAfterAMove : public ReplayedDeletion {
 protected:
  void move_range_with_late_commit() {
    const AssignShard move{range, {teams[0].id, teams[1].id}};
    send_request(cluster.inspect().view->transaction_roles.sequencer.get_endpoint(),
                 ProposeDeltaRequest{{get_metadata().get_version(), {move}}}, 2s);
    ASSERT_EQ(describe(cluster.set_value("late key", "value")), "ok");
    ASSERT_EQ(get_owner(), teams[0].id);
    for (int poll_count = 0; get_owner() != teams[1].id; ++poll_count) {
      ASSERT_LT(poll_count, 200);
      cluster.get_world().run_for(100ms);
    }
  }

  ProcessList list_members(size_t team_index) {
    ProcessList members;
    for (const TeamMember& member : teams[team_index].members)
      members.push_back(&cluster.get_process(member.node.address));
    return members;
  }

  void expect_recovery_from_source() {
    for (Process* member : list_members(1)) member->lose_power();
    cluster.get_world().run_for(20s);
    ASSERT_EQ(describe(cluster.run(force_recovery(cluster, true))), "ok");
    cluster.get_world().run_for(20s);
    accept_reported_losses(cluster);
    const Result<std::optional<Bytes>> value = cluster.get_value("late key");
    ASSERT_EQ(describe(value.to_status()), "ok");
    EXPECT_EQ(*value, "value");
  }
};

TEST_F(DeletionAfterAMove, WaitsUntilTheDestinationHasPersistedTheMove) {
  move_range_with_late_commit();
  cluster.get_world().run_for(4s);
  for (Process* member : list_members(1)) member->stall_disk(1h);
  cluster.get_world().run_for(3s);
  expect_recovery_from_source();
}

// Without the metadata, only the copy can tell that a move has dropped its rows, and no salvage.
TEST_F(DeletionAfterAMove, LeavesRowsThatPrecedeAnOlderCopyIfAllLogsAreLost) {
  for (Process* node : cluster.get_nodes()) {
    if (node->is_running()) node->restart();
  }
  cluster.get_world().run_for(60s);
  ASSERT_GT(cluster.inspect().view->state.history.branch_version, 0);
  cluster.reopen_database();
  ASSERT_NO_FATAL_FAILURE(move_range_with_late_commit());
  for (Process* member : list_members(1)) member->lose_power();
  cluster.get_world().run_for(20s);
  for (Process* node : cluster.find_roles(RoleKind::log)) {
    node->crash();
    node->wipe_disk();
    node->restart();
  }
  get_first_member(0).crash();
  get_first_member(0).restore_disk(old_disks[0]);
  get_first_member(0).restart();
  cluster.get_world().run_for(20s);

  ASSERT_FALSE(accept_reported_losses(cluster, true).empty());
  cluster.get_world().run_for(60s);
  cluster.reopen_database();
  const Result<std::optional<Bytes>> value = cluster.get_value("late key");
  ASSERT_EQ(describe(value.to_status()), "ok");
  EXPECT_EQ(*value, "value");
}

TEST_F(DeletionAfterAMove, WaitsUntilTheSourceHasPersistedTheMove) {
  move_range_with_late_commit();
  cluster.get_world().run_for(4s);
  for (Process* member : list_members(0)) member->stall_disk(4s);
  cluster.get_world().run_for(3s);
  expect_recovery_from_source();
}

}  // namespace
}  // namespace cirrus::simulator
