// A restore's lease keeps its objects, ends when it is abandoned, and spans no loss of commits.

#include "protocol/restore_leases.h"
#include "unit/backups/backup_fixture.h"
#include "unit/controller/restore_plan.h"

namespace cirrus::simulator {
namespace {

constexpr RestoreOptions kSmallBatches{256, 1, 4096};

class RestoreLeases : public BackupFixture {
 protected:
  RestoreLeases() { options.roles.backup->retention_interval = 2s; }

  RestoreRequest make_request(Version version) {
    return {store, "shop", "copy", {version}, kSmallBatches};
  }

  // Pauses the restore into `target` once `is_reached` holds.
  Future<Status> start_paused_restore(SimulatedCluster& target, RestoreRequest request,
                                      const std::function<bool()>& is_reached) {
    process = &target.get_world().add_process("restorer");
    Future<Status> result = target.get_world().start(
        *process, restore_tenants(target.open_database(*process), std::move(request), progress));
    EXPECT_TRUE(target.get_world().run_until(is_reached));
    process->pause();
    return result;
  }

  Future<Status> start_paused_restore(SimulatedCluster& target, RestoreRequest request) {
    return start_paused_restore(target, std::move(request),
                                [this] { return progress.written_bytes > 0; });
  }

  Status resume_restore(SimulatedCluster& target, const Future<Status>& result) {
    process->resume();
    EXPECT_TRUE(target.get_world().run_until([&] { return result.is_ready(); }));
    return result.get_value();
  }

  void copy_store(SimulatedCluster& target) {
    target.get_world().get_object_store(kUrl)->get_objects() = get_store().get_objects();
  }

  std::string compare_copy(Version version) {
    return describe(cluster->run(tenant->compare_copy(get_database(), "copy", version)));
  }

