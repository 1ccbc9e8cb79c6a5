// One tenant's writes must not make a log pause the growth of the others.

#include "roles/log/log_options.h"
#include "roles/storage/storage_options.h"
#include "runtime/disk_space.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

Task<> overwrite_row(Database& database, Duration interval) {
  while (true) {
    static_cast<void>(co_await write_key(database, "noisy", "key", Bytes(50'000, 'v')));
    co_await sleep_for(interval);
  }
}

class LogSpace : public testing::Test {
 protected:
  // A log pauses growth at about 17 MB of untrimmed bytes.
  void SetUp() override {
    ClusterOptions options = make_cluster_options(3);
    options.roles.log->segment_bytes = kMebibyte;
    options.roles.storage->persist_interval = StorageOptions().persist_interval;
    cluster.emplace(1, options);
    ASSERT_TRUE(cluster->run(cluster->get_database().create_tenant("noisy")).is_ok());
    cluster->get_world().run_for(10s);
    const auto status = cluster->inspect();
    for (const RoleInstance& log : status.view->get_generation().log_groups.front().replicas) {
      DiskDevice& device = cluster->get_process(log.node.address).get_device();
      device.image.remove(kBallastFileName);
      device.capacity_bytes = device.image.get_used_bytes() + 80'000'000;
    }
  }

  // Returns the longest commit of `tenant`, retries included, in at least two minutes.
  double measure_max_commit_seconds(const Bytes& tenant, const Bytes& value) {
    Database& database = cluster->get_database();
    Duration max_duration{};
    for (int index = 0; index < 600; ++index) {
      const Instant start_time = database.get_runtime().get_time();
      EXPECT_EQ(describe(cluster->run(write_key(database, tenant, "probe", value))), "ok");
      max_duration = std::max(max_duration, database.get_runtime().get_time() - start_time);
      cluster->get_world().run_for(200ms);
    }
    return to_seconds(max_duration);
  }

  std::optional<SimulatedCluster> cluster;
};

TEST_F(LogSpace, StoragePersistsBeforeALogMustPauseGrowth) {
  cluster->get_client().spawn(overwrite_row(cluster->get_database(), 65ms));
  EXPECT_LT(measure_max_commit_seconds("noisy", Bytes(50'000, 'v')), 0.5);
}

TEST_F(LogSpace, LightTenantCommitsWhileAHeavyOneWaitsForTrimming) {
  cluster->get_client().spawn(overwrite_row(cluster->get_database(), 10ms));
  EXPECT_LT(measure_max_commit_seconds("default", "value"), 0.5);
}

}  // namespace
}  // namespace cirrus::simulator
