#include <gtest/gtest-spi.h>

#include "roles/commit_proxy/commit_proxy.h"
#include "roles/storage/storage_options.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// The team's memory is full after a few commits, and it then applies them at the rate of its disks.
class SlowTeamKnownIssue : public ClusterFixture {
 protected:
  Task<> run_writer(Database& database) {
    Random& random = database.get_runtime().get_random();
    while (true) {
      Transaction transaction(database, database.open_tenant("flood"));
      transaction.set(encode_big_endian(random.draw_below(50)), Bytes(1000, 'v'));
      const Status status = co_await transaction.commit();
      if (status.is_ok()) ++flood_commit_count_;
      co_await sleep_for(random.draw_duration({}, 30ms));
    }
  }

  size_t flood_commit_count_ = 0;
};

TEST_F(SlowTeamKnownIssue, FloodDelaysANeighborByOverASecond) {
  ClusterOptions options{.machines = std::vector<MachineLayout>(3, {kAnyRole}),
                         .coordinator_count = 3};
  options.configuration.commit_proxy_count = 3;
  options.roles.storage->memory_bytes = 128 * kKibibyte;
  options.roles.commit_proxy->max_queued_bytes = 32 * kKibibyte;
  const Duration job_latency =
      std::max(options.world.disk.max_sync_latency, options.world.disk.max_start_latency);
  start_cluster(options);
  const TenantChanges creation{.created_names = {"flood"}};
  ASSERT_TRUE(cluster->run(cluster->get_database().change_tenants(creation)).is_ok());
  for (Process* node : cluster->get_nodes()) node->get_device().slowdown = 10ms / job_latency;
  Process& flooder = get_world().add_process("flooder");
  Database& database = cluster->open_database(flooder);
  for (int count = 0; count < 200; ++count) flooder.spawn(run_writer(database));

  const Duration latency = run_transactions(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(latency, 1s), "latency");
  EXPECT_GT(flood_commit_count_, 100);
}

}  // namespace
}  // namespace cirrus::simulator
