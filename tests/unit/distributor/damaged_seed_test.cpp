// A salvage keeps the readable rows of damaged copies.

#include "unit/distributor/forced_recovery_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

class DamagedSeed : public ForcedRecovery {
 protected:
  static constexpr size_t kRowCount = 100;

  static Bytes make_key(size_t index) { return fmt::format("row{:02}", index); }
  static Bytes make_value(size_t index) { return Random(index).draw_bytes(4000); }

  void SetUp() override {
    ClusterOptions options = make_cluster_options(3);
    options.engine = EngineKind::rocksdb;
    cluster.emplace(1, options);
    names.emplace_back("other");
    ASSERT_EQ(describe(cluster->run(get_database().create_tenant("other"))), "ok");
    write_values("old");
    for (size_t index = 0; index < kRowCount; ++index) {
      ASSERT_EQ(describe(cluster->set_value(make_key(index), make_value(index))), "ok");
    }
    run_for(2 * kPersistenceDelay);
    Team team = *get_metadata().find_team(get_owner("default"));
    std::ranges::sort(team.members, std::greater(),
                      [](const TeamMember& member) { return member.node.id; });
    for (const TeamMember& member : team.members)
      members.push_back(&cluster->get_process(member.node.address));
  }

  static void damage_row(Process& node, size_t index) {
    const Bytes pattern = make_value(index).substr(2000, 16);
    SimulatedFileSystem file_system(node.get_device());
    size_t file_count = 0;
    for (const std::string& path : node.get_device().image.list_files()) {
      if (!path.ends_with(".sst")) continue;
      const auto file = *file_system.open_file(path, OpenMode::existing);
      const size_t offset = file->read(0, kMebibyte)->find(pattern);
      if (offset != Bytes::npos && file->write(offset, "damaged!").is_ok()) ++file_count;
    }
    ASSERT_GT(file_count, 0);
  }

  std::set<size_t> find_missing_rows() {
    std::set<size_t> indexes;
    for (size_t index = 0; index < kRowCount; ++index) {
      const auto value = cluster->get_world().try_run(
          cluster->get_client(), read_key(get_database(), "default", make_key(index)), 5s);
      if (!value.has_value() || !value->is_ok() || **value != make_value(index))
        indexes.insert(index);
    }
    return indexes;
  }

  void damage_sole_copy() {
    for (Process* node : {members[1], members[2]}) node->crash();
    damage_row(*members[0], 50);
  }

  void salvage_without_logs() {
    replace_disks(cluster->find_roles(RoleKind::log));
    ASSERT_EQ(describe(run_recover(true)), "ok");
    accept_losses();
  }

  void expect_suspension() {
    const auto status = cluster->get_world().try_run(
        cluster->get_client(), write_key(get_database(), "other", "blind", "value"), 5s);
    EXPECT_FALSE(status.has_value() && status->is_ok());
    EXPECT_EQ(read_values(), make_values("unavailable"));
  }

  void expect_loss_of_damaged_blocks(const std::set<size_t>& damaged_rows) {
    ASSERT_EQ(describe(run_recover()), "ok");
    expect_suspension();
    const std::vector<LossReport> losses = fetch_reported_losses(*cluster);
    ASSERT_EQ(losses.size(), 1);
    ASSERT_EQ(losses[0].parts.size(), 2);
    EXPECT_EQ(losses[0].parts[0].best_copy, std::nullopt);
    EXPECT_EQ(losses[0].parts[0].tenants, std::vector<Bytes>{"default"});
    EXPECT_EQ(losses[0].parts[1].best_copy, members[0]->get_address());

    accept_losses();
    EXPECT_EQ(read_values(), make_values("old"));
    for (int count = 0; count < 2; ++count) cluster->add_machine({kStorageOnly});
    expect_full_service();
    const std::set<size_t> missing_rows = find_missing_rows();
    EXPECT_TRUE(std::ranges::includes(missing_rows, damaged_rows));
    EXPECT_LE(missing_rows.size(), 5 * damaged_rows.size());
    EXPECT_TRUE(has_quarantined_file(*members[0]));
  }

  ProcessList members;  // In the order in which a salvage chooses among equal copies.
};

TEST_F(DamagedSeed, SoleCopyServesItsReadableRowsOnceTheLossIsAccepted) {
  damage_sole_copy();
  salvage_without_logs();
  expect_suspension();
  expect_loss_of_damaged_blocks({50});
}

TEST_F(DamagedSeed, SoleCopyIsUsableAfterARestart) {
  damage_sole_copy();
  salvage_without_logs();
  members[0]->crash();
  members[0]->restart();
  expect_loss_of_damaged_blocks({50});
}

TEST_F(DamagedSeed, SoleCopyIsUsableIfAReadHasFoundTheDamage) {
  damage_sole_copy();
  members[0]->crash();
  members[0]->restart();
  ASSERT_TRUE(find_missing_rows().contains(50));
  expect_loss_of_damaged_blocks({50});
}

TEST_F(DamagedSeed, DamageAfterTheListingNeedsAnotherAcceptance) {
  damage_sole_copy();
  salvage_without_logs();
  ASSERT_EQ(describe(run_recover()), "ok");
  const auto is_planned = std::make_shared<bool>(false);
  cluster->get_world().get_trace().add_observer(
      [is_planned](const TraceEvent& event) { *is_planned |= event.name == "salvage_planned"; });
  accept_reported_losses(*cluster);
  ASSERT_TRUE(cluster->get_world().run_until([&] { return *is_planned; }, 60s));
  damage_row(*members[0], 20);
  run_for(kPersistenceDelay);
  expect_loss_of_damaged_blocks({20, 50});
}

TEST_F(DamagedSeed, IntactCopyOfTheSameVersionSuppliesAllRanges) {
  damage_row(*members[0], 50);
  salvage_without_logs();
  expect_suspension();
  ASSERT_EQ(describe(run_recover()), "ok");
  accept_losses();
  EXPECT_EQ(get_metadata().get_teams().size(), 1);
  EXPECT_EQ(list_members().front(), members[1]);
  expect_full_service();
  EXPECT_EQ(find_missing_rows(), std::set<size_t>());
}

TEST_F(DamagedSeed, CopiesWithDisjointDamageSupplyAllRows) {
  for (size_t index = 0; index < members.size(); ++index)
    damage_row(*members[index], 25 * (index + 1));
  salvage_without_logs();
  for (size_t count = 0; count < members.size() && read_values() != make_values("old"); ++count) {
    ASSERT_EQ(describe(run_recover()), "ok");
    accept_losses();
  }
  EXPECT_EQ(find_missing_rows(), std::set<size_t>());
  expect_full_service();
}

}  // namespace
}  // namespace cirrus::simulator
