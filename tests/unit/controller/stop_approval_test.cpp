// What `status`, `maintenance`, /safe-to-stop and `drain` say that the cluster can do without.

#include "cluster/status/stop_conditions.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class StopApprovals : public ClusterFixture {
 protected:
  // Five zones have the stateless roles, the coordinators and the data, and four accept logs.
  void start_with_one_spare_log_node() {
    ClusterOptions options;
    options.machines.assign(5, {{.stateless = true, .log = false, .storage = true}});
    options.machines.resize(9, {kLogOnly});
    start_cluster(std::move(options));
    log_node = get_node_info(cluster->find_role(RoleKind::log));
    for (size_t index = 5; index < 9; ++index) {
      Process* node = cluster->get_machines()[index].nodes.front();
      if (!has_role(*node, RoleKind::log)) spare = node;
    }
    ASSERT_EQ(fetch_status().fault_tolerance->zone_count, 1);
    ASSERT_TRUE(call_controller(CheckStopRequest{log_node}).is_ok());
  }

  NodeInfo get_node_info(const Process& node) {
    return cluster->inspect().reports.at(get_node_id(node)).node;
  }

  Status request_maintenance(const std::string& zone) {
    return configure({.maintenance = Maintenance{.zone = zone},
                      .maintenance_span = 900 * kVersionsPerSecond,
                      .request_id = ++request_count})
        .to_status();
  }

  void expect_only_log_zones_are_needed() {
    const ClusterStatus status = fetch_status();
    ASSERT_TRUE(status.is_fully_replicated);
    EXPECT_EQ(status.fault_tolerance->zone_count, 0);
    EXPECT_TRUE(call_controller(CheckStopRequest{log_node}).has_error(ErrorCode::operation_failed));
    EXPECT_TRUE(request_maintenance(log_node.zone).has_error(ErrorCode::operation_failed));
    const NodeInfo other_node = get_node_info(cluster->find_role(RoleKind::storage));
    const Result<StopApproval> approval = call_controller(CheckStopRequest{other_node});
    EXPECT_TRUE(approval.is_ok() && !approval->pauses_transactions);
  }

  void start_with_dead_fourth_zone() {
    start_cluster({.machines = std::vector(4, MachineLayout{kAnyRole}), .coordinator_count = 3});
    cluster->get_nodes().back()->crash();
    run_transactions(60s);
  }

  void expect_new_controller_refuses_stop(size_t zone_count = 4) {
    cluster->find_role(RoleKind::controller).restart();
    run_transactions(30s);
    const ClusterStatus status = fetch_status();
    ASSERT_TRUE(status.is_fully_replicated);
    EXPECT_EQ(status.view->state.zone_representatives.size(), zone_count);
    const NodeInfo node = get_node_info(*cluster->get_nodes().front());
    EXPECT_TRUE(call_controller(CheckStopRequest{node}).has_error(ErrorCode::operation_failed));
  }

  NodeInfo log_node;
  Process* spare = nullptr;
  uint64_t request_count = 0;
};

TEST_F(StopApprovals, SpareWithAHungDiskDoesNotCount) {
  start_with_one_spare_log_node();
  spare->stall_disk(1h);
  run_transactions(5s);
  expect_only_log_zones_are_needed();
}

// A frozen file system blocks only writes.
TEST_F(StopApprovals, SpareWithAFrozenFileSystemDoesNotCount) {
  start_with_one_spare_log_node();
  spare->get_device().is_control_lane_exempt_from_stalls = true;
  spare->stall_disk(1h);
  run_transactions(5s);
  expect_only_log_zones_are_needed();
}

TEST_F(StopApprovals, SpareWhoseWritesFailExits) {
  start_with_one_spare_log_node();
  for (int index = 0; index < 500; ++index) {
    spare->get_device().should_fail_next_write = true;
    get_world().run_for(10ms);
  }
  EXPECT_GT(spare->get_start_count(), 1);
}

TEST_F(StopApprovals, SpareWithAFullDiskDoesNotCount) {
  start_with_one_spare_log_node();
  spare->get_device().capacity_bytes = spare->get_device().image.get_used_bytes() + kKibibyte;
  run_transactions(5s);
  expect_only_log_zones_are_needed();
}

TEST_F(StopApprovals, SpareWithoutRoomForAFileDoesNotCount) {
  start_with_one_spare_log_node();
  spare->get_device().is_capacity_hidden = true;
  spare->get_device().capacity_bytes = spare->get_device().image.get_used_bytes();
  run_transactions(6s);
  expect_only_log_zones_are_needed();
}

