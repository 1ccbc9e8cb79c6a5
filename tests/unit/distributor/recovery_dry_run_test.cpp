// The controller lists the losses of a forced recovery before it gives up any log.

#include "unit/distributor/forced_recovery_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

// Returns the kind of each loss: "ranges" of a team, or later commits that are "known",
// "possible", or "unproven" and so need no id.
std::string list_loss_kinds(const std::vector<LossReport>& losses) {
  std::string kinds;
  for (const LossReport& loss : losses) {
    if (!kinds.empty()) kinds += ' ';
    if (!loss.parts.empty()) kinds += "ranges";
    if (loss.acceptance == LossAcceptance::implied) {
      kinds += "unproven";
    } else if (loss.last_kept_version.has_value()) {
      kinds += loss.last_committed_version.has_value() ? "known" : "possible";
    }
  }
  return kinds;
}

std::vector<Bytes> list_removed_tenants(const std::vector<LossReport>& losses) {
  std::vector<Bytes> names;
  for (const LossReport& loss : losses) {
    names.insert(names.end(), loss.removed_tenants.begin(), loss.removed_tenants.end());
  }
  return names;
}

// The parameter is the count of log groups. With two, the metadata's group survives.
class RecoveryDryRun : public ForcedRecovery, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    start_cluster(6, GetParam());
    write_values("new");
    run_for(1s);
    generation = cluster->inspect().view->get_generation();
    const size_t group_index = GetParam() - 1 - generation.get_group_index(kMetadataDeltaStream);
    for (const RoleInstance& log : generation.log_groups[group_index].replicas) {
      logs.push_back(&cluster->get_process(log.node.address));
    }
    const Metadata metadata = get_metadata();
    for (const auto& [id, team] : metadata.get_teams()) {
      const bool is_in_group = members.empty() && generation.get_group_index(id) == group_index;
      for (const TeamMember& member : team.members) {
        (is_in_group ? members : other_members)
            .push_back(&cluster->get_process(member.node.address));
      }
    }
  }

  // Only the storage nodes of the other team then remember the names of the tenants.
  void stop_logs_and_restart_team() {
    for (Process* log : logs) log->lose_power();
    for (Process* node : cluster->get_nodes()) {
      if (node->is_running() && std::ranges::count(other_members, node) == 0) node->restart();
    }
  }

  std::vector<LossReport> list_planned_losses(bool may_omit_log_groups = true) {
    run_for(10s);
    return fetch_plan(may_omit_log_groups).losses;
  }

  RecoveryPlan fetch_plan(bool may_omit_log_groups) {
    const Result<RecoveryPlan> plan =
        cluster->run(fetch_recovery_plan(*cluster, may_omit_log_groups));
    EXPECT_EQ(describe(plan.to_status()), "ok");
    if (!plan.is_ok()) return {};
    EXPECT_EQ(plan->waiting_for, "");
    return *plan;
  }

  // Passes the ids of `losses` for the plan that the disks give now.
  Status request_recovery(const std::vector<LossReport>& losses, bool may_omit_log_groups) {
    const Result<RecoveryPlan> plan =
        cluster->run(fetch_recovery_plan(*cluster, may_omit_log_groups));
    CIRRUS_RETURN_IF_ERROR(plan);
    return cluster->run(accept_plan(*cluster, *plan, losses, may_omit_log_groups));
  }

  void recover_with_losses(const std::vector<LossReport>& losses, bool may_omit_log_groups) {
    ASSERT_EQ(describe(request_recovery(losses, may_omit_log_groups)), "ok");
    run_for(60s);
    cluster->reopen_database();
  }

  // Commits the value "latest" while `storage_nodes` are down. Then only logs[0] of `logs` runs,
  // from a snapshot before those commits.
  void lose_latest_values(const ProcessList& storage_nodes) {
    run_for(kPersistenceDelay);
    take_snapshots({logs[0]});
    for (Process* node : storage_nodes) node->lose_power();
    write_values("latest");
    run_for(2s);
    for (Process* log : logs) log->lose_power();
    for (Process* node : storage_nodes) node->restart();
    replace_disks({logs[0]});
  }

  void expect_values_after_all_nodes_return(const Bytes& value) {
    for (Process* node : cluster->get_nodes()) {
      if (!node->is_running()) node->restart();
    }
    run_for(60s);
    cluster->reopen_database();
    EXPECT_EQ(read_values(), make_values(value));
  }

  // Creates the tenant "late" after snapshots of logs[0] and of all storage nodes. Then only
  // logs[0] of `logs` runs, and these nodes have their snapshots.
  void lose_creation_of_tenant() {
    ProcessList nodes = list_all_members();
    nodes.push_back(logs[0]);
    take_snapshots(nodes);
    ASSERT_EQ(describe(cluster->run(get_database().create_tenant("late"))), "ok");
    run_for(1s);
    for (Process* log : logs) log->lose_power();
    replace_disks(nodes);
  }

  // Returns a node that could host a log, and is no coordinator, none of `logs` and not `excluded`.
  Process& find_spare_node(const Process* excluded = nullptr) {
    const std::vector<Address>& coordinators = cluster->get_cluster_file().coordinators;
    const ClusterSnapshot snapshot = cluster->inspect();
    const auto spare = std::ranges::find_if(snapshot.reports, [&](const auto& entry) {
      const Address& address = entry.second.node.address;
      const Process* node = &cluster->get_process(address);
      return entry.second.capabilities.log && std::ranges::count(coordinators, address) == 0 &&
             std::ranges::count(logs, node) == 0 && node != excluded;
    });
    CIRRUS_ASSERT(spare != snapshot.reports.end(), "the cluster has no spare log node");
    return cluster->get_process(spare->second.node.address);
  }

  // The restarted nodes forget the committed version and the tenants that the logs lack.
  void restart_running_nodes_except(const ProcessList& witnesses) {
    for (Process* node : cluster->get_nodes()) {
      if (node->is_running() && std::ranges::count(witnesses, node) == 0) node->restart();
    }
  }

  // Only one member of each team has the value "latest". The dry run lists no loss, and these
  // members fail once the recovery has given up the current logs. Those have trimmed the value if
  // `value_age` is kPersistenceDelay.
  void lose_newest_copies_after_recovery(Duration value_age = kPersistenceDelay) {
    const ProcessList current_nodes = {members[0], other_members[0]};
    const ProcessList old_nodes = {logs[0], members[1], members[2], other_members[1],
                                   other_members[2]};
    take_snapshots(old_nodes);
    write_values("latest");
    run_for(value_age);
    for (Process* log : logs) log->lose_power();
    replace_disks(old_nodes);
    const std::vector<LossReport> losses = list_planned_losses(false);
    ASSERT_EQ(list_loss_kinds(losses), "unproven");
    ASSERT_EQ(describe(request_recovery(losses, false)), "ok");
    wait_for_next_generation();
    for (Process* node : current_nodes) node->lose_power();
    run_for(60s);
    cluster->reopen_database();
  }

  void wait_for_next_generation() {
    for (int count = 0; cluster->inspect().view->get_generation().id == generation.id; ++count) {
      ASSERT_LT(count, 10'000);
      run_for(1ms);
    }
  }

  // The team of `members` fails after the recovery has given up all logs, which then return.
  // Its snapshots have the value "latest", but not "last_key".
  void lose_team_before_salvage() {
    write_values("latest");
    run_for(kPersistenceDelay);
    take_snapshots(members);
    ASSERT_EQ(describe(cluster->set_value("last_key", "last value in the logs")), "ok");
    run_for(1s);
    for (Process* log : logs) log->lose_power();
    const std::vector<LossReport> losses = list_planned_losses();
    ASSERT_EQ(list_loss_kinds(losses), "possible");
    ASSERT_EQ(describe(request_recovery(losses, true)), "ok");
    wait_for_next_generation();
    for (Process* node : members) node->lose_power();
    run_for(60s);
    for (Process* log : logs) log->restart();
    run_for(2 * kPersistenceDelay);
    cluster->reopen_database();
    EXPECT_EQ(list_loss_kinds(fetch_reported_losses(*cluster)), "ranges");
    EXPECT_EQ(read_values(), make_values("unavailable"));
    expect_logs_to_keep_bytes("last value in the logs");
  }

  void expect_logs_to_keep_bytes(BytesView bytes) {
    for (Process* log : logs) {
      EXPECT_TRUE(has_quarantined_bytes(*log, bytes) ||
                  has_bytes_in_directory(*log, "logs/", bytes))
          << log->get_address().to_string();
    }
  }

  // Returns shortly after a batch of the idle cluster, and so long before the next one.
  void wait_for_periodic_batch() {
    const auto get_applied_version = [&] {
      Version version = 0;
      const ClusterSnapshot snapshot = cluster->inspect();
      for (const auto& [id, report] : snapshot.reports) {
        if (report.storage.has_value())
          version = std::max(version, report.storage->applied_version);
      }
      return version;
    };
    const Version version = get_applied_version();
    for (int count = 0; get_applied_version() == version; ++count) {
      ASSERT_LT(count, 1000);
      run_for(1ms);
    }
    run_for(10ms);
  }

  // Accepts a plan while no log node runs. Only the spare ones then return.
  void lose_logs_and_then_team_during_recruitment() {
    ProcessList spare_logs;
    for (const auto& [id, report] : cluster->inspect().reports) {
      Process* node = &cluster->get_process(report.node.address);
      if (report.capabilities.log && std::ranges::count(logs, node) == 0)
        spare_logs.push_back(node);
    }
    for (Process* log : spare_logs) log->lose_power();
    for (Process* log : logs) log->lose_power();
    ASSERT_EQ(describe(request_recovery(list_planned_losses(), true)), "ok");
    for (Process* node : members) node->lose_power();
    for (Process* log : spare_logs) log->restart();
    run_for(45s);  // The controller resigns meanwhile.
  }

  ProcessList list_all_members() const {
    ProcessList nodes = members;
    nodes.insert(nodes.end(), other_members.begin(), other_members.end());
    return nodes;
  }

  Generation generation;
  ProcessList logs;
  ProcessList members;  // Of a team that reads `logs`.
  ProcessList other_members;
};

