#include "simulator/faults/recovery_commands.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kPersistenceDelay = 40s;
constexpr int kTenantCount = 4;

Task<Result<Bytes>> append_suffix(Transaction& transaction) {
  const Result<std::optional<Bytes>> value = co_await transaction.get("key");
  CIRRUS_CO_RETURN_IF_ERROR(value);
  transaction.set("key", value->value_or("") + "+");
  co_return value->value_or("");
}

class ForcedRecovery : public testing::Test {
 protected:
  using Values = std::map<Bytes, Bytes>;

  void start_cluster(size_t storage_count, uint32_t log_group_count = 1) {
    ClusterOptions options = make_cluster_options(storage_count);
    options.machines.insert(options.machines.end(), 4, {kLogOnly});
    options.configuration.log_group_count = log_group_count;
    options.roles.log.cache_bytes = 256 * kKibibyte;  // The cache also serves trimmed entries.
    options.roles.distributor.max_moves_per_team = 0;
    cluster.emplace(1, options);
    for (int index = 0; index < kTenantCount; ++index) {
      names.push_back(fmt::format("tenant{}", index));
      ASSERT_EQ(describe(cluster->run(get_database().create_tenant(names.back()))), "ok");
    }
    write_values("old");
    run_for(kPersistenceDelay);
  }

  void run_for(Duration duration) { cluster->get_world().run_for(duration); }
  Database& get_database() { return cluster->get_database(); }
  Metadata get_metadata() { return *cluster->inspect_with_metadata().metadata; }

  TeamId get_owner(const Bytes& name) {
    const Metadata metadata = get_metadata();
    const Bytes key = make_absolute_key(metadata.find_tenant_by_name(name)->id, "key");
    return metadata.get_shards().find(key).value.owner;
  }

  // Of the team that owns the default tenant.
  ProcessList list_members() {
    const Metadata metadata = get_metadata();
    ProcessList nodes;
    for (const TeamMember& member : metadata.find_team(get_owner("default"))->members) {
      nodes.push_back(&cluster->get_process(member.node.address));
    }
    return nodes;
  }

  void write_values(const Bytes& value) {
    for (const Bytes& name : names) {
      ASSERT_EQ(describe(cluster->run(write_key(get_database(), name, "key", value))), "ok");
    }
  }

  Values read_values() {
    Values values;
    for (const Bytes& name : names) {
      const auto value = cluster->get_world().try_run(cluster->get_client(),
                                                      read_key(get_database(), name, "key"), 5s);
      if (!value.has_value()) {
        values[name] = "unavailable";
      } else {
        values[name] = value->is_ok() ? (*value)->value_or("absent") : describe(value->to_status());
      }
    }
    return values;
  }

  // The tenants that `losses` list have `listed_value`.
  Values make_values(const Bytes& value, const std::vector<LossReport>& losses = {},
                     const Bytes& listed_value = {}) const {
    Values values;
    for (const Bytes& name : names) values[name] = value;
    for (const LossReport& loss : losses) {
      for (const LostRows& rows : loss.parts) {
        for (const Bytes& name : rows.tenants) values[name] = listed_value;
      }
    }
    return values;
  }

