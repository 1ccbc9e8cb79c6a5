#include "node/node_identity.h"
#include "roles/controller/controller.h"
#include "roles/distributor/distributor.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr RoleKind kGenerationRoles[] = {RoleKind::log, RoleKind::sequencer, RoleKind::commit_proxy,
                                         RoleKind::resolver};

class RecoveryScenario : public ClusterFixture {
 protected:
  static void restart_nodes(const ProcessList& nodes) {
    for (Process* node : nodes) node->restart();
  }

  static void cut_power(const ProcessList& nodes) {
    for (Process* node : nodes) node->lose_power();
  }
};

TEST_F(RecoveryScenario, CommitsResumeSoonAfterTheCrashOfEachRole) {
  for (const RoleKind role : kGenerationRoles) {
    SCOPED_TRACE(get_role_name(role));
    start_cluster();
    find_worker(role).crash();
    EXPECT_LT(run_transactions(3s), 250ms);
    EXPECT_EQ(recovery_count, 1);
    check_acknowledged_commits();
  }
}

TEST_F(RecoveryScenario, CommitsResumeSoonAfterThePauseOfEachRole) {
  for (const RoleKind role : kGenerationRoles) {
    SCOPED_TRACE(get_role_name(role));
    start_cluster();
    Process& node = find_worker(role);
    node.pause();
    EXPECT_LT(run_transactions(3s), 1500ms);
    node.resume();
    EXPECT_LT(run_transactions(3s), 250ms);
    EXPECT_EQ(recovery_count, 1);
    check_acknowledged_commits();
  }
}

TEST_F(RecoveryScenario, LossOfAReplaceableRoleCausesNoRecovery) {
  for (const RoleKind role :
       {RoleKind::read_version_proxy, RoleKind::distributor, RoleKind::rate_limiter}) {
    SCOPED_TRACE(get_role_name(role));
    start_cluster({.machines = std::vector<MachineLayout>(
                       6, {kStatelessOnly, kStatelessOnly, kLogOnly, kStorageOnly})});
    Process& node = find_worker(role);
    node.crash();
    EXPECT_LT(run_transactions(3s), 250ms);
    EXPECT_NE(&cluster->find_role(role), &node);
    EXPECT_EQ(recovery_count, 0);
  }
}

// No node is free, so the roles of the lost machine must share other nodes.
TEST_F(RecoveryScenario, ReturningMachineCausesNoSecondRecovery) {
  for (const RoleKind role : {RoleKind::log, RoleKind::controller}) {
    SCOPED_TRACE(get_role_name(role));
    start_cluster({.configuration = {.commit_proxy_count = 3, .log_group_count = 2}});
    const ProcessList nodes = cluster->get_machine(cluster->find_role(role)).nodes;
    cut_power(nodes);
    EXPECT_LT(run_transactions(5s), 5s);
    restart_nodes(nodes);
    EXPECT_LT(run_transactions(70s), 250ms);
    EXPECT_EQ(recovery_count, 1);
  }
}

// The penalties overlap, differ and expire one after another.
TEST_F(RecoveryScenario, SeriesOfMachineFaultsCausesOneRecoveryEach) {
  start_cluster({.configuration = {.commit_proxy_count = 2, .log_group_count = 2}});
  constexpr size_t kFaultCount = 12;
  for (size_t index = 0; index < kFaultCount; ++index) {
    const ProcessList logs = cluster->find_roles(RoleKind::log);
    const ProcessList nodes = cluster->get_machine(*logs[index % logs.size()]).nodes;
    cut_power(nodes);
    EXPECT_LT(run_transactions(4s), 5s);
    restart_nodes(nodes);
    get_world().run_for(7s);
  }
  get_world().run_for(300s);
  EXPECT_EQ(recovery_count, kFaultCount);
}

