// Storage nodes keep the names and quotas of the tenants on their disks.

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
