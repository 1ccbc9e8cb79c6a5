// Runs the steps of `cirruskv recover` as a whole.

#include "cluster/disaster_recovery/plan_text.h"
#include "cluster/disaster_recovery/recovery_planner.h"
#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

class RecoverProcedure : public ForcedRecovery {
 protected:
  RecoverOutcome run_command(const RecoverOptions& options) {
    RecoverOutcome outcome = cluster->run(run_recover_command(*cluster, options), 10min);
    cluster->reopen_database();
    return outcome;
  }

  RecoveryPlan fetch_plan(bool may_omit_log_groups) {
    run_for(10s);
    return *cluster->run(fetch_recovery_plan(*cluster, may_omit_log_groups));
  }

  void lose_power(const ProcessList& stopped_nodes) {
    for (Process* node : cluster->get_nodes()) node->lose_power();
    for (Process* node : cluster->get_nodes()) {
      if (std::ranges::count(stopped_nodes, node) == 0) node->restart();
    }
  }

  void count_forced_steps() {
    cluster->get_world().get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name == "recovery_forced" || event.name == "coordinators_forced")
        ++forced_step_count;
    });
  }

  int forced_step_count = 0;
  bool has_recovery_started = false;
};

TEST_F(RecoverProcedure, OneCommandEndsAPowerLossThatDestroysAnyDisk) {
  for (const size_t machine_count : {3, 5}) {
    for (size_t index = 0; index < machine_count; ++index) {
      SCOPED_TRACE(fmt::format("node {} of {}", index, machine_count));
      cluster.emplace(
          1, ClusterOptions{.machines = std::vector<MachineLayout>(machine_count, {kAnyRole}),
                            .coordinator_count = machine_count});
      ASSERT_EQ(describe(cluster->wait_until_fully_replicated()), "ok");
      write_values("new");
      Process* node = cluster->get_nodes()[index];
      lose_power({node});
      if (machine_count == 3) replace_disks({node});
      run_for(10s);
      ASSERT_EQ(describe(run_command({.is_data_loss_accepted = true}).status), "ok");
      EXPECT_EQ(read_values(), make_values("new"));
      write_values("last");
    }
  }
}

// The copies of the new generation are ahead of the logs that the planning has fenced.
TEST_F(RecoverProcedure, ShowsNoPlanOfAGenerationThatARecoveryHasReplacedMeanwhile) {
  start_cluster(3);
  cluster->get_world().get_trace().add_observer([this](const TraceEvent& event) {
    has_recovery_started |= event.name == "recovery_started";
  });
  cluster->find_role(RoleKind::log).crash();
  ASSERT_TRUE(cluster->get_world().run_until([&] { return has_recovery_started; }, 10s));
  const Result<RecoveryPlan> plan = cluster->run(fetch_recovery_plan(*cluster, false));
  ASSERT_EQ(describe(plan.to_status()), "ok");
  EXPECT_EQ(plan->generation, cluster->inspect().view->get_generation().id);
  EXPECT_TRUE(plan->are_logs_current);
  EXPECT_TRUE(plan->losses.empty());
}

// The members run and have complete copies, but the logs that they need are gone.
TEST_F(RecoverProcedure, ListsATeamThatWaitsForLogsAgainAndAdvisesToGiveThoseUp) {
  start_cluster(3);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  const ProcessList members = list_members();
  for (Process* node : members) node->lose_power();
  for (Process* log : logs) {
    log->lose_power();
    run_for(kPersistenceDelay);
  }
  replace_disks(logs);
  for (Process* node : members) node->restart();
  run_for(10s);
  ASSERT_EQ(describe(run_recover()), "ok");

  const RecoverOutcome outcome = run_command({});
  ASSERT_EQ(outcome.losses.size(), 1);
  EXPECT_EQ(outcome.losses[0].waiting_copies.size(), members.size());
  EXPECT_NE(
      format_acceptance_advice({.losses = outcome.losses}, false).find("recover --without-logs"),
      std::string::npos);
}

// The third member has passed the lost logs.
TEST_F(RecoverProcedure, TwoLaggingMembersRebuildWithoutLostEarlierLogs) {
  start_cluster(3);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  const ProcessList members = list_members();
  for (Process* member : {members[0], members[1]}) member->lose_power();
  take_snapshots({logs.front()});
  for (Process* log : logs) {
    run_for(2s);
    log->lose_power();
  }
  run_for(2s);
  replace_disks(logs);
  for (Process* member : {members[0], members[1]}) member->restart();
  EXPECT_TRUE(cluster->wait_until_fully_replicated(180s).is_ok());
  EXPECT_EQ(read_values(), make_values("old"));
  expect_full_service();
}

