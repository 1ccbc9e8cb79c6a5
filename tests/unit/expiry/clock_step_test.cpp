// Steps of all coordinators' clocks expire no key early, and the cluster's time recovers from them.

#include <ranges>

#include "cluster/status/cluster_status.h"
#include "restore/backup_client.h"
#include "roles/controller/clock_reconciler.h"
#include "unit/controller/restore_plan.h"
#include "unit/expiry/expiry_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kStep = 48h;
constexpr Duration kAcceptanceDelay = controller::ClockReconciler::kLastingComparisonCount * 1100ms;

class ClockStep : public ExpiryFixture {
 protected:
  ClockStep() {
    set_expiring("distant", 24h);
    distant_deadline = world_.get_time() + 24h;
    world_.run_for(2s);
  }

  void set_wall_clock_errors(Duration error) {
    for (Process* node : cluster_.get_nodes()) node->set_wall_clock_error(error);
  }

  bool has_problem(std::string_view text) {
    const ClusterStatus status =
        cluster_.run(fetch_cluster_status(cluster_.get_transport(), cluster_.get_cluster_file()));
    return std::ranges::any_of(status.problems, [text](const std::string& problem) {
      return problem.find(text) != std::string::npos;
    });
  }

  void expect_punctual_expiry() {
    set_expiring("session", 3s);
    world_.run_for(2900ms);
    EXPECT_TRUE(has_key("session"));
    world_.run_for(2100ms);
    EXPECT_FALSE(has_key("session"));
  }

  void expect_unchanged_deadline() {
    const Duration time_to_live = get_time_to_live("distant").value_or(0s);
    EXPECT_NEAR(to_seconds(time_to_live), to_seconds(distant_deadline - world_.get_time()), 0.5);
  }

  Duration distant_deadline{};
};

TEST_F(ClockStep, ABriefForwardStepChangesNoDeadline) {
  set_wall_clock_errors(kStep);
  world_.run_for(3s);
  EXPECT_TRUE(has_problem("+172800.0 s from the elapsed time"));
  expect_punctual_expiry();
  set_expiring("during", 4s);
  set_wall_clock_errors(0s);
  world_.run_for(6s);
  EXPECT_FALSE(has_key("during"));
  EXPECT_FALSE(has_problem("elapsed time"));
  expect_unchanged_deadline();
}

TEST_F(ClockStep, AKeyThatIsSetDuringABackwardStepKeepsItsTimeToLive) {
  set_wall_clock_errors(-kStep);
  world_.run_for(3s);
  set_expiring("during", 10s);
  set_wall_clock_errors(0s);
  world_.run_for(9900ms);
  EXPECT_TRUE(has_key("during"));
  world_.run_for(2100ms);
  EXPECT_FALSE(has_key("during"));
  expect_unchanged_deadline();
}

TEST_F(ClockStep, TheElapsedTimeOutlastsElectionsRestartsAndReboots) {
  set_wall_clock_errors(kStep);
  cluster_.find_role(RoleKind::controller).restart();
  world_.run_for(5s);
  for (Process* node : cluster_.get_nodes()) node->restart();
  world_.run_for(5s);
  for (Process* node : cluster_.find_roles(RoleKind::coordinator)) {
    node->lose_power();
    node->set_wall_clock_error(kStep);
    node->restart();
    world_.run_for(5s);
  }
  expect_punctual_expiry();
  expect_unchanged_deadline();
}

TEST_F(ClockStep, TheElapsedTimeOutlastsAReplacementOfAllCoordinators) {
  for (int count = 0; count < 5; ++count) cluster_.add_machine({kStatelessOnly});
  world_.run_for(5s);
  const ClusterView view = *cluster_.inspect().view;
  ConfigureRequest request{.configuration_version = view.state.configuration.version};
  for (const NodeInfo& node : view.state.coordinators) request.nodes_to_drain.push_back(node.id);
  set_wall_clock_errors(kStep);
  auto call = cluster_.get_transport().call({view.controller, kControllerService}, request);
  ASSERT_EQ(run_to_outcome(make_task<Result<ClusterConfiguration>>(std::move(call))), "ok");
  world_.run_for(10s);
  const ClusterState state = cluster_.inspect().view->state;
  for (const NodeId node : request.nodes_to_drain)
    ASSERT_FALSE(contains_node(state.coordinators, node));
  EXPECT_EQ(state.clock.anchors.size(), state.coordinators.size());
  expect_unchanged_deadline();
}

TEST_F(ClockStep, RebootedCoordinatorsWaitForOneThatKnowsTheElapsedTime) {
  const ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
  coordinators.back()->pause();
  set_wall_clock_errors(kStep);
  for (Process* node : coordinators | std::views::take(coordinators.size() - 1)) {
    node->advance_boot_count();
  }
  world_.run_for(10s);
  EXPECT_TRUE(has_key("distant"));
  coordinators.back()->resume();
  world_.run_for(5s);
  expect_punctual_expiry();
  expect_unchanged_deadline();
}

