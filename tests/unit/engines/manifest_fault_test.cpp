#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

using Files = std::map<std::string, Bytes>;

Result<std::shared_ptr<Engine>> open_engine(FileSystem& file_system, bool create_if_missing) {
  return make_simulated_rocksdb_opener(1)(file_system,
                                          make_engine_options("engine", create_if_missing));
}

Files read_files(const DiskImage& image, std::string_view path_part) {
  Files files;
  for (const std::string& path : image.list_files()) {
    if (path.find(path_part) == std::string::npos) continue;
    files[path] = image.find(path)->content.get_bytes().read(0, kMebibyte);
  }
  return files;
}

MutationList make_batch(uint64_t number) {
  MutationList batch;
  batch.push_back({MutationType::set, make_key(number), "value"});
  return batch;
}

class ManifestFaults : public testing::Test {
 protected:
  void SetUp() override {
    for (uint64_t number = 0; number < 3; ++number) {
      ASSERT_TRUE(write_without_maintenance(*engine_, make_batch(number)).is_ok());
    }
    std::tie(manifest_path_, manifest_) = *read_files(device_.image, "/MANIFEST-").rbegin();
  }

  DiskDevice device_;
  SimulatedFileSystem file_system_{device_};
  std::shared_ptr<Engine> engine_ = *open_engine(file_system_, true);
  std::string manifest_path_;
  Bytes manifest_;
};

TEST_F(ManifestFaults, NoFlippedBitOrTruncationDeletesATable) {
  const Files tables = read_files(device_.image, ".sst");
  for (uint64_t offset = 0; offset < manifest_.size(); ++offset) {
    DiskDevice device{.image = device_.image.clone()};
    SimulatedFileSystem file_system(device);
    FileContent& content = device.image.find(manifest_path_)->content;
    offset % 2 == 0 ? content.flip_bit(offset, 0) : content.resize(offset);
    for (int start_count = 0; start_count < 2; ++start_count) {
      const auto engine = open_engine(file_system, false);
      ASSERT_TRUE(engine.is_ok() ? run_maintenance(**engine).is_ok()
                                 : engine.has_error(ErrorCode::data_corrupt));
    }
    ASSERT_EQ(read_files(device.image, ".sst"), tables) << offset;
    if (offset % 2 != 0) continue;
    const Files originals = read_files(device.image, "original-");
    ASSERT_EQ(originals.size(), 1) << offset;
    ASSERT_EQ(originals.begin()->second.size(), manifest_.size()) << offset;
  }
}

TEST_F(ManifestFaults, OneCorruptReadTruncatesNothing) {
  engine_.reset();
  const Files manifests = read_files(device_.image, "/MANIFEST-");
  bool has_failed = false;
  device_.choose_read_fault = [&](const std::string& path) {
    const bool should_fail = path == manifest_path_ && !std::exchange(has_failed, true);
    return should_fail ? ReadFault::flipped_bit : ReadFault::none;
  };
  EXPECT_TRUE(open_engine(file_system_, false).has_error(ErrorCode::data_corrupt));
  ASSERT_TRUE(has_failed);
  EXPECT_EQ(read_files(device_.image, "/MANIFEST-"), manifests);
  const auto engine = open_engine(file_system_, false);
  ASSERT_TRUE(engine.is_ok()) << engine.get_error().to_string();
  EXPECT_EQ(read_all_rows(**engine)->size(), 3);
}

// RocksDB takes a last record whose length exceeds the file for a torn one, and ignores it.
TEST_F(ManifestFaults, CorruptReadAfterTheValidationLosesNoBatch) {
  engine_.reset();
  for (uint64_t offset = 0; offset < manifest_.size(); ++offset) {
    DiskDevice device{.image = device_.image.clone()};
    SimulatedFileSystem file_system(device);
    int read_count = 0;
    device.choose_read_fault = [&](const std::string& path) {
      if (path == manifest_path_ && ++read_count == 2) {
        device.image.find(path)->content.flip_bit(offset, 6);
      }
      return ReadFault::none;
    };
    const auto engine = open_engine(file_system, false);
    ASSERT_TRUE(engine.is_ok() || engine.has_error(ErrorCode::data_corrupt)) << offset;
    if (engine.is_ok()) ASSERT_EQ(read_all_rows(**engine)->size(), 3) << offset;
  }
}

TEST_F(ManifestFaults, FirstBatchReleasesTheFilesThatTheManifestHasLost) {
  engine_.reset();
  const std::string newest_table = read_files(device_.image, ".sst").rbegin()->first;
  device_.image.find(manifest_path_)->content.flip_bit(manifest_.size() - 1, 0);
  engine_ = *open_engine(file_system_, false);
  ASSERT_EQ(read_all_rows(*engine_)->size(), 2);
  // This waits for the background job in which RocksDB asks to delete the files.
  ASSERT_TRUE(engine_->create_checkpoint("checkpoint").is_ok());
  ASSERT_NE(device_.image.find(newest_table), nullptr);
  device_.image.remove("checkpoint");
  ASSERT_TRUE(write_list(*engine_, make_batch(2)).is_ok());
  EXPECT_EQ(device_.image.find(newest_table), nullptr);
  EXPECT_EQ(read_files(device_.image, "MANIFEST-").size(), 1);
}

// The syncs are those of opening, of ingestions and of compactions.
TEST_F(ManifestFaults, EngineOpensWithAllCompletedBatchesAfterAnyFailedSync) {
  for (int failing_index = 0; failing_index < 150; ++failing_index) {
    DiskDevice device{.image = device_.image.clone()};
    SimulatedFileSystem file_system(device);
    int sync_count = 0;
    device.should_fail_sync = [&](const std::string&) { return sync_count++ == failing_index; };
    uint64_t row_count = 3;
    EngineOptions options = make_engine_options("engine", false);
    options.write_buffer_bytes = 64 * kKibibyte;
    if (const auto engine = make_simulated_rocksdb_opener(1)(file_system, options);
        engine.is_ok()) {
      while (sync_count <= failing_index && write_list(**engine, make_batch(row_count)).is_ok()) {
        ++row_count;
      }
    }
    ASSERT_GT(sync_count, failing_index);
    const auto engine = open_engine(file_system, false);
    ASSERT_TRUE(engine.is_ok()) << engine.get_error().to_string();
    ASSERT_GE(read_all_rows(**engine)->size(), row_count);
  }
}

TEST_F(ManifestFaults, VerificationFindsDamageToEachFileThatOpeningNeeds) {
  ASSERT_EQ(read_all_rows(*engine_)->size(), 3);
  Files files = read_files(device_.image, ".sst");
  files.merge(read_files(device_.image, "CURRENT"));
  files[manifest_path_] = manifest_;
  for (const auto& [path, bytes] : files) {
    for (const uint64_t offset : {uint64_t{0}, bytes.size() - 2}) {
      device_.image.find(path)->content.flip_bit(offset, 6);
      EXPECT_TRUE(engine_->verify().has_error(ErrorCode::data_corrupt)) << path << " " << offset;
      device_.image.find(path)->content.flip_bit(offset, 6);
      EXPECT_TRUE(engine_->verify().is_ok());
    }
  }
}

}  // namespace
}  // namespace cirrus::simulator
