#include "protocol/controller_messages.h"
#include "roles/log/log_options.h"
#include "runtime/combinators.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/distributor/cluster_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

// The logs are trimmed past the only storage copy, so nothing can apply their later commits.
TEST(SalvageScenario, QuarantinesTheLogsThatAnOldCopyCannotReach) {
  ClusterOptions options = make_cluster_options(3);
  options.roles.log->cache_bytes = 256 * kKibibyte;  // The cache also serves trimmed entries.
  SimulatedCluster cluster(1, options);
  const auto fill_segments = [&] {
    for (int count = 0; count < 20; ++count) {
      ASSERT_TRUE(cluster.set_value("filler", Bytes(90'000, 'v')).is_ok());
      cluster.get_world().run_for(200ms);
    }
  };
  ASSERT_TRUE(cluster.set_value("early", "value").is_ok());
  cluster.get_world().run_for(40s);
  const ProcessList storage_nodes = cluster.find_roles(RoleKind::storage);
  const ProcessList logs = cluster.find_roles(RoleKind::log);
  const DiskImage old_disk = storage_nodes[0]->snapshot_disk();
  fill_segments();
  cluster.get_world().run_for(60s);
  ASSERT_TRUE(cluster.set_value("late", "only-in-the-logs").is_ok());
  fill_segments();

  for (Process* node : storage_nodes) {
    node->crash();
    node->wipe_disk();
  }
  storage_nodes[0]->restore_disk(old_disk);
  for (Process* node : storage_nodes) node->restart();
  cluster.get_world().run_for(10s);
  ASSERT_EQ(describe(cluster.run(force_recovery(cluster, true))), "ok");
  cluster.get_world().run_for(10s);
  ASSERT_EQ(accept_reported_losses(cluster).size(), 1);
  ASSERT_EQ(describe(cluster.wait_until_fully_replicated(180s)), "ok");
  cluster.get_world().run_for(5s);

  EXPECT_EQ(*cluster.get_value("early"), "value");
  ASSERT_EQ(*cluster.get_value("late"), std::nullopt);
  for (Process* log : logs) EXPECT_TRUE(has_quarantined_bytes(*log, "only-in-the-logs"));
}

}  // namespace
}  // namespace cirrus::simulator
