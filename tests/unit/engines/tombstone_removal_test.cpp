// An engine that opens more range tombstones than fit into its memory removes them.

#include <gtest/gtest-spi.h>

#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/rocksdb_engine.h"
#include "simulator/engines/rocksdb_environment.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kLargeCacheBytes = 64 * kMebibyte;
constexpr uint64_t kKeyCount = 400;

// An engine of one simulated process.
class EngineProcess {
 public:
  explicit EngineProcess(DiskDevice& device) : file_system_(device) {}
  ~EngineProcess() { environment_->run_background_jobs(); }

  Status open_engine(size_t cache_bytes, size_t batch_bytes = 4 * kKibibyte) {
    const Result<std::shared_ptr<Engine>> engine = open_rocksdb_engine_in(
        environment_, file_system_, {"engine", true, cache_bytes, batch_bytes});
    if (engine.is_ok()) engine_ = *engine;
    return engine.to_status();
  }

  Engine& get_engine() { return *engine_; }
  SimulatedFileSystem& get_file_system() { return file_system_; }
  void run_compactions() { environment_->run_background_jobs(); }

 private:
  SimulatedFileSystem file_system_;
  std::shared_ptr<RocksDbEnvironment> environment_ =
      std::make_shared<RocksDbEnvironment>(file_system_);
  std::shared_ptr<Engine> engine_;
};

Rows read_stored_rows(DiskDevice& device, size_t cache_bytes) {
  EngineProcess process(device);
  const Status status = process.open_engine(cache_bytes);
  CIRRUS_ASSERT(status.is_ok(), "{}", status.get_error().message);
  return *read_all_rows(process.get_engine());
}

class TombstoneRemoval : public testing::Test {
 protected:
  void write_batches(uint64_t batch_count, double compaction_probability) {
    EngineProcess process(device_);
    // Small batches give several levels, and large ones leave many tables in level 0.
    const size_t batch_bytes = random_.draw_boolean(0.5) ? 4 * kKibibyte : 64 * kMebibyte;
    ASSERT_TRUE(process.open_engine(kLargeCacheBytes, batch_bytes).is_ok());
    for (uint64_t index = 0; index < batch_count; ++index) {
      const MutationList batch = draw_batch(random_, kKeyCount, rows_);
      ASSERT_TRUE(write_without_maintenance(process.get_engine(), batch).is_ok());
      if (!random_.draw_boolean(compaction_probability)) continue;
      process.run_compactions();
      ASSERT_TRUE(run_maintenance(process.get_engine()).is_ok());
    }
  }

  // Writes one table for each batch, and compacts none.
  void write_tables(const std::vector<MutationList>& batches) {
    EngineProcess process(device_);
    ASSERT_TRUE(process.open_engine(kLargeCacheBytes, 64 * kMebibyte).is_ok());
    for (const MutationList& batch : batches) {
      ASSERT_TRUE(write_without_maintenance(process.get_engine(), batch).is_ok());
    }
  }

  Random random_{1};
  DiskDevice device_;
  Rows rows_;
};

TEST_F(TombstoneRemoval, EngineWithLessMemoryKeepsTheRowsButNotTheTombstones) {
  constexpr size_t kCacheBytes = 64 * kKibibyte;
  constexpr uint64_t kRowCount = 60'000;
  MutationList sets;
  MutationList clears;
  for (uint64_t number = 0; number < kRowCount; ++number) {
    sets.push_back({MutationType::set, make_key(number), "old"});
    if (number % 3 == 0) {
      clears.push_back({MutationType::clear_range, make_key(number), make_key(number + 2)});
    }
    if (number % 3 == 2) rows_[make_key(number)] = "old";
  }
  for (uint64_t number = 0; number < kRowCount; number += 30) {
    clears.push_back({MutationType::set, make_key(number), rows_[make_key(number)] = "new"});
  }
  write_tables({sets, clears});

  for (const size_t cache_bytes : {kCacheBytes, kLargeCacheBytes}) {
    EngineProcess process(device_);
    ASSERT_TRUE(process.open_engine(cache_bytes).is_ok());
    EXPECT_LT(process.get_engine().get_index_cache_bytes(), 8 * kCacheBytes);
    EXPECT_EQ(*read_all_rows(process.get_engine()), rows_);
    EXPECT_TRUE(process.get_engine().verify().is_ok());
  }
}