  Process* process = nullptr;
};

TEST_F(RestoreLeases, NoProgressCarriesOverIntoAnotherIncarnation) {
  start_cluster();
  start_backup();
  tenant->request_stop();
  const Version version = wait_for_current_window().latest_version;
  start_paused_restore(*cluster, make_request(version),
                       [this] { return progress.written_bytes > 2000; });
  process->crash();
  run_for(40s);
  const RestoreId restore = get_status().restores.at(0);
  const TenantId id = get_metadata().find_tenant_by_name(make_staging_name(restore, "copy"))->id;
  const ProcessList nodes = cluster->get_nodes();
  for (Process* node : nodes) node->crash();
  for (Process* node : nodes) {
    ASSERT_TRUE(cluster->mark_restored(*node, 0xabc).is_ok());
    node->restart();
  }
  run_for(15s);
  ASSERT_TRUE(accept_restore_plan(*cluster, nodes).is_ok());
  cluster->reopen_database();

  BackupClient client(get_database());
  EXPECT_FALSE(cluster->run(client.renew_restore(restore)).is_ok());
  EXPECT_FALSE(cluster->run(client.publish_restore({restore, {{"copy", {}, id}}})).is_ok());
  ASSERT_EQ(get_metadata().find_tenant_by_name("copy"), nullptr);
  RestoreProgress repeated;
  ASSERT_EQ(
      describe(cluster->run(restore_tenants(get_database(), make_request(version), repeated))),
      "ok");
  EXPECT_EQ(repeated.skipped_bytes, 0);
  EXPECT_EQ(compare_copy(version), "ok");
}

TEST_F(RestoreLeases, AnInterruptedRestoreContinuesAfterItsVersionHasPassedTheRetention) {
  start_cluster();
  start_backup(5s);
  const Version version = wait_for_current_window().latest_version;
  start_paused_restore(*cluster, make_request(version));
  process->crash();
  run_for(60s);
  RestoreProgress repeated;
  ASSERT_EQ(
      describe(cluster->run(restore_tenants(get_database(), make_request(version), repeated))),
      "ok");
  EXPECT_GT(repeated.skipped_bytes, 0);
  EXPECT_EQ(compare_copy(version), "ok");
  run_for(20s);
  EXPECT_EQ(describe(restore_copy({version})), "not_restorable");
}

TEST_F(RestoreLeases, RetentionDeletesNothingDuringThePlanning) {
  start_cluster();
  start_backup(5s);
  RestoreRequest request = make_request(0);
  request.point = {};
  const Future<Status> result =
      start_paused_restore(*cluster, request, [this] { return progress.latest_time.has_value(); });
  ASSERT_EQ(progress.tenant_count, 0);
  EXPECT_LT(cluster->get_world().get_wall_time() - *progress.latest_time, 3s);
  run_for(60s);
  ASSERT_EQ(describe(resume_restore(*cluster, result)), "ok");
  EXPECT_EQ(compare_copy(progress.version), "ok");
}

TEST_F(RestoreLeases, RecoveriesDoNotRenewAnAbandonedLease) {
  start_cluster();
  start_backup();
  tenant->request_stop();
  start_paused_restore(*cluster, make_request(wait_for_current_window().latest_version));
  process->crash();
  for (int count = 0; count < 3; ++count) {
    run_for(RenewRestoreRequest::kLeaseDuration / 3 - 5s);
    EXPECT_EQ(list_restores(get_metadata()).size(), 1);
    cluster->find_role(RoleKind::sequencer).restart();
  }
  run_for(30s);
  EXPECT_EQ(list_restores(get_metadata()).size(), 0);
}

TEST_F(RestoreLeases, ACloneDelaysNoRetention) {
  start_cluster();
  start_backup(5s);
  const Version version = wait_for_current_window().latest_version;
  const BeginRestoreRequest request{.restore = 1, .names = {"clone"}, .store_id = 0};
  ASSERT_TRUE(cluster->run(BackupClient(get_database()).begin_restore(request)).is_ok());
  run_for(40s);
  EXPECT_EQ(describe(restore_copy({version})), "not_restorable");
}

TEST_F(RestoreLeases, ARestoreIntoAnotherClusterNamesTheRetention) {
  start_cluster();
  start_backup(5s);
  SimulatedCluster target(2, make_cluster_options(3));
  copy_store(target);
  const Future<Status> result =
      start_paused_restore(target, {store}, [this] { return progress.tenant_count > 0; });
  run_for(60s);
  copy_store(target);
  const Status status = resume_restore(target, result);
  ASSERT_EQ(describe(status), "not_restorable");
  EXPECT_NE(status.get_error().message.find("retention"), std::string::npos);
}

TEST_F(RestoreLeases, AFailedClusterRestoreChangesNoTenant) {
  start_cluster();
  start_backup();
  const Version version = wait_for_current_window().latest_version;
  const TenantQuota quota{.storage_bytes = kGibibyte};
  ASSERT_EQ(describe(cluster->run(get_database().set_default_quota(quota))), "ok");
  wait_for_current_window();
  SimulatedCluster target(2, make_cluster_options(3));
  copy_store(target);
  const Future<Status> result =
      start_paused_restore(target, {.store = store, .point = {version}, .options = kSmallBatches});
  Database& database = target.get_database();
  RestoreProgress other;
  ASSERT_EQ(describe(target.run(restore_tenants(database, {store}, other))), "ok");
  const TenantId id = *target.run(database.find_tenant_id("default"));

  EXPECT_EQ(describe(resume_restore(target, result)), "tenant_already_exists");
  const Metadata metadata = *target.inspect_with_metadata().metadata;
  EXPECT_NE(metadata.find_tenant(id), nullptr);
  EXPECT_EQ(metadata.get_default_quota(), quota);
  EXPECT_EQ(metadata.get_tenant_names().size(), 2);
}

TEST_F(RestoreLeases, AClusterRestoreKeepsADefaultTenantThatHasReceivedAKey) {
  start_cluster();
  start_backup();
  SimulatedCluster target(2, make_cluster_options(3));
  copy_store(target);
  const Future<Status> result =
      start_paused_restore(target, {.store = store, .options = kSmallBatches});
  ASSERT_EQ(describe(target.set_value("key", "value")), "ok");
  EXPECT_EQ(describe(resume_restore(target, result)), "tenant_not_empty");
  EXPECT_EQ(*target.get_value("key"), "value");
  EXPECT_EQ(describe(target.set_value("key", "later")), "ok");
}

TEST_F(RestoreLeases, ABackupAboveTheMaximumOfAdvanceVersionIsRestorable) {
  start_cluster();
  ASSERT_EQ(
      describe(cluster->run(BackupClient(get_database()).advance_version(kMaxAdvancedVersion))),
      "ok");
  start_backup();
  SimulatedCluster target(2, make_cluster_options(3));
  copy_store(target);
  Database& database = target.get_database();
  ASSERT_EQ(describe(target.run(restore_tenants(database, {store}, progress))), "ok");
  EXPECT_GT(progress.version, kMaxAdvancedVersion);
  EXPECT_GE(target.run(BackupClient(database).get_status())->committed_version, progress.version);
}

}  // namespace
}  // namespace cirrus::simulator
