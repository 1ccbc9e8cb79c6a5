#include "roles/storage/rocksdb/rocksdb_engine.h"

#include <fcntl.h>
#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <sys/stat.h>

#include "roles/storage/persistence/missed_blocks.h"
#include "roles/storage/rocksdb/compaction_policy.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/table_input.h"
#include "runtime/real/posix_file_system.h"
#include "runtime/real/real_runtime.h"
#include "simulator/engines/rocksdb_environment.h"
#include "support/temporary_directory.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

// Runs all compactions after each batch.
class RocksDbCompaction : public testing::Test {
 protected:
  void write_rows(uint64_t first, uint64_t count, uint64_t stride, MutationType type) {
    MutationList batch;
    for (uint64_t index = 0; index < count; ++index) {
      const Bytes value = random_.draw_bytes(type == MutationType::set ? 100 : 0);
      batch.push_back({type, make_key(first + index * stride), value});
    }
    write_batch(std::move(batch));
  }

  void write_batch(MutationList batch) {
    batch.push_back({MutationType::set, "marker", "value"});
    ASSERT_TRUE(write_list(*engine_, batch).is_ok());
    finish_background_work();
  }

  void finish_background_work() {
    do {
      environment_->run_background_jobs();
    } while (*engine_->run_compaction_step() || *engine_->delete_obsolete_file());
    environment_->run_background_jobs();
  }

  std::shared_ptr<Engine> open_engine() {
    return *open_rocksdb_engine_in(environment_, file_system_,
                                   {"engine", true, 16 * kMebibyte, 256 * kKibibyte});
  }

  void load_rows() {
    for (uint64_t first = 0; first < 50'000; first += 2000) {
      write_rows(first, 2000, 1, MutationType::set);
    }
  }

  Random random_{1};
  DiskDevice device_;
  SimulatedFileSystem file_system_{device_};
  std::shared_ptr<RocksDbEnvironment> environment_ =
      std::make_shared<RocksDbEnvironment>(file_system_);
  std::shared_ptr<Engine> engine_ = open_engine();
};

