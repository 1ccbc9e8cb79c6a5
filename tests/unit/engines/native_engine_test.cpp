#include "roles/storage/native/native_engine.h"

#include "roles/storage/native/files/spare_tables.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

// Lets a test act in the middle of a compaction.
class ObservedEnvironment final : public native_engine::Environment {
 public:
  using Environment::Environment;

  void pace_compaction(uint64_t /*byte_count*/, uint64_t /*bytes_per_second*/) override {
    if (const auto action = std::exchange(compaction_action, nullptr)) action();
  }

  Result<std::unique_ptr<native_engine::TableOutput>> create_table(
      const std::string& path) override {
    ++created_table_count;
    return Environment::create_table(path);
  }
  Result<std::unique_ptr<native_engine::TableOutput>> reuse_table(
      const std::string& old_path, const std::string& path) override {
    ++reused_table_count;
    return Environment::reuse_table(old_path, path);
  }

  std::function<void()> compaction_action;
  size_t created_table_count = 0;
  size_t reused_table_count = 0;
};

class NativeEngine : public testing::Test {
 protected:
  static constexpr uint64_t kRowCount = 40'000;
  static constexpr size_t kValueBytes = 300;

  NativeEngine() { reopen_engine(); }

  void reopen_engine() {
    engine_.reset();
    engine_ = *open_native_engine_in(environment_, options_);
  }

  void add_mutation(MutationList& batch, uint64_t number, std::optional<size_t> value_bytes) {
    const Bytes key = make_key(number);
    if (value_bytes.has_value()) {
      batch.push_back({MutationType::set, key, rows_[key] = random_.draw_bytes(*value_bytes)});
    } else {
      batch.push_back({MutationType::clear, key, {}});
      rows_.erase(key);
    }
  }

  // Without `value_bytes`, it deletes the rows.
  MutationList make_batch(uint64_t first, uint64_t end, uint64_t stride,
                          std::optional<size_t> value_bytes) {
    MutationList batch;
    for (uint64_t number = first; number < end; number += stride) {
      add_mutation(batch, number, value_bytes);
    }
    return batch;
  }

  MutationList make_range_clear(uint64_t first, uint64_t end) {
    MutationList batch;
    batch.push_back({MutationType::clear_range, make_key(first), make_key(end)});
    rows_.erase(rows_.lower_bound(make_key(first)), rows_.lower_bound(make_key(end)));
    return batch;
  }

  MutationList draw_overwrites(uint64_t row_count) {
    MutationList batch;
    const uint64_t stride = kRowCount / row_count;
    for (uint64_t first = 0; first < kRowCount; first += stride) {
      add_mutation(batch, first + random_.draw_below(stride), kValueBytes);
    }
    return batch;
  }

  void write_batch(const MutationList& batch) { ASSERT_TRUE(write_list(*engine_, batch).is_ok()); }

  void load_rows(uint64_t first = 0, uint64_t end = kRowCount) {
    KeyValueList rows;
    for (const MutationView& row : make_batch(first, end, 1, kValueBytes)) {
      rows.push_back({row.key, row.value});
    }
    RangeLoader& loader = engine_->get_range_loader(0);
    ASSERT_TRUE(loader.begin(make_key(end)).is_ok());
    ASSERT_TRUE(loader.add_rows(rows).is_ok());
    ASSERT_TRUE(loader.commit().is_ok());
  }

  double get_space_amplification() const {
    uint64_t live_bytes = 0;
    for (const auto& [key, value] : rows_) live_bytes += key.size() + value.size();
    return static_cast<double>(device_.image.get_used_bytes()) / static_cast<double>(live_bytes);
  }

  // Returns the mean count of file reads of `read` at a random row, after a warm-up.
  double count_file_reads(const auto& read) {
    constexpr int kReadCount = 5000;
    for (int count = 0; count < 2 * kReadCount; ++count) {
      if (count == kReadCount) file_system_.take_work();
      read(random_.draw_below(kRowCount));
    }
    return static_cast<double>(file_system_.take_work().read_count) / kReadCount;
  }

  void flip_bit(const std::string& path, uint64_t offset) {
    const auto file = *file_system_.open_file(path, OpenMode::existing);
    Bytes byte = *file->read(offset, 1);
    byte[0] = static_cast<char>(byte[0] ^ 1);
    ASSERT_TRUE(file->write(offset, byte).is_ok());
  }

  bool has_expected_rows() { return *read_all_rows(*engine_) == rows_; }

