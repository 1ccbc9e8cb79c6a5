// Whole clusters on three availability zones, with the production timeouts.

#include <gtest/gtest-spi.h>

#include "cluster/placement_policy.h"
#include "cluster/status/spread_assessment.h"
#include "roles/controller/controller.h"
#include "roles/distributor/distributor.h"
#include "simulator/checks/spread_check.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kMaxCommitGap = 2s;
constexpr FaultTolerance kFullTolerance{2, 1, 1};

class AvailabilityZones : public ClusterFixture {
 protected:
  static ClusterOptions make_options(size_t machine_count, uint32_t spare_count = 0) {
    return {.machines = std::vector<MachineLayout>(machine_count, {kAnyRole}),
            .availability_zone_count = 3,
            .configuration = {.spare_storage_count = spare_count}};
  }

  void start_spread_cluster(ClusterOptions options, uint64_t seed = 1) {
    start_cluster(std::move(options), seed);
    wait_until_spread();
    get_world().get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name == "shard_move_started" ||
          (event.name == "team_changed" && event.message.find("(copying)") != std::string::npos)) {
        ++copy_event_count;
      }
    });
  }

  void wait_until_spread() {
    ASSERT_TRUE(run_transactions_until([&] { return fetch_status().is_fully_replicated; }, 300s))
        << fmt::to_string(fmt::join(fetch_status().problems, "; "));
    ASSERT_TRUE(cluster->wait_until_fully_replicated().is_ok());
    const Status status = check_spread(cluster->inspect_with_metadata());
    ASSERT_TRUE(status.is_ok()) << status.get_error().message;
  }

  ProcessList list_members(const std::string& availability_zone) {
    ProcessList nodes = cluster->get_nodes();
    std::erase_if(nodes, [&](const Process* node) {
      return cluster->get_machine(*node).availability_zone != availability_zone;
    });
    return nodes;
  }

  void cut_power(const ProcessList& nodes) {
    for (Process* node : nodes) node->lose_power();
  }

  void restart_stopped_nodes() {
    for (Process* node : cluster->get_nodes()) {
      if (!node->is_running()) node->restart();
    }
  }

  Process& find_role_outside(RoleKind role, const std::string& availability_zone) {
    ProcessList nodes = cluster->find_roles(role);
    for (Process* node : list_members(availability_zone)) std::erase(nodes, node);
    return *nodes.at(0);
  }

  // The least version that a log of the current generation still keeps, or 0 while an earlier
  // generation is retained.
  Version fetch_trimmed_version() {
    const ClusterStatus status = cluster->run(fetch_cluster_status(
        cluster->get_transport(), cluster->get_cluster_file(), {.include_metrics = true}));
    if (!status.view || status.view->state.generations.size() > 1) return 0;
    std::optional<double> version;
    for (const ObservedNode& node : status.nodes) {
      for (const RoleMetrics& role : node.metrics) {
        const auto metric = std::ranges::find(role.metrics, "trimmed_version", &Metric::name);
        if (role.kind != RoleKind::log || metric == role.metrics.end()) continue;
        version = std::min(version.value_or(metric->value), metric->value);
      }
    }
    return static_cast<Version>(version.value_or(0));
  }

  size_t copy_event_count = 0;
};

// The parameter selects the kind of fault, the availability zone, and the further machine's role.
class AvailabilityZoneLoss : public AvailabilityZones, public testing::WithParamInterface<int> {};

