// The conversion of one copy from RocksDB to the native engine. EngineModelTest also runs on it.

#include "roles/storage/conversion/engine_conversion.h"

#include <atomic>
#include <thread>

#include "roles/storage/conversion/engine_files.h"
#include "roles/storage/conversion/growth_limit.h"
#include "roles/storage/conversion/pending_batch.h"
#include "runtime/real/posix_file_system.h"
#include "support/temporary_directory.h"
#include "unit/engines/engine_model.h"

namespace cirrus::simulator {
namespace {

constexpr uint64_t kKeyCount = 200;
constexpr uint64_t kStepBytes = 4 * kKibibyte;

bool is_converted(Engine& engine) {
  EngineConversion* conversion = engine.get_conversion();
  return conversion == nullptr || !conversion->get_unconverted_bytes().has_value();
}

// A copy that RocksDB has written, on a node that converts it.
class ConvertingNode {
 public:
  explicit ConvertingNode(uint64_t key_count = kKeyCount) : key_count_(key_count) {
    file_system = std::make_unique<SimulatedFileSystem>(device);
    engine = *make_simulated_opener(EngineFormat::rocksdb, 1)(*file_system,
                                                              make_engine_options("engine", true));
    MutationList batch;
    for (uint64_t number = 0; number < key_count; ++number) {
      rows[make_key(number)] = random.draw_bytes(100);
      batch.push_back({MutationType::set, make_key(number), rows[make_key(number)]});
      if (batch.size() < 100 && number + 1 < key_count) continue;
      EXPECT_TRUE(write_list(*engine, std::exchange(batch, {})).is_ok());
    }
    EXPECT_TRUE(restart().is_ok());
  }

  void end_process() {
    file_system->disconnect_after(0);
    engine.reset();
    file_system = std::make_unique<SimulatedFileSystem>(device);
  }

  Status restart() {
    end_process();
    EngineOptions options = make_engine_options("engine", false);
    options.write_buffer_bytes = 32 * kKibibyte;
    const auto opened = open_engine_(*file_system, options);
    CIRRUS_RETURN_IF_ERROR(opened);
    engine = *opened;
    return {};
  }

  Status write_random_batch() {
    attempted_rows = rows;
    CIRRUS_RETURN_IF_ERROR(
        write_without_maintenance(*engine, draw_batch(random, key_count_, attempted_rows)));
    rows = attempted_rows;
    return {};
  }

  Result<uint64_t> run_step() const {
    return engine->get_conversion()->run_conversion_step(kStepBytes);
  }

  // Alternates batches, steps and maintenance until at most `remaining_bytes` are in RocksDB.
  Status convert_rows(uint64_t remaining_bytes = 0) {
    do {
      CIRRUS_RETURN_IF_ERROR(write_random_batch());
      const Result<uint64_t> step = is_converted(*engine) ? 0 : run_step();
      if (!step.has_error(kConversionDeferred)) CIRRUS_RETURN_IF_ERROR(step);
      CIRRUS_RETURN_IF_ERROR(run_maintenance(*engine));
    } while (!is_converted(*engine) &&
             engine->get_conversion()->get_unconverted_bytes().value_or(0) >= remaining_bytes);
    return {};
  }

  void convert_half() {
    ASSERT_TRUE(
        convert_rows(engine->get_conversion()->get_unconverted_bytes().value() / 2).is_ok());
    ASSERT_FALSE(is_converted(*engine));
    ASSERT_GT(count_files(".table"), 0);
  }

  size_t count_files(std::string_view suffix) const {
    return std::ranges::count_if(device.image.list_files(),
                                 [&](const std::string& path) { return path.ends_with(suffix); });
  }

  void expect_only_native_files() const {
    for (const std::string& path : device.image.list_files())
      EXPECT_TRUE(path.ends_with(".table") || path.starts_with("engine/manifest-")) << path;
  }

  void expect_rows() const {
    const Result<Rows> actual_rows = read_key_space(*engine);
    ASSERT_TRUE(actual_rows.is_ok()) << actual_rows.get_error().to_string();
    EXPECT_EQ(describe_difference(*actual_rows, rows), "");
  }

  Random random{1};
  DiskDevice device;
  std::unique_ptr<SimulatedFileSystem> file_system;
  std::shared_ptr<Engine> engine;
  Rows rows;
  Rows attempted_rows;