  void trim_logs() {
    for (int count = 0; count < 20; ++count) {
      ASSERT_EQ(describe(cluster->set_value("filler", Bytes(90'000, 'v'))), "ok");
      run_for(200ms);
    }
    run_for(2 * kPersistenceDelay);
  }

  void take_snapshots(const ProcessList& nodes) {
    for (Process* node : nodes) snapshots.emplace(node, node->snapshot_disk());
  }

  // Each of `nodes` restarts with its snapshot, or else with an empty disk.
  void replace_disks(const ProcessList& nodes) {
    for (Process* node : nodes) {
      node->crash();
      node->wipe_disk();
      if (snapshots.contains(node)) node->restore_disk(snapshots.at(node));
      node->restart();
    }
  }

  // Only a member with the old values keeps running. Returns the other members.
  ProcessList lose_logs_and_stop_current_members() {
    const ProcessList members = list_members();
    members[0]->lose_power();
    write_values("new");
    run_for(kPersistenceDelay);
    for (Process* node : {members[1], members[2]}) node->lose_power();
    replace_disks(cluster->find_roles(RoleKind::log));
    members[0]->restart();
    return {members[1], members[2]};
  }

  Status run_recover(bool may_omit_log_groups = false) {
    run_for(10s);
    Status status = cluster->run(force_recovery(*cluster, true, may_omit_log_groups));
    run_for(90s);
    cluster->reopen_database();
    return status;
  }

  void accept_losses() {
    accept_reported_losses(*cluster);
    run_for(30s);
  }

  void expect_full_service() {
    ASSERT_EQ(describe(cluster->wait_until_fully_replicated(180s)), "ok");
    const Metadata metadata = get_metadata();
    for (const Bytes& name : names) EXPECT_NE(metadata.find_tenant_by_name(name), nullptr) << name;
    write_values("last");
    EXPECT_EQ(read_values(), make_values("last"));
    EXPECT_EQ(describe(compare_replicas(*cluster, 60s)), "ok");
  }

  std::optional<SimulatedCluster> cluster;
  std::vector<Bytes> names{"default"};
  std::map<Process*, DiskImage> snapshots;
};

TEST_F(ForcedRecovery, RangeWithoutACopyWaitsForItsMembers) {
  start_cluster(6);
  const ProcessList members = list_members();
  write_values("new");
  for (Process* node : members) node->lose_power();
  DiskImage& image = members[0]->get_device().image;
  for (const std::string& path : image.list_files()) {
    if (path.starts_with("storage/engine-")) image.find(path)->content.flip_bit(0, 0);
  }
  members[0]->restart();
  ASSERT_EQ(describe(run_recover()), "ok");
  const Values values = read_values();
  EXPECT_EQ(values, make_values("new", fetch_reported_losses(*cluster), "unavailable"));
  EXPECT_NE(values, make_values("unavailable"));
  for (Process* node : members) node->restart();
  run_for(10s);
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_F(ForcedRecovery, OldCopyServesOnlyOnceItsLossIsAccepted) {
  start_cluster(6);
  const ProcessList members = list_members();
  take_snapshots({members[0]});
  write_values("new");
  trim_logs();
  replace_disks(members);
  ASSERT_EQ(describe(run_recover()), "ok");
  const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
  EXPECT_EQ(read_values(), make_values("new", losses, "unavailable"));
  ASSERT_EQ(losses.size(), 1);
  EXPECT_EQ(losses[0].parts.at(0).best_copy, members[0]->get_address());
  accept_losses();
  EXPECT_EQ(read_values(), make_values("new", losses, "old"));
  expect_full_service();
}

TEST_F(ForcedRecovery, LostTeamBecomesEmptyOnceItsLossIsAccepted) {
  start_cluster(3);
  replace_disks(list_members());
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(read_values(), make_values("unavailable"));
  accept_losses();
  EXPECT_EQ(read_values(), make_values("absent"));
  expect_full_service();
}

TEST_F(ForcedRecovery, TeamAsOldAsTheLogsDoesNotServeBesideANewerOne) {
  start_cluster(6);
  ProcessList old_nodes = list_members();
  for (Process* log : cluster->find_roles(RoleKind::log)) old_nodes.push_back(log);
  take_snapshots(old_nodes);
  write_values("new");
  run_for(1s);
  replace_disks(old_nodes);
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_EQ(read_values(), make_values("unavailable"));
  const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
  accept_losses();
  EXPECT_EQ(read_values(), make_values("new", losses, "old"));
  expect_full_service();
}

TEST_F(ForcedRecovery, NothingReadsAnOldCopyBeforeTheSalvage) {
  start_cluster(3);
  ASSERT_EQ(describe(cluster->run(get_database().create_tenant(names.emplace_back("filled")))),
            "ok");
  ProcessList old_nodes = list_members();
  old_nodes.pop_back();
  // It knows the locations, and sees no version that the old logs lack.
  Database& idle_database = cluster->open_database(cluster->get_client());
  ASSERT_EQ(*cluster->run(read_key(idle_database, "default", "key")), "old");
  for (Process* log : cluster->find_roles(RoleKind::log)) old_nodes.push_back(log);
  take_snapshots(old_nodes);
  write_values("new");
  run_for(1s);
  replace_disks(old_nodes);
  run_for(10s);
  ASSERT_EQ(describe(cluster->run(force_recovery(*cluster, true))), "ok");
  cluster->reopen_database();
  Database& database = get_database();
  cluster->get_world().start(cluster->get_client(), database.delete_tenant("filled"));
  EXPECT_EQ(*cluster->run(read_key(idle_database, "default", "key")), "new");
  EXPECT_EQ(*cluster->run(run_transaction(database, database.get_default_tenant(), append_suffix)),
            "new");
  run_for(10s);
  EXPECT_EQ(read_values().at("filled"), "new");
}

TEST_F(ForcedRecovery, TenantStaysDeletedAlthoughTheLogsAreOld) {
  start_cluster(3);
  ASSERT_EQ(describe(cluster->run(get_database().create_tenant("deleted"))), "ok");
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  take_snapshots(logs);
  ASSERT_EQ(describe(cluster->run(get_database().delete_tenant("deleted"))), "ok");
  run_for(1s);
  replace_disks(logs);
  ASSERT_EQ(describe(run_recover()), "ok");
  EXPECT_FALSE(get_metadata().get_tenant_names().contains("deleted"));
  expect_full_service();
}

TEST_F(ForcedRecovery, StorageOutlastsAllLogs) {
  start_cluster(6);
  write_values("new");
  run_for(1s);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  const ProcessList storage_nodes = cluster->find_roles(RoleKind::storage);
  // Only the storage nodes then remember the names of the tenants.
  for (Process* node : cluster->get_nodes()) {
    if (std::ranges::count(storage_nodes, node) == 0) node->restart();
  }
  for (Process* log : logs) log->lose_power();
  EXPECT_NE(describe(run_recover()), "ok");
  ASSERT_EQ(describe(run_recover(true)), "ok");
  accept_losses();
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
  for (Process* node : cluster->get_nodes()) node->restart();
  expect_full_service();
}

TEST_F(ForcedRecovery, StorageOutlastsAllLogsAndAPowerLoss) {
  start_cluster(3);
  const Metadata metadata = get_metadata();
  for (Bytes& name : names)
    name = fmt::format("recovered-{:016x}", metadata.find_tenant_by_name(name)->id);
  replace_disks(cluster->find_roles(RoleKind::log));
  for (Process* node : cluster->get_nodes()) {
    node->lose_power();
    node->restart();
  }
  ASSERT_EQ(describe(run_recover(true)), "ok");
  EXPECT_EQ(read_values(), make_values("old"));
  expect_full_service();
}

TEST_F(ForcedRecovery, ResetMetadataWaitsForRestartingMembers) {
  start_cluster(3);
  const ProcessList current_members = lose_logs_and_stop_current_members();
  run_for(10s);
  ASSERT_EQ(describe(cluster->run(force_recovery(*cluster, true, true))), "ok");
  run_for(10s);
  for (Process* node : current_members) node->restart();
  run_for(90s);
  cluster->reopen_database();
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_F(ForcedRecovery, IncompleteTeamWithoutLogsIsAListedLoss) {
  start_cluster(3);
  const ProcessList current_members = lose_logs_and_stop_current_members();
  ASSERT_EQ(describe(run_recover(true)), "ok");
  EXPECT_EQ(read_values(), make_values("unavailable"));
  EXPECT_EQ(fetch_reported_losses(*cluster).size(), 1);
  for (Process* node : current_members) node->restart();
  run_for(30s);
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

TEST_F(ForcedRecovery, LossListsTheTenantsThatItRemoves) {
  start_cluster(3);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  replace_disks(list_members());
  replace_disks(logs);
  ASSERT_EQ(describe(run_recover(true)), "ok");
  EXPECT_EQ(make_values("omitted", fetch_reported_losses(*cluster), "listed"),
            make_values("listed"));
}

TEST_F(ForcedRecovery, StorageOutlastsEitherLogGroup) {
  for (const int group_index : {0, 1}) {
    SCOPED_TRACE(group_index);
    names = {"default"};
    start_cluster(6, 2);
    write_values("new");
    run_for(1s);
    const ProcessList logs = cluster->find_roles(RoleKind::log);
    for (int index = 0; index < 3; ++index) logs.at(3 * group_index + index)->lose_power();
    ASSERT_EQ(describe(run_recover(true)), "ok");
    accept_losses();
    EXPECT_EQ(read_values(), make_values("new"));
    expect_full_service();
  }
}

TEST_F(ForcedRecovery, UsesTheLogsOfAnEarlierGeneration) {
  start_cluster(3);
  // It keeps the generation from retiring.
  list_members().front()->lose_power();
  write_values("new");
  ProcessList old_nodes;
  for (const Machine& machine : cluster->get_machines()) old_nodes.push_back(machine.nodes.back());
  take_snapshots(old_nodes);
  run_for(1s);
  cluster->find_role(RoleKind::sequencer).restart();
  run_for(5s);
  replace_disks(old_nodes);
  for (Process* node : cluster->get_nodes()) node->restart();
  ASSERT_EQ(describe(run_recover(true)), "ok");
  accept_losses();
  EXPECT_EQ(read_values(), make_values("new"));
  expect_full_service();
}

}  // namespace
}  // namespace cirrus::simulator