TEST_P(AvailabilityZoneLoss, CommitsResumeOnThreeLogsAfterAFurtherMachineFailsToo) {
  ClusterOptions options = make_options(9);
  options.machines.assign(6, {kStatelessOnly, kLogOnly, kStorageOnly});
  options.machines.resize(9, {kStorageOnly});
  start_spread_cluster(std::move(options), GetParam());
  ASSERT_EQ(fetch_status().fault_tolerance, kFullTolerance);
  ASSERT_EQ(cluster->find_roles(RoleKind::coordinator).size(), 9);

  const bool is_partition = GetParam() % 2 == 1;
  const bool is_simultaneous = GetParam() / 2 % 2 == 1;
  const std::string name = fmt::format("az{}", GetParam() / 4);
  const auto fail_nodes = [&](const ProcessList& nodes) {
    is_partition ? get_network().isolate(nodes) : cut_power(nodes);
  };
  ProcessList further_nodes = cluster->get_machine(find_role_outside(RoleKind::log, name)).nodes;
  fail_nodes(list_members(name));
  if (!is_simultaneous) {
    EXPECT_LT(run_transactions(3s), kMaxCommitGap);
    further_nodes = cluster->get_machine(cluster->find_role(RoleKind::controller)).nodes;
  }
  fail_nodes(further_nodes);
  EXPECT_LT(run_transactions(20s), kMaxCommitGap);
  std::set<std::string> log_zones;
  for (const Process* log : cluster->find_roles(RoleKind::log)) {
    log_zones.insert(cluster->get_machine(*log).zone);
  }
  EXPECT_EQ(log_zones.size(), 3);

  get_network().heal();
  restart_stopped_nodes();
  wait_until_spread();
  EXPECT_EQ(fetch_status().fault_tolerance, kFullTolerance);
  check_acknowledged_commits();
}

INSTANTIATE_TEST_SUITE_P(Faults, AvailabilityZoneLoss, testing::Range(0, 12));

// The parameter is the seed.
class AvailabilityZoneLink : public AvailabilityZones, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    start_spread_cluster(make_options(9), GetParam());
    name = cluster->get_machine(cluster->find_role(RoleKind::controller)).availability_zone;
  }

  ProcessList list_outside_processes() {
    ProcessList processes = get_world().get_processes();
    for (Process* node : list_members(name)) std::erase(processes, node);
    return processes;
  }

  // Runs the world without a client, which could block for longer than `duration`.
  void check_spread_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration && !HasFailure(); elapsed += 50ms) {
      get_world().run_for(50ms);
      const ClusterSnapshot snapshot = cluster->inspect();
      if (!snapshot.view.has_value()) continue;
      for (const LogGroup& group : snapshot.view->get_generation().log_groups) {
        EXPECT_GT(list_availability_zones(list_nodes(group.replicas)).size(), 1);
      }
    }
  }

  void check_loss_is_tolerated() {
    cut_power(list_members(name));
    EXPECT_LT(run_transactions(5s), 5s);
    check_acknowledged_commits();
  }

  std::string name;  // Of the disturbed availability zone, by default the controller's.
};

TEST_P(AvailabilityZoneLink, FlappingLeavesALogOutside) {
  for (const Duration outage : {350ms, 550ms, 750ms}) {
    get_network().isolate(list_members(name));
    check_spread_for(outage);
    get_network().heal();
    check_spread_for(600ms);
  }
  check_loss_is_tolerated();
}

TEST_P(AvailabilityZoneLink, InboundBlockLeavesALogOutside) {
  get_network().block_connections(list_outside_processes(), list_members(name));
  check_spread_for(5s);
  check_loss_is_tolerated();
}

TEST_P(AvailabilityZoneLink, InboundBlockKeepsCommitsAndCoordinators) {
  get_network().block_connections(list_outside_processes(), list_members(name));
  EXPECT_LT(run_transactions(40s), 5s);
  check_loss_is_tolerated();
}

// The blocked nodes cannot register, but their coordinators vote.
TEST_P(AvailabilityZoneLink, OutboundBlockKeepsCommitsAndCoordinators) {
  const ProcessList coordinators = cluster->find_roles(RoleKind::coordinator);
  get_network().block_connections(list_members(name), list_outside_processes());
  EXPECT_LT(run_transactions(40s), 5s);
  EXPECT_EQ(cluster->find_roles(RoleKind::coordinator), coordinators);
  check_loss_is_tolerated();
}

TEST_P(AvailabilityZoneLink, PacketLossKeepsCommits) {
  name = fmt::format("az{}", GetParam() % 3);
  get_network().lose_packets(list_members(name), list_outside_processes(), 0.4);
  EXPECT_LT(run_transactions(30s), 5s);
  check_loss_is_tolerated();
}