TEST_F(RecoveryScenario, ShortPauseOfTheControllerCausesNoRecovery) {
  ClusterOptions options;
  options.roles.controller->node_silence_timeout = 400ms;
  start_cluster(options);
  Process& controller = cluster->find_role(RoleKind::controller);
  controller.pause();
  get_world().run_for(450ms);
  controller.resume();
  run_transactions(3s);
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(RecoveryScenario, SurvivesAFailureInEachPhase) {
  const std::pair<const char*, const char*> phases[] = {{"recovery_started", ""},
                                                        {"recovery_progress", "phase fence"},
                                                        {"recovery_progress", "phase recruit"},
                                                        {"recovery_progress", "phase publish"},
                                                        {"recovery_completed", ""}};
  enum class FaultTarget : uint8_t { controller, old_log, spare_logs, all_nodes };
  uint64_t seed = 0;
  for (const auto& [event, prefix] : phases) {
    for (const FaultTarget target : {FaultTarget::controller, FaultTarget::old_log,
                                     FaultTarget::spare_logs, FaultTarget::all_nodes}) {
      SCOPED_TRACE(fmt::format("{} {}, target {}", event, prefix, static_cast<int>(target)));
      start_cluster({}, ++seed);
      const ProcessList logs = cluster->find_roles(RoleKind::log);
      ProcessList targets{
          target == FaultTarget::controller ? &cluster->find_role(RoleKind::controller) : logs[1]};
      if (target == FaultTarget::all_nodes) targets = cluster->get_nodes();
      if (target == FaultTarget::spare_logs) {
        targets = get_other_nodes(logs);
        std::erase_if(targets,
                      [](const Process* node) { return !node->get_name().ends_with("n1"); });
      }
      bool has_struck = false;
      call_on_event(event, prefix, [&](Process& /*controller*/) {
        has_struck = true;
        cut_power(targets);
        get_world().call_after(2s, [targets] { restart_nodes(targets); });
      });
      logs[0]->crash();
      EXPECT_LT(run_transactions(5s), 6s);
      EXPECT_TRUE(has_struck);
      check_acknowledged_commits();
    }
  }
}

// The recovery begins shortly before the silence of the first log counts as a failure.
TEST_F(RecoveryScenario, LinkCheckEndsOnceARecruitCountsAsFailed) {
  ClusterOptions options{.machines = std::vector<MachineLayout>(5, {kAnyRole})};
  options.roles.controller->min_failure_timeout = options.roles.controller->max_failure_timeout;
  start_cluster(options);
  Process& controller = cluster->find_role(RoleKind::controller);
  ProcessList logs = cluster->find_roles(RoleKind::log);
  std::erase(logs, &controller);
  logs[0]->lose_power();
  get_world().run_for(700ms);
  logs[1]->crash();
  EXPECT_TRUE(get_world().run_until([&] { return recovery_count > 0; }, 600ms));
  run_transactions(1s);
  EXPECT_EQ(fetch_status().controller->recovery.attempt_count, 2);
  check_acknowledged_commits();
}

// A client can then learn at once that a commit with an unknown outcome will never apply.
TEST_F(RecoveryScenario, EveryEarlierCommitHasExpiredAfterARecovery) {
  start_cluster();
  const ClusterStatus before = fetch_status();
  find_worker(RoleKind::commit_proxy).crash();
  run_transactions(100ms);
  const VersionLimits& limits = before.view->state.limits;
  EXPECT_GT(fetch_status().view->get_generation().start_version,
            before.controller->committed_version + limits.max_versions_in_flight +
                limits.max_commit_expiry);
}

// The coordinators accept the new generation, but the controller never learns of that.
TEST_F(RecoveryScenario, PublicationThatTimedOutMayStillWin) {
  start_cluster();
  Process& controller = cluster->find_role(RoleKind::controller);
  const GenerationId old_generation = fetch_status().get_generation();
  call_on_event("recovery_progress", "phase publish", [&](Process& /*controller*/) {
    get_network().partition_one_way(get_other_nodes({&controller}), {&controller});
  });
  find_worker(RoleKind::log).crash();
  ASSERT_TRUE(get_world().run_until([&] { return recovery_count > 0; }, 5s));
  get_network().heal();
  get_world().run_for(20ms);
  const ClusterView view = *cluster->inspect().view;
  EXPECT_EQ(view.state.generations.size(), 3);
  EXPECT_EQ(view.state.generations.front().id, old_generation);
  run_transactions(1s);
  check_acknowledged_commits();
}

// The same controller makes the next attempt, and finds its own generation in the register.
TEST_F(RecoveryScenario, NextAttemptKeepsTheLogsOfAPublicationThatTimedOut) {
  start_cluster();
  const ProcessList coordinators = cluster->find_roles(RoleKind::coordinator);
  call_on_event("recovery_progress", "phase publish", [&](Process& /*controller*/) {
    for (Process* node : coordinators) node->stall_disk(2200ms);
  });
  Process& storage = cluster->find_role(RoleKind::storage);
  storage.pause();
  find_worker(RoleKind::commit_proxy).crash();
  ASSERT_TRUE(get_world().run_until([&] { return recovery_count > 0; }, 5s));
  get_world().run_for(1s);
  const ClusterStatus status = fetch_status();
  ASSERT_EQ(status.controller->recovery.attempt_count, 2);
  ASSERT_EQ(status.view->state.generations.size(), 3);
  for (const RoleInstance& log : status.view->state.generations[1].log_groups[0].replicas) {
    const std::vector<RoleHealth>& roles = status.find_node(log.node.id)->report.roles;
    EXPECT_EQ(std::ranges::count(roles, log.service, &RoleHealth::service), 1);
  }
  storage.resume();
  check_acknowledged_commits();
}

TEST_F(RecoveryScenario, FailedAttemptsLeaveFewLogsBehind) {
  start_cluster(
      {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
       .coordinator_count = 3});
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  const NodeId healthy_log = get_node_id(*logs[1]);
  logs[0]->stall_disk(40s);
  get_world().run_for(19s);
  const ClusterStatus status = fetch_status();
  EXPECT_GE(status.controller->recovery.attempt_count, 5);
  EXPECT_LE(std::ranges::count(status.find_node(healthy_log)->report.roles, RoleKind::log,
                               &RoleHealth::kind),
            3);
  run_transactions(1s);
  check_acknowledged_commits();
}

TEST_F(RecoveryScenario, GenerationIsRetiredInTheRegisterFirst) {
  start_cluster();
  const ProcessList coordinators = cluster->find_roles(RoleKind::coordinator);
  call_on_event("recovery_completed", "", [&](Process& /*controller*/) {
    for (Process* node : coordinators) node->stall_disk(25s);
  });
  find_worker(RoleKind::log).crash();
  get_world().run_for(20s);
  EXPECT_EQ(cluster->inspect().view->state.generations.size(), 2);
  get_world().run_for(10s);
  EXPECT_TRUE(cluster->wait_until_fully_replicated().is_ok());
  check_acknowledged_commits();
}

TEST_F(RecoveryScenario, OneOldLogDiskLosesNothing) {
  for (size_t index = 0; index < 3; ++index) {
    start_cluster();
    const ProcessList logs = cluster->find_roles(RoleKind::log);
    run_transactions(100ms);
    const DiskImage old_disk = logs[index]->snapshot_disk();
    ASSERT_TRUE(cluster->set_value("last", "value").is_ok());
    cut_power(cluster->get_nodes());
    logs[index]->restore_disk(old_disk);
    restart_nodes(cluster->get_nodes());
    const Result<std::optional<Bytes>> value = cluster->get_value("last");
    ASSERT_TRUE(value.is_ok());
    EXPECT_EQ(*value, "value");
    check_acknowledged_commits();
  }
}

TEST_F(RecoveryScenario, EmptyOrDamagedLogDiskLosesNothing) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    start_cluster({}, seed);
    Process& log = cluster->find_role(RoleKind::log);
    run_transactions(500ms);
    cut_power(cluster->get_nodes());
    if (seed == 1) {
      log.wipe_disk();
    } else {
      ASSERT_TRUE(log.corrupt_disk("log"));
    }
    restart_nodes(cluster->get_nodes());
    if (seed == 1) {
      get_world().run_for(10s);
      ASSERT_EQ(recovery_count, 0);
      ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
    }
    EXPECT_LT(run_transactions(1s), 5s);
    check_acknowledged_commits();
    EXPECT_TRUE(cluster->wait_until_fully_replicated().is_ok());
  }
}

