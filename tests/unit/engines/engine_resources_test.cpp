// The disk space and the descriptors that an engine needs.

#include <fcntl.h>
#include <sys/resource.h>

#include <set>

#include "roles/storage/conversion/engine_conversion.h"
#include "roles/storage/engine_selection.h"
#include "roles/storage/native/files/posix_environment.h"
#include "roles/storage/native/native_engine.h"
#include "roles/storage/persistence/readable_rows.h"
#include "roles/storage/rocksdb/rocksdb_engine.h"
#include "runtime/real/posix_file_system.h"
#include "support/temporary_directory.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr uint64_t kRowCount = 8000;
constexpr size_t kValueBytes = 1000;

// The values compress to about a tenth.
Rows write_compressible_rows(Engine& engine) {
  Rows rows;
  Random random(1);
  MutationList batch;
  for (uint64_t number = 0; number < kRowCount; ++number) {
    const Bytes key = make_key(number);
    rows[key] = random.draw_bytes(kValueBytes / 20) + Bytes(kValueBytes * 19 / 20, 'v');
    batch.push_back({MutationType::set, key, rows[key]});
    if (batch.size() == 100) EXPECT_TRUE(write_list(engine, std::exchange(batch, {})).is_ok());
  }
  return rows;
}

class EngineSpace : public testing::Test {
 protected:
  // A database is compressed from 40 batches on, or from 5 MiB.
  static EngineOptions make_options(std::string directory, uint64_t pending_load_bytes = 0) {
    return {std::move(directory), true,    64 * kKibibyte,
            128 * kKibibyte,      nullptr, pending_load_bytes};
  }

  DiskDevice device_;
  SimulatedFileSystem file_system_{device_};
  EngineOpener open_native_ = make_simulated_opener(EngineFormat::native, 1);
};

TEST_F(EngineSpace, SmallDatabaseIsCompressedOnASmallDisk) {
  device_.capacity_bytes = kRowCount * kValueBytes;
  EngineOptions options = make_options("engine");
  options.write_buffer_bytes = kMebibyte;
  const std::shared_ptr<Engine> engine = *open_native_(file_system_, options);
  const Rows rows = write_compressible_rows(*engine);
  EXPECT_TRUE(*read_all_rows(*engine) == rows);
  EXPECT_LT(engine->count_file_bytes(), kRowCount * kValueBytes / 2);
  EXPECT_LT(engine->estimate_file_ratio({"", "\xff"}), 0.5);
}

TEST_F(EngineSpace, ExtractionLeavesNoObsoleteTables) {
  const std::shared_ptr<Engine> source = *open_native_(file_system_, make_options("source"));
  const Rows rows = write_compressible_rows(*source);
  const uint64_t source_bytes = device_.image.get_used_bytes();
  const std::shared_ptr<Engine> destination =
      *open_native_(file_system_, make_options("copy", kRowCount * kValueBytes));
  storage::ReadableRowScan scan({source, {kFirstTeamId, 100}}, destination);
  while (!scan.is_finished()) ASSERT_TRUE(scan.run_step(32 * kKibibyte).is_ok());
  EXPECT_LT(device_.image.get_used_bytes(), 2 * source_bytes);
  EXPECT_TRUE(*read_all_rows(*destination) == rows);
}

TEST_F(EngineSpace, ConversionCompressesFromItsFirstStep) {
  const Rows rows = write_compressible_rows(
      **make_simulated_opener(EngineFormat::rocksdb, 1)(file_system_, make_options("engine")));
  const std::shared_ptr<Engine> engine = *make_simulated_converting_opener(EngineFormat::native, 1)(
      file_system_, make_options("engine"));
  ASSERT_TRUE(write_list(*engine, {}).is_ok());
  while (engine->get_conversion()->get_unconverted_bytes().has_value()) {
    const Result<uint64_t> step = engine->get_conversion()->run_conversion_step(256 * kKibibyte);
    ASSERT_TRUE(step.is_ok() || step.has_error(kConversionDeferred));
    ASSERT_TRUE(run_maintenance(*engine).is_ok());
  }
  EXPECT_LT(engine->count_file_bytes(), kRowCount * kValueBytes / 4);
  EXPECT_TRUE(*read_all_rows(*engine) == rows);
}

