#include "roles/storage/storage_options.h"
#include "runtime/disk_space.h"
#include "simulator/scripts/fault_script.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// Inserts sequential keys throughout a scenario, and checks all of them at its end.
class HealingTest : public testing::Test {
 protected:
  void start(size_t storage_count, uint32_t spare_count = 0) {
    ClusterOptions options = make_cluster_options(storage_count);
    options.configuration.spare_storage_count = spare_count;
    options.roles.storage->persist_interval = persist_interval;
    cluster.emplace(1, options);
    cluster->get_client().spawn(insert_keys());
    cluster->get_world().run_for(15s);
    ASSERT_EQ(describe(cluster->wait_until_fully_replicated()), "ok");
  }

  static Bytes make_value(uint64_t index) { return Random(index).draw_bytes(500); }

  Task<> insert_keys() {
    while (!is_stopping) {
      last_status = co_await write_key(cluster->get_database(), "default",
                                       encode_big_endian(key_count), make_value(key_count));
      key_count += last_status.is_ok() ? 1 : 0;
      co_await sleep_for(20ms);
    }
  }

  void TearDown() override {
    is_stopping = true;
    EXPECT_EQ(describe(cluster->wait_until_fully_replicated(120s)), "ok");
    EXPECT_EQ(describe(compare_replicas(*cluster)), "ok");
    for (uint64_t index = 0; index < key_count; ++index) {
      ASSERT_EQ(*cluster->get_value(encode_big_endian(index)), make_value(index)) << index;
    }
  }

  Metadata get_metadata() { return *cluster->inspect_with_metadata().metadata; }

  std::map<TeamId, uint64_t> count_keys_by_team() {
    const Metadata metadata = get_metadata();
    const TenantId tenant = metadata.find_tenant_by_name("default")->id;
    std::map<TeamId, uint64_t> counts;
    for (uint64_t index = 0; index < key_count; ++index) {
      const Bytes key = make_absolute_key(tenant, encode_big_endian(index));
      ++counts[metadata.get_shards().find(key).value.owner];
    }
    return counts;
  }

  void expect_added_machines_to_take_their_share() {
    for (int index = 0; index < 6; ++index) cluster->add_machine({kStorageOnly});
    cluster->get_world().run_for(60s);
    const std::map<TeamId, uint64_t> counts = count_keys_by_team();
    ASSERT_EQ(counts.size(), 3);
    for (const auto& [team, count] : counts) EXPECT_GT(count, key_count / 6) << team;
  }

  void begin_maintenance(const Process& node, int64_t seconds) {
    Version version = 0;
    for (const auto& [id, report] : cluster->inspect().reports) {
      if (report.storage) version = std::max(version, report.storage->committed_version);
    }
    const Maintenance maintenance{cluster->get_machine(node).zone,
                                  version + seconds * kVersionsPerSecond};
    ASSERT_TRUE(cluster->run(send_configuration(*cluster, {.maintenance = maintenance})).is_ok());
  }

  Duration persist_interval = StorageOptions().persist_interval;
  std::optional<SimulatedCluster> cluster;
  uint64_t key_count = 0;
  Status last_status;
  bool is_stopping = false;
};

TEST_F(HealingTest, AddedMachinesTakeTheirShareOfSequentialInserts) {
  start(3);
  expect_added_machines_to_take_their_share();
}

TEST_F(HealingTest, AddedMachinesTakeTheirShareWithAShortPersistInterval) {
  persist_interval = 3s;
  start(3);
  expect_added_machines_to_take_their_share();
}

TEST_F(HealingTest, ASpareReplacesALostMember) {
  start(4, 1);
  cluster->find_role(RoleKind::storage).lose_power();
  cluster->get_world().run_for(10s);
  EXPECT_EQ(get_metadata().get_teams().size(), 1);
}

TEST_F(HealingTest, ATenMinuteRebootInMaintenanceCopiesNothing) {
  start(4, 1);
  cluster->get_world().get_trace().add_observer(
      [](const TraceEvent& event) { EXPECT_NE(event.name, "storage_checkpoint_started"); });
  Process& node = cluster->find_role(RoleKind::storage);
  begin_maintenance(node, 900);
  node.lose_power();
  cluster->find_role(RoleKind::log).lose_power();
  cluster->get_world().run_for(10min);
  node.restart();
}

TEST_F(HealingTest, AMemberThatOutlastsItsMaintenanceIsReplaced) {
  start(4, 1);
  Process& node = cluster->find_role(RoleKind::storage);
  begin_maintenance(node, 20);
  node.lose_power();
  cluster->get_world().run_for(18s);
  EXPECT_EQ(cluster->find_roles(RoleKind::storage).size(), 2);
}

TEST_F(HealingTest, WithoutASpareTheShardsMoveToAnotherTeam) {
  start(6);
  ASSERT_EQ(get_metadata().get_teams().size(), 2);
  cluster->find_role(RoleKind::storage).lose_power();
  cluster->get_world().run_for(60s);
  EXPECT_EQ(get_metadata().get_teams().size(), 1);
}

TEST_F(HealingTest, AnAddedMachineCancelsAnEvacuation) {
  start(6);
  const auto has_moving_shard = [this] {
    const Metadata metadata = get_metadata();
    for (const auto shard : metadata.get_shards()) {
      if (shard.value.destination != kNoTeam) return true;
    }
    return false;
  };
  cluster->find_role(RoleKind::storage).lose_power();
  cluster->get_world().run_for(6s);
  ASSERT_TRUE(has_moving_shard());
  cluster->add_machine({kStorageOnly});
  cluster->get_world().run_for(2s);
  EXPECT_FALSE(has_moving_shard());
  EXPECT_EQ(get_metadata().get_teams().size(), 2);
}

TEST(StaleLocation, IsForgottenEvenIfOneTryExceedsTheMaximumReadDuration) {
  SimulatedCluster cluster(1, make_cluster_options(3));
  DatabaseOptions& options = cluster.get_database().get_options();
  options.max_read_duration = 100ms;
  options.stall_timeout = 10s;
  ASSERT_TRUE(cluster.set_value("key", "value").is_ok());
  ASSERT_EQ(*cluster.get_value("key"), "value");
  for (Process* node : cluster.find_roles(RoleKind::storage)) {
    node->lose_power();
    cluster.add_machine({kStorageOnly});
    cluster.get_world().run_for(20s);
  }
  EXPECT_EQ(describe(cluster.get_value("key").to_status()), "ok");
}

TEST_F(HealingTest, AnAddedMachineEndsAFullDisk) {
  start(3);
  DiskDevice& device = cluster->find_role(RoleKind::storage).get_device();
  device.image.remove(kBallastFileName);
  device.capacity_bytes = device.image.get_used_bytes() * 100 / 93;
  cluster->get_world().run_for(5s);
  EXPECT_EQ(describe(last_status), "disk_full");
  EXPECT_EQ(*cluster->get_value(encode_big_endian(0)), make_value(0));

  cluster->find_role(RoleKind::sequencer).crash();
  Database& database = cluster->get_database();
  ASSERT_TRUE(cluster->run(database.create_tenant("other")).is_ok());
  EXPECT_TRUE(
      cluster->run(run_transaction(database, database.open_tenant("other"), clear_keys)).is_ok());

  cluster->add_machine({kStorageOnly});
  cluster->get_world().run_for(20s);
  EXPECT_EQ(describe(last_status), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
