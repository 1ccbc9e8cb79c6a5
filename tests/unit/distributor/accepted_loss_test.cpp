#include "cluster/status/cluster_status.h"
#include "protocol/controller_messages.h"
#include "protocol/sequencer_messages.h"
#include "runtime/combinators.h"
#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

Task<Result<Bytes>> append_suffix(Transaction& transaction) {
  const Result<std::optional<Bytes>> value = co_await transaction.get("key");
  CIRRUS_CO_RETURN_IF_ERROR(value);
  transaction.set("key", value->value_or("") + "+");
  co_return value->value_or("");
}

TEST_F(ForcedRecovery, RangeWithoutACopyWaitsForItsMembers) {
  start_cluster(6);
  const ProcessList members = list_members();
  write_values("new");
  for (Process* node : members) node->lose_power();
  DiskImage& image = members[0]->get_device().image;
  for (const std::string& path : image.list_files()) {
    if (path.starts_with("storage/engine-")) image.find(path)->content.flip_bit(0, 0);
  }
  members[0]->restart();
  ASSERT_EQ(describe(run_recover()), "ok");
  const Values values = read_values();
  EXPECT_EQ(values, make_values("new", fetch_reported_losses(*cluster), "unavailable"));
  EXPECT_NE(values, make_values("unavailable"));
  for (Process* node : members) node->restart();
  run_for(10s);
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_F(ForcedRecovery, OldCopyServesOnlyOnceItsLossIsAccepted) {
  start_cluster(6);
  const ProcessList members = list_members();
  take_snapshots({members[0]});
  write_values("new");
  trim_logs();
  replace_disks(members);
  ASSERT_EQ(describe(run_recover()), "ok");
  const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
  EXPECT_EQ(read_values(), make_values("new", losses, "unavailable"));
  ASSERT_EQ(losses.size(), 1);
  EXPECT_EQ(losses[0].parts.at(0).best_copy, members[0]->get_address());
  accept_losses();
  EXPECT_EQ(read_values(), make_values("new", losses, "old"));
  expect_full_service();
}

TEST_F(ForcedRecovery, LossIdExpiresWhenTheTeamResumes) {
  start_cluster(3);
  const ProcessList members = list_members();
  const auto list_loss_of_old_copy = [&] {
    for (Process* node : members) node->lose_power();
    replace_disks({members[0]});
    EXPECT_EQ(describe(run_recover()), "ok");
    return fetch_reported_losses(*cluster).at(0);
  };
  take_snapshots({members[0]});
  write_values("new");
  trim_logs();
  const LossReport first_loss = list_loss_of_old_copy();
  ASSERT_EQ(first_loss.parts.at(0).best_copy, members[0]->get_address());
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(fetch_reported_losses(*cluster).at(0).id, first_loss.id);

  for (Process* node : {members[1], members[2]}) node->restart();
  expect_full_service();
  const LossReport second_loss = list_loss_of_old_copy();
  ASSERT_EQ(second_loss.team, first_loss.team);
  ASSERT_EQ(second_loss.parts.at(0).best_copy, members[0]->get_address());
  EXPECT_NE(second_loss.id, first_loss.id);
  const RecoveryPlan plan = *cluster->run(fetch_recovery_plan(*cluster, false));
  ASSERT_EQ(describe(cluster->run(accept_plan(*cluster, plan, {first_loss}, false))), "ok");
  run_for(60s);
  cluster->reopen_database();
  EXPECT_EQ(read_values(), make_values("unavailable"));
  accept_losses();
  EXPECT_EQ(read_values(), make_values("old"));
}

TEST_F(ForcedRecovery, LostTeamBecomesEmptyOnceItsLossIsAccepted) {
  start_cluster(3);
  replace_disks(list_members());
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(read_values(), make_values("unavailable"));
  accept_losses();
  EXPECT_EQ(read_values(), make_values("absent"));
  expect_full_service();
}

TEST_F(ForcedRecovery, RunningClientLearnsOfAnAcceptedLoss) {
  start_cluster(6);
  const ProcessList members = list_members();
  take_snapshots({members[0]});
  write_values("new");
  Database& running_database = get_database();
  trim_logs();
  replace_disks(members);
  ASSERT_EQ(describe(run_recover()), "ok");
  const auto intact_name = std::ranges::find_if(
      names, [&](const Bytes& name) { return get_owner(name) != get_owner("default"); });
  EXPECT_EQ(*cluster->run(read_key(running_database, *intact_name, "key")), "new");
  accept_losses();
  // A later forced recovery replaces the accepted losses in the register.
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(describe(cluster->run(read_key(running_database, "default", "key")).to_status()),
            "history_diverged");
  EXPECT_EQ(read_values().at("default"), "old");
}

TEST_F(ForcedRecovery, TeamAsOldAsTheLogsDoesNotServeBesideANewerOne) {
  start_cluster(6);
  ProcessList old_nodes = list_members();
  for (Process* log : cluster->find_roles(RoleKind::log)) old_nodes.push_back(log);
  take_snapshots(old_nodes);
  write_values("new");
  run_for(1s);
  replace_disks(old_nodes);
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(read_values(), make_values("unavailable"));
  const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
  accept_losses();
  EXPECT_EQ(read_values(), make_values("new", losses, "old"));
  expect_full_service();
}

TEST_F(ForcedRecovery, NothingReadsAnOldCopyBeforeTheSalvage) {
  start_cluster(3);
  ASSERT_EQ(describe(cluster->run(get_database().create_tenant(names.emplace_back("filled")))),
            "ok");
  ProcessList old_nodes = list_members();
  old_nodes.pop_back();
  // It knows the locations, and sees no version that the old logs lack.
  Database& idle_database = cluster->open_database(cluster->get_client());
  ASSERT_EQ(*cluster->run(read_key(idle_database, "default", "key")), "old");
  for (Process* log : cluster->find_roles(RoleKind::log)) old_nodes.push_back(log);
  take_snapshots(old_nodes);
  write_values("new");
  run_for(1s);
  replace_disks(old_nodes);
  run_for(10s);
  ASSERT_EQ(describe(cluster->run(force_recovery(*cluster, true))), "ok");
  cluster->reopen_database();
  Database& database = get_database();
  cluster->get_world().start(cluster->get_client(), database.delete_tenant("filled"));
  EXPECT_EQ(*cluster->run(read_key(idle_database, "default", "key")), "new");
  EXPECT_EQ(*cluster->run(run_transaction(database, database.get_default_tenant(), append_suffix)),
            "new");
  run_for(10s);
  EXPECT_EQ(read_values().at("filled"), "new");
}

TEST_F(ForcedRecovery, TenantStaysDeletedAlthoughTheLogsAreOld) {
  start_cluster(3);
  ASSERT_EQ(describe(cluster->run(get_database().create_tenant("deleted"))), "ok");
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  take_snapshots(logs);
  ASSERT_EQ(describe(cluster->run(get_database().delete_tenant("deleted"))), "ok");
  run_for(1s);
  replace_disks(logs);
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_FALSE(get_metadata().get_tenant_names().contains("deleted"));
  expect_full_service();
}

TEST_F(ForcedRecovery, StorageOutlastsAllLogs) {
  start_cluster(6);
  write_values("new");
  run_for(1s);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  const ProcessList storage_nodes = cluster->find_roles(RoleKind::storage);
  // Only the storage nodes then remember the names of the tenants.
  for (Process* node : cluster->get_nodes()) {
    if (std::ranges::count(storage_nodes, node) == 0) node->restart();
  }
  for (Process* log : logs) log->lose_power();
  EXPECT_NE(describe(run_recover()), "ok");
  ASSERT_EQ(describe(run_recover(true)), "ok");
  accept_losses();
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
  for (Process* node : cluster->get_nodes()) node->restart();
  expect_full_service();
}

TEST_F(ForcedRecovery, StorageOutlastsAllLogsAfterTheFirstGenerationHasRetired) {
  start_cluster(3);
  cluster->find_role(RoleKind::sequencer).restart();
  run_for(2 * kPersistenceDelay);
  ASSERT_GT(cluster->inspect().view->state.generations.front().begin_version, 0);
  replace_disks(cluster->find_roles(RoleKind::log));
  ASSERT_EQ(describe(run_recover(true)), "ok");
  EXPECT_EQ(read_values(), make_values("old"));
  expect_full_service();
}

TEST_F(ForcedRecovery, WaitsForALogThatIsBeingScanned) {
  start_cluster(3);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  take_snapshots({logs[1]});
  write_values("new");
  for (Process* node : cluster->get_nodes()) node->lose_power();
  DiskDevice& device = logs[0]->get_device();
  device.choose_read_fault = [&device, end_time = cluster->get_world().get_time() +
                                                  60s](const std::string& path) {
    if (path.starts_with("logs/")) device.stalled_until = end_time;
    return ReadFault{};
  };
  for (Process* node : cluster->get_nodes()) node->restart();
  replace_disks({logs[1], logs[2]});
  const Status refusal = run_recover();
  ASSERT_FALSE(refusal.is_ok());
  EXPECT_NE(refusal.get_error().message.find("to open its logs"), std::string::npos);
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_F(ForcedRecovery, StorageOutlastsAllLogsAndAPowerLoss) {
  start_cluster(3);
  replace_disks(cluster->find_roles(RoleKind::log));
  for (Process* node : cluster->get_nodes()) {
    node->lose_power();
    node->restart();
  }
  ASSERT_EQ(describe(run_recover(true)), "ok");
  EXPECT_EQ(read_values(), make_values("old"));
  expect_full_service();
}

// No metadata names the absent team.
TEST_F(ForcedRecovery, PlanWithoutMetadataUsesATeamThatReturnsAfterTheListing) {
  start_cluster(6);
  const ProcessList absent_members = list_members();
  for (Process* node : absent_members) node->lose_power();
  replace_disks(cluster->find_roles(RoleKind::log));
  ASSERT_EQ(describe(run_recover(true)), "ok");
  EXPECT_EQ(fetch_reported_losses(*cluster).size(), 1);
  EXPECT_EQ(read_values(), make_values("unavailable"));
  for (Process* node : absent_members) node->restart();
  ASSERT_EQ(describe(run_recover(true)), "ok");
  accept_losses();
  EXPECT_EQ(read_values(), make_values("old"));
}

TEST_F(ForcedRecovery, IncompleteTeamWithoutLogsIsAListedLoss) {
  start_cluster(3);
  const ProcessList current_members = lose_logs_and_stop_current_members();
  ASSERT_EQ(describe(run_recover(true)), "ok");
  EXPECT_EQ(read_values(), make_values("unavailable"));
  const auto check_loss = [&](bool is_copy_current) {
    const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
    ASSERT_EQ(losses.size(), 1);
    EXPECT_TRUE(losses[0].added_tenants.empty());
    EXPECT_TRUE(losses[0].removed_tenants.empty());
    ASSERT_EQ(losses[0].parts.size(), 1);
    const LostRows& rows = losses[0].parts[0];
    EXPECT_EQ(rows.tenants, names);
    ASSERT_TRUE(rows.best_copy.has_value());
    EXPECT_EQ(std::ranges::count(current_members, rows.best_copy, &Process::get_address),
              is_copy_current ? 1 : 0);
    // The old copy stopped kPersistenceDelay before the others.
    ASSERT_TRUE(rows.missing_version_count.has_value());
    EXPECT_EQ(*rows.missing_version_count < kPersistenceDelay / 1s * kVersionsPerSecond,
              is_copy_current);
  };
  check_loss(/*is_copy_current=*/false);
  for (Process* node : current_members) node->restart();
  ASSERT_EQ(describe(run_recover(true)), "ok");
  check_loss(/*is_copy_current=*/true);
  accept_losses();
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_F(ForcedRecovery, RestartingMembersReplaceTheListedOldCopy) {
  start_cluster(3);
  const ProcessList current_members = lose_logs_and_stop_current_members();
  run_for(10s);
  const RecoveryPlan first_plan = *cluster->run(fetch_recovery_plan(*cluster, true));
  std::vector<LossReport> later_commits = first_plan.losses;
  ASSERT_EQ(std::erase_if(later_commits, [](const auto& loss) { return !loss.parts.empty(); }), 1);
  EXPECT_FALSE(cluster->run(accept_plan(*cluster, first_plan, later_commits, true)).is_ok());
  run_for(10s);
  for (Process* node : current_members) node->restart();
  run_for(10s);
  EXPECT_FALSE(cluster->run(accept_plan(*cluster, first_plan, first_plan.losses, true)).is_ok());

  const RecoveryPlan plan = *cluster->run(fetch_recovery_plan(*cluster, true));
  for (const LossReport& loss : plan.losses) {
    EXPECT_TRUE(loss.removed_tenants.empty());
    for (const LostRows& rows : loss.parts) {
      EXPECT_EQ(std::ranges::count(current_members, rows.best_copy, &Process::get_address), 1);
    }
  }
  ASSERT_EQ(describe(cluster->run(accept_plan(*cluster, plan, plan.losses, true))), "ok");
  run_for(30s);
  cluster->reopen_database();
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_F(ForcedRecovery, LossListsTheTenantsThatItRemoves) {
  start_cluster(3);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  replace_disks(list_members());
  replace_disks(logs);
  ASSERT_EQ(describe(run_recover(true)), "ok");
  EXPECT_EQ(make_values("omitted", fetch_reported_losses(*cluster), "listed"),
            make_values("listed"));
}

TEST_F(ForcedRecovery, StorageOutlastsEitherLogGroup) {
  for (const int group_index : {0, 1}) {
    SCOPED_TRACE(group_index);
    names = {"default"};
    start_cluster(6, 2);
    write_values("new");
    run_for(1s);
    const ProcessList logs = cluster->find_roles(RoleKind::log);
    for (int index = 0; index < 3; ++index) logs.at(3 * group_index + index)->lose_power();
    ASSERT_EQ(describe(run_recover(true)), "ok");
    accept_losses();
    EXPECT_EQ(read_values(), make_values("new"));
    expect_full_service();
  }
}

TEST_F(ForcedRecovery, LostEarlierGenerationKeepsTheMetadataOfTheCurrentOne) {
  start_cluster(3);
  const ProcessList members = list_members();
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  // They keep the generation from retiring.
  for (Process* node : members) node->lose_power();
  for (Process* log : logs) {
    log->lose_power();
    run_for(kPersistenceDelay);
  }
  replace_disks(logs);
  // Only the current logs then have the names of the tenants.
  for (Process* node : cluster->get_nodes()) node->restart();
  run_for(kPersistenceDelay);
  const TeamId team = get_owner("default");
  ASSERT_EQ(describe(run_recover(true)), "ok");
  const std::vector<LossReport> losses = fetch_reported_losses(*cluster, true);
  ASSERT_EQ(losses.size(), 1);
  EXPECT_EQ(losses[0].team, team);
  accept_losses();
  EXPECT_EQ(read_values(), make_values("old"));
  expect_full_service();
}

TEST_F(ForcedRecovery, CopiesDoNotWaitForVersionsThatAllEarlierLogsLack) {
  start_cluster(3);
  const ProcessList members = list_members();
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  // They keep the generation from retiring.
  for (Process* node : members) node->lose_power();
  take_snapshots(logs);
  for (Process* log : logs) {
    run_for(kPersistenceDelay);
    log->lose_power();
  }
  for (Process* node : members) node->restart();
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(fetch_reported_losses(*cluster).at(0).waiting_copies.size(), members.size());

  replace_disks(logs);
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_TRUE(fetch_reported_losses(*cluster).at(0).parts.at(0).best_copy.has_value());
  accept_losses();
  ASSERT_EQ(read_values(), make_values("old"));
  expect_full_service();
}

TEST_F(ForcedRecovery, StatusNamesTheCommandForCopiesThatWaitForEarlierLogs) {
  start_cluster(3);
  const auto is_command_advised = [&] {
    const ClusterStatus status =
        cluster->run(fetch_cluster_status(cluster->get_transport(), cluster->get_cluster_file()));
    return std::ranges::any_of(status.problems, [](const std::string& problem) {
      return problem.find("--without-logs") != std::string::npos;
    });
  };
  const ProcessList members = list_members();
  for (Process* node : members) node->lose_power();
  for (Process* log : cluster->find_roles(RoleKind::log)) {
    EXPECT_FALSE(is_command_advised());
    log->lose_power();
    run_for(kPersistenceDelay);
  }
  for (Process* node : members) node->restart();
  run_for(10s);
  EXPECT_TRUE(is_command_advised());
  ASSERT_EQ(describe(run_recover(true)), "ok");
  accept_losses();
  EXPECT_EQ(read_values(), make_values("old"));
  EXPECT_FALSE(is_command_advised());
}

// The owner of a moving shard has every commit, so its destination need not refuse any.
TEST_F(ForcedRecovery, CommitsOutlastTheSuspendedDestinationOfAMove) {
  start_cluster(6);
  const TeamId destination = get_owner("default");
  const Bytes name = *std::ranges::find_if(
      names, [&](const Bytes& candidate) { return get_owner(candidate) != destination; });
  const ProcessList members = list_members();
  take_snapshots(members);
  trim_logs();
  replace_disks(members);
  run_for(10s);
  ASSERT_TRUE(cluster->inspect().view->state.team_suspension.value().includes_team(destination));

  const Metadata metadata = get_metadata();
  const AssignShard move{get_tenant_range(metadata.find_tenant_by_name(name)->id),
                         {get_owner(name), destination}};
  auto call = cluster->get_transport().call(
      cluster->inspect().view->transaction_roles.sequencer.get_endpoint(),
      ProposeDeltaRequest{{metadata.get_version(), {move}}});
  ASSERT_TRUE(cluster->run(make_task<Result<ProposeDeltaReply>>(std::move(call))).is_ok());
  ASSERT_EQ(describe(cluster->run(write_key(get_database(), name, "key", "new"))), "ok");
  ASSERT_EQ(get_metadata().get_shards().find(move.range.begin).value, move.shard);
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(read_values().at(name), "new");
  accept_losses();
  EXPECT_EQ(read_values().at(name), "new");
}

TEST_F(ForcedRecovery, UsesTheLogsOfAnEarlierGeneration) {
  start_cluster(3);
  // It keeps the generation from retiring.
  list_members().front()->lose_power();
  write_values("new");
  ProcessList old_nodes;
  for (const Machine& machine : cluster->get_machines()) old_nodes.push_back(machine.nodes.back());
  take_snapshots(old_nodes);
  run_for(1s);
  cluster->find_role(RoleKind::sequencer).restart();
  run_for(5s);
  replace_disks(old_nodes);
  for (Process* node : cluster->get_nodes()) node->restart();
  ASSERT_EQ(describe(run_recover(true)), "ok");
  accept_losses();
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

}  // namespace
}  // namespace cirrus::simulator