TEST_F(StopApprovals, SpareWithABlockedPortDoesNotCount) {
  start_with_one_spare_log_node();
  get_network().block_connections(get_other_nodes({spare}), {spare});
  run_transactions(5s);
  expect_only_log_zones_are_needed();
}

TEST_F(StopApprovals, SpareThatLosesLargePacketsDoesNotCount) {
  start_with_one_spare_log_node();
  get_network().limit_segment_size(*spare, 1400);
  run_transactions(4s);
  for (int index = 0; index < 40; ++index) {
    run_transactions(250ms);
    ASSERT_EQ(fetch_status().fault_tolerance->zone_count, 0);
  }
}

TEST_F(StopApprovals, SpareThatANewControllerHasNeverSeenDoesNotCount) {
  start_with_one_spare_log_node();
  spare->crash();
  run_transactions(2s);
  expect_only_log_zones_are_needed();
  cluster->find_role(RoleKind::controller).restart();
  run_transactions(20s);
  expect_only_log_zones_are_needed();
}

TEST_F(StopApprovals, MaintenanceIsNotExtendedOnceItsZoneIsNeeded) {
  start_with_one_spare_log_node();
  ASSERT_TRUE(request_maintenance(log_node.zone).is_ok());
  EXPECT_TRUE(request_maintenance(log_node.zone).is_ok());
  spare->crash();
  run_transactions(2s);
  EXPECT_TRUE(request_maintenance(log_node.zone).has_error(ErrorCode::operation_failed));
  EXPECT_TRUE(call_controller(CheckStopRequest{log_node}).has_error(ErrorCode::operation_failed));
}

TEST_F(StopApprovals, DrainKeepsTheSpareThatAMaintenanceNeeds) {
  start_with_one_spare_log_node();
  ASSERT_TRUE(request_maintenance(log_node.zone).is_ok());
  const NodeId spare_id = get_node_id(*spare);
  ASSERT_TRUE(configure({.nodes_to_drain = {spare_id}}).is_ok());
  const auto is_retired = [&] {
    return cluster->inspect().view->state.configuration.is_retired(spare_id);
  };
  EXPECT_FALSE(run_transactions_until(is_retired, 20s));
  ASSERT_TRUE(configure({.maintenance = Maintenance()}).is_ok());
  EXPECT_TRUE(run_transactions_until(is_retired, 20s));
}

TEST_F(StopApprovals, DamagedTeammateCountsDuringAMaintenance) {
  start_with_one_spare_log_node();
  const ProcessList members = cluster->find_roles(RoleKind::storage);
  const NodeInfo member = get_node_info(*members.at(0));
  const NodeId teammate = get_node_id(*members.at(1));
  ASSERT_TRUE(request_maintenance(member.zone).is_ok());
  run_transactions(1s);
  ControllerStatus controller = *call_controller(ControllerStatusRequest{});
  ASSERT_TRUE(check_node_may_stop(assess_controller_status(controller), member).is_ok());
  for (NodeStatus& node : controller.nodes) {
    if (node.report.node.id == teammate) node.report.storage->is_damaged = true;
  }
  EXPECT_FALSE(check_node_may_stop(assess_controller_status(controller), member).is_ok());
}

// Both ends of the cut then hear only two of four coordinators.
TEST_F(StopApprovals, ControllerStopsBesideACutLink) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.machines = std::vector(4, MachineLayout{kAnyRole}), .coordinator_count = 4},
                  seed);
    Process& first_controller = cluster->find_role(RoleKind::controller);
    const ProcessList others = get_other_nodes({&first_controller});
    get_network().partition({others[seed % 3]}, {others[(seed + 1) % 3]});
    run_transactions(15s);
    ASSERT_TRUE(call_controller(CheckStopRequest{get_node_info(first_controller)}).is_ok());
    seed % 2 == 0 ? first_controller.crash() : first_controller.lose_power();
    EXPECT_LT(run_transactions(5s), 5s);
  }
}

TEST_F(StopApprovals, ThreeZonesGetOneApprovedWithAPause) {
  start_cluster({.machines = std::vector(3, MachineLayout{kAnyRole}), .coordinator_count = 3});
  const NodeInfo node = get_node_info(cluster->find_role(RoleKind::log));
  const Result<StopApproval> approval = call_controller(CheckStopRequest{node});
  EXPECT_TRUE(approval.is_ok() && approval->pauses_transactions);
  EXPECT_TRUE(request_maintenance(node.zone).is_ok());
}