// RocksDB has compressed most rows to a quarter, and its tables are just above 40 batches.
class CompressedRocksDbCopy : public EngineSpace {
 protected:
  static constexpr uint64_t kKeyCount = 20'000;

  void SetUp() override {
    open_engine(EngineFormat::rocksdb);
    for (uint64_t first = 0; first < kKeyCount; first += 100) write_rows(first, 100);
    open_engine(EngineFormat::native);
    write_rows(0, 1);
  }

  void open_engine(EngineFormat format) {
    engine_.reset();
    engine_ = *make_simulated_converting_opener(format, 1)(file_system_, make_options("engine"));
  }

  // The keys of a batch are spread over the key space.
  void write_rows(uint64_t first, uint64_t count) {
    std::set<Bytes> keys;
    for (uint64_t number = first; number < first + count; ++number)
      keys.insert(make_key(number * 7919 % kKeyCount));
    MutationList batch;
    for (const Bytes& key : keys) {
      rows_[key] = random_.draw_bytes(kValueBytes / 4) + Bytes(kValueBytes * 3 / 4, 'v');
      batch.push_back({MutationType::set, key, rows_[key]});
    }
    ASSERT_TRUE(write_list(*engine_, batch).is_ok());
  }

  uint64_t count_rocksdb_bytes() {
    uint64_t byte_count = 0;
    for (const std::string& path : device_.image.list_files()) {
      if (path.ends_with(".sst"))
        byte_count += *(*file_system_.open_file(path, OpenMode::existing))->get_size();
    }
    return byte_count;
  }

  Random random_{1};
  Rows rows_;
  std::shared_ptr<Engine> engine_;
};

// The overwrites cause compactions, which must not fill the space that the conversion has freed.
TEST_F(CompressedRocksDbCopy, DoesNotInflateOnceItsConversionHasShrunkIt) {
  const uint64_t initial_bytes = count_rocksdb_bytes();
  for (int count = 0; count < 12; ++count) {
    ASSERT_TRUE(engine_->get_conversion()->run_conversion_step(kMebibyte).is_ok());
    write_rows(0, 1);
  }
  const uint64_t max_bytes = initial_bytes * 3 / 5;
  ASSERT_LT(count_rocksdb_bytes(), max_bytes);
  for (uint64_t first = 0; first < kKeyCount / 2; first += 200) write_rows(first, 200);
  EXPECT_LT(count_rocksdb_bytes(), max_bytes);
  EXPECT_TRUE(*read_all_rows(*engine_) == rows_);
}

class RemovalWithoutSpace final : public native_engine::Environment {
 public:
  using Environment::Environment;

  Status remove_table(const std::string& path, bool is_paced) override {
    if (is_full) return make_error(ErrorCode::disk_full, "cannot remove {}", path);
    return Environment::remove_table(path, is_paced);
  }

  bool is_full = false;
};

TEST_F(EngineSpace, RemovalThatLacksSpaceIsRepeated) {
  const auto environment = std::make_shared<RemovalWithoutSpace>(file_system_);
  const std::shared_ptr<Engine> engine =
      *open_native_engine_in(environment, make_options("engine"));
  write_compressible_rows(*engine);
  MutationList batch;
  batch.push_back({MutationType::clear_range, "", "\xff"});
  environment->is_full = true;
  EXPECT_TRUE(write_list(*engine, batch).has_error(ErrorCode::disk_full));
  environment->is_full = false;
  ASSERT_TRUE(run_maintenance(*engine).is_ok());
  EXPECT_EQ(std::ranges::count_if(device_.image.list_files(), is_engine_table_path), 0);
}

