// A restore is all or nothing, and reads little.

#include "backup/verification.h"
#include "protocol/shard_messages.h"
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
                                 {kUrl, "shop", "copy", {version}, {256, 1, 4096}}, progress));
    EXPECT_TRUE(cluster->get_world().run_until([&] { return progress.written_bytes > 0; }));
    process.pause();
    return result;
  }

  std::vector<std::string> list_problems() {
    const backup::Repository repository =
        *cluster->run(backup::Repository::open_existing(get_database().get_runtime(), kUrl));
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
  const RestoreRequest request{.url = kUrl, .tenant_name = "shop", .point = {version}};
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
  const auto count_rows = [&] {
    const RangeDigestRequest request{get_tenant_range(staging_id), get_status().committed_version};
    const rpc::Endpoint replica = metadata.get_ready_replicas(kFirstTeamId).front();
    return cluster
        ->run(make_task<Result<RangeDigestReply>>(cluster->get_transport().call(replica, request)))
        ->row_count;
  };
  ASSERT_GT(count_rows(), 0);

  run_for(RenewRestoreRequest::kLeaseDuration + 10s);
  EXPECT_EQ(get_metadata().find_tenant(staging_id), nullptr);
  process.resume();
  ASSERT_TRUE(cluster->get_world().run_until([&] { return result.is_ready(); }));
  EXPECT_EQ(describe(result.get_value()), "tenant_not_found");
  EXPECT_EQ(get_metadata().get_tenant_names().size(), 2);
  EXPECT_EQ(count_rows(), 0);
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
    ASSERT_TRUE(cluster->run(write_key(get_database(), name, "key", Bytes(90'000, 'v'))).is_ok());
  }
  wait_for_current_window();
  stop_backup();
  const uint64_t previous_bytes = get_store().get_read_bytes();
  ASSERT_TRUE(
      cluster->run(restore_tenants(get_database(), {kUrl, "neighbor7", "copy"}, progress)).is_ok());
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
