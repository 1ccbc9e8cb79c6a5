#include "roles/distributor/node_health_table.h"

#include <gtest/gtest.h>

namespace cirrus::distributor {
namespace {

TEST(NodeHealthTable, MemberThatRunsWithoutTheStorageRoleIsUnhealthy) {
  const DistributorOptions options;
  NodeHealthTable health_table(options);
  const NodeStatus node{.report = {.node = {1, {"host", 1}, "zone"}}, .is_alive = true};
  health_table.update({node}, {}, Instant());
  health_table.update({node}, {}, Instant() + 60s);
  EXPECT_EQ(health_table.get_unhealthy_duration(1), 60s);
}

}  // namespace
}  // namespace cirrus::distributor