// Pings pass such a link too often to show which nodes share it.
TEST_P(AvailabilityZoneLink, RolesStayOutsideALossyAvailabilityZone) {
  name = cluster->get_machine(find_role_outside(RoleKind::log, name)).availability_zone;
  const Process* controller = &cluster->find_role(RoleKind::controller);
  get_network().lose_packets(list_members(name), list_outside_processes(), 0.4);
  run_transactions(8s);
  recovery_count = 0;
  run_transactions(40s);
  EXPECT_EQ(recovery_count, 0);
  EXPECT_EQ(&cluster->find_role(RoleKind::controller), controller);
  for (const Process* log : cluster->find_roles(RoleKind::log)) {
    EXPECT_NE(cluster->get_machine(*log).availability_zone, name);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, AvailabilityZoneLink, testing::Range(0, 6));

// Two availability zones have the logs, and a third has only a coordinator. The parameter selects
// the seed and the disturbed one of the two.
class WitnessLayout : public AvailabilityZoneLink {
 protected:
  void SetUp() override { start_layout(GetParam()); }

  void start_layout(int seed) {
    ClusterOptions options = make_options(6);
    options.availability_zone_count = 2;
    start_cluster(std::move(options), seed);
    cluster->add_machine({seed / 2 % 2 == 0 ? kStatelessOnly : kStorageOnly}, "witness");
    run_transactions(10s);
    wait_until_spread();
    ASSERT_EQ(fetch_status().fault_tolerance->availability_zone_count, 1);
    name = fmt::format("az{}", seed % 2);
  }
};

TEST_P(WitnessLayout, FlappingLeavesALogOutside) {
  for (const Duration outage : {150ms, 250ms, 350ms, 550ms, 750ms}) {
    get_network().isolate(list_members(name));
    check_spread_for(outage);
    get_network().heal();
    check_spread_for(600ms);
  }
  check_loss_is_tolerated();
}

TEST_P(WitnessLayout, InboundBlockKeepsCommits) {
  get_network().block_connections(list_outside_processes(), list_members(name));
  EXPECT_LT(run_transactions(30s), 5s);
  check_loss_is_tolerated();
}

TEST_P(WitnessLayout, OutboundBlockKeepsCommits) {
  get_network().block_connections(list_members(name), list_outside_processes());
  EXPECT_LT(run_transactions(30s), 5s);
  check_loss_is_tolerated();
}

TEST_P(WitnessLayout, PartitionBetweenTheLogsKeepsCommits) {
  get_network().partition(list_members("az0"), list_members("az1"));
  EXPECT_LT(run_transactions(30s), 5s);
  check_acknowledged_commits();
}

TEST_P(WitnessLayout, PacketLossLosesNoCommit) {
  get_network().lose_packets(list_members(name), list_outside_processes(), 0.4);
  run_transactions(30s);
  check_loss_is_tolerated();
}

INSTANTIATE_TEST_SUITE_P(Seeds, WitnessLayout, testing::Range(0, 4));

class WitnessLayoutKnownIssue : public WitnessLayout {
 protected:
  void SetUp() override {}
};

// A lossy link passes the checks too often to count as unreachable, so a log stays behind it.
TEST_F(WitnessLayoutKnownIssue, PacketLossStopsCommitsForOverFiveSeconds) {
  Duration max_gap{};
  for (int seed = 0; seed < 600 && max_gap < 5s; ++seed) {
    SCOPED_TRACE(seed);
    start_layout(seed);
    get_network().lose_packets(list_members(name), list_outside_processes(), 0.3);
    max_gap = std::max(max_gap, run_transactions(30s));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_gap, 5s), "max_gap");
}