TEST_P(RecoveryDryRun, ReturningLogsPreventTheListedLoss) {
  stop_logs_and_restart_team();
  EXPECT_EQ(list_loss_kinds(list_planned_losses()), "ranges possible");
  for (Process* log : logs) log->restart();
  run_for(10s);
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_P(RecoveryDryRun, SalvageHasExactlyTheListedLoss) {
  stop_logs_and_restart_team();
  const std::vector<LossReport> losses = list_planned_losses();
  ASSERT_EQ(list_loss_kinds(losses), "ranges possible");
  recover_with_losses(losses, true);
  EXPECT_EQ(read_values(), make_values("new", losses, "old"));
  EXPECT_NE(read_values(), make_values("new"));
  expect_full_service();
}

TEST_P(RecoveryDryRun, ListsNoRangeIfStorageHasAllCommits) {
  for (Process* log : logs) log->lose_power();
  // Unless a surviving group has a later version than storage, it disproves any loss.
  ASSERT_FALSE(cluster->set_value("unacknowledged", "value", 50ms).is_ok());
  const std::vector<LossReport> losses = list_planned_losses();
  EXPECT_EQ(list_loss_kinds(losses), "possible");
  recover_with_losses(losses, true);
  EXPECT_EQ(read_values(), make_values("new"));
}

TEST_P(RecoveryDryRun, RequestIsRefusedIfATeamFailsAfterTheListing) {
  for (Process* log : logs) log->lose_power();
  const std::vector<LossReport> losses = list_planned_losses();
  for (Process* node : members) node->lose_power();
  EXPECT_FALSE(request_recovery(losses, true).is_ok());
  expect_values_after_all_nodes_return("new");
}

TEST_P(RecoveryDryRun, CurrentLogsPreventTheLossListedForAnOldLog) {
  lose_latest_values(members);
  // The logs of a second group have kept running, and so rule out later commits.
  const std::string expected_kinds = GetParam() == 1 ? "ranges unproven" : "ranges";
  EXPECT_EQ(list_loss_kinds(list_planned_losses(true)), expected_kinds);
  EXPECT_EQ(list_loss_kinds(list_planned_losses(false)), expected_kinds);
  for (Process* log : logs) log->restart();
  run_for(10s);
  EXPECT_EQ(read_values(), make_values("latest"));
  expect_full_service();
}

TEST_P(RecoveryDryRun, ListsCommitsThatAnOldLogAndAllCopiesLack) {
  lose_latest_values(list_all_members());
  const std::vector<LossReport> losses = list_planned_losses(false);
  ASSERT_FALSE(losses.empty());
  recover_with_losses(losses, false);
  EXPECT_EQ(read_values(), make_values("latest", losses, "new"));
  expect_full_service();
}

TEST_P(RecoveryDryRun, ListsCommitsThatAllCopiesLackIfNoLogRuns) {
  lose_latest_values(list_all_members());
  logs[0]->lose_power();
  const std::vector<LossReport> losses = list_planned_losses(true);
  ASSERT_FALSE(losses.empty());
  if (GetParam() == 1) {
    EXPECT_EQ(make_values("unlisted", losses, "listed"), make_values("listed"));
  }
  recover_with_losses(losses, true);
  EXPECT_EQ(describe(cluster->wait_until_fully_replicated(180s)), "ok");
}

TEST_P(RecoveryDryRun, LosesNothingAfterAPowerLossIfTheRemainingLogIsCurrent) {
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : cluster->get_nodes()) {
    if (node == logs[0] || std::ranges::count(logs, node) == 0) node->restart();
  }
  const std::vector<LossReport> losses = list_planned_losses(false);
  EXPECT_EQ(list_loss_kinds(losses), "possible");
  recover_with_losses(losses, false);
  EXPECT_EQ(read_values(), make_values("new"));
}

