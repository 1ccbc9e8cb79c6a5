#include <gtest/gtest-spi.h>

#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

using DeletionKnownIssue = ForcedRecovery;

// Deletions run one at a time, and each check of an unreachable tenant takes 15 s.
TEST_F(DeletionKnownIssue, DeletionOnAnUnavailableTeamDelaysThoseOnOtherTeams) {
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
  const bool is_deleted = deletion.is_ready();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_deleted), "is_deleted");
}

}  // namespace
}  // namespace cirrus::simulator