// The coordinators confirm that no log node is left elsewhere.
TEST_F(AvailabilityZones, LogsShareOneAvailabilityZoneIfTheOtherLogNodesAreLost) {
  ClusterOptions options = make_options(9);
  options.machines.assign(9, {kStatelessOnly, kStorageOnly});
  options.machines.resize(18, {kLogOnly});
  start_spread_cluster(std::move(options));
  for (size_t index = 9; index < 18; ++index) {
    const Machine& machine = cluster->get_machines()[index];
    if (machine.availability_zone == "az0") continue;
    cut_power(machine.nodes);
    EXPECT_LT(run_transactions(15s), 5s);
  }
  for (const Process* log : cluster->find_roles(RoleKind::log)) {
    EXPECT_EQ(cluster->get_machine(*log).availability_zone, "az0");
  }
  check_acknowledged_commits();
}

TEST_F(AvailabilityZones, ShortOutageCopiesNothingAlthoughTheMachinesReturnOneByOne) {
  start_spread_cluster(make_options(15, 3));
  cut_power(list_members("az1"));
  run_transactions(1s);
  get_world().run_for(200s);
  EXPECT_TRUE(has_problem("Availability zone az1 has an outage"));
  EXPECT_EQ(fetch_status().fault_tolerance->availability_zone_count, 0);
  for (Process* node : list_members("az1")) {
    node->restart();
    get_world().run_for(15s);
  }
  wait_until_spread();
  EXPECT_EQ(copy_event_count, 0);
  EXPECT_EQ(fetch_status().fault_tolerance, kFullTolerance);
  check_acknowledged_commits();
}

// The parameter is the number of spares.
class LongOutage : public AvailabilityZones, public testing::WithParamInterface<uint32_t> {};

// A team is left with one copy, and the logs must keep its stream until it has a second.
TEST_P(LongOutage, LogsAreTrimmedAfterAFurtherMachineFails) {
  ClusterOptions options = make_options(9 + GetParam(), GetParam());
  options.roles.distributor->reboot_trim_hold_timeout = 60s;
  start_spread_cluster(std::move(options));
  cut_power(list_members("az2"));
  run_transactions(2s);
  find_role_outside(RoleKind::storage, "az2").lose_power();
  run_transactions(2s);
  const Version version = fetch_status().get_committed_version();
  EXPECT_TRUE(run_transactions_until([&] { return fetch_trimmed_version() > version; }, 200s));
  check_acknowledged_commits();
  restart_stopped_nodes();
  wait_until_spread();
  EXPECT_EQ(fetch_status().fault_tolerance, kFullTolerance);
}

INSTANTIATE_TEST_SUITE_P(Spares, LongOutage, testing::Values(0, 3));

TEST_F(AvailabilityZones, OutageBeyondTheTimeoutIsRepairedAndItsEndSpreadsTheTeamsAgain) {
  ClusterOptions options = make_options(12);
  options.roles.controller->availability_zone_outage_timeout = 60s;
  start_spread_cluster(std::move(options));
  cut_power(list_members("az0"));
  run_transactions(2s);
  wait_until_spread();
  EXPECT_GT(copy_event_count, 0);
  restart_stopped_nodes();
  run_transactions(2s);
  wait_until_spread();
  EXPECT_EQ(fetch_status().fault_tolerance, kFullTolerance);
  check_acknowledged_commits();
}

TEST_F(AvailabilityZones, LostMachineIsReplacedFromItsOwnAvailabilityZone) {
  start_spread_cluster(make_options(12, 3));
  find_role_outside(RoleKind::storage, "az0").lose_power();
  run_transactions(45s);
  const ClusterStatus status = fetch_status();
  EXPECT_TRUE(status.is_fully_replicated);
  EXPECT_EQ(status.fault_tolerance, kFullTolerance);
}

TEST_F(AvailabilityZones, NineMachinesAreFullyReplicatedAgainAfterTheLossOfOne) {
  start_spread_cluster(make_options(9));
  find_role_outside(RoleKind::storage, "az0").lose_power();
  run_transactions(2s);
  wait_until_spread();
  EXPECT_EQ(cluster->find_roles(RoleKind::coordinator).size(), 7);
  EXPECT_EQ(fetch_status().fault_tolerance, (FaultTolerance{2, 1, 0}));
}

