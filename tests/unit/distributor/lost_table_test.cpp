// The last copy of a team lacks one table, or that table's directory.

#include <ranges>

#include "roles/storage/engine_selection.h"
#include "roles/storage/storage_options.h"
#include "unit/distributor/forced_recovery_fixture.h"

namespace cirrus::simulator {
namespace {

enum class TableDamage : uint8_t { missing_file, damaged_directory };

class LostTable : public ForcedRecovery, public testing::WithParamInterface<TableDamage> {
 protected:
  static constexpr size_t kRowCount = 300;

  static Bytes make_key(size_t index) { return fmt::format("row{:03}", index); }
  static Bytes make_value(size_t index) { return Random(index).draw_bytes(20'000); }

  void start_with_rows(size_t storage_count = 3, EngineKind engine_kind = EngineKind::native) {
    ClusterOptions options = make_cluster_options(storage_count);
    options.engine = engine_kind;
    options.roles.distributor->max_moves_per_team = 0;
    options.roles.storage->memory_bytes = 32 * kMebibyte;
    options.roles.log->cache_bytes = 256 * kKibibyte;
    cluster.emplace(1, options);
    names = {"default", "tenant0", "tenant1", "tenant2"};
    for (const Bytes& name : names | std::views::drop(1))
      ASSERT_EQ(describe(cluster->run(get_database().create_tenant(name))), "ok");
    write_values("old");
    for (size_t index = 0; index < kRowCount; ++index)
      ASSERT_EQ(describe(cluster->set_value(make_key(index), make_value(index))), "ok");
    run_for(3 * kPersistenceDelay);
    members = list_members();
    for (Process* node : members) node->crash();
  }

  std::vector<std::string> list_tables() {
    std::vector<std::string> paths = members[0]->get_device().image.list_files();
    std::erase_if(paths, std::not_fn(is_engine_table_path));
    return paths;
  }

  // Returns the rows that the table had.
  std::set<size_t> damage_table(const std::string& path) {
    SimulatedFileSystem file_system(members[0]->get_device());
    const auto file = *file_system.open_file(path, OpenMode::existing);
    const Bytes content = *file->read(0, *file->get_size());
    std::set<size_t> indexes;
    for (size_t index = 0; index < kRowCount; ++index) {
      if (content.find(make_value(index).substr(2000, 16)) != Bytes::npos) indexes.insert(index);
    }
    const Status status = GetParam() == TableDamage::missing_file
                              ? file_system.remove_recursively(path)
                              : file->write(content.size() - 12, "damaged!");
    EXPECT_EQ(describe(status), "ok");
    return indexes;
  }

  std::set<size_t> find_missing_rows() {
    std::set<size_t> indexes;
    for (size_t index = 0; index < kRowCount; ++index) {
      if (*cluster->get_value(make_key(index)) != make_value(index)) indexes.insert(index);
    }
    return indexes;
  }

  // Only members[0] keeps its disk. Returns once the cluster serves again.
  void recover_from_last_copy(bool loses_logs) {
    members[0]->restart();
    replace_disks({members[1], members[2]});
    if (loses_logs) replace_disks(cluster->find_roles(RoleKind::log));
    run_for(30s);
    EXPECT_EQ(read_values().at("default"), "unavailable");
    const size_t loss_count = accept_reported_losses(*cluster, loses_logs).size();
    ASSERT_TRUE(loses_logs ? loss_count > 0 : loss_count == 1) << loss_count;
    run_for(60s);
    cluster->reopen_database();
    ASSERT_EQ(describe(cluster->wait_until_fully_replicated(180s)), "ok");
  }

  void lose_each_table(size_t storage_count, bool loses_logs,
                       EngineKind engine_kind = EngineKind::native) {
    start_with_rows(storage_count, engine_kind);
    const size_t table_count = list_tables().size();
    ASSERT_GT(table_count, engine_kind == EngineKind::native ? 3 : 1);
    for (size_t index = 0; index < table_count; ++index) {
      SCOPED_TRACE(index);
      start_with_rows(storage_count, engine_kind);
      std::vector<Bytes> other_tenants = names;
      std::erase_if(other_tenants,
                    [this](const Bytes& name) { return get_owner(name) == get_owner("default"); });
      const std::set<size_t> table_rows = damage_table(list_tables().at(index));
      ASSERT_NO_FATAL_FAILURE(recover_from_last_copy(loses_logs));
      EXPECT_TRUE(std::ranges::includes(table_rows, find_missing_rows()));
      for (const Bytes& name : other_tenants) EXPECT_EQ(read_values().at(name), "old") << name;
      expect_full_service();
    }
  }

  ProcessList members;
};

// Some of the tables have the private keys, with the copy's version and ranges.
TEST_P(LostTable, EachTableCostsOnlyItsOwnRows) { lose_each_table(3, /*loses_logs=*/false); }

TEST_P(LostTable, EachTableCostsNoRowOfAnotherTeamAfterTheLossOfTheLogs) {
  lose_each_table(6, /*loses_logs=*/true);
}

// The rows of unknown age never outrank those of an intact teammate.
TEST_P(LostTable, IntactMemberThatReturnsBeforeTheAcceptanceLosesNoRow) {
  start_with_rows();
  damage_table(list_tables().back());
  members[0]->restart();
  replace_disks({members[1]});
  run_for(30s);
  ASSERT_EQ(fetch_reported_losses(*cluster).size(), 1);
  members[2]->restart();
  expect_full_service();
  EXPECT_TRUE(find_missing_rows().empty());
}

TEST_P(LostTable, EachTableOfRocksDbCostsOnlyItsOwnRows) {
  lose_each_table(3, /*loses_logs=*/false, EngineKind::rocksdb);
}

INSTANTIATE_TEST_SUITE_P(Damages, LostTable,
                         testing::Values(TableDamage::missing_file,
                                         TableDamage::damaged_directory));

}  // namespace
}  // namespace cirrus::simulator
