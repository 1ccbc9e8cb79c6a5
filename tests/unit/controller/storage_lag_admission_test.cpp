#include <string>
#include <vector>

#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// Four tenants write blindly at equal rates, so none of them has a majority.
class StorageLagAdmission : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster();
    const TenantChanges creation{.created_names = {"a", "b", "c", "d"}};
    ASSERT_TRUE(cluster->run(cluster->get_database().change_tenants(creation)).is_ok());
    for (const Bytes& name : creation.created_names) {
      for (int count = 0; count < 2; ++count) cluster->get_client().spawn(run_writer(name));
    }
    get_world().run_for(500ms);
  }

  Task<> run_writer(Bytes tenant_name) {
    Database& database = cluster->get_database();
    while (true) {
      Transaction transaction(database, database.open_tenant(tenant_name));
      transaction.set("key", Bytes(8000, 'v'));
      const Status status = co_await transaction.commit();
      EXPECT_FALSE(status.has_error(ErrorCode::tenant_throttled));
      if (status.is_ok()) ++write_count_;
      co_await sleep_for(20ms);
    }
  }

  int count_writes(Duration duration) {
    write_count_ = 0;
    get_world().run_for(duration);
    return write_count_;
  }

  // The storage nodes still report to the controller, and answer the proxies.
  void delay_streams(Duration delay) {
    for (const Process* log : cluster->find_roles(RoleKind::log)) {
      for (const Process* storage : cluster->find_roles(RoleKind::storage)) {
        get_network().delay_traffic(*log, *storage, delay);
      }
    }
  }

  int write_count_ = 0;
};

TEST_F(StorageLagAdmission, LimitsAllTenantsOnlyWhileTheTeamLags) {
  constexpr Duration kLag = 700ms;
  const int normal_count = count_writes(500ms);
  delay_streams(kLag);
  get_world().run_for(2s);
  EXPECT_LT(count_writes(2s), normal_count);
  delay_streams(0s);
  get_world().run_for(2 * kLag);
  EXPECT_GT(count_writes(500ms), 0.9 * normal_count);
}

}  // namespace
}  // namespace cirrus::simulator