TEST_F(RecoverProcedure, ReplacesNoCoordinatorWithoutAnAcceptanceOrAMajority) {
  start_cluster(3);
  count_forced_steps();
  ProcessList coordinators = cluster->find_roles(RoleKind::coordinator);
  lose_power({coordinators[0]});
  run_for(10s);
  EXPECT_FALSE(run_command({}).status.is_ok());
  coordinators.resize(coordinators.size() / 2 + 1);
  lose_power(coordinators);
  run_for(10s);
  EXPECT_FALSE(run_command({.is_data_loss_accepted = true}).status.is_ok());
  EXPECT_EQ(forced_step_count, 0);
}

TEST_F(RecoverProcedure, RestartedLogsNeedAnAcceptance) {
  start_cluster(3);
  count_forced_steps();
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  for (Process* log : logs) log->lose_power();
  for (Process* log : {logs[0], logs[1]}) log->restart();
  const RecoveryPlan plan = fetch_plan(false);
  const RecoverOutcome listing = run_command({});
  ASSERT_EQ(listing.losses.size(), 1);
  EXPECT_EQ(listing.losses[0].last_kept_version, plan.newest_version);
  EXPECT_EQ(forced_step_count, 0);
  EXPECT_TRUE(run_command({.accepted_plan = plan.id}).is_applied);
  EXPECT_EQ(read_values(), make_values("old"));
  const StoredRecoveryPlan stored = cluster->inspect().view->state.recovery_plan.value();
  EXPECT_EQ(stored.id, plan.id);
  EXPECT_EQ(stored.state, PlanState::applied);
}

TEST_F(RecoverProcedure, ChangedSourceVoidsAPlanBeforeItsAcceptance) {
  start_cluster(3);
  count_forced_steps();
  const ProcessList current_members = lose_logs_and_stop_current_members();
  const RecoveryPlan plan = fetch_plan(true);
  current_members[0]->restart();
  const RecoveryPlan later_plan = fetch_plan(true);
  EXPECT_FALSE(run_command({.may_omit_log_groups = true, .accepted_plan = plan.id}).status.is_ok());
  EXPECT_FALSE(cluster->run(accept_plan(*cluster, plan, later_plan.losses, true)).is_ok());
  EXPECT_EQ(forced_step_count, 0);
  EXPECT_TRUE(
      run_command({.may_omit_log_groups = true, .accepted_plan = later_plan.id}).is_applied);
  EXPECT_EQ(read_values(), make_values("new"));
}

TEST_F(RecoverProcedure, ListingTheLossOfATeamForcesNoRecovery) {
  start_cluster(6);
  count_forced_steps();
  replace_disks(list_members());
  run_for(10s);
  const RecoverOutcome listing = run_command({.is_data_loss_accepted = true});
  EXPECT_FALSE(listing.status.is_ok());
  ASSERT_EQ(listing.losses.size(), 1);
  EXPECT_EQ(forced_step_count, 0);
  EXPECT_TRUE(
      run_command({.is_data_loss_accepted = true, .accepted_losses = {listing.losses[0].id}})
          .is_applied);
  EXPECT_EQ(read_values(), make_values("old", listing.losses, "absent"));
}

TEST_F(RecoverProcedure, FailedSourceVoidsAnAcceptedPlanUntilItReturns) {
  start_cluster(3);
  write_values("new");
  run_for(1s);
  const ProcessList members = list_members();
  replace_disks(cluster->find_roles(RoleKind::log));
  const RecoveryPlan plan = fetch_plan(true);
  cluster->get_world().get_trace().add_observer(
      [members, is_paused = false](const TraceEvent& event) mutable {
        if (event.name != "recovery_completed" || std::exchange(is_paused, true)) return;
        for (Process* node : members) node->pause();
      });
  const RecoverOutcome outcome =
      run_command({.may_omit_log_groups = true, .accepted_plan = plan.id});
  ASSERT_FALSE(outcome.status.is_ok());
  EXPECT_NE(outcome.status.get_error().message.find("is void"), std::string::npos);
  run_for(120s);
  for (Process* node : members) node->resume();
  run_for(10s);
  cluster->reopen_database();
  EXPECT_EQ(read_values(), make_values("new"));
}

