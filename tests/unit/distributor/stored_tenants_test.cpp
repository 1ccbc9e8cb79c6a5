// Storage nodes keep the names and quotas of the tenants on their disks.

#include "restore/backup_client.h"
#include "restore/tenant_copy.h"
#include "unit/distributor/forced_recovery_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

class StoredTenants : public ForcedRecovery {
 protected:
  void SetUp() override {
    start_cluster(3);
    logs = cluster->find_roles(RoleKind::log);
    members = list_members();
  }

  void create_tenant(const Bytes& name) {
    ASSERT_EQ(describe(cluster->run(get_database().create_tenant(names.emplace_back(name)))), "ok");
    write_values("new");
    run_for(kPersistenceDelay);
  }

  void restart_all_nodes() {
    for (Process* node : cluster->get_nodes()) node->lose_power();
    for (Process* node : cluster->get_nodes()) node->restart();
  }

  void recover_without_logs() {
    replace_disks(logs);
    restart_all_nodes();
    ASSERT_EQ(describe(run_recover(true)), "ok");
  }

  void recover_from_old_logs() {
    replace_disks(logs);
    restart_all_nodes();
    ASSERT_EQ(describe(run_recover()), "ok");
    accept_losses();
  }

  // Takes the snapshots of the logs while the clone has its staging tenant, and returns its id.
  TenantId clone_during_snapshots(const Bytes& name) {
    RestoreProgress progress;
    const Future<Status> clone = cluster->get_world().start(
        cluster->get_client(), clone_tenant(get_database(), "default", name, {}, progress));
    while (!has_bytes_in_directory(*logs[0], "logs/", name)) run_for(1ms);
    cluster->get_client().pause();
    run_for(1s);
    take_snapshots(logs);
    // The storage nodes persist versions between the snapshots and the publication.
    for (int count = 0; count < 2; ++count) run_for(kPersistenceDelay);
    cluster->get_client().resume();
    EXPECT_TRUE(cluster->get_world().run_until([&] { return clone.is_ready(); }, 60s));
    EXPECT_EQ(describe(clone.get_value()), "ok");
    return get_metadata().find_tenant_by_name(name)->id;
  }

  static void damage_files(Process& node) {
    SimulatedFileSystem file_system(node.get_device());
    for (const std::string& path : node.get_device().image.list_files()) {
      if (!path.starts_with("tenants/")) continue;
      const auto file = *file_system.open_file(path, OpenMode::existing);
      ASSERT_TRUE(file->write(16, "damaged!").is_ok());
      ASSERT_TRUE(file->sync().is_ok());
    }
  }

  ProcessList logs;
  ProcessList members;
};

TEST_F(StoredTenants, NamesAndQuotasOutlastAllLogsAndARestartOfAllNodes) {
  // Another generation numbers its tenants in another page.
  logs[0]->restart();
  run_for(10s);
  logs = cluster->find_roles(RoleKind::log);
  create_tenant("late");
  const TenantQuota quota{.storage_bytes = kGibibyte};
  ASSERT_EQ(describe(cluster->run(get_database().set_tenant_quota("tenant1", quota))), "ok");
  run_for(1s);
  recover_without_logs();
  ASSERT_EQ(read_values(), make_values("new"));
  EXPECT_EQ(get_metadata().find_tenant_by_name("tenant1")->quota.storage_bytes, kGibibyte);
  expect_full_service();
}

TEST_F(StoredTenants, TenantThatOldLogsLackKeepsItsNameAfterRestarts) {
  take_snapshots(logs);
  create_tenant("late");
  replace_disks(logs);
  restart_all_nodes();
  run_for(60s);
  restart_all_nodes();
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(read_values(), make_values("new"));
}

