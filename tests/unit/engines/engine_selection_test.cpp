#include "roles/storage/engine_selection.h"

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

INSTANTIATE_TEST_SUITE_P(Engines, EngineSelection,
                         testing::Values(EngineFormat::rocksdb, EngineFormat::native),
                         [](const auto& info) {
                           return info.param == EngineFormat::native ? "native" : "rocksdb";
                         });

}  // namespace
}  // namespace cirrus::simulator