TEST_F(RecoverProcedure, RestartOfANewerCopyDoesNotReviveThePlanThatItHasVoided) {
  start_cluster(6);
  const ProcessList members = list_members();
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  ProcessList old_nodes = cluster->find_roles(RoleKind::storage);
  std::erase(old_nodes, members[0]);
  old_nodes.insert(old_nodes.end(), {logs[0], logs[1]});
  take_snapshots(old_nodes);
  write_values("new");
  run_for(kPersistenceDelay);
  lose_power({members[0], logs[2]});
  replace_disks(old_nodes);
  const RecoveryPlan plan = fetch_plan(false);
  World& world = cluster->get_world();
  const auto is_applied = std::make_shared<bool>(false);
  world.get_trace().add_observer([&world, members, is_applied](const TraceEvent& event) {
    *is_applied |= event.name == "salvage_planned";
    if (event.name == "recovery_completed" && !members[0]->is_running())
      world.call_after(1ms, [members] { members[0]->restart(); });
  });
  ASSERT_EQ(describe(cluster->run(accept_plan(*cluster, plan, plan.losses, false))), "ok");
  run_for(10s);
  ASSERT_FALSE(*is_applied);
  members[0]->lose_power();
  run_for(10s);
  members[0]->restart();
  run_for(60s);
  EXPECT_FALSE(*is_applied);
}

