#pragma once

#include "restore/backup_client.h"
#include "restore/restore.h"
#include "roles/backup/backup_options.h"
#include "simulator/checks/modeled_tenant.h"
#include "simulator/world/simulated_object_store.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {

// A cluster whose tenant "shop" is written throughout.
class BackupFixture : public testing::Test {
 protected:
  static constexpr const char* kUrl = "file:///backup";

  void start_cluster(size_t key_count = 200);
  // Returns once the window is open.
  void start_backup(Duration retention = 1h);

  void run_for(Duration duration) { cluster->get_world().run_for(duration); }
  Database& get_database() { return cluster->get_database(); }
  SimulatedObjectStore& get_store() { return *cluster->get_world().get_object_store(kUrl); }
  Metadata get_metadata() { return *cluster->inspect_with_metadata().metadata; }
  BackupStatus get_status();
  std::vector<backup::Manifest> read_manifests();
  // Of a tenant on the first team, whether or not it exists.
  uint64_t count_stored_rows(TenantId id);

  // Returns the last window once it includes the moment of the call.
  RestorableWindow wait_for_current_window();

  // Restores "shop" under a new name, which is then in `copy_name`.
  Status restore_copy(backup::RestorePoint point);
  // Also compares the copy with the model. Returns "ok" or the text of the error.
  std::string check_restore(Version version);
  // Checks both bounds, and `step_count` - 1 versions between them.
  void check_window(const RestorableWindow& window, int step_count = 8);

  ClusterOptions options = make_cluster_options(3);
  backup::StoreAccess store{{kUrl}};
  std::optional<ModeledTenant> tenant;
  RestoreProgress progress;
  Bytes copy_name;
  size_t copy_count = 0;
  std::optional<SimulatedCluster> cluster;
};

}  // namespace cirrus::simulator