  Random random_{1};
  DiskDevice device_;
  SimulatedFileSystem file_system_{device_};
  std::shared_ptr<ObservedEnvironment> environment_ =
      std::make_shared<ObservedEnvironment>(file_system_);
  EngineOptions options_{"engine", true, 64 * kKibibyte, 1 * kMebibyte};
  std::shared_ptr<Engine> engine_;
  Rows rows_;
};

// With the smaller memory, the key lists do not fit, so the middle run takes most changes.
TEST_F(NativeEngine, OverwritesKeepReadsAndSpaceBounded) {
  load_rows();
  for (const size_t cache_bytes : {64 * kKibibyte, 8 * kKibibyte}) {
    options_.block_cache_bytes = cache_bytes;
    reopen_engine();
    for (int batch_count = 0; batch_count < 150; ++batch_count) {
      write_batch(draw_overwrites(100));
      ASSERT_LT(device_.image.get_used_bytes(), 1.5 * kRowCount * (kValueBytes + 12));
    }
    const auto read_row = [&](uint64_t number) {
      EXPECT_EQ(*engine_->get(make_key(number), ReadMode::blocking), rows_.at(make_key(number)));
    };
    const auto scan_rows = [&](uint64_t number) {
      const auto accept_row = [](BytesView /*key*/, BytesView /*value*/) { return true; };
      EXPECT_TRUE(
          engine_
              ->scan(make_key(number), make_key(number + 12), false, ReadMode::blocking, accept_row)
              .is_ok());
    };
    if (cache_bytes == 64 * kKibibyte) {
      EXPECT_LT(count_file_reads(read_row), 1.05);
      EXPECT_LT(count_file_reads(scan_rows), 2.5);
    }
    EXPECT_TRUE(has_expected_rows());
    EXPECT_LE(engine_->get_index_cache_bytes(), kMaxIndexCacheFactor * cache_bytes);
  }
}