 private:
  uint64_t key_count_;
  EngineOpener open_engine_ = make_simulated_converting_opener(EngineFormat::native, 1);
};

TEST(EngineConversionTest, SurvivesACrashAtEveryWrite) {
  bool has_crashed = true;
  for (uint64_t write_count = 0; has_crashed && !HasFailure(); ++write_count) {
    SCOPED_TRACE(fmt::format("write_count {}", write_count));
    ConvertingNode node(60);
    node.file_system->disconnect_after(write_count);
    has_crashed = !node.convert_rows().is_ok();
    Random random(write_count);
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      node.end_process();
      if (random.draw_boolean(0.7))
        node.device.image.lose_power(PowerLossModel::draw(random), random);
      const Status status = node.restart();
      ASSERT_TRUE(status.is_ok()) << status.get_error().to_string();
      if (restart_count == 0 && *read_key_space(*node.engine) == node.attempted_rows)
        node.rows = node.attempted_rows;
      node.expect_rows();
    }
    ASSERT_TRUE(node.convert_rows().is_ok());
    node.expect_rows();
    node.expect_only_native_files();
  }
}

TEST(EngineConversionTest, FreesTheSpaceOfTheSourceAsItAdvances) {
  ConvertingNode node(10'000);
  ASSERT_TRUE(write_list(*node.engine, {}).is_ok());
  // The simulator runs RocksDB's own compactions after a seeded share of these calls.
  for (int count = 0; count < 300; ++count) ASSERT_TRUE(run_maintenance(*node.engine).is_ok());
  const uint64_t initial_bytes = node.device.image.get_used_bytes();
  uint64_t peak_bytes = 0;
  node.device.sync_observer = [&](const FileContent& /*file*/) {
    uint64_t byte_count = 0;
    // RocksDB's MANIFEST grows by a constant in each step, which only such small steps make large.
    for (const std::string& path : node.device.image.list_files()) {
      if (is_engine_table_path(path))
        byte_count += node.device.image.find(path)->content.get_bytes().size();
    }
    peak_bytes = std::max(peak_bytes, byte_count);
  };
  const uint64_t row_bytes = node.engine->estimate_bytes({"", "\xff"});
  while (!is_converted(*node.engine)) {
    const Result<uint64_t> step =
        node.engine->get_conversion()->run_conversion_step(row_bytes / 25);
    ASSERT_TRUE(step.is_ok() || step.has_error(kConversionDeferred));
    ASSERT_TRUE(run_maintenance(*node.engine).is_ok());
  }
  node.device.sync_observer = {};
  EXPECT_LT(peak_bytes, initial_bytes * 11 / 10);
  node.expect_rows();
  node.expect_only_native_files();
}

TEST(EngineConversionTest, ChangesNoFileBeforeTheFirstBatch) {
  ConvertingNode node;
  const std::vector<std::string> paths = node.device.image.list_files();
  EXPECT_TRUE(node.run_step().has_error(kConversionDeferred));
  EXPECT_EQ(node.device.image.list_files(), paths);
}

TEST(EngineConversionTest, WaitsForDiskSpace) {
  ConvertingNode node;
  ASSERT_TRUE(write_list(*node.engine, {}).is_ok());
  node.device.capacity_bytes = node.device.image.get_used_bytes() * 21 / 20;
  EXPECT_TRUE(node.run_step().has_error(kConversionDeferred));
  EXPECT_EQ(node.count_files(".table"), 0);
  node.device.capacity_bytes = DiskDevice::kDefaultCapacityBytes;
  ASSERT_TRUE(node.convert_rows().is_ok());
  node.expect_rows();
}

TEST(EngineConversionTest, SourceKeepsRowsWhoseCopyIsDamaged) {
  ConvertingNode node;
  ASSERT_TRUE(write_list(*node.engine, {}).is_ok());
  // The first damage hits the table of the target's state, and the second one those of rows.
  for (int count = 0; count < 2; ++count) {
    node.device.should_fail_sync = [&](const std::string& path) {
      if (path.ends_with(".table")) node.device.image.find(path)->content.flip_bit(5, 0);
      return false;
    };
    EXPECT_TRUE(node.run_step().has_error(kConversionDeferred));
    node.device.should_fail_sync = {};
    EXPECT_TRUE(node.engine->verify().is_ok());
    node.expect_rows();
    ASSERT_TRUE(run_maintenance(*node.engine).is_ok());
    const Result<uint64_t> step = node.run_step();
    ASSERT_TRUE(step.is_ok()) << step.get_error().to_string();
  }
  ASSERT_TRUE(node.convert_rows().is_ok());
  node.expect_rows();
}

TEST(EngineConversionTest, HalfConvertedCopyWithoutOneEngineIsCorruptAndKeepsItsTables) {
  for (const bool is_source_lost : {false, true}) {
    ConvertingNode node;
    ASSERT_NO_FATAL_FAILURE(node.convert_half());
    node.end_process();
    for (const std::string& path : node.device.image.list_files()) {
      if (conversion::is_source_file(path.substr(path.find('/') + 1)) == is_source_lost)
        node.device.image.remove(path);
    }
    std::vector<std::string> table_paths = node.device.image.list_files();
    std::erase_if(table_paths, std::not_fn(is_engine_table_path));
    EXPECT_TRUE(node.restart().has_error(ErrorCode::data_corrupt));
    for (const std::string& path : table_paths) EXPECT_NE(node.device.image.find(path), nullptr);
  }
}

TEST(EngineConversionTest, EnginesOfDifferentAgesAreCorrupt) {
  ConvertingNode node;
  ASSERT_NO_FATAL_FAILURE(node.convert_half());
  ASSERT_TRUE(node.engine->create_checkpoint("old").is_ok());
  MutationList batch;
  batch.push_back({MutationType::set, "", "newer"});
  ASSERT_TRUE(write_list(*node.engine, batch).is_ok());
  node.end_process();
  const std::vector<std::string> names = *node.file_system->list_directory("old");
  for (const std::string& name : names) {
    if (conversion::is_source_file(name)) continue;
    ASSERT_TRUE(node.file_system->rename("old/" + name, "engine/" + name).is_ok());
  }
  std::vector<std::string> table_paths = node.device.image.list_files();
  std::erase_if(table_paths, std::not_fn(is_engine_table_path));
  EXPECT_TRUE(node.restart().has_error(ErrorCode::data_corrupt));
  for (const std::string& path : table_paths) EXPECT_NE(node.device.image.find(path), nullptr);
}

TEST(EngineConversionTest, NodeThatKeepsRocksDbServesAHalfConvertedCopy) {
  ConvertingNode node;
  ASSERT_NO_FATAL_FAILURE(node.convert_half());
  node.end_process();
  node.engine = *make_simulated_opener(EngineFormat::rocksdb, 1)(
      *node.file_system, make_engine_options("engine", false));
  EXPECT_EQ(node.engine->get_conversion(), nullptr);
  ASSERT_TRUE(node.write_random_batch().is_ok());
  node.expect_rows();
}

TEST(EngineConversionTest, DamagedHalfConvertedCopyHasReadableRowsInBothEngines) {
  for (const uint64_t damaged_number : {10, 900}) {
    ConvertingNode node(1000);
    ASSERT_TRUE(write_list(*node.engine, {}).is_ok());
    ASSERT_TRUE(node.engine->get_conversion()->run_conversion_step(50'000).is_ok());
    node.end_process();
    for (const std::string& path : node.device.image.list_files()) {
      FileContent& content = node.device.image.find(path)->content;
      const Bytes bytes = content.get_bytes().read(0, content.get_bytes().size());
      const size_t offset = bytes.find(node.rows.at(make_key(damaged_number)));
      if (offset != Bytes::npos) content.flip_bit(offset, 0);
    }
    ASSERT_TRUE(node.restart().is_ok());
    EXPECT_TRUE(node.engine->verify().has_error(ErrorCode::data_corrupt));

    Rows readable_rows;
    const auto add_row = [&](BytesView key, BytesView value) {
      return readable_rows.emplace(key, value).second;
    };
    Bytes position;
    while (const auto range = node.engine->scan_to_unreadable_range({position, "\xff"}, add_row)) {
      node.rows.erase(node.rows.lower_bound(range->begin), node.rows.lower_bound(range->end));
      position = range->end;
    }
    EXPECT_EQ(describe_difference(readable_rows, node.rows), "");
    EXPECT_GT(readable_rows.size(), 800);
    EXPECT_LT(readable_rows.size(), 1000);
  }
}

TEST(GrowthLimitTest, WaitsForCompactionsOnlyWhileTheyFreeSpace) {
  conversion::GrowthLimit limit(10);
  EXPECT_TRUE(limit.admit_step(1000));
  EXPECT_TRUE(limit.admit_step(1250));
  for (uint64_t table_bytes = 1600; table_bytes > 1300; --table_bytes)
    ASSERT_FALSE(limit.admit_step(table_bytes));
  for (uint32_t count = 0; count < conversion::GrowthLimit::kMaxRefusalCount; ++count)
    ASSERT_FALSE(limit.admit_step(1300));
  EXPECT_TRUE(limit.admit_step(1300));
  EXPECT_TRUE(limit.admit_step(1600));
  EXPECT_FALSE(limit.admit_step(1700));
}

TEST(PendingBatchTest, UnchangedPartEndsAtTheFirstChangeInTheDirectionOfTheScan) {
  const std::vector<MutationView> batch = {{MutationType::clear_range, "d", "f"},
                                           {MutationType::set, "b", "value"},
                                           {MutationType::clear, "h", {}}};
  const auto find_part = [&](const KeyRange& range, bool is_reverse) {
    const KeyRange part = conversion::find_unchanged_part(batch, range, is_reverse);
    return part.is_empty() ? KeyRange() : part;
  };
  EXPECT_EQ(find_part({"a", "z"}, false), (KeyRange{"a", "b"}));
  EXPECT_EQ(find_part({"c", "z"}, false), (KeyRange{"c", "d"}));
  EXPECT_EQ(find_part({"e", "z"}, false), KeyRange());
  EXPECT_EQ(find_part({"f", "h"}, false), (KeyRange{"f", "h"}));
  EXPECT_EQ(find_part(make_single_key_range("h"), false), KeyRange());
  EXPECT_EQ(find_part({"a", "z"}, true), (KeyRange{get_key_after("h"), "z"}));
  EXPECT_EQ(find_part({"a", "h"}, true), (KeyRange{"f", "h"}));
  EXPECT_EQ(find_part({"a", "e"}, true), KeyRange());
}

// Each batch adds 1 to every row. Like a storage node, a reader takes the last key for the version
// of the rows that it has read, if that key was the same before and after.
TEST(EngineConversionTest, ConcurrentReadsSeeEachBatchInBothEnginesAtOnce) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system(directory.get_path() + "/data");
  ASSERT_TRUE(file_system.create_and_lock_root().is_ok());
  EngineOptions options = make_engine_options("engine", true);
  options.write_buffer_bytes = 64 * kKibibyte;
  AtomicOperationList increment;
  increment.push_back(MutationType::add, BytesView("\1\0\0\0", 4));
  MutationList batch;
  for (uint64_t number = 0; number <= kKeyCount; ++number)
    batch.push_back({MutationType::merge, make_key(number), increment.get_encoded()});
  ASSERT_TRUE(
      write_list(**make_production_opener(EngineFormat::rocksdb)(file_system, options), batch)
          .is_ok());
  const std::shared_ptr<Engine> engine =
      *make_production_opener(EngineFormat::native)(file_system, options);

  const auto read_row = [&](uint64_t number) {
    return engine->get(make_key(number), ReadMode::blocking)->value_or("absent");
  };
  const auto check_rows = [&](Random& random) {
    const Bytes version = read_row(kKeyCount);
    std::vector<Bytes> values;
    const auto add_value = [&](BytesView /*key*/, BytesView value) {
      values.emplace_back(value);
      return true;
    };
    if (random.draw_boolean()) {
      values.push_back(read_row(random.draw_below(kKeyCount)));
    } else {
      ASSERT_TRUE(
          engine->scan("", "\xff", random.draw_boolean(), ReadMode::blocking, add_value).is_ok());
      ASSERT_EQ(values.size(), kKeyCount + 1);
    }
    if (read_row(kKeyCount) == version) ASSERT_EQ(values, std::vector(values.size(), version));
  };
  std::vector<std::jthread> threads;
  const auto repeat_step = [&](const std::function<void(Random&)>& run_step) {
    threads.emplace_back([run_step, seed = threads.size()](const std::stop_token& stop_token) {
      for (Random random(seed); !stop_token.stop_requested() && !HasFailure();) {
        run_step(random);
        std::this_thread::sleep_for(100us);
      }
    });
  };
  repeat_step(check_rows);
  repeat_step(check_rows);
  repeat_step([&](Random& /*random*/) { EXPECT_TRUE(engine->delete_obsolete_file().is_ok()); });
  repeat_step([&](Random& /*random*/) { EXPECT_TRUE(engine->verify().is_ok()); });
  while (!is_converted(*engine) && !HasFailure()) {
    ASSERT_TRUE(write_without_maintenance(*engine, batch).is_ok());
    const Result<uint64_t> step = engine->get_conversion()->run_conversion_step(200);
    ASSERT_TRUE(step.is_ok() || step.has_error(kConversionDeferred));
    ASSERT_TRUE(engine->run_compaction_step().is_ok());
  }
}

}  // namespace
}  // namespace cirrus::simulator