TEST_F(RecoveryScenario, OneRestartedLogNeedsTheOperator) {
  start_cluster();
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  const GenerationId generation = fetch_status().get_generation();
  cut_power(logs);
  logs[2]->restart();
  get_world().run_for(10s);
  EXPECT_FALSE(fetch_status().is_available);
  EXPECT_TRUE(has_problem(logs[0]->get_address().to_string() + " does not answer"));

  EXPECT_FALSE(call_controller(AcceptRecoveryPlanRequest{generation + 1}).is_ok());
  EXPECT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  EXPECT_LT(run_transactions(1s), 3s);
  check_acknowledged_commits();
}

// The old disk is further behind than the jump of a recovery. Storage has every commit.
TEST_F(RecoveryScenario, OperatorProceedsWithALogThatIsOlderThanStorage) {
  for (const uint32_t group_count : {1, 2}) {
    for (const bool should_restart_all : {false, true}) {
      SCOPED_TRACE(
          fmt::format("{} groups, should_restart_all {}", group_count, should_restart_all));
      start_cluster({.configuration = {.log_group_count = group_count}});
      const ProcessList all_logs = cluster->find_roles(RoleKind::log);
      const ProcessList logs(all_logs.end() - 3, all_logs.end());
      const DiskImage old_disk = logs[2]->snapshot_disk();
      run_transactions(15s);
      get_world().run_for(40s);
      cut_power(should_restart_all ? cluster->get_nodes() : logs);
      for (Process* log : logs) log->wipe_disk();
      logs[2]->restore_disk(old_disk);
      restart_nodes(should_restart_all ? cluster->get_nodes() : logs);
      get_world().run_for(10s);
      ASSERT_FALSE(fetch_status().is_available);
      ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
      get_world().run_for(2s);
      // After a restart, each team is at the version of its own last flush.
      EXPECT_EQ(accept_reported_losses(*cluster).empty(), !should_restart_all);
      EXPECT_LT(run_transactions(1s), 3s);
      EXPECT_TRUE(cluster->wait_until_fully_replicated().is_ok());
      check_acknowledged_commits();
    }
  }
}

