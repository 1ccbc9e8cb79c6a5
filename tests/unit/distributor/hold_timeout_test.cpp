#include "roles/distributor/distributor.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// Stops one storage node, then restarts the process of `role` every 20 s for three times the hold
// timeout. Returns whether the stopped member is released by then.
bool is_member_released_during_restarts(RoleKind role) {
  ClusterOptions options = make_cluster_options(3);
  // The timeout that applies once the reclaimable logs of a disk exceed its available_bytes.
  const Duration hold_timeout = options.roles.distributor->trim_hold_timeout;
  options.roles.distributor->reboot_trim_hold_timeout = hold_timeout;
  SimulatedCluster cluster(1, options);
  EXPECT_EQ(describe(cluster.set_value("key", "value")), "ok");
  EXPECT_EQ(describe(cluster.wait_until_fully_replicated()), "ok");
  cluster.find_role(RoleKind::storage).crash();
  constexpr Duration kRestartInterval = 20s;
  for (Duration elapsed{}; elapsed < 3 * hold_timeout; elapsed += kRestartInterval) {
    Process& process = cluster.find_role(role);
    process.crash();
    process.restart();
    cluster.get_world().run_for(kRestartInterval);
    EXPECT_EQ(describe(cluster.set_value("key", "value")), "ok");
  }
  const Metadata metadata = *cluster.inspect_with_metadata().metadata;
  const Team& team = metadata.get_teams().begin()->second;
  EXPECT_EQ(team.members.size(), 3);
  return std::ranges::any_of(team.members, &TeamMember::is_released);
}

// The log processes of this cluster do not host the controller.
TEST(HoldTimeout, ExpiresDespiteLogRestarts) {
  EXPECT_TRUE(is_member_released_during_restarts(RoleKind::log));
}

// A controller reports its own uptime as the unhealthy_duration of a node that it has never seen.
TEST(HoldTimeout, ExpiresDespiteControllerRestarts) {
  EXPECT_TRUE(is_member_released_during_restarts(RoleKind::controller));
}

}  // namespace
}  // namespace cirrus::simulator
