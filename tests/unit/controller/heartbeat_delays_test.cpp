#include "roles/controller/failure_detection/heartbeat_delays.h"

#include "unit/controller/registry_fixture.h"

namespace cirrus::controller {
namespace {

// The controller is node 1. Nodes 1 to 4 are in az0 and nodes 5 to 7 in az1. Node 8 is alone in a
// third availability zone. Each availability zone has one coordinator.
class WitnessHeartbeats : public RegistryFixture {
 protected:
  WitnessHeartbeats() {
    add_nodes(8);
    for (auto& [id, report] : reports) {
      report.node.availability_zone = id <= 4 ? "az0" : id <= 7 ? "az1" : "witness";
      registry.open_session(report);
    }
    registry.set_coordinators({reports[1].node, reports[5].node, reports[8].node});
    set_log_nodes({2, 3, 6});
    run_for(1s);
  }

  void set_log_nodes(const std::vector<NodeId>& nodes) {
    LogGroup group;
    for (const NodeId node : nodes) group.replicas.push_back({reports[node].node, node});
    state.generations = {{.log_groups = {group}}};
  }

  void delay_heartbeats(std::set<NodeId> nodes) {
    silent_nodes = std::move(nodes);
    run_for(2 * kLateReportInterval);
  }

  bool is_fault_elsewhere() {
    return is_fault_in_other_availability_zone(registry, state, reports[1].node);
  }

  ClusterState state;
};

TEST_F(WitnessHeartbeats, LateWitnessAndLateAvailabilityZoneAccuseTheControllersLink) {
  delay_heartbeats({5, 6, 7});
  EXPECT_FALSE(is_own_link_suspect(registry, reports[1].node));
  EXPECT_TRUE(is_fault_elsewhere());
  delay_heartbeats({5, 6, 7, 8});
  EXPECT_TRUE(is_own_link_suspect(registry, reports[1].node));
  EXPECT_FALSE(is_fault_elsewhere());
}

TEST_F(WitnessHeartbeats, LateWitnessAloneDoesNotAccuseTheControllersLink) {
  delay_heartbeats({8});
  EXPECT_FALSE(is_own_link_suspect(registry, reports[1].node));
}

TEST_F(WitnessHeartbeats, OneLateNodeLocatesTheFaultUnlessTheFenceNeedsItsAvailabilityZone) {
  EXPECT_FALSE(is_fault_elsewhere());
  delay_heartbeats({6});
  EXPECT_TRUE(is_fault_elsewhere());
  set_log_nodes({5, 6, 7});
  EXPECT_FALSE(is_fault_elsewhere());
}

}  // namespace
}  // namespace cirrus::controller
