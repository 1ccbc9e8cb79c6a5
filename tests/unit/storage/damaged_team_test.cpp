// Every member of a team has closed its copy after a read error.

#include "simulator/engines/engine_openers.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

class DamagedTeam : public StorageFixture, public testing::WithParamInterface<EngineFormat> {
 protected:
  static constexpr size_t kRowCount = 100;

  static Bytes make_key(size_t row_index) { return fmt::format("row/{:04}", row_index); }
  static Bytes make_value(size_t row_index) { return Random(row_index).draw_bytes(4000); }

  void SetUp() override {
    open_engine_ = simulator::make_simulated_opener(GetParam(), 1);
    options_.persist_interval = 1h;  // Idle batches would start compactions.
    start_cluster();
    for (size_t index = 0; index < kRowCount; ++index) set(make_key(index), make_value(index));
    world_.run_for(kPersistenceDelay);
  }

  void flip_row_bit(size_t node_index, size_t row_index) {
    const Bytes pattern = make_value(row_index).substr(2000, 16);
    simulator::SimulatedFileSystem file_system(nodes_[node_index].process->get_device());
    size_t flip_count = 0;
    const auto directories = file_system.list_directory("storage");
    for (const std::string& directory : *directories) {
      if (!directory.starts_with("engine-")) continue;
      const auto names = file_system.list_directory("storage/" + directory);
      for (const std::string& name : *names) {
        const auto file = *file_system.open_file(fmt::format("storage/{}/{}", directory, name),
                                                 OpenMode::existing);
        const Bytes content = *file->read(0, kMebibyte);
        const size_t offset = content.find(pattern);
        if (offset == Bytes::npos) continue;
        EXPECT_TRUE(
            file->write(offset - 1, Bytes(1, static_cast<char>(content[offset - 1] ^ 1))).is_ok());
        ++flip_count;
      }
    }
    EXPECT_GT(flip_count, 0);
  }

  void damage_members(const std::array<std::vector<size_t>, 2>& row_indexes) {
    for (const size_t index : {0, 1}) {
      nodes_[index].process->crash();
      for (const size_t row_index : row_indexes[index]) flip_row_bit(index, row_index);
    }
    for (const size_t index : {0, 1}) restart_node(index);
    world_.run_for(100ms);
    for (const size_t index : {0, 1}) get(index, make_key(row_indexes[index].front()));
    for (const size_t index : {0, 1}) EXPECT_TRUE(nodes_[index].role->get_progress().is_damaged);
  }

  size_t count_intact_rows(size_t node_index) {
    size_t row_count = 0;
    for (size_t index = 0; index < kRowCount; ++index) {
      if (get(node_index, make_key(index)) == make_value(index)) ++row_count;
    }
    return row_count;
  }

  size_t count_quarantined_directories(size_t node_index) {
    simulator::SimulatedFileSystem file_system(nodes_[node_index].process->get_device());
    const auto names = file_system.list_directory("");
    return std::ranges::count_if(
        *names, [](const std::string& name) { return name.starts_with("quarantine-"); });
  }
};

INSTANTIATE_TEST_SUITE_P(Engines, DamagedTeam,
                         testing::Values(EngineFormat::native, EngineFormat::rocksdb));

TEST_P(DamagedTeam, ServesAgainAfterALongOutageOfReads) {
  for (const size_t index : {0, 1}) {
    empty_cache(index);
    nodes_[index].process->get_device().choose_read_fault = [](const std::string& path) {
      return is_engine_table_path(path) ? simulator::ReadFault::flipped_bit
                                        : simulator::ReadFault::none;
    };
  }
  for (const size_t index : {0, 1}) get(index, make_key(50));
  world_.run_for(5min);
  for (const size_t index : {0, 1}) {
    EXPECT_TRUE(nodes_[index].role->get_progress().is_damaged);
    nodes_[index].process->get_device().choose_read_fault = nullptr;
  }
  world_.run_for(40s);
  for (const size_t index : {0, 1}) {
    EXPECT_EQ(count_intact_rows(index), kRowCount);
    EXPECT_EQ(count_quarantined_directories(index), 0);
  }
}

TEST_P(DamagedTeam, MembersRepairDisjointDamageFromEachOther) {
  damage_members({{{0, 50, 70}, {30, 60}}});
  write(MutationType::append_if_fits, make_key(50), "+");
  world_.run_for(60s);
  for (const size_t index : {0, 1}) {
    empty_cache(index);
    EXPECT_EQ(count_intact_rows(index), kRowCount - 1);
    EXPECT_TRUE(get(index, make_key(50)) == make_value(50) + "+");
    EXPECT_TRUE(nodes_[index].role->get_progress().has_complete_copy);
  }
}

// Node 1 has the only intact row 30, and no space for a second copy until node 0 is open.
TEST_P(DamagedTeam, IncompleteCheckpointDoesNotReplaceTheLastCopyOfARow) {
  simulator::DiskDevice& device = nodes_[1].process->get_device();
  // Later the disk may briefly have a checkpoint, whose removal would free that space.
  const uint64_t used_bytes = device.image.get_used_bytes();
  damage_members({{{30}, {60}}});
  device.capacity_bytes = used_bytes + 100 * kKibibyte;
  world_.run_for(70s);
  EXPECT_GT(count_intact_rows(0), kRowCount / 2);
  EXPECT_EQ(get(0, make_key(30)), "wrong_shard");
  EXPECT_EQ(count_quarantined_directories(0), 1);
  device.capacity_bytes = simulator::DiskDevice::kDefaultCapacityBytes;
  world_.run_for(60s);
  for (const size_t index : {0, 1}) EXPECT_EQ(count_intact_rows(index), kRowCount);
}

TEST_P(DamagedTeam, CopiesStayUnchangedWhileARowIsUnreadableOnAllMembers) {
  damage_members({{{30}, {30}}});
  world_.run_for(2min);
  for (const size_t index : {0, 1}) EXPECT_EQ(count_quarantined_directories(index), 0);
  flip_row_bit(1, 30);
  world_.run_for(60s);
  for (const size_t index : {0, 1}) EXPECT_EQ(count_intact_rows(index), kRowCount);
}

}  // namespace
}  // namespace cirrus::storage
