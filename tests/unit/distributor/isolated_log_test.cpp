// A log node that never restarts misses the retirement of its log, and a rollback of storage.

#include "unit/distributor/forced_recovery_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

class IsolatedLog : public ForcedRecovery {
 protected:
  static constexpr BytesView kValue = "committed after the snapshots";

  void SetUp() override {
    start_cluster(3);
    members = list_members();
    take_snapshots(members);
    write_values(Bytes(kValue));
    log = &cluster->find_role(RoleKind::log);
    cluster->get_world().get_network().isolate({log});
    run_for(2 * kPersistenceDelay);
    ASSERT_EQ(cluster->inspect().view->state.generations.size(), 1);
    ASSERT_TRUE(has_bytes_in_directory(*log, "logs", kValue));
  }

  void reconnect_log() {
    cluster->get_world().get_network().heal();
    run_for(30s);
  }

  ProcessList members;
  Process* log = nullptr;
};

TEST_F(IsolatedLog, IsKeptWhileStorageNeedsIt) {
  replace_disks(members);
  reconnect_log();
  EXPECT_TRUE(has_bytes_in_directory(*log, "logs", kValue));
}

TEST_F(IsolatedLog, IsDeletedIfStorageHasPassedIt) {
  reconnect_log();
  EXPECT_FALSE(has_bytes_in_directory(*log, "", kValue));
}

}  // namespace
}  // namespace cirrus::simulator