TEST_F(RecoveryScenario, StatusNamesTheZonesThatARecoveryLacks) {
  start_cluster(
      {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
       .coordinator_count = 3});
  find_worker(RoleKind::log).crash();
  get_world().run_for(10s);
  EXPECT_TRUE(has_problem("waiting for live nodes that accept logs in 3 zones (found in 2)"));
  cluster->add_machine({kLogOnly});
  EXPECT_LT(run_transactions(1s), 1s);
}

TEST_F(RecoveryScenario, StopsIfTheRegisterHasLostAGeneration) {
  start_cluster();
  const ProcessList coordinators = cluster->find_roles(RoleKind::coordinator);
  std::vector<DiskImage> old_disks;
  for (const Process* node : coordinators) old_disks.push_back(node->snapshot_disk());
  find_worker(RoleKind::log).restart();
  run_transactions(500ms);

  cut_power(cluster->get_nodes());
  for (size_t index = 0; index < coordinators.size(); ++index) {
    coordinators[index]->restore_disk(old_disks[index]);
  }
  restart_nodes(cluster->get_nodes());
  get_world().run_for(10s);
  EXPECT_EQ(recovery_count, 1);
  EXPECT_TRUE(has_problem("but the register ends at generation"));
}

TEST_F(RecoveryScenario, FindsLogsAtNewAddresses) {
  start_cluster();
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  cut_power(logs);
  for (const Process* log : logs) {
    Process& moved = *cluster->add_machine({kLogOnly}).nodes[0];
    moved.crash();
    moved.restore_disk(log->snapshot_disk());
    SimulatedFileSystem file_system(moved.get_device());
    ASSERT_TRUE(node::move_identity(file_system, moved.get_address()).is_ok());
    moved.restart();
  }
  EXPECT_LT(run_transactions(1s), 5s);
  check_acknowledged_commits();
  EXPECT_TRUE(cluster->wait_until_fully_replicated().is_ok());
}