INSTANTIATE_TEST_SUITE_P(GroupCount, RecoveryDryRun, testing::Values(1, 2));

using DryRunOfOneGroup = RecoveryDryRun;

TEST_P(DryRunOfOneGroup, ListsPossibleCommitsThatNoRunningNodeKnows) {
  for (Process* node : list_all_members()) node->lose_power();
  write_values("latest");
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : cluster->get_nodes()) {
    if (std::ranges::count(logs, node) == 0) node->restart();
  }
  const std::vector<LossReport> losses = list_planned_losses();
  ASSERT_FALSE(losses.empty());
  EXPECT_TRUE(losses.back().last_kept_version.has_value());
  expect_values_after_all_nodes_return("latest");
}

TEST_P(DryRunOfOneGroup, KeepsTheOnlyBatchThatAnOldLogLacks) {
  // A second batch after the snapshot would tell the storage nodes that the first is committed.
  wait_for_periodic_batch();
  take_snapshots({logs[0]});
  ASSERT_EQ(describe(cluster->set_value("key", "latest")), "ok");
  ASSERT_EQ(*cluster->get_value("key"), "latest");
  for (Process* log : logs) log->lose_power();
  replace_disks({logs[0]});
  const std::vector<LossReport> losses = list_planned_losses(false);
  ASSERT_EQ(losses.size(), 1);
  EXPECT_TRUE(losses[0].last_kept_version.has_value());
  recover_with_losses(losses, false);
  Values expected_values = make_values("new");
  expected_values["default"] = "latest";
  EXPECT_EQ(read_values(), expected_values);
  expect_full_service();
}

