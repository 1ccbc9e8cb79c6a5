#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "roles/backup/task_dispatcher.h"

namespace cirrus::backup {
namespace {

using testing::ElementsAre;

// Node 0 has the sequencer and node 1 a commit proxy. Nodes 2 to 4 have read version proxies, and
// node 5 has no role.
class WorkerSelection : public testing::Test {
 protected:
  WorkerSelection() {
    for (uint16_t index = 0; index < 6; ++index) {
      NodeStatus& status = nodes_.emplace_back();
      status.is_alive = true;
      status.report.capabilities.stateless = true;
      status.report.node.id = NodeId{index + 1U};
      status.report.node.address = {"host", index};
    }
    view_.transaction_roles.sequencer = make_role(0);
    view_.transaction_roles.commit_proxies = {make_role(1)};
    view_.read_version_proxies = {make_role(2), make_role(3), make_role(4)};
  }

  RoleInstance make_role(size_t index) const { return {.node = nodes_[index].report.node}; }

  std::vector<int> select_indexes(size_t team_count) const {
    std::vector<int> indexes;
    for (const Address& worker : select_workers(nodes_, view_, team_count)) {
      indexes.push_back(worker.port);
    }
    return indexes;
  }

  std::vector<NodeStatus> nodes_;
  ClusterView view_;
};

TEST_F(WorkerSelection, ReadVersionProxiesJoinOnlyIfFreeNodesAreTooFew) {
  EXPECT_THAT(select_indexes(16), ElementsAre(5));
  EXPECT_THAT(select_indexes(17), ElementsAre(5, 2));
  nodes_[5].is_alive = false;
  EXPECT_THAT(select_indexes(1), ElementsAre(2));
}

TEST_F(WorkerSelection, NoNodeOfTheCommitPathIsAWorker) {
  view_.read_version_proxies.push_back(make_role(1));
  EXPECT_THAT(select_indexes(1000), ElementsAre(5, 2, 3, 4));
}

}  // namespace
}  // namespace cirrus::backup
