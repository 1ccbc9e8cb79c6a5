// A recovery leaves healthy proxies on their nodes, so that no client needs a new connection.

#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class ProxyRetention : public ClusterFixture {
 protected:
  std::pair<ProcessList, ProcessList> list_proxies() {
    return {cluster->find_roles(RoleKind::commit_proxy),
            cluster->find_roles(RoleKind::read_version_proxy)};
  }

  void expect_same_proxies_after_log_crash(Process& log) {
    const auto proxies = list_proxies();
    log.crash();
    run_transactions(1s);
    EXPECT_EQ(list_proxies(), proxies);
    log.restart();
  }
};

// The connections of many clients delay the probes of a proxy's node in the same way.
TEST_F(ProxyRetention, ProxiesThatAreSlowAtTheMomentStay) {
  start_cluster();
  cluster->find_role(RoleKind::commit_proxy).set_cpu_slowdown(3);
  cluster->find_role(RoleKind::read_version_proxy).set_cpu_slowdown(3);
  run_transactions(12s);
  expect_same_proxies_after_log_crash(cluster->find_role(RoleKind::log));
  EXPECT_EQ(recovery_count, 1);
}

TEST_F(ProxyRetention, ProxiesStayWhenTheirMachinesGetLogs) {
  start_cluster();
  for (size_t round = 0; round < 6; ++round) {
    expect_same_proxies_after_log_crash(*cluster->find_roles(RoleKind::log)[round % 3]);
    get_world().run_for(5s);
  }
  EXPECT_EQ(recovery_count, 6);
}

}  // namespace
}  // namespace cirrus::simulator