TEST_P(DryRunOfOneGroup, RecordedRecoveryKeepsTheLogsIfATeamFailsDuringTheRecruitment) {
  wait_for_periodic_batch();
  ASSERT_NO_FATAL_FAILURE(lose_logs_and_then_team_during_recruitment());
  expect_values_after_all_nodes_return("new");
}

// The accepted plan ends at a batch that only the memory of the storage nodes holds.
TEST_P(DryRunOfOneGroup, PlanBeyondTheSyncedLogsLosesNothingIfATeamFailsDuringTheRecruitment) {
  wait_for_periodic_batch();
  for (Process* log : logs) log->stall_disk(1s);
  wait_for_periodic_batch();
  ASSERT_NO_FATAL_FAILURE(lose_logs_and_then_team_during_recruitment());
  for (Process* node : cluster->get_nodes()) {
    if (!node->is_running()) node->restart();
  }
  run_for(60s);
  recover_with_losses(list_planned_losses(false), false);
  expect_values_after_all_nodes_return("new");
}

TEST_P(DryRunOfOneGroup, NamesTheTenantThatOldLogsAndOldCopiesRemove) {
  lose_creation_of_tenant();
  const std::vector<LossReport> losses = list_planned_losses(false);
  EXPECT_EQ(list_removed_tenants(losses), std::vector<Bytes>{"late"});
  recover_with_losses(losses, false);
  EXPECT_FALSE(get_metadata().get_tenant_names().contains("late"));
  expect_full_service();
}

TEST_P(DryRunOfOneGroup, NamesARemovedTenantThatOnlyASpareNodeKnows) {
  Process& witness = find_spare_node();
  lose_creation_of_tenant();
  restart_running_nodes_except({&witness});
  EXPECT_EQ(list_removed_tenants(list_planned_losses(false)), std::vector<Bytes>{"late"});
}

TEST_P(DryRunOfOneGroup, NamesNoRemovedTenantIfACopyKnowsIt) {
  take_snapshots({logs[0]});
  for (Process* node : members) node->lose_power();
  ASSERT_EQ(describe(cluster->run(get_database().create_tenant("late"))), "ok");
  run_for(1s);
  for (Process* log : logs) log->lose_power();
  replace_disks({logs[0]});
  const std::vector<LossReport> losses = list_planned_losses(false);
  EXPECT_EQ(list_loss_kinds(losses), "ranges unproven");
  EXPECT_EQ(list_removed_tenants(losses), std::vector<Bytes>{});
}

