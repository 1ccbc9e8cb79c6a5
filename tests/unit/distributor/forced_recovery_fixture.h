#pragma once

#include "roles/distributor/distributor.h"
#include "roles/log/log_options.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {

class ForcedRecovery : public testing::Test {
 protected:
  static constexpr Duration kPersistenceDelay = 40s;
  static constexpr int kTenantCount = 4;

  using Values = std::map<Bytes, Bytes>;

  void start_cluster(size_t storage_count, uint32_t log_group_count = 1,
                     Duration delay = kPersistenceDelay) {
    ClusterOptions options = make_cluster_options(storage_count);
    options.machines.insert(options.machines.end(), 4, {kLogOnly});
    options.engine = engine;
    options.configuration.log_group_count = log_group_count;
    options.roles.log->cache_bytes = 256 * kKibibyte;  // The cache also serves trimmed entries.
    options.roles.distributor->max_moves_per_team = 0;
    cluster.emplace(1, options);
    for (int index = 0; index < kTenantCount; ++index) {
      names.push_back(fmt::format("tenant{}", index));
      ASSERT_EQ(describe(cluster->run(get_database().create_tenant(names.back()))), "ok");
    }
    write_values("old");
    run_for(delay);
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
    is_without_logs = may_omit_log_groups;
    Status status = cluster->run(force_recovery(*cluster, true, may_omit_log_groups));
    run_for(90s);
    cluster->reopen_database();
    return status;
  }

  void accept_losses() {
    accept_reported_losses(*cluster, is_without_logs);
    run_for(30s);
    cluster->reopen_database();
  }

  void expect_full_service() {
    ASSERT_EQ(describe(cluster->wait_until_fully_replicated(180s)), "ok");
    const Metadata metadata = get_metadata();
    for (const Bytes& name : names) EXPECT_NE(metadata.find_tenant_by_name(name), nullptr) << name;
    write_values("last");
    EXPECT_EQ(read_values(), make_values("last"));
    EXPECT_EQ(describe(compare_replicas(*cluster, 60s)), "ok");
  }

  EngineKind engine = EngineKind::model;  // For start_cluster().
  std::optional<SimulatedCluster> cluster;
  std::vector<Bytes> names{"default"};
  std::map<Process*, DiskImage> snapshots;
  bool is_without_logs = false;  // Of the last run_recover().
};

}  // namespace cirrus::simulator
