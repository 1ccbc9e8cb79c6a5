#include "roles/storage/storage_options.h"
#include "simulator/checks/replica_comparison.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

enum class DiskState : uint8_t { old, empty, truncated, bit_flipped };

// A node of each stateful role returns with each kind of bad disk, on the production engine.
class ReturningDisk
    : public ClusterFixture,
      public testing::WithParamInterface<std::tuple<RoleKind, DiskState, EngineKind>> {
 protected:
  // Damages every file but the node's identity, without which the disk counts as empty.
  static void damage_files(Process& node, DiskState state) {
    DiskImage& image = node.get_device().image;
    Random random(1);
    for (const std::string& path : image.list_files()) {
      FileContent& content = image.find(path)->content;
      if (path.starts_with("identity") || content.get_bytes().size() == 0) continue;
      const uint64_t offset = content.get_bytes().draw_written_offset(random);
      state == DiskState::truncated ? content.resize(offset) : content.flip_bit(offset, 0);
      content.sync();
    }
  }
};

TEST_P(ReturningDisk, LosesNoCommitAndIsRepaired) {
  const auto [role, state, engine] = GetParam();
  ClusterOptions options{.engine = engine};
  options.roles.storage->persist_interval = 1s;
  options.roles.storage->scrub_interval = 5s;
  start_cluster(options);
  Process& node = cluster->find_role(role);
  const DiskImage old_disk = node.snapshot_disk();
  cluster->find_role(RoleKind::sequencer).restart();
  run_transactions(8s);

  node.lose_power();
  if (state == DiskState::old) {
    node.restore_disk(old_disk);
  } else if (state == DiskState::empty) {
    node.wipe_disk();
  } else {
    damage_files(node, state);
  }
  node.restart();
  EXPECT_LT(run_transactions(10s), 5s);
  check_acknowledged_commits();
  EXPECT_TRUE(cluster->wait_until_fully_replicated().is_ok());
  EXPECT_TRUE(compare_replicas(*cluster).is_ok());
}

INSTANTIATE_TEST_SUITE_P(
    Roles, ReturningDisk,
    testing::Combine(testing::Values(RoleKind::log, RoleKind::storage, RoleKind::coordinator),
                     testing::Values(DiskState::old, DiskState::empty, DiskState::truncated,
                                     DiskState::bit_flipped),
                     testing::Values(EngineKind::native, EngineKind::rocksdb)));

}  // namespace
}  // namespace cirrus::simulator