// During the listing, only the paused witness knows of the "last" values.
TEST_P(DryRunOfOneGroup, RequestIsRefusedIfAResumedWitnessKnowsOfLaterCommits) {
  Process& witness = find_spare_node();
  for (Process* node : list_all_members()) node->lose_power();
  write_values("latest");
  run_for(1s);
  take_snapshots({logs[0]});
  write_values("last");
  run_for(1s);
  witness.pause();
  for (Process* log : logs) log->lose_power();
  replace_disks({logs[0]});
  for (Process* node : list_all_members()) node->restart();
  restart_running_nodes_except({&witness});
  run_for(10s);
  const std::vector<LossReport> losses = list_planned_losses(false);
  witness.resume();
  EXPECT_EQ(list_loss_kinds(list_planned_losses(false)), "ranges ranges known");
  EXPECT_FALSE(request_recovery(losses, false).is_ok());
  expect_values_after_all_nodes_return("last");
}

TEST_P(DryRunOfOneGroup, RequestIsRefusedIfTheKnownLossHasGrown) {
  Process& witness = find_spare_node();
  Process& early_witness = find_spare_node(&witness);
  ProcessList old_nodes = list_all_members();
  old_nodes.push_back(logs[0]);
  take_snapshots(old_nodes);
  write_values("latest");
  run_for(1s);
  cluster->get_world().get_network().partition({&early_witness}, logs);
  write_values("last");
  run_for(1s);
  witness.pause();
  for (Process* log : logs) log->lose_power();
  replace_disks(old_nodes);
  restart_running_nodes_except({&witness, &early_witness});
  run_for(10s);
  const std::vector<LossReport> losses = list_planned_losses(false);
  ASSERT_EQ(list_loss_kinds(losses), "ranges ranges known");
  witness.resume();
  const std::vector<LossReport> later_losses = list_planned_losses(false);
  ASSERT_EQ(list_loss_kinds(later_losses), "ranges ranges known");
  ASSERT_GT(later_losses.back().last_committed_version, losses.back().last_committed_version);
  EXPECT_FALSE(request_recovery(losses, false).is_ok());
  recover_with_losses(later_losses, false);
  EXPECT_EQ(read_values(), make_values("new"));
}

TEST_P(DryRunOfOneGroup, SalvageWaitsIfTheNewestCopiesFailAfterTheDryRun) {
  lose_newest_copies_after_recovery();
  EXPECT_EQ(read_values(), make_values("unavailable"));
  expect_values_after_all_nodes_return("latest");
}

TEST_P(DryRunOfOneGroup, PendingSalvageGivesNoReadVersion) {
  // It knows the locations, and sees no version that the old log lacks.
  Database& idle_database = cluster->open_database(cluster->get_client());
  ASSERT_EQ(*cluster->run(read_key(idle_database, "default", "key")), "new");
  lose_newest_copies_after_recovery();
  ASSERT_TRUE(get_metadata().is_salvage_pending(cluster->inspect().view->state.history));

  auto& transaction = cluster->get_client().emplace<Transaction>(idle_database);
  const auto version =
      cluster->get_world().start(cluster->get_client(), transaction.get_read_version());
  const auto value =
      cluster->get_world().start(cluster->get_client(), read_key(idle_database, "default", "key"));
  run_for(20s);
  EXPECT_FALSE(version.is_ready());
  EXPECT_FALSE(value.is_ready());
  expect_values_after_all_nodes_return("latest");
  EXPECT_TRUE(version.is_ready());
}

TEST_P(DryRunOfOneGroup, SecondPlanCannotEndBelowTheFirstWithoutALossId) {
  lose_newest_copies_after_recovery();
  generation = cluster->inspect().view->get_generation();
  EXPECT_FALSE(request_recovery({}, true).is_ok());
  run_for(60s);
  EXPECT_EQ(read_values(), make_values("unavailable"));
  expect_values_after_all_nodes_return("latest");
}

TEST_P(DryRunOfOneGroup, LossOfTheNewestCopiesAfterTheDryRunCanBeAccepted) {
  lose_newest_copies_after_recovery();
  ASSERT_EQ(list_loss_kinds(accept_reported_losses(*cluster)), "ranges ranges");
  run_for(60s);
  cluster->reopen_database();
  EXPECT_EQ(read_values(), make_values("new"));
  write_values("last");
}

