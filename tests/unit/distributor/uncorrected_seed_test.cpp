// The logs are lost before the seed of a salvage has persisted the first entry of its new team.

#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

// Counts only the copies of the new teams. An acceptance also makes old copies retry the logs.
void count_opened_copies(SimulatedCluster& cluster, int& opened_copy_count) {
  const auto is_planned = std::make_shared<bool>(false);
  cluster.get_world().get_trace().add_observer(
      [is_planned, &opened_copy_count](const TraceEvent& event) {
        *is_planned |= event.name == "salvage_planned";
        if (*is_planned && event.name == "storage_opened") ++opened_copy_count;
      });
}

// `seed` has the only copy of its team. Tenants were created and deleted after that copy.
class LogLossAfterSalvage : public ForcedRecovery {
 protected:
  void SetUp() override {
    start_cluster(6);
    ASSERT_EQ(describe(cluster->run(get_database().create_tenant("deleted"))), "ok");
    run_for(kPersistenceDelay);
    const ProcessList members = list_members();
    seed = members[0];
    take_snapshots({seed});
    ASSERT_EQ(describe(cluster->run(get_database().delete_tenant("deleted"))), "ok");
    for (int index = 0; index < kTenantCount; ++index) {
      names.push_back(fmt::format("later{}", index));
      ASSERT_EQ(describe(cluster->run(get_database().create_tenant(names.back()))), "ok");
    }
    write_values("new");
    trim_logs();
    replace_disks(members);
    ASSERT_EQ(describe(run_recover()), "ok");
    const Metadata metadata = get_metadata();
    for (const Bytes& name : names) {
      const Bytes seed_value = name.starts_with("later") ? "absent" : "old";
      expected_values[metadata.find_tenant_by_name(name)->id] =
          get_owner(name) == get_owner("default") ? seed_value : "new";
    }
    count_opened_copies(*cluster, opened_copy_count);
  }

  void accept_loss_and_wait_for_copies(int copy_count) {
    ASSERT_EQ(accept_reported_losses(*cluster).size(), 1);
    ASSERT_TRUE(
        cluster->get_world().run_until([&] { return opened_copy_count >= copy_count; }, 60s));
  }

  void lose_logs_and_restart_storage() {
    const ProcessList nodes = cluster->find_roles(RoleKind::storage);
    const ProcessList logs = cluster->find_roles(RoleKind::log);
    for (Process* node : nodes) node->crash();
    replace_disks(logs);
    for (Process* node : nodes) node->restart();
  }

  // Compares by tenant id, because the names may be lost with the logs.
  void expect_recovery_of_all_tenants() {
    ASSERT_EQ(describe(run_recover(true)), "ok");
    accept_losses();
    const Metadata metadata = get_metadata();
    names.clear();
    for (const auto& [name, id] : metadata.get_tenant_names()) names.push_back(name);
    std::map<TenantId, Bytes> values;
    for (const auto& [name, value] : read_values()) {
      values[metadata.find_tenant_by_name(name)->id] = value;
    }
    EXPECT_EQ(values, expected_values);
    expect_full_service();
  }

  Process* seed = nullptr;
  std::map<TenantId, Bytes> expected_values;
  int opened_copy_count = 0;
};

TEST_F(LogLossAfterSalvage, DoesNotDecideTheTenantsOfTheNextSalvage) {
  accept_loss_and_wait_for_copies(1);
  lose_logs_and_restart_storage();
  expect_recovery_of_all_tenants();
}

TEST_F(LogLossAfterSalvage, PassesItsRowVersionToTeammates) {
  accept_loss_and_wait_for_copies(3);
  lose_logs_and_restart_storage();
  snapshots.clear();
  replace_disks({seed});
  expect_recovery_of_all_tenants();
}

TEST_F(LogLossAfterSalvage, IsCurrentAfterItsFirstEntry) {
  accept_loss_and_wait_for_copies(1);
  run_for(kPersistenceDelay);
  for (Process* node : list_members()) {
    node->crash();
    node->restart();
  }
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_TRUE(fetch_reported_losses(*cluster).empty());
  expect_full_service();
}

// The restored copies follow the first forced recovery, so their positions exceed their row
// versions. The copies of the other team have all commits, and keep their disks throughout.
class StaleFollower : public ForcedRecovery {
 protected:
  void SetUp() override {
    start_cluster(6);
    ASSERT_EQ(describe(cluster->run(get_database().create_tenant("deleted"))), "ok");
    deleted_id = get_metadata().find_tenant_by_name("deleted")->id;
    run_for(kPersistenceDelay);
    storage_nodes = cluster->find_roles(RoleKind::storage);
    restored_nodes = cluster->find_roles(RoleKind::log);
    for (Process* node : list_members()) restored_nodes.push_back(node);
    take_snapshots(restored_nodes);
    ASSERT_EQ(describe(cluster->run(get_database().delete_tenant("deleted"))), "ok");
    for (int index = 0; index < kTenantCount; ++index) {
      names.push_back(fmt::format("later{}", index));
      ASSERT_EQ(describe(cluster->run(get_database().create_tenant(names.back()))), "ok");
      const TenantId id = get_metadata().find_tenant_by_name(names.back())->id;
      later_values[id] = get_owner(names.back()) == get_owner("default") ? "absent" : "new";
    }
    ASSERT_TRUE(
        std::ranges::any_of(later_values, [](const auto& entry) { return entry.second == "new"; }));
    write_values("new");
    run_for(kPersistenceDelay);
  }

