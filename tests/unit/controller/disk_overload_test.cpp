#include "roles/commit_proxy/commit_proxy.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// Both are a twentieth of a 10 MB commit on a disk of 80 MB/s, so a log write takes as long.
constexpr size_t kCommitBytes = 500'000;
constexpr int64_t kDiskBytesPerSecond = 4'000'000;
constexpr size_t kValueBytes = 50'000;

Task<Status> write_large_values(Transaction& transaction, size_t writer_index) {
  for (size_t index = 0; index < kCommitBytes / kValueBytes; ++index) {
    transaction.set(fmt::format("large-{}-{}", writer_index, index), Bytes(kValueBytes, 'v'));
  }
  co_return Status();
}

class DiskOverload : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterOptions options;
    options.world.disk.bytes_per_second = kDiskBytesPerSecond;
    options.roles.commit_proxy->max_bytes_in_flight = kCommitBytes / 2;
    start_cluster(options);
  }

  void start_writers() {
    for (size_t index = 0; index < 6; ++index) {
      get_world().start(cluster->get_client(), run_writer(index));
    }
  }

  Task<Status> run_writer(size_t writer_index) {
    while (true) {
      Transaction transaction(cluster->get_database());
      const Status status = co_await run_transaction(transaction, [&](Transaction& current) {
        return write_large_values(current, writer_index);
      });
      CIRRUS_CO_RETURN_IF_ERROR(status);
      committed_bytes_ += kCommitBytes;
    }
  }

  size_t committed_bytes_ = 0;
};

TEST_F(DiskOverload, LargeCommitsThatSaturateTheLogDisksCauseNoRecovery) {
  start_writers();
  get_world().run_for(10s);
  EXPECT_EQ(recovery_count, 0);
  EXPECT_GT(committed_bytes_, 0.9 * 10 * kDiskBytesPerSecond);
}

TEST_F(DiskOverload, SlowDiskAmongSaturatedOnesIsReplaced) {
  start_writers();
  get_world().run_for(4s);
  Process& log = find_worker(RoleKind::log);
  log.get_device().slowdown = 12;
  get_world().run_for(5s);
  EXPECT_FALSE(has_role(log, RoleKind::log));
  get_world().run_for(10s);
  EXPECT_EQ(recovery_count, 1);
}

// As when the logs share one device with storage engines.
TEST_F(DiskOverload, StallOfEveryLogDiskCausesNoRecovery) {
  for (Process* log : cluster->find_roles(RoleKind::log)) log->stall_disk(4s);
  EXPECT_LT(run_transactions(10s), 4500ms);
  EXPECT_EQ(recovery_count, 0);
  check_acknowledged_commits();
}

TEST_F(DiskOverload, DiskThatOutlastsACommonStallIsReplaced) {
  Process& hung_log = find_worker(RoleKind::log);
  for (Process* log : cluster->find_roles(RoleKind::log)) {
    log->stall_disk(log == &hung_log ? 1000s : 4s);
  }
  EXPECT_LT(run_transactions(10s), 4s + 3s);
  EXPECT_FALSE(has_role(hung_log, RoleKind::log));
  check_acknowledged_commits();
}

}  // namespace
}  // namespace cirrus::simulator