TEST_F(NativeEngine, OverwritesOfLargeValuesKeepSpaceBounded) {
  constexpr uint64_t kLargeRowCount = 3200;
  constexpr uint64_t kStride = 32;
  for (uint64_t index = 0; index < 5 * kStride; ++index) {
    const uint64_t first = index < kStride ? index : random_.draw_below(kStride);
    write_batch(make_batch(first, kLargeRowCount, kStride, 10'000));
    if (index >= kStride) ASSERT_LT(get_space_amplification(), 1.5) << index;
  }
  EXPECT_TRUE(has_expected_rows());
}

TEST_F(NativeEngine, NewTablesOverwriteObsoleteOnesAndIdlenessDeletesTheRest) {
  load_rows();
  environment_->created_table_count = 0;
  for (int batch_count = 0; batch_count < 60; ++batch_count) write_batch(draw_overwrites(800));
  EXPECT_GT(environment_->reused_table_count, 2 * environment_->created_table_count);
  const auto count_unnamed_bytes = [&] {
    uint64_t byte_count = 0;
    for (const std::string& path : device_.image.list_files()) {
      if (is_engine_table_path(path))
        byte_count += *(*file_system_.open_file(path, OpenMode::existing))->get_size();
    }
    return byte_count - engine_->count_file_bytes();
  };
  EXPECT_LT(count_unnamed_bytes(), engine_->count_file_bytes() / 25);
  for (uint64_t age = 0; age < native_engine::SpareTables::kMaxAge; ++age) {
    ASSERT_TRUE(run_maintenance(*engine_).is_ok());
  }
  EXPECT_EQ(count_unnamed_bytes(), 0);
  reopen_engine();
  EXPECT_TRUE(engine_->verify().is_ok());
  EXPECT_TRUE(has_expected_rows());
}

// The sections have 512 KiB.
TEST_F(NativeEngine, CompactionReadsEachSectionOfTheBaseAtOnce) {
  options_.write_buffer_bytes = 32 * kMebibyte;
  reopen_engine();
  load_rows();
  const uint64_t section_count = engine_->count_file_bytes() / (512 * kKibibyte) + 2;
  ASSERT_TRUE(write_without_maintenance(*engine_, draw_overwrites(kRowCount / 2)).is_ok());
  file_system_.take_work();
  ASSERT_TRUE(run_maintenance(*engine_).is_ok());
  // The run of the batch has half as many sections, and takes up to three reads for each.
  EXPECT_LT(file_system_.take_work().read_count, 3 * section_count);
  EXPECT_TRUE(has_expected_rows());
}

// A second read would follow the first, and so double the scan's latency. The rows of half of these
// ranges lie in two blocks.
TEST_F(NativeEngine, ShortRangeOfAnUpperRunTakesOneRead) {
  options_.write_buffer_bytes = 16 * kMebibyte;
  reopen_engine();
  ASSERT_TRUE(
      write_without_maintenance(*engine_, make_batch(0, kRowCount, 1, kValueBytes)).is_ok());
  const auto scan_rows = [&](uint64_t number) {
    const auto accept_row = [](BytesView /*key*/, BytesView /*value*/) { return true; };
    EXPECT_TRUE(
        engine_->scan(make_key(number), make_key(number + 7), false, ReadMode::blocking, accept_row)
            .is_ok());
  };
  EXPECT_LT(count_file_reads(scan_rows), 1.05);
}

TEST_F(NativeEngine, LoadedRowsNeedNoCompaction) {
  for (uint64_t first = 0; first < kRowCount; first += 1000) load_rows(first, first + 1000);
  EXPECT_FALSE(*engine_->run_compaction_step());
  EXPECT_TRUE(has_expected_rows());
}

TEST_F(NativeEngine, WideClearDeletesTablesWithoutACompaction) {
  load_rows();
  write_batch(draw_overwrites(100));
  file_system_.take_work();
  ASSERT_TRUE(
      write_without_maintenance(*engine_, make_range_clear(5000, kRowCount - 5000)).is_ok());
  while (*engine_->delete_obsolete_file()) continue;
  EXPECT_LT(file_system_.take_work().byte_count, 16 * kKibibyte);
  EXPECT_LT(get_space_amplification(), 1.25);
  reopen_engine();
  EXPECT_TRUE(has_expected_rows());
}

TEST_F(NativeEngine, SpaceFollowsRowsThatShrinkOrDisappear) {
  write_batch(make_batch(0, 4000, 1, 10'000));
  write_batch(make_batch(0, 4000, 2, 16));
  EXPECT_LT(get_space_amplification(), 1.5);
  write_batch(make_batch(1, 4000, 4, std::nullopt));
  EXPECT_LT(get_space_amplification(), 1.5);
  for (uint64_t first = 0; first < 4000; first += 16)
    write_batch(make_range_clear(first, first + 12));
  EXPECT_LT(get_space_amplification(), 1.5);
  EXPECT_TRUE(has_expected_rows());
}

TEST_F(NativeEngine, ClearedRangesWithLongBoundsKeepEachIndexSmall) {
  options_.write_buffer_bytes = 32 * kMebibyte;
  options_.block_cache_bytes = 4 * kMebibyte;
  reopen_engine();
  MutationList batch;
  for (uint64_t number = 0; number < 4000; ++number) {
    const Bytes prefix = make_key(number) + Bytes(400, 'x');
    batch.push_back({MutationType::clear_range, prefix + "a", prefix + "b"});
  }
  ASSERT_TRUE(write_without_maintenance(*engine_, batch).is_ok());
  const size_t initial_bytes = engine_->get_index_cache_bytes();
  ASSERT_TRUE(engine_->get(make_key(2000), ReadMode::blocking).is_ok());
  EXPECT_GT(engine_->get_index_cache_bytes(), initial_bytes);
  EXPECT_LT(engine_->get_index_cache_bytes(), initial_bytes + 64 * kKibibyte);
}

TEST_F(NativeEngine, QueueEndsAreFoundWithoutPassingTheDequeuedItems) {
  load_rows();
  for (uint64_t count = 500; count < kRowCount / 2; count += 500) {
    for (const bool is_reverse : {false, true}) {
      const uint64_t first = is_reverse ? kRowCount - count : count - 500;
      write_batch(make_batch(first, first + 500, 1, std::nullopt));
      file_system_.take_work();
      const auto check_row = [&](BytesView key, BytesView /*value*/) {
        EXPECT_EQ(key, is_reverse ? rows_.rbegin()->first : rows_.begin()->first);
        return false;
      };
      ASSERT_TRUE(engine_->scan("", "z", is_reverse, ReadMode::blocking, check_row).is_ok());
      ASSERT_LE(file_system_.take_work().read_count, 6);
    }
  }
}

TEST_F(NativeEngine, CompactionDoesNotUndoAConcurrentClearOrLoad) {
  load_rows();
  for (uint64_t first = 0; first < kRowCount; first += 10'000) {
    environment_->compaction_action = [&] {
      for (uint64_t begin = 100; begin < kRowCount; begin += 1000) {
        ASSERT_TRUE(
            write_without_maintenance(*engine_, make_range_clear(begin, begin + 500)).is_ok());
        load_rows(begin + 100, begin + 200);
      }
    };
    while (environment_->compaction_action != nullptr) write_batch(draw_overwrites(1000));
    ASSERT_TRUE(has_expected_rows());
  }
}

TEST_F(NativeEngine, BatchesWithoutBackgroundWorkCompactByThemselves) {
  load_rows();
  for (int batch_count = 0; batch_count < 200; ++batch_count) {
    ASSERT_TRUE(write_without_maintenance(*engine_, draw_overwrites(20)).is_ok());
    while (*engine_->delete_obsolete_file()) continue;
  }
  EXPECT_LT(device_.image.list_files().size(), 150);
  EXPECT_TRUE(has_expected_rows());
}

TEST_F(NativeEngine, FullDiskRefusesABatchWholeAndAcceptsAWideClear) {
  load_rows();
  const uint64_t used_bytes = device_.image.get_used_bytes();
  device_.capacity_bytes = used_bytes + 100 * kKibibyte;
  const Rows stored_rows = rows_;
  const MutationList batch = draw_overwrites(2000);
  rows_ = stored_rows;
  EXPECT_TRUE(write_list(*engine_, batch).has_error(ErrorCode::disk_full));
  EXPECT_EQ(device_.image.get_used_bytes(), used_bytes);
  EXPECT_TRUE(has_expected_rows());

  write_batch(make_range_clear(0, kRowCount / 2));
  write_batch(batch);
  reopen_engine();
  EXPECT_EQ(*engine_->get((*batch.begin()).key, ReadMode::blocking), (*batch.begin()).value);
}

TEST_F(NativeEngine, DamageToEitherManifestLosesNothingAndIsRepaired) {
  for (const bool should_reopen : {true, false}) {
    std::array paths{"engine/manifest-a", "engine/manifest-b"};
    for (int round = 0; round < 2; ++round, std::ranges::reverse(paths)) {
      write_batch(draw_overwrites(10));
      flip_bit(paths[0], 20);
      if (should_reopen) reopen_engine();
      ASSERT_TRUE((should_reopen ? engine_->write({}) : engine_->verify()).is_ok());
      flip_bit(paths[1], 20);
      reopen_engine();
      ASSERT_TRUE(has_expected_rows());
    }
  }
}

TEST_F(NativeEngine, TablesWithoutAManifestAreNeverReplacedByAnEmptyEngine) {
  write_batch(draw_overwrites(10));
  flip_bit("engine/manifest-a", 20);
  flip_bit("engine/manifest-b", 20);
  EXPECT_TRUE(engine_->verify().has_error(ErrorCode::data_corrupt));
  const std::vector<std::string> paths = device_.image.list_files();
  EXPECT_TRUE(open_native_engine_in(environment_, options_).has_error(ErrorCode::data_corrupt));
  EXPECT_EQ(device_.image.list_files(), paths);
}

TEST_F(NativeEngine, UnnamedTableStaysUntilTheFirstBatch) {
  const std::string path = "engine/00000099.table";
  ASSERT_TRUE(file_system_.open_file(path, OpenMode::truncate).is_ok());
  reopen_engine();
  ASSERT_TRUE(run_maintenance(*engine_).is_ok());
  EXPECT_NE(device_.image.find(path), nullptr);
  write_batch(draw_overwrites(10));
  EXPECT_EQ(device_.image.find(path), nullptr);
}

TEST_F(NativeEngine, ObsoleteTablesStayUntilTheirLastScanEnds) {
  load_rows();
  const Rows expected_rows = rows_;
  Rows actual_rows;
  const auto add_row = [&](BytesView key, BytesView value) {
    if (actual_rows.empty()) write_batch(make_range_clear(0, kRowCount));
    EXPECT_TRUE(!actual_rows.empty() || device_.image.list_files().size() > 2);
    actual_rows.emplace(key, value);
    return true;
  };
  ASSERT_TRUE(engine_->scan("", "z", false, ReadMode::blocking, add_row).is_ok());
  EXPECT_TRUE(actual_rows == expected_rows);
  ASSERT_TRUE(run_maintenance(*engine_).is_ok());
  EXPECT_EQ(device_.image.list_files().size(), 2);
}

}  // namespace
}  // namespace cirrus::simulator