// The labels put each team into one availability zone, and there is no spare.
TEST_F(AvailabilityZones, ExistingClusterSpreadsOnceItHasLabels) {
  ClusterOptions options = make_options(9);
  options.availability_zone_count = 0;
  start_spread_cluster(std::move(options));
  EXPECT_EQ(fetch_status().fault_tolerance, (FaultTolerance{2, 0, 0}));
  const ClusterSnapshot snapshot = cluster->inspect_with_metadata();
  for (const auto& [id, team] : snapshot.metadata->get_teams()) {
    for (const TeamMember& member : team.members) {
      cluster->set_availability_zone(std::stoul(member.node.zone.substr(1)),
                                     fmt::format("az{}", id));
    }
  }
  for (Process* node : cluster->get_nodes()) {
    node->restart();
    run_transactions(3s);
    if (node == cluster->get_nodes().front()) EXPECT_TRUE(has_problem("8 nodes, such as"));
  }
  wait_until_spread();
  run_transactions(10s);
  const ClusterStatus status = fetch_status();
  EXPECT_EQ(status.fault_tolerance, kFullTolerance);
  EXPECT_EQ(status.controller->teams.size(), 3);
  check_acknowledged_commits();
}

TEST_F(AvailabilityZones, SpellingsOfOneLabelNameOneFailureDomain) {
  start_spread_cluster(make_options(9));
  constexpr auto kSpellings = std::to_array({"dc", "DC", "dc\r"});
  for (size_t index = 0; index < 9; ++index) {
    cluster->set_availability_zone(index, kSpellings.at(index % kSpellings.size()));
    cluster->get_machines()[index].nodes.front()->restart();
    run_transactions(2s);
  }
  ASSERT_TRUE(run_transactions_until([&] { return fetch_status().is_fully_replicated; }, 60s));
  EXPECT_EQ(fetch_status().fault_tolerance, (FaultTolerance{2, 0, 0}));
  // A node of an earlier release would take a normalized label for another one.
  const NodeId node = get_node_id(*cluster->get_machines()[1].nodes.front());
  EXPECT_EQ(cluster->inspect().reports.at(node).node.availability_zone, "DC");
}

TEST_F(AvailabilityZones, NextTeamWaitsForAMachineInEachAvailabilityZone) {
  start_spread_cluster(make_options(9));
  EXPECT_EQ(compute_team_shortage(fetch_status()).machine_count, 3);
  for (const char* name : {"az0", "az0", "az1"}) cluster->add_machine({kAnyRole}, name);
  run_transactions(5s);
  const TeamShortage shortage = compute_team_shortage(fetch_status());
  EXPECT_EQ(shortage.machine_count, 1);
  EXPECT_EQ(shortage.availability_zones, std::vector<std::string>{"az2"});
  EXPECT_EQ(fetch_status().controller->teams.size(), 3);
  cluster->add_machine({kAnyRole}, "az2");
  run_transactions(5s);
  EXPECT_EQ(fetch_status().controller->teams.size(), 4);
}

TEST_F(AvailabilityZones, MaintenanceCoversMachinesThatStopOneAtATime) {
  start_spread_cluster(make_options(15, 3));
  const ConfigureRequest request{.maintenance = Maintenance{.availability_zone = "az1"},
                                 .maintenance_span = 900 * kVersionsPerSecond,
                                 .request_id = 1};
  ASSERT_TRUE(configure(request).is_ok());
  const auto may_stop = [&](const Process& node) {
    const NodeInfo info = cluster->inspect().reports.at(get_node_id(node)).node;
    return call_controller(CheckStopRequest{info}).is_ok();
  };
  for (Process* node : list_members("az1")) {
    EXPECT_TRUE(may_stop(*node));
    EXPECT_FALSE(may_stop(*list_members("az0").front()));
    node->crash();
    get_world().run_for(40s);
  }
  restart_stopped_nodes();
  run_transactions(2s);
  wait_until_spread();
  EXPECT_EQ(copy_event_count, 0);
}

