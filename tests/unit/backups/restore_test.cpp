// A restore is all or nothing, and reads little.

#include "backup/verification.h"
#include "restore/batch_markers.h"
#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

class Restore : public BackupFixture {
 protected:
  void stop_backup() {
    ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).stop_backup())), "ok");
    run_for(1s);
  }

  // Starts a restore as "copy", and pauses its process once it has written some rows.
  Future<Status> start_paused_restore(Process& process, Version version) {
    Future<Status> result = cluster->get_world().start(
        process, restore_tenants(cluster->open_database(process),
                                 {store, "shop", "copy", {version}, {256, 1, 4096}}, progress));
    EXPECT_TRUE(cluster->get_world().run_until([&] { return progress.written_bytes > 0; }));
    process.pause();
    return result;
  }

  std::vector<std::string> list_problems() {
    const backup::Repository repository =
        *cluster->run(backup::Repository::open_existing(get_database().get_runtime(), store));
    backup::VerificationReport report;
    std::vector<std::string> problems;
    const Status status = cluster->run(verify_backup(
        repository, report, [&](const Error& error) { problems.push_back(error.message); }));
    if (!status.is_ok()) problems.push_back(status.get_error().message);
    return problems;
  }
};

TEST_F(Restore, ADeletedTenantReturnsWithItsNameAndQuotaAndANewId) {
  start_cluster();
  start_backup();
  tenant->request_stop();
  run_for(1s);
  Database& database = get_database();
  const TenantQuota quota{.storage_bytes = kGibibyte};
  ASSERT_EQ(describe(cluster->run(database.set_tenant_quota("shop", quota))), "ok");
  const TenantId old_id = *cluster->run(database.find_tenant_id("shop"));
  const Version version = get_status().committed_version;
  ASSERT_TRUE(
      cluster->run(run_transaction(database, database.open_tenant("shop"), clear_keys)).is_ok());
  ASSERT_EQ(describe(cluster->run(database.delete_tenant("shop"))), "ok");
  wait_for_current_window();

  EXPECT_EQ(describe(restore_copy({})), "tenant_not_found");
  const RestoreRequest request{.store = store, .tenant_name = "shop", .point = {version}};
  ASSERT_EQ(describe(cluster->run(restore_tenants(database, request, progress))), "ok");
  EXPECT_EQ(describe(cluster->run(tenant->compare_copy(database, "shop", version))), "ok");
  EXPECT_NE(*cluster->run(database.find_tenant_id("shop")), old_id);
  EXPECT_EQ(get_metadata().find_tenant_by_name("shop")->quota, quota);
  EXPECT_EQ(describe(cluster->run(restore_tenants(database, request, progress))),
            "tenant_already_exists");
}

TEST_F(Restore, TheTenantIsInvisibleUntilItIsComplete) {
  start_cluster();
  start_backup();
  Process& process = cluster->get_world().add_process("restorer");
  const Version version = wait_for_current_window().latest_version;
  const Future<Status> result = start_paused_restore(process, version);
  EXPECT_EQ(describe(cluster->run(get_database().find_tenant_id("copy")).to_status()),
            "tenant_not_found");
  EXPECT_EQ(cluster->run(get_database().list_tenants({"", "\xff\xff"}))->size(), 2);
  const Version incomplete_version = get_status().committed_version;

  process.resume();
  ASSERT_TRUE(cluster->get_world().run_until([&] { return result.is_ready(); }));
  EXPECT_EQ(describe(cluster->run(tenant->compare_copy(get_database(), "copy", version))), "ok");
  Transaction transaction(get_database(), get_database().open_tenant("copy"));
  transaction.set_read_version(incomplete_version);
  EXPECT_EQ(describe(cluster->run(transaction.get("key")).to_status()), "transaction_too_old");
}