TEST_P(DryRunOfOneGroup, TeamThatFailsBeforeTheSalvageServesAgainWhenItReturns) {
  lose_team_before_salvage();
  expect_values_after_all_nodes_return("latest");
  EXPECT_EQ(*cluster->get_value("last_key"), "last value in the logs");
  expect_full_service();
}

TEST_P(DryRunOfOneGroup, ReturningLogsRestoreATeamThatLosesItsDisksBeforeTheSalvage) {
  lose_team_before_salvage();
  replace_disks(members);
  run_for(60s);
  const std::vector<LossReport> losses = list_planned_losses(false);
  ASSERT_EQ(list_loss_kinds(losses), "");
  recover_with_losses(losses, false);
  EXPECT_EQ(read_values(), make_values("latest"));
  EXPECT_EQ(*cluster->get_value("last_key"), "last value in the logs");
  expect_full_service();
}

TEST_P(DryRunOfOneGroup, ReturningLogsRestoreOldCopiesIfTheNewestOnesAreLost) {
  lose_newest_copies_after_recovery(1s);
  ASSERT_EQ(list_loss_kinds(list_planned_losses(false)), "ranges ranges");
  for (Process* log : {logs[1], logs[2]}) log->restart();
  const std::vector<LossReport> losses = list_planned_losses(false);
  ASSERT_EQ(list_loss_kinds(losses), "");
  recover_with_losses(losses, false);
  EXPECT_EQ(read_values(), make_values("latest"));
  replace_disks({members[0], other_members[0]});
  expect_full_service();
}

TEST_P(DryRunOfOneGroup, ReturningLogsThatHaveTrimmedTheOldCopiesPreventNoLoss) {
  lose_newest_copies_after_recovery();
  for (Process* log : {logs[1], logs[2]}) log->restart();
  const std::vector<LossReport> losses = list_planned_losses(false);
  ASSERT_EQ(list_loss_kinds(losses), "ranges ranges");
  recover_with_losses(losses, false);
  EXPECT_EQ(read_values(), make_values("new"));
  replace_disks({members[0], other_members[0]});
  expect_full_service();
}

TEST_P(DryRunOfOneGroup, PlanIsRefusedIfTheReturnedLogsStopAfterTheListing) {
  lose_team_before_salvage();
  replace_disks(members);
  run_for(60s);
  const RecoveryPlan plan = fetch_plan(false);
  ASSERT_EQ(list_loss_kinds(plan.losses), "");
  for (Process* log : logs) log->lose_power();
  EXPECT_FALSE(cluster->run(accept_plan(*cluster, plan, {}, false)).is_ok());
}

TEST_P(DryRunOfOneGroup, LogsThatReturnAfterTheAcceptanceOfALossAreKept) {
  lose_team_before_salvage();
  for (Process* log : logs) log->lose_power();
  replace_disks(members);
  run_for(60s);
  const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
  ASSERT_EQ(list_loss_kinds(losses), "ranges");
  for (const LostRows& rows : losses[0].parts) EXPECT_TRUE(rows.best_copy.has_value());
  accept_losses();
  for (Process* log : logs) log->restart();
  EXPECT_EQ(read_values(), make_values("latest"));
  expect_full_service();
  run_for(2 * kPersistenceDelay);
  expect_logs_to_keep_bytes("last value in the logs");
}

// The restarted nodes have no view, so the old copies cannot learn of the trim by themselves.
TEST_P(DryRunOfOneGroup, ListsTheWholeLossOfCopiesBelowTheTrimmedVersion) {
  take_snapshots(members);
  write_values("latest");
  trim_logs();
  take_snapshots({logs[0]});
  write_values("last");
  run_for(kPersistenceDelay);
  for (Process* node : cluster->get_nodes()) node->lose_power();
  replace_disks(members);
  replace_disks({logs[0]});
  for (Process* node : cluster->get_nodes()) {
    if (!node->is_running() && std::ranges::count(logs, node) == 0) node->restart();
  }
  const std::vector<LossReport> losses = list_planned_losses(false);
  ASSERT_FALSE(losses.empty());
  EXPECT_GT(losses[0].parts.at(0).missing_version_count.value(), 100 * kVersionsPerSecond);
  recover_with_losses(losses, false);
  EXPECT_EQ(list_loss_kinds(fetch_reported_losses(*cluster)), "");
  EXPECT_EQ(read_values(), make_values("last", losses, "old"));
}

INSTANTIATE_TEST_SUITE_P(GroupCount, DryRunOfOneGroup, testing::Values(1));