TEST_F(ClockStep, RebootedCoordinatorsDoNotWaitForALostOneForGood) {
  const ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
  coordinators.back()->lose_power();
  for (Process* node : coordinators) node->advance_boot_count();
  world_.run_for(kAcceptanceDelay);
  expect_punctual_expiry();
  expect_unchanged_deadline();
}

TEST_F(ClockStep, ALastingForwardStepIsAcceptedAndALaterOutageCounts) {
  set_wall_clock_errors(kStep);
  world_.run_for(kAcceptanceDelay);
  EXPECT_FALSE(has_problem("elapsed time"));
  expect_punctual_expiry();
  expect_unchanged_deadline();

  set_expiring("due", 1min);
  for (Process* node : cluster_.get_nodes()) node->lose_power();
  world_.run_for(2min);
  set_wall_clock_errors(kStep);
  for (Process* node : cluster_.get_nodes()) node->restart();
  expect_punctual_expiry();
  EXPECT_FALSE(has_key("due"));
  expect_unchanged_deadline();
}

TEST_F(ClockStep, TheReturnFromAnAcceptedStepChangesNoDeadline) {
  for (const Duration error : {kStep, Duration()}) {
    set_wall_clock_errors(error);
    world_.run_for(kAcceptanceDelay);
  }
  EXPECT_FALSE(has_problem("elapsed time"));
  expect_punctual_expiry();
  expect_unchanged_deadline();
}

TEST_F(ClockStep, ALastingBackwardStepIsAccepted) {
  set_wall_clock_errors(-1h);
  world_.run_for(kAcceptanceDelay);
  EXPECT_FALSE(has_problem("elapsed time"));
  expect_punctual_expiry();
  EXPECT_TRUE(has_key("distant"));
}

TEST_F(ClockStep, AMemberThatMissesTheAcceptanceOfABackwardStepExpiresNothing) {
  set_wall_clock_errors(-kStep);
  world_.run_for(55s);
  const ClusterView view = *cluster_.inspect().view;
  // The members follow their stream, but receive no view.
  const ProcessList members = cluster_.find_roles(RoleKind::storage);
  for (Process* member : members) {
    network_.delay_traffic(cluster_.get_process(view.controller), *member, 400ms);
  }
  const auto is_accepted = [&] {
    return cluster_.inspect().view.value_or(view).state.clock.setback_count == 1;
  };
  while (!is_accepted()) world_.run_for(10ms);
  EXPECT_GT(cluster_.inspect().view->get_generation().id, view.get_generation().id);
  set_wall_clock_errors(0s);
  for (int count = 0; count < 30; ++count) {
    set_expiring(fmt::format("row/{}", count), 24h);
    world_.run_for(100ms);
  }
  world_.run_for(5s);
  EXPECT_EQ(count_rows(), 30);
}

TEST_F(ClockStep, ARebootToTheEpochAfterAnAcceptedStepMakesNoTimeNegative) {
  set_wall_clock_errors(kStep);
  world_.run_for(kAcceptanceDelay);
  for (Process* node : cluster_.get_nodes()) node->lose_power();
  set_wall_clock_errors(1min - cluster_.get_database().get_runtime().read_wall_clock());
  for (Process* node : cluster_.get_nodes()) node->restart();
  world_.run_for(20s);
  ASSERT_TRUE(cluster_.set_value("plain", "value").is_ok());
  set_wall_clock_errors(kStep);
  world_.run_for(kAcceptanceDelay);
  expect_punctual_expiry();
  expect_unchanged_deadline();
}

TEST_F(ClockStep, AStepDuringARecoveryAfterARebootOfAllMachinesExpiresNothing) {
  const ProcessList members = cluster_.find_roles(RoleKind::storage);
  for (Process* node : cluster_.get_nodes()) node->lose_power();
  for (Process* node : cluster_.get_nodes()) {
    if (std::ranges::count(members, node) == 0) node->restart();
  }
  world_.run_for(10s);
  set_wall_clock_errors(kStep);
  world_.run_for(4s);
  for (Process* member : members) member->restart();
  world_.run_for(8s);
  expect_punctual_expiry();
  expect_unchanged_deadline();
}

TEST_F(ClockStep, APauseThatAllClocksOfAProxyOmitShortensNoLaterTimeToLive) {
  constexpr Duration kPause = 400ms;
  const ProcessList proxies = cluster_.find_roles(RoleKind::commit_proxy);
  for (int count = 1; count <= 4; ++count) {
    set_expiring("earlier", 1h);
    world_.run_for(100ms);
    proxies.front()->suspend_machine(kPause);
    proxies.front()->set_wall_clock_error(-count * kPause);
    expect_punctual_expiry();
  }
}