TEST_F(Restore, TheRowsOfAnInterruptedRestoreAreDeleted) {
  start_cluster();
  start_backup();
  Process& process = cluster->get_world().add_process("restorer");
  const Future<Status> result =
      start_paused_restore(process, wait_for_current_window().latest_version);
  const Metadata metadata = get_metadata();
  const TenantId staging_id = metadata.get_tenant_names().lower_bound(kStagingNamePrefix)->second;
  ASSERT_GT(count_stored_rows(staging_id), 0);

  run_for(RenewRestoreRequest::kLeaseDuration + 10s);
  EXPECT_EQ(get_metadata().find_tenant(staging_id), nullptr);
  process.resume();
  ASSERT_TRUE(cluster->get_world().run_until([&] { return result.is_ready(); }));
  EXPECT_EQ(describe(result.get_value()), "tenant_not_found");
  EXPECT_EQ(get_metadata().get_tenant_names().size(), 2);
  EXPECT_EQ(count_stored_rows(staging_id), 0);
}

TEST_F(Restore, ARepeatedRestoreContinuesAndThePausedOneChangesNothingLater) {
  start_cluster();
  start_backup();
  run_for(5s);
  Process& process = cluster->get_world().add_process("restorer");
  const Version version = wait_for_current_window().latest_version;
  const Future<Status> paused_result = start_paused_restore(process, version);
  process.resume();
  // The first pass has less data, so some atomic operations have applied.
  ASSERT_TRUE(cluster->get_world().run_until([&] { return progress.written_bytes > 80'000; }));
  process.pause();
  ASSERT_FALSE(paused_result.is_ready());

  RestoreProgress repeated;
  ASSERT_EQ(describe(cluster->run(restore_tenants(
                get_database(), {store, "shop", "copy", {version}, {256, 1, 4096}}, repeated))),
            "ok");
  EXPECT_GT(repeated.skipped_bytes, 80'000);
  process.resume();
  ASSERT_TRUE(cluster->get_world().run_until([&] { return paused_result.is_ready(); }));
  EXPECT_EQ(describe(cluster->run(tenant->compare_copy(get_database(), "copy", version))), "ok");
  const TenantId id = *cluster->run(get_database().find_tenant_id("copy"));
  EXPECT_EQ(count_stored_rows(id), tenant->compute_rows(version).size());
  EXPECT_EQ(get_metadata().get_tenant_names().size(), 3);
}

TEST_F(Restore, ACommandKeepsTheTenantsThatAnotherIsAboutToPublish) {
  start_cluster();
  start_backup();
  Process& process = cluster->get_world().add_process("restorer");
  const Future<Status> result =
      start_paused_restore(process, wait_for_current_window().latest_version);
  const Metadata metadata = get_metadata();
  const auto [name, id] = *metadata.get_tenant_names().lower_bound(kStagingNamePrefix);
  // The other command's last step before its publication.
  ASSERT_EQ(describe(cluster->run(run_transaction(get_database(), get_database().open_tenant(name),
                                                  restore::remove_markers))),
            "ok");

  process.resume();
  ASSERT_TRUE(cluster->get_world().run_until([&] { return result.is_ready(); }));
  EXPECT_EQ(describe(result.get_value()), "tenant_not_found");
  EXPECT_NE(get_metadata().find_tenant(id), nullptr);
}

TEST_F(Restore, ItsRowsSurviveALostMount) {
  // The pass then has more objects than a restore reads ahead.
  options.roles.backup->page_bytes = 64;
  options.roles.backup->object_bytes = 64;
  start_cluster();
  start_backup();
  Process& process = cluster->get_world().add_process("restorer");
  const Version version = wait_for_current_window().latest_version;
  const Future<Status> result = start_paused_restore(process, version);
  get_store().get_faults().is_unmounted = true;
  process.resume();
  ASSERT_TRUE(cluster->get_world().run_until([&] { return result.is_ready(); }));
  ASSERT_FALSE(result.get_value().is_ok());
  get_store().get_faults() = {};

  RestoreProgress repeated;
  ASSERT_EQ(describe(cluster->run(restore_tenants(
                get_database(), {store, "shop", "copy", {version}, {256, 1, 4096}}, repeated))),
            "ok");
  EXPECT_GT(repeated.skipped_bytes, 0);
  EXPECT_EQ(describe(cluster->run(tenant->compare_copy(get_database(), "copy", version))), "ok");
}

TEST_F(Restore, ItOutlastsAnOutageOfTheStore) {
  // The pass then has more objects than a restore reads ahead.
  options.roles.backup->page_bytes = 64;
  options.roles.backup->object_bytes = 64;
  start_cluster();
  start_backup();
  Process& process = cluster->get_world().add_process("restorer");
  const Version version = wait_for_current_window().latest_version;
  const Future<Status> result = start_paused_restore(process, version);
  get_store().get_faults().is_unresponsive = true;
  process.resume();
  run_for(60s);
  ASSERT_FALSE(result.is_ready());
  get_store().get_faults() = {};
  ASSERT_TRUE(cluster->get_world().run_until([&] { return result.is_ready(); }));
  ASSERT_EQ(describe(result.get_value()), "ok");
  EXPECT_EQ(describe(cluster->run(tenant->compare_copy(get_database(), "copy", version))), "ok");
}

TEST_F(Restore, ARestoredTenantIsRestoredAgainWithoutTheMarkersOfItsRestore) {
  start_cluster();
  start_backup();
  const Version version = wait_for_current_window().latest_version;
  ASSERT_EQ(check_restore(version), "ok");
  wait_for_current_window();
  ASSERT_EQ(describe(cluster->run(
                restore_tenants(get_database(), {store, copy_name, "second"}, progress))),
            "ok");
  EXPECT_EQ(describe(cluster->run(tenant->compare_copy(get_database(), "second", version))), "ok");
}

TEST_F(Restore, AllTenantsReachAnEmptyClusterAboveTheSourcesVersion) {
  start_cluster();
  BackupClient client(get_database());
  ASSERT_EQ(describe(cluster->run(client.advance_version(Version{1} << 50))), "ok");
  start_backup();
  ASSERT_EQ(describe(cluster->run(client.set_tenant_lock("shop", true))), "ok");
  wait_for_current_window();
  tenant->request_stop();
  run_for(1s);

  SimulatedCluster target(2, make_cluster_options(6));
  target.get_world().get_object_store(kUrl)->get_objects() = get_store().get_objects();
  Database& database = target.get_database();
  ASSERT_EQ(describe(target.run(restore_tenants(database, {store}, progress))), "ok");
  EXPECT_EQ(describe(target.run(tenant->compare_copy(database, "shop", progress.version))), "ok");
  BackupClient target_client(database);
  EXPECT_GE(target.run(target_client.get_status())->committed_version, progress.version);
  EXPECT_TRUE(target.run(target_client.find_tenant("shop"))->is_read_only());
  EXPECT_EQ(describe(target.run(restore_tenants(database, {store}, progress))),
            "tenant_already_exists");
}

TEST_F(Restore, AnAdvanceOfTheVersionLosesNoCommitAndAgesNoOutcome) {
  start_cluster();
  start_backup();
  const Version previous_version = get_status().committed_version;
  BackupClient client(get_database());
  EXPECT_EQ(describe(cluster->run(client.advance_version(kMaxAdvancedVersion + 1))),
            "invalid_argument");
  ASSERT_EQ(describe(cluster->run(client.advance_version(kMaxAdvancedVersion))), "ok");
  const ClusterState state = cluster->inspect_with_metadata().view->state;
  EXPECT_TRUE(state.history.timelines.back().is_lossless());
  EXPECT_LT(
      state.subtract_service_versions(get_status().committed_version, 10 * kVersionsPerSecond),
      previous_version);
  run_for(2s);
  EXPECT_TRUE(tenant->is_model_exact());
  EXPECT_GT(tenant->list_commit_versions().back(), kMaxAdvancedVersion);
  EXPECT_EQ(check_restore(wait_for_current_window().latest_version), "ok");
  EXPECT_EQ(get_status().progress.windows.size(), 1);
}

TEST_F(Restore, EachDamagedOrMissingObjectIsNamedAndLeavesNoTenant) {
  start_cluster();
  start_backup();
  run_for(3s);
  stop_backup();
  std::vector<std::string> names;
  for (const backup::Manifest& manifest : read_manifests()) {
    for (const auto& object : manifest.mutation_objects) names.push_back(object.name);
    for (const auto& pages : manifest.page_objects) names.push_back(pages.object.name);
    if (manifest.catalog.has_value()) names.push_back(manifest.catalog->name);
    names.push_back(backup::make_manifest_name(manifest.sequence));
  }
  // Without its newest manifest, a backup is a valid, shorter one.
  names.pop_back();
  ASSERT_TRUE(list_problems().empty());

  std::map<std::string, Bytes>& objects = get_store().get_objects();
  for (const std::string& name : names) {
    const Bytes content = objects.at(name);
    for (const std::string_view damage : {"bit flip", "truncation", "deletion"}) {
      SCOPED_TRACE(fmt::format("{} of {}", damage, name));
      if (damage == "bit flip") objects[name][content.size() / 2] ^= 1;
      if (damage == "truncation") objects[name].pop_back();
      if (damage == "deletion") objects.erase(name);
      const Status status = restore_copy({});
      ASSERT_FALSE(status.is_ok());
      EXPECT_NE(status.get_error().message.find(name), std::string::npos);
      EXPECT_EQ(get_metadata().get_tenant_names().size(), 2);
      const std::vector<std::string> problems = list_problems();
      ASSERT_EQ(problems.size(), 1);
      EXPECT_NE(problems.front().find(name), std::string::npos);
      objects[name] = content;
    }
  }
}

TEST_F(Restore, OneTenantNeedsLittleMoreThanItsOwnBytes) {
  start_cluster();
  start_backup();
  for (int index = 0; index < 200; ++index) {
    const Bytes name = fmt::format("neighbor{}", index);
    ASSERT_EQ(describe(cluster->run(get_database().create_tenant(name))), "ok");
    // Random bytes do not compress.
    const Bytes value = cluster->get_world().get_random().draw_bytes(90'000);
    ASSERT_TRUE(cluster->run(write_key(get_database(), name, "key", value)).is_ok());
  }
  wait_for_current_window();
  stop_backup();
  const uint64_t previous_bytes = get_store().get_read_bytes();
  ASSERT_TRUE(cluster->run(restore_tenants(get_database(), {store, "neighbor7", "copy"}, progress))
                  .is_ok());
  EXPECT_EQ((*cluster->run(read_key(get_database(), "copy", "key")))->size(), 90'000);
  EXPECT_LT(get_store().get_read_bytes() - previous_bytes, 2 * 90'000);
}

TEST_F(Restore, RetentionBoundsTheStoreAndKeepsItsWholePeriod) {
  options.roles.backup->retention_interval = 2s;
  start_cluster();
  start_backup(20s);
  const Version expired_version = wait_for_current_window().latest_version;
  run_for(200s);
  EXPECT_TRUE(list_problems().empty());
  const RestorableWindow window = wait_for_current_window();
  stop_backup();
  EXPECT_GE(window.latest_time - window.earliest_time, 20s);
  // Each second adds two objects, and a pass begins once in each retention period.
  EXPECT_LT(get_store().get_objects().size(), 2 * 60);
  check_window(window, 2);
  EXPECT_EQ(describe(restore_copy({expired_version})), "not_restorable");
}

TEST_F(Restore, AVersionThatTheStatusListsStaysRestorableForARetentionInterval) {
  options.roles.backup->retention_interval = 2s;
  start_cluster();
  start_backup(3s);
  const backup::Repository repository =
      *cluster->run(backup::Repository::open_existing(get_database().get_runtime(), store));
  std::set<Version> listed_versions;
  for (int round = 0; round < 20; ++round) {
    const Version version = get_status().progress.windows.front().earliest_version;
    listed_versions.insert(version);
    run_for(1500ms);
    EXPECT_EQ(describe(cluster->run(plan_restore(repository, {version})).to_status()), "ok");
  }
  EXPECT_GT(listed_versions.size(), 3);
}

TEST_F(Restore, RetentionDeletesNothingThatARunningRestoreNeeds) {
  options.roles.backup->retention_interval = 2s;
  start_cluster();
  start_backup(5s);
  run_for(3s);
  Process& process = cluster->get_world().add_process("restorer");
  const Version version = wait_for_current_window().latest_version;
  const Future<Status> result = start_paused_restore(process, version);
  run_for(40s);
  ASSERT_GT(get_status().progress.windows.front().earliest_version, version);
  process.resume();
  ASSERT_TRUE(cluster->get_world().run_until([&] { return result.is_ready(); }));
  ASSERT_EQ(describe(result.get_value()), "ok");
  EXPECT_EQ(describe(cluster->run(tenant->compare_copy(get_database(), "copy", version))), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
