#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class LostCoordinatorList : public ClusterFixture {
 protected:
  void remove_node(Process& node) {
    const NodeId id = get_node_id(node);
    ASSERT_TRUE(configure({.nodes_to_drain = {id}}).is_ok());
    ASSERT_TRUE(run_transactions_until(
        [&] { return cluster->inspect().view->state.configuration.is_retired(id); }, 60s));
    node.lose_power();
  }
};

TEST_F(LostCoordinatorList, ClientThatMissedTheChangeAsksItsFormerProxies) {
  start_cluster({.machines = {{kStorageOnly}, {kStatelessOnly}, {kLogOnly, kStorageOnly}},
                 .coordinator_count = 1,
                 .configuration = {.replica_count = 1}});
  Process& client = get_world().add_process("idle_client");
  Database& database = cluster->open_database(client);
  ASSERT_TRUE(get_world().run(client, database.find_tenant_id("default")).is_ok());
  const std::vector<Address> coordinators = cluster->get_cluster_file().coordinators;
  ASSERT_EQ(coordinators.size(), 1U);
  Process& coordinator = cluster->get_process(coordinators.front());

  get_network().partition({&client}, cluster->get_nodes());
  remove_node(coordinator);
  get_network().reset_connections(client);
  get_network().heal();
  run_transactions(30s);

  cluster->add_machine({kStatelessOnly});
  remove_node(cluster->find_role(RoleKind::commit_proxy));
  EXPECT_TRUE(get_world().run(client, database.create_tenant("shop")).is_ok());
}

}  // namespace
}  // namespace cirrus::simulator