TEST_F(StoredTenants, SettingsThatOldLogsLackComeFromTheNewestRecord) {
  ASSERT_TRUE(cluster->run(get_database().create_feed("tenant2", {"feed", "old/", 1h})).is_ok());
  take_snapshots(logs);
  BackupClient client(get_database());
  ASSERT_EQ(describe(cluster->run(client.set_tenant_lock("tenant0", true))), "ok");
  const TenantQuota quota{.storage_bytes = kGibibyte};
  ASSERT_EQ(describe(cluster->run(get_database().set_tenant_quota("tenant1", quota))), "ok");
  ASSERT_TRUE(cluster->run(get_database().delete_feed("tenant2", "feed")).is_ok());
  ASSERT_TRUE(cluster->run(get_database().create_feed("tenant2", {"feed", "new/", 1h})).is_ok());
  run_for(kPersistenceDelay);
  recover_from_old_logs();
  const Metadata metadata = get_metadata();
  EXPECT_TRUE(metadata.find_tenant_by_name("tenant0")->is_read_only());
  EXPECT_EQ(metadata.find_tenant_by_name("tenant1")->quota, quota);
  EXPECT_EQ(metadata.find_tenant_by_name("tenant2")->feeds.at(0).prefix, "new/");
  EXPECT_EQ(read_values(), make_values("old"));
}

TEST_F(StoredTenants, CloneThatOldLogsShowAsUnfinishedKeepsItsName) {
  clone_during_snapshots(names.emplace_back("clone"));
  run_for(kPersistenceDelay);
  // This change rewrites the page at a version that no copy has persisted.
  ASSERT_EQ(describe(cluster->run(get_database().set_tenant_quota("tenant1", {1000}))), "ok");
  run_for(1s);
  recover_from_old_logs();
  run_for(700s);  // The lease of a staging tenant would end.
  EXPECT_EQ(read_values(), make_values("old"));
}

TEST_F(StoredTenants, CloneWhoseRowsWereNotPersistedLosesItsName) {
  const TenantId id = clone_during_snapshots("clone");
  run_for(1s);
  recover_from_old_logs();
  EXPECT_TRUE(get_metadata().get_tenant_names().contains(fmt::format("recovered-{:016x}", id)));
}

TEST_F(StoredTenants, CloneWithoutAnIntactFileKeepsItsRows) {
  const TenantId id = clone_during_snapshots("clone");
  run_for(kPersistenceDelay);
  for (Process* node : members) damage_files(*node);
  recover_from_old_logs();
  names.push_back(fmt::format("recovered-{:016x}", id));
  run_for(700s);
  EXPECT_EQ(read_values(), make_values("old"));
}

// No running node shows that the logs are old, so the cluster recovers from them by itself.
TEST_F(StoredTenants, MetadataOfOldLogsKeepsTheNameOfALaterTenant) {
  take_snapshots(cluster->get_nodes());
  create_tenant("late");
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : cluster->get_nodes()) {
    if (node != members[0]) replace_disks({node});
  }
  run_for(60s);
  ASSERT_FALSE(get_metadata().get_tenant_names().contains("late"));
  members[0]->restart();
  run_for(60s);
  EXPECT_TRUE(has_bytes_in_directory(*members[0], "tenants/", "late"));
}

TEST_F(StoredTenants, DeletedTenantLeavesTheFiles) {
  ASSERT_EQ(describe(cluster->run(get_database().create_tenant("temporary"))), "ok");
  run_for(1s);
  for (Process* node : members) EXPECT_TRUE(has_bytes_in_directory(*node, "tenants/", "temporary"));
  ASSERT_EQ(describe(cluster->run(get_database().delete_tenant("temporary"))), "ok");
  run_for(10s);
  for (Process* node : members)
    EXPECT_FALSE(has_bytes_in_directory(*node, "tenants/", "temporary"));
}

TEST_F(StoredTenants, RestartRewritesDamagedFiles) {
  for (Process* node : members) damage_files(*node);
  restart_all_nodes();
  run_for(30s);
  logs = cluster->find_roles(RoleKind::log);
  recover_without_logs();
  EXPECT_EQ(read_values(), make_values("old"));
}

TEST_F(StoredTenants, TenantsWithoutAnIntactFileReturnWithTheirRows) {
  const Metadata metadata = get_metadata();
  for (Bytes& name : names)
    name = fmt::format("recovered-{:016x}", metadata.find_tenant_by_name(name)->id);
  for (Process* node : members) damage_files(*node);
  recover_without_logs();
  EXPECT_EQ(read_values(), make_values("old"));
  expect_full_service();
}

}  // namespace
}  // namespace cirrus::simulator
