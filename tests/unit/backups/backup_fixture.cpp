#include "unit/backups/backup_fixture.h"

#include "protocol/shard_messages.h"

namespace cirrus::simulator {

void BackupFixture::start_cluster(size_t key_count) {
  cluster.emplace(1, options);
  tenant.emplace("shop", 1, key_count);
  ASSERT_EQ(describe(cluster->run(get_database().create_tenant("shop"))), "ok");
  Process& writer = cluster->get_world().add_process("writer");
  writer.spawn(tenant->run_writer(cluster->open_database(writer), 10ms));
  run_for(3s);
}

void BackupFixture::start_backup(Duration retention) {
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).start_backup(store, retention))),
            "ok");
  wait_for_current_window();
}

BackupStatus BackupFixture::get_status() {
  return *cluster->run(BackupClient(get_database()).get_status());
}

std::vector<backup::Manifest> BackupFixture::read_manifests() {
  const backup::Repository repository =
      *cluster->run(backup::Repository::open_existing(get_database().get_runtime(), store));
  const backup::Manifest newest = **cluster->run(repository.read_newest_manifest());
  std::vector<backup::Manifest> manifests;
  for (backup::SequenceNumber sequence = 0; sequence <= newest.sequence; ++sequence) {
    manifests.push_back(*cluster->run(repository.read_manifest(sequence)));
  }
  return manifests;
}

uint64_t BackupFixture::count_stored_rows(TenantId id) {
  const RangeDigestRequest request{get_tenant_range(id), get_status().committed_version};
  const rpc::Endpoint replica = get_metadata().get_ready_replicas(kFirstTeamId).front();
  return cluster
      ->run(make_task<Result<RangeDigestReply>>(cluster->get_transport().call(replica, request)))
      ->row_count;
}

RestorableWindow BackupFixture::wait_for_current_window() {
  const Version version = get_status().committed_version;
  for (int attempt = 0; attempt < 1200; ++attempt, run_for(100ms)) {
    const BackupProgress current = get_status().progress;
    if (current.is_window_open && current.windows.back().latest_version >= version) {
      return current.windows.back();
    }
  }
  ADD_FAILURE() << "the backup does not reach version " << version << ": "
                << get_status().progress.error.value_or(Error{}).message;
  return {};
}

Status BackupFixture::restore_copy(backup::RestorePoint point) {
  copy_name = fmt::format("copy{}", ++copy_count);
  return cluster->run(restore_tenants(get_database(), {store, "shop", copy_name, point}, progress));
}

std::string BackupFixture::check_restore(Version version) {
  Status status = restore_copy({version});
  if (status.is_ok())
    status = cluster->run(tenant->compare_copy(get_database(), copy_name, version));
  return status.is_ok() ? "ok" : status.get_error().to_string();
}

void BackupFixture::check_window(const RestorableWindow& window, int step_count) {
  const Version span = window.latest_version - window.earliest_version;
  for (int step = 0; step <= step_count; ++step) {
    EXPECT_EQ(check_restore(window.earliest_version + span * step / step_count), "ok");
  }
}

}  // namespace cirrus::simulator
