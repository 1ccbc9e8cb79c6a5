// Beyond the fault tolerance, no node deletes the last copy of a commit, and no commit is accepted
// that a salvage would drop.

#include "protocol/controller_messages.h"
#include "protocol/outcome_record.h"
#include "protocol/sequencer_messages.h"
#include "protocol/storage_messages.h"
#include "roles/distributor/distributor.h"
#include "roles/log/log_options.h"
#include "runtime/combinators.h"
#include "unit/distributor/expected_loss.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

constexpr const char* kLostValue = "value-of-a-lost-commit";
constexpr Duration kPersistenceDelay = 40s;

class LastCopy : public testing::Test {
 protected:
  static ClusterOptions make_options(size_t storage_count) {
    ClusterOptions options = make_cluster_options(storage_count);
    options.roles.distributor->failure_timeout = 1h;
    options.roles.distributor->max_moves_per_team = 0;
    options.roles.distributor->salvage_timeout = 5s;
    options.roles.log->cache_bytes = 256 * kKibibyte;  // The cache also serves trimmed entries.
    return options;
  }

  void start_cluster(ClusterOptions options, uint64_t seed = 1) {
    cluster.emplace(seed, std::move(options));
    set_value("key", "initial");
    run_for(15s);
    tenant_range = get_tenant_range(get_metadata().find_tenant_by_name("default")->id);
    owners = list_members(get_owner());
  }

  void run_for(Duration duration) { cluster->get_world().run_for(duration); }
  Metadata get_metadata() { return *cluster->inspect_with_metadata().metadata; }
  TeamId get_owner() { return get_metadata().get_shards().find(tenant_range.begin).value.owner; }
  TeamId get_other_team() { return get_owner() == kFirstTeamId ? kFirstTeamId + 1 : kFirstTeamId; }

  ProcessList list_members(TeamId team) {
    const Metadata metadata = get_metadata();
    ProcessList nodes;
    for (const TeamMember& member : metadata.find_team(team)->members) {
      nodes.push_back(&cluster->get_process(member.node.address));
    }
    return nodes;
  }

  ProcessList list_other_nodes(const ProcessList& excluded) {
    ProcessList nodes = cluster->get_nodes();
    std::erase_if(nodes, [&](Process* node) { return std::ranges::count(excluded, node) > 0; });
    return nodes;
  }

  void set_value(const Bytes& key, const Bytes& value) {
    ASSERT_EQ(describe(cluster->set_value(key, value)), "ok");
  }

