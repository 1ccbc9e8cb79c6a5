#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

using BlockedDeletion = ForcedRecovery;

// Each check of an unreachable tenant takes 15 s.
TEST_F(BlockedDeletion, DelaysNoDeletionOnAnotherTeam) {
  start_cluster(6);
  std::map<bool, Bytes> names_by_blocking;
  for (int index = 0; index < 16; ++index) {
    const Bytes name = fmt::format("empty{}", index);
    ASSERT_EQ(describe(cluster->run(get_database().create_tenant(name))), "ok");
    names_by_blocking[get_owner(name) == get_owner("default")] = name;
  }
  ASSERT_EQ(names_by_blocking.size(), 2);
  for (Process* node : list_members()) node->pause();
  const Future<Status> blocked_deletion = cluster->get_world().start(
      cluster->get_client(), get_database().delete_tenant(names_by_blocking[true]));
  run_for(1s);
  const Future<Status> deletion = cluster->get_world().start(
      cluster->get_client(), get_database().delete_tenant(names_by_blocking[false]));
  run_for(5s);
  ASSERT_FALSE(blocked_deletion.is_ready());
  ASSERT_TRUE(deletion.is_ready());
  EXPECT_EQ(describe(deletion.get_value()), "ok");
}

TEST_F(BlockedDeletion, BurstWithSlowCommitsFinishesAndDelaysNoCreation) {
  start_cluster(6);
  std::vector<Bytes> names(300);
  for (size_t index = 0; index < names.size(); ++index)
    names[index] = fmt::format("empty{}", index);
  ASSERT_TRUE(cluster->run(get_database().change_tenants({.created_names = names})).is_ok());
  World& world = cluster->get_world();
  for (Process* sender : cluster->get_nodes()) {
    for (Process* receiver : cluster->get_nodes()) {
      if (sender != receiver) world.get_network().delay_traffic(*sender, *receiver, 2ms);
    }
  }
  std::vector<Future<Status>> deletions;
  deletions.reserve(names.size());
  for (const Bytes& name : names) {
    deletions.push_back(world.start(cluster->get_client(), get_database().delete_tenant(name)));
  }
  run_for(2s);
  const Duration start_time = world.get_time();
  ASSERT_EQ(describe(cluster->run(get_database().create_tenant("new"))), "ok");
  EXPECT_LT(world.get_time() - start_time, 500ms);
  run_for(45s);
  for (const Future<Status>& deletion : deletions) {
    ASSERT_TRUE(deletion.is_ready());
    EXPECT_EQ(describe(deletion.get_value()), "ok");
  }
}

}  // namespace
}  // namespace cirrus::simulator