TEST(TableReuse, EndsTheFileAfterTheNewBytesAndSparesTheLinkOfACheckpoint) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system(directory.get_path() + "/data");
  ASSERT_TRUE(file_system.create_and_lock_root().is_ok());
  const auto environment = native_engine::make_posix_environment(file_system);
  const auto write_table = [](const auto& output, BytesView content) {
    ASSERT_TRUE(output.is_ok() && (*output)->append(content).is_ok() && (*output)->sync().is_ok());
  };
  const auto read_file = [&](const std::string& path) {
    return *(*file_system.open_file(path, OpenMode::existing))->read(0, 8 * kMebibyte);
  };
  write_table(environment->create_table("first"), Bytes(5 * kMebibyte, 'x'));
  write_table(environment->reuse_table("first", "second"), "new");
  EXPECT_TRUE(
      file_system.open_file("first", OpenMode::existing).has_error(ErrorCode::file_not_found));
  EXPECT_EQ(read_file("second"), "new");

  ASSERT_TRUE(environment->link_table("second", "checkpoint").is_ok());
  EXPECT_FALSE(environment->reuse_table("second", "third").is_ok());
  EXPECT_EQ(read_file("second"), "new");
}

class DescriptorLimit : public testing::TestWithParam<EngineFormat> {
 protected:
  static constexpr rlim_t kMaxDescriptorCount = 96;

  void SetUp() override {
    ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit_), 0);
    const rlimit limit{kMaxDescriptorCount, original_limit_.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  }
  // Connections may use the lowest three quarters.
  static int count_free_connection_descriptors() {
    int count = 0;
    for (int descriptor = 0; descriptor < static_cast<int>(kMaxDescriptorCount / 4 * 3);
         ++descriptor)
      count += fcntl(descriptor, F_GETFD) < 0 ? 1 : 0;
    return count;
  }

  void TearDown() override { setrlimit(RLIMIT_NOFILE, &original_limit_); }

 private:
  rlimit original_limit_{};
};

TEST_P(DescriptorLimit, EngineOpensMoreTablesThanTheProcessHasDescriptors) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system(directory.get_path() + "/data");
  ASSERT_TRUE(file_system.create_and_lock_root().is_ok());
  const auto open_engine = [&] {
    return make_selecting_opener({open_rocksdb_engine, open_native_engine}, GetParam(), false)(
        file_system, make_engine_options("engine", true));
  };
  Rows rows;
  {
    const std::shared_ptr<Engine> engine = *open_engine();
    RangeLoader& loader = engine->get_range_loader(0);
    for (uint64_t number = 0; number < 2 * kMaxDescriptorCount; ++number) {
      const Bytes key = make_key(number);
      rows[key] = Random(number).draw_bytes(20'000);
      KeyValueList page;
      page.push_back({key, rows[key]});
      ASSERT_TRUE(loader.begin(make_key(number + 1)).is_ok());
      ASSERT_TRUE(loader.add_rows(page).is_ok());
      const Status status = loader.commit();
      ASSERT_TRUE(status.is_ok()) << status.get_error().to_string();
    }
  }
  ASSERT_GT(file_system.list_directory("engine")->size(), kMaxDescriptorCount);
  const int initial_free_count = count_free_connection_descriptors();
  const Result<std::shared_ptr<Engine>> engine = open_engine();
  ASSERT_TRUE(engine.is_ok()) << engine.get_error().to_string();
  EXPECT_TRUE(*read_all_rows(**engine) == rows);
  EXPECT_TRUE((*engine)->verify().is_ok());
  // The engine also keeps a few other files open, such as its manifest.
  EXPECT_GE(count_free_connection_descriptors(), initial_free_count - 8);
}

INSTANTIATE_TEST_SUITE_P(Engines, DescriptorLimit,
                         testing::Values(EngineFormat::rocksdb, EngineFormat::native));

}  // namespace
}  // namespace cirrus::simulator