TEST_F(TombstoneRemoval, RowsMatchAMapWhicheverTablesAreMasked) {
  for (int round = 0; round < 300; ++round) {
    write_batches(1 + random_.draw_below(14), random_.draw_fraction() / 4);
    ASSERT_EQ(read_stored_rows(device_, random_.draw_below(500)), rows_) << "round " << round;
    ASSERT_EQ(read_stored_rows(device_, kLargeCacheBytes), rows_) << "round " << round;
  }
}

TEST_F(TombstoneRemoval, PowerLossAtAnyStepKeepsTheRows) {
  int failure_count = 0;
  for (int round = 0; round < 300; ++round) {
    write_batches(1 + random_.draw_below(12), 0.1);
    {
      EngineProcess process(device_);
      process.get_file_system().disconnect_after(random_.draw_below(150));
      failure_count += process.open_engine(0).is_ok() ? 0 : 1;
    }
    device_.image.lose_power(PowerLossModel::draw(random_), random_);
    const size_t cache_bytes = random_.draw_boolean(0.5) ? 0 : kLargeCacheBytes;
    ASSERT_EQ(read_stored_rows(device_, cache_bytes), rows_) << "round " << round;
  }
  EXPECT_GT(failure_count, 50);
}

TEST_F(TombstoneRemoval, EngineOpensWithItsTombstonesIfTheDiskHasNoRoomForTheRemoval) {
  MutationList sets;
  MutationList clears;
  clears.push_back({MutationType::clear_range, make_key(0), make_key(2 * kKeyCount)});
  for (uint64_t number = 0; number < 2 * kKeyCount; number += 2) {
    sets.push_back({MutationType::set, make_key(number), "old"});
    const Bytes key = make_key(number + 1);
    clears.push_back({MutationType::set, key, rows_[key] = random_.draw_bytes(1000)});
  }
  write_tables({sets, clears});
  device_.capacity_bytes = device_.image.get_used_bytes() + 350 * kKibibyte;
  EXPECT_EQ(read_stored_rows(device_, 0), rows_);
  EXPECT_GT(device_.get_available_bytes(), 300 * kKibibyte);
}

TEST_F(TombstoneRemoval, FaultOfAnyReadKeepsTheRows) {
  std::vector<MutationList> batches(8);
  for (MutationList& batch : batches) batch = draw_batch(random_, kKeyCount, rows_);
  write_tables(batches);
  for (const ReadFault fault : {ReadFault::io_error, ReadFault::flipped_bit}) {
    int read_count = 0;
    for (int fault_index = 0; fault_index <= read_count; ++fault_index) {
      DiskDevice device{.image = device_.image.clone()};
      read_count = 0;
      device.choose_read_fault = [&](const std::string& path) {
        const bool is_table = path.ends_with(rocksdb_engine::kTableFileExtension);
        return is_table && read_count++ == fault_index ? fault : ReadFault::none;
      };
      {
        EngineProcess process(device);
        const bool is_open = process.open_engine(0).is_ok();
        device.choose_read_fault = {};
        if (is_open) ASSERT_EQ(*read_all_rows(process.get_engine()), rows_) << fault_index;
      }
      ASSERT_EQ(read_stored_rows(device, kLargeCacheBytes), rows_) << fault_index;
    }
    EXPECT_GT(read_count, 50);
  }
}

class KnownIssue : public TombstoneRemoval {};

TEST_F(KnownIssue, RangeTombstonesExceedTheMemoryIfTheDiskHasNoRoomForTheirRemoval) {
  constexpr size_t kCacheBytes = 64 * kKibibyte;
  MutationList sets;
  MutationList clears;
  for (uint64_t number = 0; number < 20'000; number += 2) {
    sets.push_back({MutationType::set, make_key(number), "old"});
    clears.push_back({MutationType::clear_range, make_key(number), make_key(number + 1)});
  }
  write_tables({sets, clears});
  device_.capacity_bytes = device_.image.get_used_bytes() + 64 * kKibibyte;
  EngineProcess process(device_);
  ASSERT_TRUE(process.open_engine(kCacheBytes).is_ok());
  const size_t index_cache_bytes = process.get_engine().get_index_cache_bytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(index_cache_bytes, 8 * kCacheBytes), "index_cache_bytes");
}

}  // namespace
}  // namespace cirrus::simulator