TEST_F(AvailabilityZones, MaintenanceApprovesNoStopOfALastCopy) {
  ClusterOptions options;
  options.machines.assign(5, {{.stateless = true, .log = true, .storage = false}});
  options.machines.resize(8, {kStorageOnly});
  start_cluster(std::move(options));
  const ProcessList members = cluster->find_roles(RoleKind::storage);
  const NodeInfo last_member = cluster->inspect().reports.at(get_node_id(*members.at(0))).node;
  ASSERT_TRUE(configure({.maintenance = Maintenance{.zone = last_member.zone},
                         .maintenance_span = 900 * kVersionsPerSecond,
                         .request_id = 1})
                  .is_ok());
  ASSERT_TRUE(call_controller(CheckStopRequest{last_member}).is_ok());
  const std::vector<NodeId> lost_nodes{get_node_id(*members.at(1)), get_node_id(*members.at(2))};
  cut_power({members[1], members[2]});
  ASSERT_TRUE(configure({.nodes_to_drain = lost_nodes}).is_ok());
  run_transactions(15s);
  EXPECT_TRUE(
      call_controller(CheckStopRequest{last_member}).has_error(ErrorCode::operation_failed));
}

// The node restarts with its label after the placement, while the link check waits for it.
TEST_F(AvailabilityZones, RecruitIsRecordedWithItsCurrentLabels) {
  start_spread_cluster(make_options(9));
  Process& lost_log = find_worker(RoleKind::log);
  const std::string name = cluster->get_machine(lost_log).availability_zone;
  const Process& controller = cluster->find_role(RoleKind::controller);
  ProcessList candidates = list_members(name);
  std::erase(candidates, &lost_log);
  std::erase(candidates, &controller);
  call_on_event("recovery_progress", "phase recruit: waiting for the recruits", [&](Process&) {
    for (const Process* node : get_other_nodes(list_members(name))) {
      if (node != &controller) get_network().delay_traffic(controller, *node, 100ms);
    }
    get_world().call_after(20ms, [&] {
      for (Process* node : candidates) {
        cluster->set_availability_zone(std::stoul(cluster->get_machine(*node).zone.substr(1)),
                                       "new");
        node->lose_power();
        node->restart();
      }
    });
  });
  lost_log.crash();
  run_transactions(1s);
  const ClusterSnapshot snapshot = cluster->inspect();
  for (const RoleInstance& log : snapshot.view->get_generation().log_groups.at(0).replicas) {
    EXPECT_EQ(log.node.availability_zone, snapshot.reports.at(log.node.id).node.availability_zone);
  }
}

TEST_F(AvailabilityZones, MaintenanceIsRefusedIfItWouldStopTheCommits) {
  start_spread_cluster(
      {.machines = std::vector<MachineLayout>(6, {kAnyRole}), .availability_zone_count = 2});
  const Result<ClusterConfiguration> outcome =
      configure({.maintenance = Maintenance{.availability_zone = "az1"},
                 .maintenance_span = 900 * kVersionsPerSecond});
  EXPECT_TRUE(outcome.has_error(ErrorCode::operation_failed));
}

TEST_F(AvailabilityZones, DrainRetiresEveryNodeOfAnAvailabilityZone) {
  start_spread_cluster(make_options(9));
  for (int index = 0; index < 3; ++index) cluster->add_machine({kAnyRole}, "new");
  run_transactions(2s);
  ASSERT_TRUE(configure({.targets_to_drain = {{.availability_zone = "az0"}}}).is_ok());
  const auto is_finished = [&] {
    return cluster->inspect().view->state.configuration.retired_nodes.size() == 3;
  };
  ASSERT_TRUE(run_transactions_until(is_finished, 200s));
  cut_power(list_members("az0"));
  run_transactions(2s);
  wait_until_spread();
  EXPECT_EQ(fetch_status().fault_tolerance, kFullTolerance);
  check_acknowledged_commits();
}

}  // namespace
}  // namespace cirrus::simulator