  void fill_log_segments() {
    for (int count = 0; count < 20; ++count) {
      set_value("filler", Bytes(90'000, 'v'));
      run_for(100ms);
    }
  }

  void take_snapshots(const ProcessList& nodes) {
    for (Process* node : nodes) snapshots.emplace_back(node, node->snapshot_disk());
  }

  // Leaves all nodes stopped.
  void restore_snapshots() {
    for (Process* node : cluster->get_nodes()) node->lose_power();
    for (const auto& [node, image] : snapshots) node->restore_disk(image);
  }

  static void restart_nodes(const ProcessList& nodes) {
    for (Process* node : nodes) node->restart();
  }

  template <typename Request>
  void send_request(const rpc::Endpoint& endpoint, const Request& request) {
    using Outcome = Result<typename Request::Reply>;
    const Outcome reply =
        cluster->run(make_task<Outcome>(cluster->get_transport().call(endpoint, request)));
    ASSERT_EQ(describe(reply.to_status()), "ok");
    run_for(20s);
  }

  void force_recovery(ExpectedCopy expected_copy) {
    ASSERT_EQ(describe(cluster->run(simulator::force_recovery(*cluster, true))), "ok");
    run_for(20s);
    accept_only_loss(*cluster, get_owner(), expected_copy, owners);
    run_for(40s);
  }

  void cause_recoveries(int count) {
    for (int index = 0; index < count; ++index) {
      cluster->find_role(RoleKind::sequencer).restart();
      run_for(8s);
    }
  }

  void expect_refusal_until_salvage(ExpectedCopy expected_copy) {
    EXPECT_EQ(describe(cluster->set_value("new", "refused", 10s)), "timed_out");
    force_recovery(expected_copy);
    set_value("new", "accepted");
    EXPECT_EQ(describe(cluster->wait_until_fully_replicated()), "ok");
    EXPECT_EQ(*cluster->get_value("new"), "accepted");
  }

  // After a restart of all logs, only an operator can proceed without a whole team.
  void resume_without_absent_team() {
    run_for(10s);
    ASSERT_EQ(describe(cluster->run(simulator::force_recovery(*cluster, false))), "ok");
    cluster->reopen_database();
  }

  // Only the disks of the stopped `nodes` then hold kLostValue.
  void lose_commit_except_on(const ProcessList& nodes) {
    take_snapshots(list_other_nodes(nodes));
    set_value("key", kLostValue);
    run_for(kPersistenceDelay);
    restore_snapshots();
    restart_nodes(list_other_nodes(nodes));
    if (nodes == owners) resume_without_absent_team();
    run_for(60s);
    ASSERT_GT(cluster->inspect().view->state.history.branch_version, 0);
  }

  void strand_owners_by_trim() {
    take_snapshots(owners);
    fill_log_segments();
    run_for(2 * kPersistenceDelay);
    for (const auto& [node, image] : snapshots) {
      node->crash();
      node->restore_disk(image);
    }
    restart_nodes(owners);
    run_for(5s);
  }

  static void damage_engine(Process& node) {
    DiskImage& image = node.get_device().image;
    for (const std::string& path : image.list_files()) {
      if (path.starts_with("storage/engine-")) image.find(path)->content.flip_bit(0, 0);
    }
  }

  // The tenant moves while owners[0] is down, and a salvage then finds no copy of it.
  void lose_moved_range(bool should_trim_logs) {
    ClusterOptions options = make_options(6);
    if (should_trim_logs) options.roles.distributor->reboot_trim_hold_timeout = 5s;
    start_cluster(options);
    set_value("key", kLostValue);
    run_for(kPersistenceDelay);
    owners[0]->lose_power();
    const TeamId destination = get_other_team();
    const AssignShard move{tenant_range, {get_owner(), destination}};
    send_request(cluster->inspect().view->transaction_roles.sequencer.get_endpoint(),
                 ProposeDeltaRequest{{get_metadata().get_version(), {move}}});
    ASSERT_EQ(get_owner(), destination);
    fill_log_segments();
    run_for(2 * kPersistenceDelay);

    const ProcessList new_owners = list_members(destination);
    for (Process* node : new_owners) node->lose_power();
    damage_engine(*new_owners[0]);
    new_owners[0]->restart();
    run_for(5s);
    force_recovery(ExpectedCopy::none);
    ASSERT_EQ(*cluster->get_value("key"), std::nullopt);
  }

  void expect_quarantine_after_restart(Process& node) {
    node.restart();
    run_for(60s);
    EXPECT_TRUE(has_quarantined_bytes(node, kLostValue));
    EXPECT_EQ(describe(cluster->wait_until_fully_replicated()), "ok");
  }

  std::optional<SimulatedCluster> cluster;
  KeyRange tenant_range;
  ProcessList owners;  // Of `tenant_range`, at the start.
  std::vector<std::pair<Process*, DiskImage>> snapshots;
};

TEST_F(LastCopy, TeamThatIsNewerThanTheLogsTakesNoCommits) {
  start_cluster(make_options(3));
  lose_commit_except_on(owners);
  EXPECT_EQ(describe(cluster->set_value("new", "refused", 10s)), "timed_out");
  cause_recoveries(1);
  EXPECT_EQ(describe(cluster->set_value("new", "refused", 10s)), "timed_out");
  restart_nodes(owners);
  expect_refusal_until_salvage(ExpectedCopy::unknown_age);
  EXPECT_EQ(*cluster->get_value("key"), kLostValue);
}

TEST_F(LastCopy, TeamThatIsOlderThanTheLogsTakesNoCommits) {
  start_cluster(make_options(3));
  strand_owners_by_trim();
  expect_refusal_until_salvage(ExpectedCopy::older);
}

// A commit to other teams may have applied, with its outcome record in the abandoned stream.
TEST_F(LastCopy, OutcomeBeforeASalvageIsNotReportedAbsent) {
  start_cluster(make_options(3));
  strand_owners_by_trim();
  force_recovery(ExpectedCopy::older);
  const Version salvaged_version = cluster->inspect().view->get_generation().recovery_version;
  const NodeInfo node = get_metadata().find_team(get_owner())->members[0].node;
  const Version version = cluster->inspect().reports.at(node.id).storage->committed_version;
  const auto find_outcome = [&](Version expiry_version) {
    const FindOutcomeRequest request{.context = {get_outcome_bucket(0), version},
                                     .after_version = expiry_version - kVersionsPerSecond,
                                     .expiry_version = expiry_version};
    auto call = cluster->get_transport().call(node.get_storage_endpoint(), request);
    return cluster->run(make_task<Result<FindOutcomeReply>>(std::move(call)))->outcome;
  };
  EXPECT_EQ(find_outcome(salvaged_version), FindOutcomeReply::Outcome::forgotten);
  EXPECT_EQ(find_outcome(version), FindOutcomeReply::Outcome::absent);
}

TEST_F(LastCopy, OneMemberResumesItsTeamWhileAnotherTeamIsAbsent) {
  start_cluster(make_options(6));
  ProcessList absent_nodes = list_members(get_other_team());
  absent_nodes.insert(absent_nodes.end(), owners.begin() + 1, owners.end());
  for (Process* node : cluster->get_nodes()) node->lose_power();
  restart_nodes(list_other_nodes(absent_nodes));
  resume_without_absent_team();
  set_value("key", "new");
  EXPECT_EQ(*cluster->get_value("key"), "new");
}

TEST_F(LastCopy, DivergedCopyIsQuarantinedAfterManyRecoveries) {
  ClusterOptions options = make_options(3);
  options.roles.distributor->reboot_trim_hold_timeout = 5s;
  start_cluster(options);
  lose_commit_except_on({owners[0]});
  cause_recoveries(30);
  const History history = cluster->inspect().view->state.history;
  ASSERT_GT(history.timelines.front().start_version, history.branch_version);
  expect_quarantine_after_restart(*owners[0]);
}

TEST_F(LastCopy, DamagedCopyWithLostCommitsIsQuarantined) {
  start_cluster(make_options(3));
  lose_commit_except_on({owners[0]});
  damage_engine(*owners[0]);
  expect_quarantine_after_restart(*owners[0]);
}

TEST_F(LastCopy, DamageAfterAPowerLossQuarantinesNothing) {
  start_cluster(make_options(3));
  for (Process* node : cluster->get_nodes()) node->lose_power();
  restart_nodes(cluster->get_nodes());
  run_for(10s);
  owners[0]->lose_power();
  damage_engine(*owners[0]);
  owners[0]->restart();
  run_for(10s);
  EXPECT_EQ(describe(cluster->wait_until_fully_replicated()), "ok");
  EXPECT_FALSE(has_quarantined_file(*owners[0]));
}

TEST_F(LastCopy, TrimmedCopyOfALostRangeIsQuarantined) {
  lose_moved_range(true);
  expect_quarantine_after_restart(*owners[0]);
}

TEST_F(LastCopy, ReplayedMoveOfALostRangeQuarantinesItsRows) {
  lose_moved_range(false);
  expect_quarantine_after_restart(*owners[0]);
}

TEST_F(LastCopy, LogWithLostCommitsIsNotTrimmed) {
  ClusterOptions options = make_options(6);
  options.machines.insert(options.machines.end(), 2, {kLogOnly});
  options.configuration.log_group_count = 2;
  start_cluster(options);
  // They keep the generation from retiring, but do not hold the trim version of the owner's group.
  const ProcessList late_nodes = list_members(get_other_team());
  const Generation generation = cluster->inspect().view->get_generation();
  Process& log = cluster->get_process(
      generation.log_groups[generation.get_group_index(get_owner())].replicas[0].node.address);
  take_snapshots(cluster->get_nodes());
  set_value("key", kLostValue);
  fill_log_segments();
  const DiskImage current_disk = log.snapshot_disk();
  restore_snapshots();
  // The recovery needs their reports, and they stop again before they persist a later version.
  restart_nodes(cluster->get_nodes());
  run_for(2s);
  for (Process* node : late_nodes) node->lose_power();
  run_for(60s);

  log.crash();
  log.restore_disk(current_disk);
  log.restart();
  run_for(2 * kPersistenceDelay);
  restart_nodes(late_nodes);
  run_for(60s);
  EXPECT_TRUE(has_quarantined_bytes(log, kLostValue));
}

TEST_F(LastCopy, LogWhoseLastRecordIsALostCommitIsQuarantined) {
  start_cluster(make_options(3));
  Process& log = cluster->find_role(RoleKind::log);
  set_value("key", "previous");
  take_snapshots(cluster->get_nodes());
  set_value("key", kLostValue);
  log.lose_power();
  const DiskImage current_disk = log.snapshot_disk();
  restore_snapshots();
  restart_nodes(cluster->get_nodes());
  ASSERT_EQ(*cluster->get_value("key"), "previous");
  log.crash();
  log.restore_disk(current_disk);
  expect_quarantine_after_restart(log);
}

TEST_F(LastCopy, RestartedNodeIgnoresThePreviousGenerationOfAPeer) {
  start_cluster(make_options(3));
  const ClusterView old_view = *cluster->inspect().view;
  std::vector<Address> coordinators = old_view.state.get_coordinator_addresses();
  std::erase(coordinators, old_view.controller);
  Process& peer = cluster->get_process(coordinators.back());
  SimulatedNetwork& network = cluster->get_world().get_network();
  network.isolate({&peer});
  cluster->get_process(old_view.controller).restart();
  run_for(6s);
  for (Process* node : list_other_nodes({&peer})) node->crash();
  network.reset_connections(peer);
  network.heal();
  restart_nodes(owners);
  run_for(5s);
  for (const auto& [id, report] : cluster->inspect().reports) {
    if (!report.storage.has_value()) continue;
    ASSERT_GT(report.newest_generation, old_view.get_generation().id);
    EXPECT_EQ(report.view_id, ViewId());
  }
  restart_nodes(list_other_nodes(owners));
  EXPECT_EQ(*cluster->get_value("key"), "initial");
}

Task<Status> write_continuously(Database& database, Bytes key) {
  while (true) static_cast<void>(co_await write_key(database, "default", key, Bytes(5000, 'v')));
}

// The log groups end at different versions, so each recovery discards uncommitted records.
TEST_F(LastCopy, PowerLossesUnderLoadQuarantineNothing) {
  ClusterOptions options = make_options(6);
  options.configuration.log_group_count = 3;
  start_cluster(options);
  for (int index = 0; index < 4; ++index) {
    cluster->get_world().start(cluster->get_client(),
                               write_continuously(cluster->get_database(), std::to_string(index)));
  }
  for (int index = 0; index < 10; ++index) {
    set_value("key", "value");
    run_for(600ms);
    for (Process* node : cluster->get_nodes()) node->lose_power();
    restart_nodes(cluster->get_nodes());
  }
  EXPECT_EQ(describe(cluster->wait_until_fully_replicated()), "ok");
  run_for(1s);
  for (Process* node : cluster->get_nodes()) {
    EXPECT_FALSE(has_quarantined_file(*node)) << node->get_name();
  }
}

}  // namespace
}  // namespace cirrus::simulator