  void restore_snapshots_and_recover() {
    replace_disks(restored_nodes);
    ASSERT_EQ(describe(run_recover(true)), "ok");
    count_opened_copies(*cluster, opened_copy_count);
  }

  void lose_logs_and_restart_storage() {
    const ProcessList log_nodes = cluster->find_roles(RoleKind::log);
    for (Process* node : storage_nodes) node->crash();
    snapshots.clear();
    replace_disks(log_nodes);
    for (Process* node : storage_nodes) node->restart();
  }

  void expect_recovery_of_newest_tenants() {
    ASSERT_EQ(describe(run_recover(true)), "ok");
    accept_losses();
    ASSERT_EQ(describe(cluster->wait_until_fully_replicated(180s)), "ok");
    const Metadata metadata = get_metadata();
    EXPECT_EQ(metadata.find_tenant(deleted_id), nullptr);
    names.clear();
    Values expected_values;
    for (const auto& [id, value] : later_values) {
      const TenantInfo* tenant = metadata.find_tenant(id);
      ASSERT_NE(tenant, nullptr);
      names.push_back(tenant->name);
      expected_values[tenant->name] = value;
    }
    EXPECT_EQ(read_values(), expected_values);
  }

  ProcessList storage_nodes;
  ProcessList restored_nodes;
  TenantId deleted_id = 0;
  std::map<TenantId, Bytes> later_values;
  int opened_copy_count = 0;
};

TEST_F(StaleFollower, DoesNotOutrankAnUncorrectedSeed) {
  restore_snapshots_and_recover();
  ASSERT_FALSE(accept_reported_losses(*cluster).empty());
  // Each of the two teams opens its seed.
  ASSERT_TRUE(cluster->get_world().run_until([&] { return opened_copy_count >= 2; }, 60s));
  lose_logs_and_restart_storage();
  expect_recovery_of_newest_tenants();
}

// The current copies stop before their conversion, while the restored team persists its seed.
TEST_F(StaleFollower, DurableSeedDoesNotOutrankAnUnconvertedCopy) {
  restore_snapshots_and_recover();
  ProcessList current_nodes = storage_nodes;
  std::erase_if(current_nodes,
                [&](Process* node) { return std::ranges::count(restored_nodes, node) > 0; });
  const auto is_planned = std::make_shared<bool>(false);
  cluster->get_world().get_trace().add_observer([=](const TraceEvent& event) {
    if (event.name != "salvage_planned" || std::exchange(*is_planned, true)) return;
    for (Process* node : current_nodes) node->stall_disk(1h);
  });
  ASSERT_FALSE(accept_reported_losses(*cluster).empty());
  run_for(10s);
  cluster->reopen_database();
  ASSERT_EQ(describe(cluster->set_value("key", "after the plan")), "ok");
  const TenantId default_id = get_metadata().find_tenant_by_name("default")->id;
  later_values[default_id] = "after the plan";
  run_for(30s);
  ASSERT_EQ(opened_copy_count, 1);
  for (Process* node : current_nodes) {
    node->lose_power();
    node->stall_disk(0s);
  }
  lose_logs_and_restart_storage();
  expect_recovery_of_newest_tenants();
}

TEST_F(StaleFollower, DoesNotOutrankACopyThatAwaitsTheSalvage) {
  restore_snapshots_and_recover();
  lose_logs_and_restart_storage();
  expect_recovery_of_newest_tenants();
}

TEST_F(StaleFollower, StaysStaleWhileOutcomeRecordsAreTrimmed) {
  restore_snapshots_and_recover();
  run_for(2s * (cluster->inspect().view->state.limits.outcome_retention / kVersionsPerSecond));
  lose_logs_and_restart_storage();
  expect_recovery_of_newest_tenants();
}

TEST_F(StaleFollower, DoesNotDecideTheTenantsAfterTwoMetadataResets) {
  for (Process* node : cluster->find_roles(RoleKind::log)) snapshots.erase(node);
  restore_snapshots_and_recover();
  lose_logs_and_restart_storage();
  expect_recovery_of_newest_tenants();
}

}  // namespace
}  // namespace cirrus::simulator