TEST_F(RocksDbCompaction, LoadedTablesNeedNoCompaction) {
  load_rows();
  const Bytes prefix = make_key(20'000);
  RangeLoader& loader = engine_->get_range_loader(0);
  std::vector<std::string> loaded_names;
  for (uint64_t number = 0; number < 40'000;) {
    KeyValueList rows;
    while (rows.size() < 500) rows.push_back({prefix + make_key(number++), Bytes(100, 'v')});
    const std::vector<std::string> old_names = *file_system_.list_directory("engine");
    ASSERT_TRUE(loader.begin(prefix + "\xff").is_ok());
    ASSERT_TRUE(loader.add_rows(rows).is_ok());
    ASSERT_TRUE(loader.commit().is_ok());
    std::ranges::set_difference(*file_system_.list_directory("engine"), old_names,
                                std::back_inserter(loaded_names));
    finish_background_work();
  }
  ASSERT_EQ(loaded_names.size(), 80);
  const auto is_rewritten = [this](const std::string& name) {
    return device_.image.find("engine/" + name) == nullptr;
  };
  EXPECT_LE(std::ranges::count_if(loaded_names, is_rewritten), 8);
  EXPECT_EQ(read_all_rows(*engine_)->size(), 90'001);
}

// No step of maintenance runs after the opening, so RocksDB alone starts these compactions.
TEST_F(RocksDbCompaction, FirstCompactionsAfterAnOpeningKeepTheCompression) {
  constexpr uint64_t kBatchCount = 80;
  const auto make_batch = [](uint64_t first) {
    MutationList batch;
    for (uint64_t index = 0; index < 250; ++index) {
      batch.push_back({MutationType::set, make_key(first + index * kBatchCount), Bytes(1000, 'v')});
    }
    return batch;
  };
  for (uint64_t first = 0; first < kBatchCount; ++first) write_batch(make_batch(first));
  engine_.reset();
  engine_ = open_engine();
  for (uint64_t first = 0; first < kBatchCount; ++first) {
    ASSERT_TRUE(write_without_maintenance(*engine_, make_batch(first)).is_ok());
    environment_->run_background_jobs();
  }
  EXPECT_LT(engine_->count_file_bytes(), kBatchCount * 250 * 1000 / 2);
}

TEST_F(RocksDbCompaction, LargeClearFreesItsSpace) {
  load_rows();
  const uint64_t loaded_bytes = device_.image.get_used_bytes();
  MutationList batch;
  batch.push_back({MutationType::clear_range, make_key(1000), make_key(49'000)});
  write_batch(std::move(batch));
  write_batch({});
  EXPECT_LT(device_.image.get_used_bytes(), loaded_bytes / 5);
  EXPECT_EQ(read_all_rows(*engine_)->size(), 2001);
}

TEST_F(RocksDbCompaction, LargeClearFreesItsSpaceIfABatchOvertakesItsCompaction) {
  load_rows();
  const uint64_t loaded_bytes = device_.image.get_used_bytes();
  MutationList batch;
  batch.push_back({MutationType::clear_range, make_key(1000), make_key(49'000)});
  batch.push_back({MutationType::set, "marker", "value"});
  ASSERT_TRUE(write_list(*engine_, batch).is_ok());
  for (int index = 0; index < 4; ++index) write_batch({});
  EXPECT_LT(device_.image.get_used_bytes(), loaded_bytes / 5);
}

TEST_F(RocksDbCompaction, LargeClearFreesItsSpaceAfterARestart) {
  load_rows();
  const uint64_t loaded_bytes = device_.image.get_used_bytes();
  MutationList batch;
  for (uint64_t number = 0; number < 1000; ++number) {
    batch.push_back({MutationType::clear_range, make_key(number) + "a", make_key(number) + "b"});
  }
  batch.push_back({MutationType::clear_range, make_key(1000), make_key(49'000)});
  ASSERT_TRUE(write_without_maintenance(*engine_, batch).is_ok());
  engine_->stop_compaction();
  environment_->run_background_jobs();
  engine_.reset();
  engine_ = open_engine();
  ASSERT_GE(device_.image.get_used_bytes(), loaded_bytes);
  write_batch({});
  EXPECT_LT(device_.image.get_used_bytes(), loaded_bytes / 5);
}

TEST_F(RocksDbCompaction, PointClearsOfFewLargeRowsFreeTheirSpace) {
  constexpr uint64_t kRowsPerRecord = 11;
  MutationList clears;
  for (uint64_t number = 0; number < 11'000;) {
    MutationList batch;
    for (; batch.size() < 50 * kRowsPerRecord; ++number) {
      const bool is_large = number % kRowsPerRecord == 0;
      batch.push_back(
          {MutationType::set, make_key(number), random_.draw_bytes(is_large ? 5000 : 5)});
      if (is_large) clears.push_back({MutationType::clear, make_key(number), {}});
    }
    write_batch(std::move(batch));
  }
  const uint64_t loaded_bytes = device_.image.get_used_bytes();
  write_batch(std::move(clears));
  write_batch({});
  EXPECT_LT(device_.image.get_used_bytes(), loaded_bytes / 5);
  EXPECT_EQ(read_all_rows(*engine_)->size(), 10'001);
}

TEST_F(RocksDbCompaction, RowsThatAwaitCompactionCountAsObsolete) {
  load_rows();
  const KeyRange range{make_key(10'000), make_key(12'000)};
  const auto estimate_live_bytes = [&] {
    return static_cast<double>(engine_->estimate_live_bytes(range, 64));
  };
  const double row_bytes = estimate_live_bytes() / 2000;
  EXPECT_NEAR(row_bytes, make_key(0).size() + 100, 4);  // One block in 2,000 rows.
  for (const MutationType type : {MutationType::set, MutationType::clear}) {
    const bool is_set = type == MutationType::set;
    MutationList batch;
    for (uint64_t number = 10'000; number < 12'000; number += 2) {
      batch.push_back({type, make_key(number), Bytes(is_set ? 100 : 0, 'v')});
    }
    ASSERT_TRUE(write_without_maintenance(*engine_, batch).is_ok());
    EXPECT_NEAR(estimate_live_bytes() / row_bytes, is_set ? 2000 : 1000, 250);
  }
  MutationList batch;
  batch.push_back({MutationType::clear_range, range.begin, range.end});
  ASSERT_TRUE(write_without_maintenance(*engine_, batch).is_ok());
  EXPECT_LT(estimate_live_bytes() / row_bytes, 10);
  finish_background_work();
}

TEST_F(RocksDbCompaction, ReopeningLeavesOneWriteAheadLog) {
  for (uint64_t number = 0; number < 4; ++number) {
    write_rows(number, 1, 1, MutationType::set);
    engine_.reset();
    engine_ = open_engine();
  }
  const auto is_log = [](const std::string& path) { return path.ends_with(".log"); };
  EXPECT_EQ(std::ranges::count_if(device_.image.list_files(), is_log), 1);
  EXPECT_EQ(read_all_rows(*engine_)->size(), 5);
}

TEST(RocksDbErrors, ExceededQuotaIsAFullDisk) {
  const auto convert_error = [](const std::string& path, int error_number) {
    return rocksdb_engine::to_status(
        rocksdb::Status::IOError("While appending to file: " + path, describe_errno(error_number)));
  };
  EXPECT_TRUE(convert_error("engine/batch.ingest", EDQUOT).has_error(ErrorCode::disk_full));
  EXPECT_TRUE(convert_error("engine/MANIFEST-000005", EDQUOT).has_error(kEngineStopped));
  EXPECT_TRUE(convert_error("engine/batch.ingest", EIO).has_error(ErrorCode::io_error));
}

TEST(RocksDbErrors, DirectorySyncWithoutSpaceStopsOnlyTheEngine) {
  errno = ENOSPC;
  const rocksdb::Status status = rocksdb_engine::make_io_error("engine");
  EXPECT_TRUE(rocksdb_engine::to_status(status).has_error(kEngineStopped));
  EXPECT_TRUE(rocksdb_engine::to_repeatable_status(status).has_error(ErrorCode::disk_full));
}

TEST_F(RocksDbCompaction, WritesAfterALargeClearCompactNothing) {
  load_rows();
  MutationList batch;
  batch.push_back({MutationType::clear_range, make_key(1000), make_key(30'000)});
  file_system_.take_work();
  for (int index = 0; index < 8; ++index) {
    ASSERT_TRUE(write_without_maintenance(*engine_, batch).is_ok());
    environment_->run_background_jobs();
  }
  EXPECT_EQ(file_system_.take_work().compacted_bytes, 0);
  finish_background_work();
  EXPECT_GT(file_system_.take_work().compacted_bytes, 0);
}

TEST_F(RocksDbCompaction, ClearBetweenTwoRowsCanBeCompacted) {
  write_rows(0, 2000, 1, MutationType::set);
  for (uint64_t number = 0; number < 8; ++number) {
    MutationList batch;
    batch.push_back({MutationType::clear_range, make_key(number) + "a", make_key(number) + "b"});
    ASSERT_TRUE(write_list(*engine_, batch).is_ok());
    write_batch({});
  }
  EXPECT_EQ(read_all_rows(*engine_)->size(), 2001);
}

TEST_F(RocksDbCompaction, LightTrafficDoesNotRewriteTheBaseLevel) {
  load_rows();
  const auto loaded_bytes = static_cast<int64_t>(device_.image.get_used_bytes());
  for (int index = 0; index < 20; ++index) write_rows(index, 2, 40'000, MutationType::set);
  file_system_.take_work();
  for (int index = 0; index < 100; ++index) write_rows(index, 2, 40'000, MutationType::set);
  EXPECT_LT(file_system_.take_work().byte_count, 2 * loaded_bytes);
}

TEST_F(RocksDbCompaction, OverwritesOfHotRowsDoNotRewriteColdRows) {
  load_rows();
  const auto loaded_bytes = static_cast<int64_t>(device_.image.get_used_bytes());
  for (int index = 0; index < 48; ++index) {
    file_system_.take_work();
    write_rows(0, 2000, 1, MutationType::set);
    if (index >= 16) ASSERT_LT(file_system_.take_work().byte_count, loaded_bytes);
  }
}

TEST_F(RocksDbCompaction, FullDiskDelaysBatchesAndCompactionsButKeepsTheRows) {
  load_rows();
  device_.capacity_bytes = device_.image.get_used_bytes() + 3 * kMebibyte / 2;
  MutationList batch;
  Status status;
  uint64_t row_count = 50'000;
  for (; status.is_ok(); row_count += 2000) {
    batch.clear();
    batch.push_back({MutationType::set, make_key(0), "first"});
    for (uint64_t index = 0; index < 2000; ++index) {
      batch.push_back({MutationType::set, make_key(row_count + index), random_.draw_bytes(100)});
    }
    status = write_list(*engine_, batch);
    environment_->run_background_jobs();
  }
  ASSERT_TRUE(status.has_error(ErrorCode::disk_full)) << status.get_error().to_string();
  EXPECT_EQ(read_all_rows(*engine_)->size(), row_count - 2000 + 1);

  device_.capacity_bytes = DiskDevice::kDefaultCapacityBytes;
  write_batch(std::move(batch));
  EXPECT_EQ(read_all_rows(*engine_)->size(), row_count + 1);
}

// A memory_only scan fails once it has stepped over 1,000 tombstones.
TEST_F(RocksDbCompaction, QueueHeadIsFoundWithoutSteppingOverDequeuedItems) {
  load_rows();
  for (uint64_t head = 2000; head < 50'000; head += 2000) {
    write_rows(head - 2000, 2000, 1, MutationType::clear);
    for (const ReadMode mode : {ReadMode::blocking, ReadMode::memory_only}) {
      Bytes head_key;
      const Status status = engine_->scan("", "z", false, mode, [&](BytesView key, BytesView) {
        head_key = key;
        return false;
      });
      ASSERT_TRUE(status.is_ok());
      ASSERT_EQ(head_key, make_key(head));
    }
  }
}

TEST_F(RocksDbCompaction, ScanAmongScatteredTombstonesEndsEarlyAndResumes) {
  write_rows(0, 50'000, 1, MutationType::set);
  // No batch has 64 adjacent clears, which would become a range tombstone.
  std::array<MutationList, 3> batches;
  for (uint64_t number = 1; number < 49'999; ++number) {
    const size_t index = (number % 32 == 0 ? 1 : 0) + (number % 1024 == 0 ? 1 : 0);
    batches.at(index).push_back({MutationType::clear, make_key(number), {}});
  }
  for (const MutationList& batch : batches) {
    ASSERT_TRUE(write_without_maintenance(*engine_, batch).is_ok());
  }
  for (const bool is_reverse : {false, true}) {
    std::vector<Bytes> keys;
    const auto add_key = [&](BytesView key, BytesView /*value*/) {
      keys.emplace(is_reverse ? keys.begin() : keys.end(), key);
      return true;
    };
    const KeyRange unread =
        *engine_->scan_part({"key", "kez"}, is_reverse, ReadMode::blocking, add_key);
    ASSERT_FALSE(unread.is_empty());
    ASSERT_TRUE(
        engine_->scan(unread.begin, unread.end, is_reverse, ReadMode::blocking, add_key).is_ok());
    EXPECT_EQ(keys, (std::vector{make_key(0), make_key(49'999)}));
  }
  finish_background_work();
}

TEST(CompactionPolicy, TriggerFallsWithReadsTombstonesAndSpace) {
  using namespace rocksdb_engine;
  constexpr uint64_t kBatchBytes = 1000;
  TreeShape shape{{{"1", kBatchBytes}}, 1'000'000, kBatchBytes, 100 * kBatchBytes};
  EXPECT_EQ(choose_level0_trigger(shape, kBatchBytes, 0), kMaxLevel0Trigger);
  EXPECT_EQ(choose_level0_trigger(shape, kBatchBytes, 100'000), 6);
  shape.level0_files[0].deletion_count = 600'000;
  EXPECT_EQ(choose_level0_trigger(shape, kBatchBytes, 0), 3);
  shape.level0_files[0] = {"1", 200 * kBatchBytes};
  EXPECT_EQ(choose_level0_trigger(shape, kBatchBytes, 0), 3);
}

TEST(CompactionPolicy, TriggerRisesWithTheBytesOfLargeEntries) {
  using namespace rocksdb_engine;
  const TreeShape shape{.base_level_entry_count = 10'000,
                        .base_level_bytes = kGibibyte,
                        .lower_level_bytes = kGibibyte};
  EXPECT_EQ(choose_level0_trigger(shape, 1000, 100'000), 9);
}

TEST(CompactionPolicy, ReclamationMustFreeAnEighthOfItsInputOrABatch) {
  using namespace rocksdb_engine;
  TreeShape shape;
  shape.lower_levels = {
      {{.name = "upper", .byte_count = 100, .entry_count = 100, .first_key = "c", .last_key = "d"}},
      {{.byte_count = 1'000'000, .entry_count = 1'000'000, .first_key = "a", .last_key = "b"},
       {.byte_count = 700, .entry_count = 500, .first_key = "d", .last_key = "e"}}};
  TableFile& upper = shape.lower_levels[0][0];
  upper.cleared_bytes = 100;
  EXPECT_TRUE(select_reclamation(shape, 1000).input_names.empty());
  EXPECT_EQ(select_reclamation(shape, 99).output_level, 2);
  upper.cleared_bytes = 101;
  EXPECT_EQ(select_reclamation(shape, 1000).input_names, std::vector<std::string>{"upper"});
  upper.cleared_bytes = 0;
  upper.deletion_count = 90;
  EXPECT_EQ(select_reclamation(shape, 1000).output_level, 2);
  shape.lower_levels[1][1].is_being_compacted = true;
  EXPECT_TRUE(select_reclamation(shape, 1000).input_names.empty());
}

TEST(CompactionPolicy, IncompressibleDataIsOnlySampled) {
  using rocksdb_engine::should_compress;
  EXPECT_FALSE(should_compress({{3900, 3900}}, 100));
  EXPECT_TRUE(should_compress({{16'000, 16'000}, {999, 999}}, 100));
  EXPECT_FALSE(should_compress({{16'000, 16'000}, {1100, 1000}}, 100));
  EXPECT_TRUE(should_compress({{16'000, 16'000}, {1200, 1000}}, 100));
}

TEST(CompactionPolicy, CompressibleDataStaysCompressedAtAnySize) {
  EXPECT_TRUE(rocksdb_engine::should_compress({{4000, 1000}, {4000, 1000}}, 100));
  EXPECT_FALSE(rocksdb_engine::should_compress({{1100, 1000}, {1100, 1000}}, 100));
}

TEST(CompactionPolicy, RateDoublesWithTheBacklog) {
  using namespace rocksdb_engine;
  TreeShape shape;
  const int64_t base_rate = choose_compaction_rate(shape, 1000, 3e7);
  shape.level0_files.resize(kMaxLevel0Trigger);
  EXPECT_EQ(choose_compaction_rate(shape, 1000, 3e7), base_rate);
  shape.level0_files.resize(kMaxLevel0Trigger + 8);
  EXPECT_EQ(choose_compaction_rate(shape, 1000, 3e7), 4 * base_rate);
  shape.base_level_bytes = 5 * kBaseLevelBatchCount * 1000;
  EXPECT_EQ(choose_compaction_rate(shape, 1000, 1e8), 8 * base_rate);
  shape.level0_files.clear();
  EXPECT_EQ(choose_compaction_rate(shape, 1000, 1e6), base_rate);
}

void evict_from_page_cache(const std::string& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const FileDescriptor file(open(entry.path().c_str(), O_RDONLY));
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
}

TEST(RocksDbOnDisk, UncachedReadsFailOrMatchAndCheckpointsOpen) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system(directory.get_path());
  const auto engine = *open_rocksdb_engine(file_system, make_engine_options("engine", true));
  Random random(1);
  Rows rows;
  for (int batch_count = 0; batch_count < 60; ++batch_count) {
    ASSERT_TRUE(write_list(*engine, draw_batch(random, 5000, rows)).is_ok());
    evict_from_page_cache(directory.get_path() + "/engine");
    for (int scan_count = 0; scan_count < 10; ++scan_count) {
      const Bytes begin = make_key(random.draw_below(5000));
      auto expected = rows.lower_bound(begin);
      const Status status = engine->scan(
          begin, "z", false, ReadMode::memory_only, [&](BytesView key, BytesView value) {
            const bool is_match =
                expected != rows.end() && expected->first == key && expected->second == value;
            EXPECT_TRUE(is_match) << key;
            if (is_match) ++expected;
            return is_match;
          });
      ASSERT_TRUE(status.is_ok() ? expected == rows.end()
                                 : status.has_error(ErrorCode::would_block));
    }
  }
  ASSERT_TRUE(engine->create_checkpoint("copy").is_ok());
  EXPECT_EQ(*read_all_rows(**open_rocksdb_engine(file_system, make_engine_options("copy", false))),
            rows);
}

Task<std::vector<DirectRead>> read_missed_blocks(Disk& disk, MissedBlocks& blocks) {
  const auto reads = disk.read_directly(blocks.take_requests());
  co_return std::move(co_await reads);
}

TEST(RocksDbOnDisk, UncachedReadsSucceedWithTheirMissedBlocks) {
  const TemporaryDirectory directory;
  RealRuntime runtime;
  ASSERT_TRUE(runtime.open_data_directory(directory.get_path()).is_ok());
  Disk& disk = runtime.get_disk();
  const auto engine =
      *open_rocksdb_engine(disk.get_file_system(), make_engine_options("engine", true));
  Random random(1);
  Rows rows;
  size_t round_count = 0;
  for (int batch_count = 0; batch_count < 40; ++batch_count) {
    ASSERT_TRUE(write_list(*engine, draw_batch(random, 5000, rows)).is_ok());
    evict_from_page_cache(directory.get_path() + "/engine");
    const uint64_t first = random.draw_below(5000);
    const KeyRange range{make_key(first), make_key(first + 50)};
    Rows actual;
    const auto scan_range = [&](ReadMode mode) {
      actual.clear();
      return engine
          ->scan(range.begin, range.end, false, mode,
                 [&](BytesView key, BytesView value) { return actual.emplace(key, value).second; })
          .is_ok();
    };
    MissedBlocks blocks;
    size_t attempt_count = 0;
    for (; !blocks.run_attempt([&] { return scan_range(ReadMode::memory_only); });
         ++attempt_count) {
      if (blocks.has_requests() &&
          blocks.add_results(runtime.run(read_missed_blocks(disk, blocks))))
        continue;
      ASSERT_TRUE(scan_range(ReadMode::blocking));
      attempt_count = 0;
      break;
    }
    round_count += attempt_count;
    ASSERT_EQ(actual, Rows(rows.lower_bound(range.begin), rows.lower_bound(range.end)));
  }
  struct statx status{};
  statx(AT_FDCWD, (directory.get_path() + "/engine/CURRENT").c_str(), 0, STATX_DIOALIGN, &status);
  if (status.stx_dio_offset_align == 0) GTEST_SKIP() << "the file system reports no direct I/O";
  EXPECT_GT(round_count, 0);
}

TEST(RocksDbOnDisk, RemovingACheckpointLeavesTheSharedTablesIntact) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system(directory.get_path());
  const auto engine = *open_rocksdb_engine(file_system, make_engine_options("engine", true));
  MutationList batch;
  batch.push_back({MutationType::set, "key", Random(1).draw_bytes(5 * kMebibyte)});
  ASSERT_TRUE(write_list(*engine, batch).is_ok());
  ASSERT_TRUE(engine->create_checkpoint("copy").is_ok());
  EXPECT_TRUE(engine->remove_checkpoint_file("copy"));
  EXPECT_FALSE(engine->remove_checkpoint_file("copy"));
  EXPECT_TRUE(engine->verify().is_ok());
}

// A crash between an ingestion and the removal of its input leaves two links to one table.
TEST(RocksDbOnDisk, LeftoverBatchFileIsNotOverwritten) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system(directory.get_path());
  const auto engine = *open_rocksdb_engine(file_system, make_engine_options("engine", true));
  MutationList batch;
  batch.push_back({MutationType::set, "first", "value"});
  ASSERT_TRUE(write_list(*engine, batch).is_ok());
  const std::filesystem::path path = directory.get_path() + "/engine";
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    if (entry.path().extension() == ".sst") create_hard_link(entry.path(), path / "batch.ingest");
  }
  batch.clear();
  batch.push_back({MutationType::set, "second", "value"});
  ASSERT_TRUE(write_list(*engine, batch).is_ok());
  EXPECT_EQ(*read_all_rows(*engine), (Rows{{"first", "value"}, {"second", "value"}}));
}

// While `is_full`, it has room for a batch file, but not for the output of a compaction.
class NearlyFullFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  NearlyFullFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "NearlyFullFileSystem"; }

  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* result,
                                    rocksdb::IODebugContext* debug_context) override {
    if (is_full && path.ends_with(".sst")) return rocksdb::IOStatus::NoSpace(path);
    return target()->NewWritableFile(path, options, result, debug_context);
  }

  rocksdb::IOStatus GetFreeSpace(const std::string& /*path*/, const rocksdb::IOOptions& /*options*/,
                                 uint64_t* free_bytes,
                                 rocksdb::IODebugContext* /*debug_context*/) override {
    *free_bytes = is_full ? 0 : kGibibyte;
    return {};
  }

  std::atomic<bool> is_full = false;
};

TEST(RocksDbOnDisk, CompactionThatLacksSpaceFailsNoWrite) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system(directory.get_path());
  const auto disk = std::make_shared<NearlyFullFileSystem>();
  const auto engine = *open_rocksdb_engine_in(rocksdb::NewCompositeEnv(disk), file_system,
                                              {"engine", true, kMebibyte, kMebibyte});
  disk->is_full = true;
  for (uint64_t number = 0; number < 20; ++number) {
    MutationList batch;
    batch.push_back({MutationType::set, "marker", make_key(number)});
    const Status status = write_list(*engine, batch);
    ASSERT_TRUE(status.is_ok()) << status.get_error().to_string();
  }
  EXPECT_EQ(*read_all_rows(*engine), (Rows{{"marker", make_key(19)}}));
}

}  // namespace
}  // namespace cirrus::simulator
