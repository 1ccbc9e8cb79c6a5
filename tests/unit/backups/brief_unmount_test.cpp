// A mount that vanishes and returns between two checks of the store's identity.

#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

using BriefUnmount = BackupFixture;

TEST_F(BriefUnmount, AManifestBelowTheMountIsNeverListed) {
  start_cluster();
  start_backup();
  ObjectStoreFaults& faults = get_store().get_faults();
  faults.min_latency = faults.max_latency = 50ms;
  const auto has_misplaced_manifest = [&] {
    return std::ranges::any_of(get_store().get_objects_below_mount(), [](const auto& object) {
      return object.first.starts_with("manifests/");
    });
  };
  Random random(1);
  for (int round = 0; !has_misplaced_manifest(); ++round) {
    ASSERT_LT(round, 1000);
    run_for(random.draw_duration(1s, 2s));
    faults.is_unmounted = true;
    cluster->get_world().run_until(has_misplaced_manifest, 40ms);
    faults.is_unmounted = false;
  }

  faults.min_latency = faults.max_latency = 100us;
  for (int step = 0; step < 20; ++step) {
    run_for(100ms);
    const Version listed_version = get_status().progress.windows.back().latest_version;
    EXPECT_LE(listed_version, read_manifests().back().end_version);
  }
}

}  // namespace
}  // namespace cirrus::simulator