TEST_F(ClockStep, AWideComparisonAfterAPauseOfAProxyReplacesTheEarlierOne) {
  constexpr Duration kPause = 400ms;
  Process& proxy = *cluster_.find_roles(RoleKind::commit_proxy).front();
  ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
  std::ranges::stable_partition(coordinators, [&](const Process* node) { return node == &proxy; });
  set_expiring("earlier", 1h);
  world_.run_for(100ms);
  proxy.suspend_machine(kPause);
  // The first three answers include a clock that has omitted the pause.
  for (Process* node : {&proxy, coordinators[0]}) node->set_wall_clock_error(-kPause);
  for (Process* node : coordinators | std::views::drop(3)) {
    network_.delay_traffic(*node, proxy, 60ms);
  }
  const Duration start_time = world_.get_time();
  set_expiring("session", 3s);
  run_until_time(start_time + 2950ms);
  EXPECT_TRUE(has_key("session"));
}

TEST_F(ClockStep, BootClocksThatStandStillShortenNoLaterTimeToLive) {
  constexpr Duration kPause = 700ms;
  const ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
  for (int count = 0; count < 6; ++count) {
    for (Process* node : coordinators) node->pause();
    world_.run_for(kPause);
    for (Process* node : coordinators) {
      node->advance_boot_clock(-kPause);
      node->resume();
    }
    const Duration start_time = world_.get_time();
    set_expiring("session", 200ms);
    const bool is_present = has_key("session");
    world_.run_for(std::max<Duration>(start_time + 190ms - world_.get_time(), 0s));
    EXPECT_TRUE((is_present && has_key("session")) || world_.get_time() > start_time + 200ms);
    world_.run_for(1300ms);
  }
}

TEST_F(ClockStep, NoAnchorMovesWhileSilentCoordinatorsDecideTheMedian) {
  const ClusterView view = *cluster_.inspect().view;
  ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
  std::erase(coordinators, &cluster_.get_process(view.controller));
  coordinators[0]->pause();
  coordinators[1]->pause();
  for (Process* node : coordinators | std::views::take(3)) node->advance_boot_clock(-8s);
  world_.run_for(4s);
  EXPECT_TRUE(cluster_.inspect().view->state.clock == view.state.clock);
}

TEST_F(ClockStep, NoCommitAwaitsSilentCoordinatorsWhileTheWallClocksGiveTheTime) {
  const ClusterView view = *cluster_.inspect().view;
  ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
  std::erase(coordinators, &cluster_.get_process(view.controller));
  coordinators[0]->pause();
  coordinators[1]->pause();
  coordinators[2]->advance_boot_clock(-3s);
  world_.run_for(3s);
  set_expiring("first", 1h);
  const Duration start_time = world_.get_time();
  for (int count = 0; count < 10; ++count) set_expiring("session", 1h);
  EXPECT_LT(world_.get_time() - start_time, 1s);
}

TEST_F(ClockStep, AJumpOfAllBootClocksExpiresNothing) {
  for (Process* node : cluster_.get_nodes()) node->advance_boot_clock(kStep);
  world_.run_for(kAcceptanceDelay);
  expect_punctual_expiry();
  expect_unchanged_deadline();
}

TEST_F(ClockStep, NoSingleBootClockHasAnEffect) {
  for (Process* node : cluster_.find_roles(RoleKind::coordinator)) {
    for (const Duration jump : {kStep, -kStep / 2}) {
      node->advance_boot_clock(jump);
      expect_punctual_expiry();
    }
  }
  expect_unchanged_deadline();
}

using ClockOfIsolatedNodes = ClockStep;

TEST_F(ClockOfIsolatedNodes, ItComesFromAPeer) {
  const ClusterView view = *cluster_.inspect().view;
  ProcessList coordinators = cluster_.find_roles(RoleKind::coordinator);
  std::erase_if(coordinators, [&](const Process* node) {
    return node->get_address() == view.controller ||
           node->get_address() == view.transaction_roles.sequencer.node.address;
  });
  ASSERT_GE(coordinators.size(), 3);
  network_.partition(cluster_.find_roles(RoleKind::storage), coordinators);
  world_.run_for(10s);
  expect_unchanged_deadline();
}

using ExpiryAfterDiskRestore = ClockStep;

TEST_F(ExpiryAfterDiskRestore, ItIsSuspendedAndNamedUntilAnOperatorResumesIt) {
  set_expiring("due", 1min);
  world_.run_for(40s);
  const ProcessList nodes = cluster_.get_nodes();
  for (Process* node : nodes) node->lose_power();
  world_.run_for(2min);
  for (Process* node : nodes) {
    ASSERT_TRUE(cluster_.mark_restored(*node, 0xabc).is_ok());
    node->restart();
  }
  world_.run_for(15s);
  ASSERT_TRUE(accept_restore_plan(cluster_, nodes).is_ok());
  cluster_.reopen_database();
  world_.run_for(15s);
  EXPECT_TRUE(has_key("due"));
  EXPECT_TRUE(
      has_problem("tenant 'default' expires until you run `cirruskv tenant resume-expiry`"));

  ASSERT_EQ(run_to_outcome(BackupClient(cluster_.get_database()).resume_expiry("default")), "ok");
  world_.run_for(3s);
  EXPECT_FALSE(has_key("due"));
  EXPECT_TRUE(has_key("distant"));
  EXPECT_FALSE(has_problem("resume-expiry"));
}

}  // namespace
}  // namespace cirrus::simulator
