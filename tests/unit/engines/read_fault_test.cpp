// One failed or corrupted read of a table must cause an error or nothing, never wrong rows.

#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/reader/table.h"
#include "simulator/engines/rocksdb_environment.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

using rocksdb_engine::kBatchFileExtension;
using rocksdb_engine::kTableFileExtension;

constexpr uint64_t kKeyCount = 400;

Result<std::shared_ptr<Engine>> open_engine(FileSystem& file_system, bool create_if_missing) {
  EngineOptions options = make_engine_options("engine", create_if_missing);
  options.write_buffer_bytes = 64 * kKibibyte;
  return make_simulated_rocksdb_opener(1)(file_system, options);
}

Result<Rows> read_stored_rows(FileSystem& file_system) {
  const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, false);
  CIRRUS_RETURN_IF_ERROR(engine);
  return read_all_rows(**engine);
}

// It spans several blocks, and has a range tombstone that covers none of its rows.
MutationList make_overwriting_batch(char filler, Rows& rows) {
  MutationList batch;
  batch.push_back({MutationType::clear_range, "queue/", "queue0"});
  for (uint64_t number = 0; number < kKeyCount; ++number) {
    const Bytes key = make_key(number);
    rows[key] = Bytes(100, filler);
    batch.push_back({MutationType::set, key, rows[key]});
  }
  return batch;
}

class EngineReadFault : public testing::TestWithParam<ReadFault> {
 protected:
  // `change_rows` applies one change to an engine and to the expected rows. This repeats it on
  // copies of `device_`, with a fault at each read of a file with `extension` in turn, and returns
  // the count of those reads.
  int inject_at_each_read(std::string_view extension, const auto& change_rows) {
    for (int fault_index = 0;; ++fault_index) {
      DiskDevice device{.image = device_.image.clone()};
      SimulatedFileSystem file_system(device);
      std::shared_ptr<Engine> engine = *open_engine(file_system, false);
      int read_count = 0;
      device.choose_read_fault = [&](const std::string& path) {
        const bool is_faulty = path.ends_with(extension) && read_count++ == fault_index;
        return is_faulty ? GetParam() : ReadFault::none;
      };
      Rows changed_rows = rows_;
      const Status status = change_rows(*engine, changed_rows);
      engine.reset();
      device.choose_read_fault = {};

      const Result<Rows> actual_rows = read_stored_rows(file_system);
      if (actual_rows.is_ok()) {
        EXPECT_TRUE(*actual_rows == changed_rows || (!status.is_ok() && *actual_rows == rows_))
            << "fault_index " << fault_index;
      } else {
        // The simulated disk has no hard links, so RocksDB copies a staged table, with the fault.
        EXPECT_TRUE(GetParam() == ReadFault::flipped_bit && extension == kBatchFileExtension &&
                    actual_rows.has_error(ErrorCode::data_corrupt))
            << "fault_index " << fault_index;
      }
      if (read_count > fault_index) continue;
      EXPECT_TRUE(status.is_ok());
      device_.image = device.image.clone();
      rows_ = std::move(changed_rows);
      return read_count;
    }
  }

  void SetUp() override {
    SimulatedFileSystem file_system(device_);
    const MutationList batch = make_overwriting_batch('a', rows_);
    ASSERT_TRUE(write_list(**open_engine(file_system, true), batch).is_ok());
  }

  DiskDevice device_;
  Rows rows_;
};

TEST_P(EngineReadFault, DuringTheIngestionOfABatch) {
  const auto write_batch = [](Engine& engine, Rows& rows) {
    return write_without_maintenance(engine, make_overwriting_batch('b', rows));
  };
  EXPECT_GT(inject_at_each_read(kBatchFileExtension, write_batch), 5);
}

TEST_P(EngineReadFault, DuringTheIngestionOfALoadedRange) {
  const auto load_range = [](Engine& engine, Rows& rows) -> Status {
    KeyValueList loaded_rows;
    for (uint64_t number = kKeyCount; number < 2 * kKeyCount; ++number) {
      const Bytes key = make_key(number);
      rows[key] = Bytes(100, 'c');
      loaded_rows.push_back({key, rows[key]});
    }
    RangeLoader& loader = engine.get_range_loader(0);
    CIRRUS_RETURN_IF_ERROR(loader.begin(make_key(2 * kKeyCount)));
    CIRRUS_RETURN_IF_ERROR(loader.add_rows(loaded_rows));
    return loader.commit();
  };
  EXPECT_GT(inject_at_each_read(kBatchFileExtension, load_range), 5);
}

TEST_P(EngineReadFault, DuringCompactions) {
  int max_read_count = 0;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    const auto write_batch = [seed](Engine& engine, Rows& rows) {
      Random random(seed);
      return write_list(engine, draw_batch(random, kKeyCount, rows));
    };
    max_read_count =
        std::max(max_read_count, inject_at_each_read(kTableFileExtension, write_batch));
  }
  EXPECT_GT(max_read_count, 60);  // A batch without a compaction needs fewer reads.
}

INSTANTIATE_TEST_SUITE_P(Faults, EngineReadFault,
                         testing::Values(ReadFault::io_error, ReadFault::flipped_bit),
                         [](const testing::TestParamInfo<ReadFault>& info) {
                           return info.param == ReadFault::io_error ? "io_error" : "flipped_bit";
                         });

// Releases up to 0.2.0 may have recorded such a range after a failed read.
TEST(TableKeyRange, ThatExcludesRowsIsDamage) {
  DiskDevice device;
  SimulatedFileSystem file_system(device);
  Rows rows;
  ASSERT_TRUE(
      write_without_maintenance(**open_engine(file_system, true), make_overwriting_batch('a', rows))
          .is_ok());
  const std::vector<std::string> paths = device.image.list_files();
  const std::string& path = *std::ranges::find_if(paths, rocksdb_engine::is_table_path);
  rocksdb::SstFileMetaData metadata;
  metadata.name = file_system.get_root_path() + "/" + path;
  metadata.size = device.image.find(path)->content.get_bytes().size();
  const RocksDbEnvironment environment(file_system);
  const rocksdb_engine::BlockFile::Context context{*environment.GetFileSystem(),
                                                   rocksdb::NewLRUCache(0)};
  metadata.largestkey = kEngineKeyEnd;
  EXPECT_TRUE(rocksdb_engine::Table(context, metadata).open().is_ok());
  metadata.largestkey = "queue0";
  EXPECT_TRUE(rocksdb_engine::Table(context, metadata).open().has_error(ErrorCode::data_corrupt));
}

}  // namespace
}  // namespace cirrus::simulator
