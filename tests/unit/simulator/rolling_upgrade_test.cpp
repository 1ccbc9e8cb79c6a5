#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {
namespace {

void restart_each_zone(SimulatedCluster& cluster, SoftwareVersion version) {
  for (const Machine& machine : cluster.get_machines()) {
    cluster.install_software(machine, version);
    for (Process* node : machine.nodes) node->crash();
    for (Process* node : machine.nodes) node->restart();
    ASSERT_TRUE(cluster.set_value(machine.zone, "restarted", 5s).is_ok());
    ASSERT_TRUE(cluster.wait_until_fully_replicated().is_ok());
  }
}

TEST(RollingUpgrade, CommitsContinueAndARollbackKeepsTheLaterFieldsOfSharedRecords) {
  SimulatedCluster cluster(1);
  ASSERT_TRUE(cluster.set_value("key", "value").is_ok());
  restart_each_zone(cluster, SoftwareVersion::later);
  ASSERT_TRUE(cluster.run(cluster.get_database().create_tenant("later")).is_ok());
  restart_each_zone(cluster, SoftwareVersion::current);

  // Only nodes of the current version write the next generation and its snapshot.
  Process& sequencer = cluster.find_role(RoleKind::sequencer);
  sequencer.crash();
  sequencer.restart();
  EXPECT_EQ(*cluster.get_value("key"), "value");
  ASSERT_TRUE(cluster.wait_until_fully_replicated().is_ok());

  const ClusterSnapshot snapshot = cluster.inspect_with_metadata();
  EXPECT_EQ(snapshot.view->state.unknown_fields.get_encoded(), kLaterVersionFields);
  EXPECT_EQ(snapshot.view->state.configuration.unknown_fields.get_encoded(), kLaterVersionFields);
  EXPECT_EQ(snapshot.metadata->find_tenant_by_name("later")->unknown_fields.get_encoded(),
            kLaterVersionFields);
}

}  // namespace
}  // namespace cirrus::simulator