class DryRunOfTwoGroups : public RecoveryDryRun {
 protected:
  ProcessList list_metadata_logs() {
    ProcessList metadata_logs = cluster->find_roles(RoleKind::log);
    std::erase_if(metadata_logs,
                  [&](Process* node) { return std::ranges::count(logs, node) != 0; });
    return metadata_logs;
  }
};

// The other group is current, so the first plan is applied without the team.
TEST_P(DryRunOfTwoGroups, ReturningLogsRestoreABlockedTeamThatHasLostItsDisks) {
  run_for(kPersistenceDelay);
  take_snapshots(members);
  write_values("latest");
  run_for(1s);
  for (Process* log : logs) log->lose_power();
  ASSERT_EQ(describe(request_recovery(list_planned_losses(), true)), "ok");
  wait_for_next_generation();
  replace_disks(members);
  run_for(2 * kPersistenceDelay);
  ASSERT_EQ(list_loss_kinds(list_planned_losses(false)), "ranges");
  for (Process* log : logs) log->restart();
  const std::vector<LossReport> losses = list_planned_losses(false);
  ASSERT_EQ(list_loss_kinds(losses), "");
  recover_with_losses(losses, false);
  EXPECT_EQ(read_values(), make_values("latest"));
  expect_full_service();
}

// The dead team's last report decides the recovery version, although it may be outdated.
TEST_P(DryRunOfTwoGroups, ListsVersionsAfterTheLastReportOfADeadTeam) {
  for (Process* log : logs) log->lose_power();
  Task<Status> write = write_key(get_database(), "default", "key", "latest");
  ASSERT_FALSE(cluster->get_world().try_run(cluster->get_client(), std::move(write), 1s));
  run_for(6s);  // The controller resigns, and its successor receives the reports.
  for (Process* node : members) node->lose_power();
  const std::vector<LossReport> losses = list_planned_losses();
  ASSERT_FALSE(losses.empty());
  EXPECT_TRUE(losses.back().last_kept_version.has_value());
}

