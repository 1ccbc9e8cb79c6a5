// An engine that opens without one table, for the scan of a damaged copy.

#include "roles/storage/conversion/engine_conversion.h"
#include "roles/storage/engine_selection.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr uint64_t kKeyCount = 2000;

enum class CopyFormat : uint8_t { rocksdb, native, half_converted };

class OmittedTable : public testing::TestWithParam<CopyFormat> {
 protected:
  // Later batches overwrite, delete and append to the rows of earlier ones.
  void write_copy(uint64_t seed) {
    device_.image = {};
    rows_.clear();
    Random random(seed);
    const EngineFormat format =
        GetParam() == CopyFormat::native ? EngineFormat::native : EngineFormat::rocksdb;
    const std::shared_ptr<Engine> engine = *make_simulated_converting_opener(format, seed)(
        file_system_, make_engine_options("engine", true));
    for (int count = 0; count < 40; ++count) {
      ASSERT_TRUE(write_list(*engine, draw_batch(random, kKeyCount, rows_)).is_ok());
      if (GetParam() == CopyFormat::half_converted && count >= 36)
        static_cast<void>(engine->get_conversion()->run_conversion_step(8 * kKibibyte));
    }
  }

  DiskDevice device_;
  SimulatedFileSystem file_system_{device_};
  Rows rows_;
};

TEST_P(OmittedTable, RowsOutsideTheListedRangesAreExact) {
  size_t exact_row_count = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    ASSERT_NO_FATAL_FAILURE(write_copy(seed));
    std::vector<std::string> paths = device_.image.list_files();
    std::erase_if(paths, std::not_fn(is_engine_table_path));
    for (const std::string& path : paths) {
      SCOPED_TRACE(fmt::format("seed {}, {}", seed, path));
      ASSERT_TRUE(file_system_.rename(path, "removed").is_ok());
      std::vector<KeyRange> ranges;
      EngineOptions options = make_engine_options("engine", false);
      options.omitted_ranges = &ranges;
      Result<std::shared_ptr<Engine>> engine =
          make_simulated_opener(EngineFormat::native, seed)(file_system_, options);
      ASSERT_TRUE(engine.is_ok()) << engine.get_error().to_string();
      Rows rows = *read_all_rows(**engine);
      engine->reset();
      EXPECT_FALSE(rows.empty());
      Rows expected_rows = rows_;
      for (const KeyRange& range : ranges) {
        for (Rows* map : {&rows, &expected_rows})
          map->erase(map->lower_bound(range.begin), map->lower_bound(range.end));
      }
      ASSERT_TRUE(rows == expected_rows);
      if (!ranges.empty()) exact_row_count += rows.size();
      ASSERT_TRUE(file_system_.rename("removed", path).is_ok());
    }
  }
  EXPECT_GT(exact_row_count, kKeyCount);
}

INSTANTIATE_TEST_SUITE_P(Formats, OmittedTable,
                         testing::Values(CopyFormat::rocksdb, CopyFormat::native,
                                         CopyFormat::half_converted));

}  // namespace
}  // namespace cirrus::simulator
