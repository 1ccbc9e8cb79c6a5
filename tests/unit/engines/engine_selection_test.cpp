#include "roles/storage/engine_selection.h"

#include "roles/storage/conversion/engine_files.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

// The parameter is the engine that has written the directory.
class EngineSelection : public testing::TestWithParam<EngineFormat> {
 protected:
  static EngineFormat get_other_format() {
    return GetParam() == EngineFormat::native ? EngineFormat::rocksdb : EngineFormat::native;
  }

  Result<std::shared_ptr<Engine>> open_engine(EngineFormat new_format, const std::string& directory,
                                              bool create_if_missing) {
    return make_simulated_opener(new_format, 1)(file_system_,
                                                make_engine_options(directory, create_if_missing));
  }

  void SetUp() override {
    const std::shared_ptr<Engine> engine = *open_engine(GetParam(), "engine", true);
    while (rows_.empty()) ASSERT_TRUE(write_list(*engine, draw_batch(random_, 100, rows_)).is_ok());
    ASSERT_TRUE(engine->create_checkpoint("checkpoint").is_ok());
  }

  Random random_{1};
  DiskDevice device_;
  SimulatedFileSystem file_system_{device_};
  Rows rows_;
};

TEST_P(EngineSelection, NewDirectoryHasTheSelectedFormat) {
  EXPECT_EQ(device_.image.find("engine/CURRENT") != nullptr, GetParam() == EngineFormat::rocksdb);
}

TEST_P(EngineSelection, DirectoryOpensWithTheEngineThatWroteIt) {
  for (const char* directory : {"engine", "checkpoint"}) {
    for (const bool create_if_missing : {false, true}) {
      EXPECT_EQ(*read_all_rows(**open_engine(get_other_format(), directory, create_if_missing)),
                rows_);
    }
  }
}

TEST_P(EngineSelection, DirectoryWithoutAManifestIsCorruptAndUnchanged) {
  for (const std::string& path : device_.image.list_files()) {
    if (!is_engine_table_path(path)) device_.image.remove(path);
  }
  const std::vector<std::string> paths = device_.image.list_files();
  for (const char* directory : {"engine", "absent"}) {
    EXPECT_TRUE(
        open_engine(get_other_format(), directory, false).has_error(ErrorCode::data_corrupt));
  }
  EXPECT_EQ(device_.image.list_files(), paths);
}

// Either copy may be the newer one, as after a restore that does not empty the directory first.
TEST_P(EngineSelection, DirectoryWithTheRowsOfBothEnginesIsCorruptAndKeepsBothCopies) {
  MutationList batch;
  batch.push_back({MutationType::set, "key", "value"});
  ASSERT_TRUE(write_list(**open_engine(get_other_format(), "other", true), batch).is_ok());
  const auto move_other_files = [&](const std::string& source, const std::string& destination) {
    const std::vector<std::string> names = *file_system_.list_directory(source);
    for (const std::string& name : names) {
      if (conversion::is_source_file(name) == (GetParam() == EngineFormat::rocksdb)) continue;
      ASSERT_TRUE(file_system_.rename(source + name, destination + name).is_ok());
    }
  };
  move_other_files("other/", "engine/");
  for (const EngineOpener& open_copy :
       {make_simulated_opener(GetParam(), 1),
        make_simulated_converting_opener(EngineFormat::native, 1)}) {
    EXPECT_TRUE(open_copy(file_system_, make_engine_options("engine", true))
                    .has_error(ErrorCode::data_corrupt));
  }
  move_other_files("engine/", "other/");
  EXPECT_EQ(*read_all_rows(**open_engine(GetParam(), "engine", false)), rows_);
  EXPECT_EQ(*read_all_rows(**open_engine(GetParam(), "other", false)), (Rows{{"key", "value"}}));
}

TEST_P(EngineSelection, UnreadableNativeCopyBesideRocksDbIsNotTakenForAnInterruptedStart) {
  ASSERT_TRUE(open_engine(EngineFormat::rocksdb, "both", true).is_ok());
  ASSERT_TRUE(file_system_.open_file("both/manifest-a", OpenMode::truncate).is_ok());
  const auto open_copy = [&] { return open_engine(GetParam(), "both", false).to_status(); };
  EXPECT_TRUE(open_copy().has_error(ErrorCode::data_corrupt));
  ASSERT_TRUE(file_system_.open_file("both/conversion-start", OpenMode::truncate).is_ok());
  EXPECT_TRUE(open_copy().is_ok());
}

INSTANTIATE_TEST_SUITE_P(Engines, EngineSelection,
                         testing::Values(EngineFormat::rocksdb, EngineFormat::native),
                         [](const auto& info) {
                           return info.param == EngineFormat::native ? "native" : "rocksdb";
                         });

}  // namespace
}  // namespace cirrus::simulator