TEST_P(DryRunOfTwoGroups, EndsIfTheLogsOfTheMetadataAreOlderThanTheOthers) {
  const ProcessList metadata_logs = list_metadata_logs();
  take_snapshots(metadata_logs);
  run_for(2s);
  for (Process* node : cluster->get_nodes()) node->lose_power();
  replace_disks(metadata_logs);
  for (Process* node : cluster->get_nodes()) {
    if (!node->is_running()) node->restart();
  }
  recover_with_losses(list_planned_losses(false), false);
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_P(DryRunOfTwoGroups, SalvageWaitsOnceForStorageNodesAfterTheLossOfTheMetadata) {
  replace_disks(list_metadata_logs());
  ASSERT_EQ(describe(request_recovery(list_planned_losses(), true)), "ok");
  run_for(45s);
  EXPECT_FALSE(get_metadata().is_salvage_pending(cluster->inspect().view->state.history));
  cluster->reopen_database();
  EXPECT_EQ(read_values(), make_values("new"));
}

INSTANTIATE_TEST_SUITE_P(GroupCount, DryRunOfTwoGroups, testing::Values(2));

// The generation runs throughout. members[0] has an old copy, which needs logs that are replaced.
class DryRunOfRunningGeneration : public RecoveryDryRun {
 protected:
  void SetUp() override {
    RecoveryDryRun::SetUp();
    members[0]->lose_power();
    for (Process* log : logs) {
      replace_disks({log});
      run_for(10s);
      write_values("before listing");
      run_for(kPersistenceDelay);
    }
    generation = cluster->inspect().view->get_generation();
  }

  std::vector<LossReport> list_loss_of_old_copy() {
    for (Process* node : {members[1], members[2]}) node->lose_power();
    members[0]->restart();
    return list_planned_losses();
  }
};

TEST_P(DryRunOfRunningGeneration, LossIdExpiresIfTheTeamCommitsInTheSameGeneration) {
  const std::vector<LossReport> first_losses = list_loss_of_old_copy();
  ASSERT_EQ(list_loss_kinds(first_losses), "ranges");
  ASSERT_EQ(list_planned_losses().at(0).id, first_losses[0].id);

  members[0]->lose_power();
  for (Process* node : {members[1], members[2]}) node->restart();
  run_for(2s);
  write_values("after listing");
  ASSERT_EQ(read_values(), make_values("after listing"));
  const std::vector<LossReport> second_losses = list_loss_of_old_copy();
  ASSERT_EQ(list_loss_kinds(second_losses), "ranges");
  ASSERT_EQ(second_losses[0].team, first_losses[0].team);
  ASSERT_EQ(cluster->inspect().view->get_generation().id, generation.id);
  EXPECT_NE(second_losses[0].id, first_losses[0].id);
  EXPECT_FALSE(request_recovery(first_losses, true).is_ok());
  expect_values_after_all_nodes_return("after listing");
}

// A write without a read needs only the logs, and not a member of its team.
TEST_P(DryRunOfRunningGeneration, ListedTeamTakesNoCommitUntilItsLossIsAccepted) {
  const std::vector<LossReport> losses = list_loss_of_old_copy();
  ASSERT_EQ(list_loss_kinds(losses), "ranges");
  for (const Bytes& name : names) {
    const std::optional<Status> status = cluster->get_world().try_run(
        cluster->get_client(), write_key(get_database(), name, "key", "after listing"), 5s);
    EXPECT_EQ(status.has_value() && status->is_ok(), get_owner(name) != losses[0].team) << name;
  }
  recover_with_losses(losses, true);
  EXPECT_EQ(list_loss_kinds(fetch_reported_losses(*cluster)), "");
  EXPECT_EQ(read_values(), make_values("after listing", losses, "old"));
  for (Process* node : {members[1], members[2]}) node->restart();
  expect_full_service();
}

INSTANTIATE_TEST_SUITE_P(GroupCount, DryRunOfRunningGeneration, testing::Values(1));

// Every reply equals that in LosesNothingAfterAPowerLossIfTheRemainingLogIsCurrent.
TEST_P(DryRunOfOneGroup, EquallyOldDisksNeedALossId) {
  lose_creation_of_tenant();
  restart_running_nodes_except({});
  const std::vector<LossReport> losses = list_planned_losses(false);
  EXPECT_EQ(list_loss_kinds(losses), "possible");
  EXPECT_FALSE(request_recovery({}, false).is_ok());
  expect_values_after_all_nodes_return("new");
  EXPECT_TRUE(get_metadata().get_tenant_names().contains("late"));
}

class SecondLossOfTheLogs : public RecoveryDryRun {
 protected:
  void accept_first_plan() {
    replace_disks(logs);
    ASSERT_EQ(describe(request_recovery(list_planned_losses(), true)), "ok");
    wait_for_next_generation();
  }

  bool is_plan_unapplied() {
    return get_metadata().is_salvage_pending(cluster->inspect().view->state.history);
  }

  void lose_new_logs() {
    generation = cluster->inspect().view->get_generation();
    for (const RoleInstance& log : generation.log_groups[0].replicas) {
      replace_disks({&cluster->get_process(log.node.address)});
    }
  }

  void expect_no_listed_copy() {
    const std::vector<LossReport> losses = list_planned_losses();
    EXPECT_EQ(list_loss_kinds(losses), "possible");
    recover_with_losses(losses, true);
    EXPECT_EQ(read_values(), make_values("new"));
  }
};

// The sources are durable before the new generation, so the stall does not delay the plan.
TEST_P(SecondLossOfTheLogs, ListsNoCurrentCopyAfterADiskStall) {
  ASSERT_NO_FATAL_FAILURE(accept_first_plan());
  members[0]->stall_disk(5s);
  run_for(3s);
  lose_new_logs();
  expect_no_listed_copy();
}

// Only the register shows that the first plan was never applied.
TEST_P(SecondLossOfTheLogs, ListsNoCurrentCopyAfterAPause) {
  ASSERT_NO_FATAL_FAILURE(accept_first_plan());
  members[0]->pause();
  run_for(3s);
  ASSERT_TRUE(is_plan_unapplied());
  lose_new_logs();
  members[0]->resume();
  expect_no_listed_copy();
}

TEST_P(SecondLossOfTheLogs, ListsNoCurrentCopyAfterAPartition) {
  ASSERT_NO_FATAL_FAILURE(accept_first_plan());
  // The distributor waits for the description of this copy, until it moves to another node.
  Process& distributor =
      cluster->get_process(cluster->inspect().view->distributor.value().node.address);
  cluster->get_world().get_network().partition({members[0]}, {&distributor});
  run_for(1s);
  ASSERT_TRUE(is_plan_unapplied());
  lose_new_logs();
  cluster->get_world().get_network().heal();
  expect_no_listed_copy();
}

INSTANTIATE_TEST_SUITE_P(GroupCount, SecondLossOfTheLogs, testing::Values(1));

}  // namespace
}  // namespace cirrus::simulator
