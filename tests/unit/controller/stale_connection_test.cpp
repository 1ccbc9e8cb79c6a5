#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

using StaleConnection = ClusterFixture;

// A power loss closes no connection, so the idle client keeps those to earlier commit proxy nodes.
// Half of the stateless nodes are not coordinators, whose connections discovery would replace.
TEST_F(StaleConnection, CommitAfterARebootDoesNotWaitForItsExpiry) {
  ClusterOptions options{
      .machines = std::vector<MachineLayout>(10, {kStatelessOnly, kLogOnly, kStorageOnly})};
  options.database.commit_expiry = 2s;
  start_cluster(options);
  for (int reboot_count = 1; reboot_count <= 20; ++reboot_count) {
    SCOPED_TRACE(reboot_count);
    for (Process* node : cluster->get_nodes()) node->lose_power();
    for (Process* node : cluster->get_nodes()) node->restart();
    get_world().run_for(10s);
    ASSERT_TRUE(cluster->get_value("key").is_ok());
    EXPECT_LT(run_transactions(100ms), 1s);
  }
  check_acknowledged_commits();
}

}  // namespace
}  // namespace cirrus::simulator