TEST_F(RecoveryScenario, TwoReturningMembersCatchUpAfterTheThirdIsLost) {
  ClusterOptions options;
  options.roles.distributor->reboot_trim_hold_timeout = 2s;
  options.roles.distributor->failure_timeout = 1000s;
  start_cluster(options);
  const ClusterStatus status = fetch_status();
  // Each team is treated alike, since any of them may own the keys.
  ProcessList returning_nodes;
  ProcessList lost_nodes;
  for (const TeamStatus& entry : status.controller->teams) {
    for (Process* node : cluster->find_roles(RoleKind::storage)) {
      const NodeId id = get_node_id(*node);
      if (entry.team.find_member(id) == nullptr) continue;
      (id == entry.team.members[0].node.id ? lost_nodes : returning_nodes).push_back(node);
    }
  }
  ASSERT_EQ(returning_nodes.size(), 4);
  for (Process* node : returning_nodes) node->crash();
  run_transactions(10s);
  // A recovery makes the versions that the crashed members need belong to an old generation.
  find_worker(RoleKind::log).restart();
  run_transactions(40s);
  for (Process* node : lost_nodes) node->crash();
  for (Process* node : returning_nodes) node->restart();
  check_acknowledged_commits();
}

TEST_F(RecoveryScenario, TwoOldLogsDoNotOutvoteWhatStorageKnowsToBeCommitted) {
  start_cluster(ClusterOptions());
  run_transactions(1s);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  const DiskImage first_disk = logs[0]->snapshot_disk();
  const DiskImage second_disk = logs[1]->snapshot_disk();
  run_transactions(1s);
  logs[2]->pause();
  for (Process* log : {logs[0], logs[1]}) log->lose_power();
  logs[0]->restore_disk(first_disk);
  logs[1]->restore_disk(second_disk);
  for (Process* log : {logs[0], logs[1]}) log->restart();
  EXPECT_TRUE(cluster->set_value("blocked", "value", 10s).has_error(ErrorCode::timed_out));
  logs[2]->resume();
  check_acknowledged_commits();
}

// The storage node dies with the controller, so the next controller never hears from it.
TEST_F(RecoveryScenario, RepeatedRecoveriesDoNotPostponeARepair) {
  start_cluster();
  cluster->add_machine({kStorageOnly});
  Process& storage = cluster->find_role(RoleKind::storage);
  const NodeId storage_id = get_node_id(storage);
  storage.crash();
  cluster->find_role(RoleKind::controller).restart();
  for (int count = 0; count < 4; ++count) {
    run_transactions(10s);
    find_worker(RoleKind::log).restart();
  }
  const ClusterStatus status = fetch_status();
  ASSERT_FALSE(status.controller->teams.empty());
  for (const TeamStatus& entry : status.controller->teams) {
    EXPECT_EQ(entry.team.find_member(storage_id), nullptr);
  }
}

TEST_F(RecoveryScenario, HundredthRecoveryWithAStorageNodeDownIsAsFastAsTheFirst) {
  ClusterOptions options;
  options.roles.distributor->trim_hold_timeout = 1000s;
  options.roles.distributor->failure_timeout = 1000s;
  start_cluster(options);
  Process& storage = cluster->find_role(RoleKind::storage);
  storage.crash();
  std::vector<Duration> durations;
  while (durations.size() < 100) {
    find_worker(RoleKind::log).restart();
    run_transactions(300ms);
    durations.push_back(fetch_status().controller->recovery.duration);
  }
  EXPECT_GT(fetch_status().view->state.generations.size(), 100);
  const auto get_median = [](std::vector<Duration> samples) {
    std::ranges::sort(samples);
    return samples[samples.size() / 2];
  };
  const Duration first = get_median({durations.begin(), durations.begin() + 9});
  const Duration last = get_median({durations.end() - 9, durations.end()});
  RecordProperty("first_recovery_microseconds", static_cast<int>(first / 1us));
  RecordProperty("last_recovery_microseconds", static_cast<int>(last / 1us));
  EXPECT_LT(last, first * 5 / 4);

  storage.restart();
  EXPECT_TRUE(cluster->wait_until_fully_replicated().is_ok());
  check_acknowledged_commits();
}

}  // namespace
}  // namespace cirrus::simulator
