#include "protocol/controller_messages.h"
#include "roles/distributor/distributor.h"
#include "runtime/combinators.h"
#include "unit/distributor/cluster_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

std::vector<std::string> list_engine_files(Process& node) {
  std::vector<std::string> paths = node.get_device().image.list_files();
  std::erase_if(paths,
                [](const std::string& path) { return !path.starts_with("storage/engine-"); });
  return paths;
}

TEST(DamagedFormerCopy, IsKeptUntilTheOwnersConfirmTheirs) {
  ClusterOptions options = make_cluster_options(3);
  options.roles.distributor->failure_timeout = 1h;
  SimulatedCluster cluster(1, options);
  World& world = cluster.get_world();
  ASSERT_EQ(describe(cluster.set_value("key", "value")), "ok");
  world.run_for(40s);
  const auto list_members = [&] {
    return cluster.inspect_with_metadata().metadata->find_team(kFirstTeamId)->members;
  };
  const NodeInfo former_member = list_members().front().node;
  Process& node = cluster.get_process(former_member.address);
  node.lose_power();
  for (const std::string& path : list_engine_files(node)) {
    node.get_device().image.find(path)->content.flip_bit(0, 0);
  }
  cluster.add_machine({kStorageOnly});
  auto drain =
      cluster.get_transport().call({cluster.inspect().view->controller, kControllerService},
                                   ConfigureRequest{.nodes_to_drain = {former_member.id}});
  ASSERT_TRUE(cluster.run(make_task<Result<ConfigureRequest::Reply>>(std::move(drain))).is_ok());
  world.run_for(60s);
  const std::vector<TeamMember> members = list_members();
  for (const TeamMember& member : members) {
    ASSERT_NE(member.node.id, former_member.id);
    cluster.get_process(member.node.address).lose_power();
  }

  node.restart();
  world.run_for(60s);
  EXPECT_FALSE(list_engine_files(node).empty());

  for (const TeamMember& member : members) cluster.get_process(member.node.address).restart();
  world.run_for(60s);
  EXPECT_TRUE(list_engine_files(node).empty());
  EXPECT_FALSE(has_quarantined_file(node));
}

TEST(FormerCopyWithACutLink, IsDeletedOnceEveryOwnerConfirmsItsCopy) {
  SimulatedCluster cluster(1, make_cluster_options(3));
  World& world = cluster.get_world();
  ASSERT_EQ(describe(cluster.set_value("key", "value")), "ok");
  world.run_for(40s);
  const std::vector<TeamMember> members =
      cluster.inspect_with_metadata().metadata->find_team(kFirstTeamId)->members;
  Process& node = cluster.get_process(members[0].node.address);
  Process& teammate = cluster.get_process(members[1].node.address);
  Process& other_teammate = cluster.get_process(members[2].node.address);
  Process& spare = *cluster.add_machine({kStorageOnly}).nodes.front();
  world.get_network().partition({&teammate}, {&node, &other_teammate, &spare});
  auto drain =
      cluster.get_transport().call({cluster.inspect().view->controller, kControllerService},
                                   ConfigureRequest{.nodes_to_drain = {members[0].node.id}});
  ASSERT_TRUE(cluster.run(make_task<Result<ConfigureRequest::Reply>>(std::move(drain))).is_ok());
  world.run_for(120s);
  ASSERT_EQ(cluster.inspect_with_metadata()
                .metadata->find_team(kFirstTeamId)
                ->find_member(members[0].node.id),
            nullptr);
  EXPECT_FALSE(list_engine_files(node).empty());

  world.get_network().heal();
  world.get_network().partition({&teammate}, {&node});
  world.run_for(60s);
  EXPECT_TRUE(list_engine_files(node).empty());
  EXPECT_FALSE(has_quarantined_file(node));
}

}  // namespace
}  // namespace cirrus::simulator