TEST_F(StopApprovals, RefusalDuringARecoveryAdvisesNoLossOfData) {
  start_with_one_spare_log_node();
  for (Process* node : cluster->find_roles(RoleKind::log)) node->crash();
  get_world().run_for(10s);
  const ClusterStatus status = fetch_status();
  ASSERT_NE(status.problems.front().find("--accept-data-loss"), std::string::npos);
  for (const Status& refusal :
       {check_zone_may_stop(status, {}, {.zone = log_node.zone}),
        check_service_without(status, {.zone = log_node.zone}).to_status()}) {
    ASSERT_TRUE(refusal.has_error(ErrorCode::operation_failed));
    EXPECT_EQ(refusal.get_error().message.find("--accept-data-loss"), std::string::npos);
  }
}

TEST_F(StopApprovals, DeadFourthZoneCountsUntilItsDrain) {
  start_cluster({.machines = std::vector(4, MachineLayout{kAnyRole}), .coordinator_count = 3});
  const NodeInfo node = get_node_info(*cluster->get_nodes().front());
  const NodeInfo dead_node = get_node_info(*cluster->get_nodes().back());
  cluster->get_nodes().back()->crash();
  run_transactions(60s);
  cluster->find_role(RoleKind::controller).restart();
  run_transactions(30s);
  const ClusterStatus status = fetch_status();
  ASSERT_TRUE(status.is_fully_replicated);
  ASSERT_EQ(status.find_node(dead_node.id), nullptr);
  const Result<StopApproval> refusal = call_controller(CheckStopRequest{node});
  ASSERT_TRUE(refusal.has_error(ErrorCode::operation_failed));
  EXPECT_NE(refusal.get_error().message.find(dead_node.address.to_string()), std::string::npos);
  EXPECT_TRUE(request_maintenance(node.zone).has_error(ErrorCode::operation_failed));

  ASSERT_EQ(select_nodes_to_drain(status, {{.address = dead_node.address.to_string()}}),
            std::vector{dead_node});
  ASSERT_TRUE(configure({.nodes_to_drain = {dead_node.id}}).is_ok());
  run_transactions(2s);
  const Result<StopApproval> approval = call_controller(CheckStopRequest{node});
  EXPECT_TRUE(approval.is_ok() && approval->pauses_transactions);
}

TEST_F(StopApprovals, DeadFourthZoneCountsAfterADiskReplacement) {
  start_with_dead_fourth_zone();
  Process& node = *cluster->get_nodes().at(1);
  node.crash();
  node.wipe_disk();
  node.restart();
  run_transactions(60s);
  expect_new_controller_refuses_stop();
}

TEST_F(StopApprovals, DeadFourthZoneCountsAfterACanceledDrain) {
  start_with_dead_fourth_zone();
  const NodeId node = get_node_id(*cluster->get_nodes().at(1));
  ASSERT_TRUE(configure({.nodes_to_drain = {node}}).is_ok());
  run_transactions(5s);
  ASSERT_TRUE(configure({.nodes_to_undrain = {node}}).is_ok());
  run_transactions(5s);
  expect_new_controller_refuses_stop();
}

TEST_F(StopApprovals, DeadFourthZoneCountsAfterTheDrainOfAFifth) {
  start_with_dead_fourth_zone();
  cluster->add_machine({kAnyRole});
  run_transactions(60s);
  Process& fifth_node = *cluster->get_nodes().back();
  ASSERT_TRUE(configure({.nodes_to_drain = {get_node_id(fifth_node)}}).is_ok());
  run_transactions(60s);
  fifth_node.crash();
  expect_new_controller_refuses_stop(/*zone_count=*/5);
}

TEST_F(StopApprovals, ReplacedZoneOfThreeIsNoSpareZone) {
  start_cluster({.machines = std::vector(3, MachineLayout{kAnyRole}), .coordinator_count = 3});
  const NodeInfo node = get_node_info(*cluster->get_nodes().front());
  cluster->get_nodes().back()->crash();
  get_world().run_for(5s);
  cluster->add_machine({kAnyRole});
  get_world().run_for(60s);
  cluster->find_role(RoleKind::controller).restart();
  get_world().run_for(30s);
  const Result<StopApproval> approval = call_controller(CheckStopRequest{node});
  EXPECT_TRUE(approval.is_ok() && approval->pauses_transactions);
}

}  // namespace
}  // namespace cirrus::simulator