// The logs take about 50 s to read.
TEST_F(RecoverProcedure, WaitsForTheVerificationOfLongLogs) {
  ClusterOptions options = make_cluster_options(3);
  options.roles.log->segment_bytes = options.roles.log->initial_segment_bytes = 32 * kKibibyte;
  options.roles.log->max_batch_bytes = 8 * kKibibyte;
  cluster.emplace(1, options);
  ASSERT_EQ(describe(cluster->wait_until_fully_replicated()), "ok");
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  Process& member = cluster->find_role(RoleKind::storage);
  member.crash();
  for (int index = 0; index < 500; ++index)
    ASSERT_EQ(describe(cluster->set_value("filler", Bytes(30'000, 'x'))), "ok");
  ASSERT_EQ(describe(cluster->set_value("key", "value")), "ok");
  run_for(60s);
  for (Process* log : logs) log->get_device().log_read_bytes_per_second = 300'000;
  lose_power({logs[0], &member});
  run_for(10s);
  ASSERT_EQ(describe(run_command({.is_data_loss_accepted = true}).status), "ok");
  EXPECT_EQ(*cluster->get_value("key"), "value");
}

TEST_F(RecoverProcedure, PlanIdOutlastsTheController) {
  start_cluster(6);
  replace_disks(list_members());
  const RecoveryPlan plan = fetch_plan(false);
  cluster->find_role(RoleKind::controller).restart();
  run_for(10s);
  EXPECT_EQ(describe(run_command({.accepted_plan = plan.id}).status), "ok");
  EXPECT_EQ(read_values(), make_values("old", plan.losses, "absent"));
  EXPECT_NE(read_values(), make_values("old"));
}

// The commits are only in the memory of the storage nodes when the plan is accepted.
TEST_F(RecoverProcedure, PowerLossAfterTheLogsAreGivenUpLosesNoCommitOfThePlan) {
  start_cluster(3);
  write_values("new");
  run_for(1s);
  const ProcessList members = list_members();
  replace_disks(cluster->find_roles(RoleKind::log));
  const RecoveryPlan plan = fetch_plan(true);
  const auto has_recovered = std::make_shared<bool>(false);
  cluster->get_world().get_trace().add_observer([has_recovered](const TraceEvent& event) {
    *has_recovered |= event.name == "recovery_completed";
  });
  ASSERT_EQ(describe(cluster->run(accept_plan(*cluster, plan, plan.losses, true))), "ok");
  ASSERT_TRUE(cluster->get_world().run_until([&] { return *has_recovered; }, 60s));
  for (Process* node : members) node->lose_power();
  for (Process* node : members) node->restart();
  run_for(30s);
  cluster->reopen_database();
  EXPECT_EQ(read_values(), make_values("new"));
}

// No log has told the storage nodes that the last batch is committed.
TEST_F(RecoverProcedure, CrashOfTheSourcesKeepsTheirLastBatch) {
  start_cluster(3);
  const ProcessList members = list_members();
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  ASSERT_EQ(describe(cluster->set_value("key", "last batch")), "ok");
  replace_disks(logs);
  const RecoveryPlan plan = fetch_plan(true);
  const auto has_recovered = std::make_shared<bool>(false);
  cluster->get_world().get_trace().add_observer([has_recovered](const TraceEvent& event) {
    *has_recovered |= event.name == "recovery_completed";
  });
  ASSERT_EQ(describe(cluster->run(accept_plan(*cluster, plan, plan.losses, true))), "ok");
  ASSERT_TRUE(cluster->get_world().run_until([&] { return *has_recovered; }, 60s));
  for (Process* node : members) node->lose_power();
  for (Process* node : members) node->restart();
  run_for(30s);
  cluster->reopen_database();
  EXPECT_EQ(read_values().at("default"), "last batch");
}

// Only the logs hold the first ranges of the restarted team, and their rows.
TEST_F(RecoverProcedure, OldLogsSupplyATeamThatHasNeverPersistedItsRanges) {
  start_cluster(6, 1, 0s);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  const ProcessList members = list_members();
  take_snapshots(logs);
  write_values("new");
  run_for(500ms);
  for (Process* node : members) node->lose_power();
  replace_disks(logs);
  // The members do not read the logs before the listing.
  cluster->get_world().get_network().partition(members, logs);
  for (Process* node : members) node->restart();
  const RecoveryPlan plan = fetch_plan(false);
  cluster->get_world().get_network().heal();
  ASSERT_FALSE(plan.losses.at(0).parts.empty());
  for (const LostRows& rows : plan.losses[0].parts) EXPECT_TRUE(rows.best_copy.has_value());
  ASSERT_EQ(describe(run_command({.accepted_plan = plan.id}).status), "ok");
  EXPECT_EQ(read_values(), make_values("new", plan.losses, "old"));
}

TEST_F(RecoverProcedure, DamagedLogsSupplyTheirReadableCommitsAndTheTenantNames) {
  start_cluster(3);
  write_values("new");
  run_for(500ms);
  const Bytes damaged_value = Random(1).draw_bytes(1000);
  ASSERT_EQ(describe(cluster->set_value("damaged", damaged_value)), "ok");
  run_for(500ms);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  lose_power(logs);
  for (Process* log : logs) {
    SimulatedFileSystem file_system(log->get_device());
    for (const std::string& path : log->get_device().image.list_files()) {
      if (!path.starts_with("logs/")) continue;
      const auto file = *file_system.open_file(path, OpenMode::existing);
      const size_t offset = file->read(0, 64 * kMebibyte)->find(damaged_value.substr(500, 16));
      if (offset != Bytes::npos) ASSERT_TRUE(file->write(offset, "damaged!").is_ok());
    }
    log->restart();
  }
  run_for(10s);
  ASSERT_FALSE(run_command({.is_data_loss_accepted = true}).status.is_ok());
  const RecoveryPlan plan = fetch_plan(true);
  ASSERT_NE(plan.find_unaccepted_loss({}), nullptr);
  ASSERT_EQ(describe(run_command({.may_omit_log_groups = true, .accepted_plan = plan.id}).status),
            "ok");
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_F(RecoverProcedure, TenantThatOldLogsLackKeepsItsName) {
  start_cluster(3);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  take_snapshots(logs);
  ASSERT_EQ(describe(cluster->run(get_database().create_tenant(names.emplace_back("late")))), "ok");
  write_values("new");
  run_for(1s);
  replace_disks(logs);
  run_for(10s);
  ASSERT_EQ(describe(run_command({.is_data_loss_accepted = true}).status), "ok");
  EXPECT_EQ(read_values(), make_values("new"));
}

// Release 0.3.0 stored no plan. The command offers one only while the register has an accepted one.
TEST(StoredPlan, IsAcceptedWhileTheMetadataLacksItsResult) {
  const Timeline forced{1000, 100, {100}};
  ClusterState state{.generations = {{.id = 2, .start_version = 1000}},
                     .history = {{{10, 0}, forced}, 1000, forced}};
  Metadata metadata;
  update_plan_state(metadata, 999, state);
  EXPECT_EQ(state.find_accepted_plan(), nullptr);
  update_plan_state(metadata, 1000, state);
  EXPECT_NE(state.find_accepted_plan(), nullptr);
  metadata.apply({0, {Salvage{}}}, 1001);
  update_plan_state(metadata, 1001, state);
  EXPECT_EQ(state.find_accepted_plan(), nullptr);
}

}  // namespace
}  // namespace cirrus::simulator
