#include "roles/storage/native/native_engine.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr uint64_t kKeyCount = 1000;

// Pass --gtest_random_seed to explore other seeds.
class EngineContract : public testing::TestWithParam<std::string> {
 protected:
  Result<std::shared_ptr<Engine>> open_engine(FileSystem& file_system, const std::string& directory,
                                              bool create_if_missing) {
    if (GetParam() == "native") {
      return open_native_engine_in(std::make_shared<native_engine::Environment>(file_system),
                                   make_engine_options(directory, create_if_missing));
    }
    const uint64_t seed = random_.draw_bits();
    const EngineOpener opener = GetParam() == "model" ? make_model_engine_opener(seed)
                                                      : make_simulated_rocksdb_opener(seed);
    return opener(file_system, make_engine_options(directory, create_if_missing));
  }

  std::shared_ptr<Engine> create_engine() { return *open_engine(file_system_, "engine", true); }

  Rows write_batches(Engine& engine, int batch_count) {
    Rows rows;
    for (int index = 0; index < batch_count; ++index) {
      EXPECT_TRUE(write_list(engine, draw_batch(random_, kKeyCount, rows)).is_ok());
    }
    return rows;
  }

  void check_random_get(Engine& engine, const Rows& rows, ReadMode mode) {
    const Bytes key = make_key(random_.draw_below(kKeyCount));
    const Result<std::optional<Bytes>> value = engine.get(key, mode);
    if (mode == ReadMode::memory_only && value.has_error(ErrorCode::would_block)) return;
    ASSERT_EQ(*value, rows.contains(key) ? std::optional(rows.at(key)) : std::nullopt) << key;
  }

  void check_random_scan(Engine& engine, const Rows& rows, ReadMode mode) {
    const uint64_t first = random_.draw_below(kKeyCount);
    const Bytes begin = make_key(first);
    const Bytes end = make_key(first + random_.draw_below(100));
    const bool is_reverse = random_.draw_boolean();
    const size_t limit = 1 + random_.draw_below(60);
    std::vector<std::pair<Bytes, Bytes>> expected(rows.lower_bound(begin), rows.lower_bound(end));
    if (is_reverse) std::ranges::reverse(expected);

    std::vector<std::pair<Bytes, Bytes>> actual;
    const Status status =
        engine.scan(begin, end, is_reverse, mode, [&](BytesView key, BytesView value) {
          actual.emplace_back(key, value);
          return actual.size() < limit;
        });
    const bool is_partial =
        mode == ReadMode::memory_only && status.has_error(ErrorCode::would_block);
    ASSERT_TRUE(status.is_ok() || is_partial);
    expected.resize(std::min(expected.size(), is_partial ? actual.size() : limit));
    ASSERT_EQ(actual, expected);
  }

  Random random_{1 + static_cast<uint64_t>(GTEST_FLAG_GET(random_seed))};
  DiskDevice device_;
  SimulatedFileSystem file_system_{device_};
};

TEST_P(EngineContract, LoadsFillClearedRangesBetweenBatches) {
  Rows rows;
  for (int start_count = 0; start_count < 10; ++start_count) {
    const std::shared_ptr<Engine> engine = create_engine();
    for (int load_count = 0; load_count < 30; ++load_count) {
      // No batch writes keys with this prefix, but some clear them.
      const Bytes prefix = make_key(random_.draw_below(kKeyCount)) + make_key(random_.draw_bits());
      KeyValueList loaded_rows;
      for (uint64_t number = random_.draw_below(20); number < 19; ++number) {
        loaded_rows.push_back({prefix + make_key(number), draw_value(random_)});
      }
      RangeLoader& loader = engine->get_range_loader(random_.draw_below(kRangeLoaderCount));
      ASSERT_TRUE(loader.begin(prefix + "\xff").is_ok());
      ASSERT_TRUE(loader.add_rows(loaded_rows).is_ok());
      ASSERT_TRUE(write_list(*engine, draw_batch(random_, kKeyCount, rows)).is_ok());
      if (random_.draw_boolean(0.8)) {
        ASSERT_TRUE(loader.commit().is_ok());
        for (const KeyValueView& row : loaded_rows) rows.emplace(row.key, row.value);
      }
      ASSERT_EQ(*read_all_rows(*engine), rows);
      const Bytes key = prefix + make_key(18);
      ASSERT_EQ(engine->get(key, ReadMode::blocking)->has_value(), rows.contains(key));
    }
  }
}

TEST_P(EngineContract, ReadsMatchAMapAcrossBatchesAndRestarts) {
  Rows rows;
  for (int start_count = 0; start_count < 20; ++start_count) {
    const std::shared_ptr<Engine> engine = create_engine();
    for (int batch_count = 0; batch_count < 60; ++batch_count) {
      ASSERT_TRUE(write_list(*engine, draw_batch(random_, kKeyCount, rows)).is_ok());
      for (int read_count = 0; read_count < 20; ++read_count) {
        const ReadMode mode = random_.draw_boolean() ? ReadMode::blocking : ReadMode::memory_only;
        ASSERT_NO_FATAL_FAILURE(check_random_get(*engine, rows, mode));
        ASSERT_NO_FATAL_FAILURE(check_random_scan(*engine, rows, mode));
      }
    }
    ASSERT_EQ(*read_all_rows(*engine), rows);
  }
}

TEST_P(EngineContract, RefusesABatchOutOfOrder) {
  const std::shared_ptr<Engine> engine = create_engine();
  const std::vector<std::vector<MutationView>> invalid_batches = {
      {{MutationType::set, "b", "1"}, {MutationType::set, "a", "1"}},
      {{MutationType::set, "a", "1"}, {MutationType::clear, "a", ""}},
      {{MutationType::set, "a", "1"}, {MutationType::clear_range, "b", "c"}},
      {{MutationType::clear_range, "a", "c"}, {MutationType::clear_range, "b", "d"}},
      {{MutationType::add, "a", "1"}}};
  for (const std::vector<MutationView>& mutations : invalid_batches) {
    MutationList batch;
    for (const MutationView& mutation : mutations) batch.push_back(mutation);
    EXPECT_TRUE(write_list(*engine, batch).has_error(ErrorCode::invalid_argument));
  }
  EXPECT_TRUE(write_list(*engine, {}).is_ok());
  EXPECT_TRUE(read_all_rows(*engine)->empty());
}

TEST_P(EngineContract, PowerLossKeepsEveryCompletedBatchAndNoPartialOne) {
  Rows rows;
  for (int crash_count = 0; crash_count < 300; ++crash_count) {
    SimulatedFileSystem file_system(device_);
    Rows attempted_rows = rows;
    file_system.disconnect_after(random_.draw_below(150));
    if (const auto engine = open_engine(file_system, "engine", true); engine.is_ok()) {
      while (write_list(**engine, draw_batch(random_, kKeyCount, attempted_rows)).is_ok()) {
        rows = attempted_rows;
      }
    }
    device_.image.lose_power(PowerLossModel::draw(random_), random_);
    const Rows recovered_rows = *read_all_rows(*create_engine());
    ASSERT_TRUE(recovered_rows == rows || recovered_rows == attempted_rows) << crash_count;
    rows = recovered_rows;
  }
}

TEST_P(EngineContract, CheckpointOpensWithTheRowsOfItsCreation) {
  const std::shared_ptr<Engine> engine = create_engine();
  const Rows rows = write_batches(*engine, 30);
  ASSERT_TRUE(engine->create_checkpoint("checkpoint").is_ok());
  write_batches(*engine, 30);

  const Result<std::shared_ptr<Engine>> copy = open_engine(file_system_, "checkpoint", false);
  EXPECT_TRUE((*copy)->verify().is_ok());
  EXPECT_EQ(*read_all_rows(**copy), rows);
}

TEST_P(EngineContract, AbsentEngineIsCorruptUnlessItMayBeCreated) {
  EXPECT_TRUE(open_engine(file_system_, "absent", false).has_error(ErrorCode::data_corrupt));
}

// These bytes of a table hold the end of its properties block, its metaindex and its footer.
TEST_P(EngineContract, FlippedBitInTheTailOfAFileNeverAborts) {
  constexpr uint64_t kTailBytes = 300;
  {
    // The drawn batch may only clear rows, so these, which it cannot clear, ensure a table.
    MutationList batch;
    for (uint64_t number = 2 * kKeyCount; number < 2 * kKeyCount + 20; ++number) {
      batch.push_back({MutationType::set, make_key(number), "value"});
    }
    const std::shared_ptr<Engine> engine = create_engine();
    ASSERT_TRUE(write_list(*engine, batch).is_ok());
    write_batches(*engine, 1);
  }
  int detection_count = 0;
  for (const std::string& path : device_.image.list_files()) {
    for (uint64_t distance = 1; distance <= kTailBytes; ++distance) {
      DiskDevice device{.image = device_.image.clone()};
      SimulatedFileSystem file_system(device);
      const auto file = *file_system.open_file(path, OpenMode::existing);
      if (*file->get_size() < distance) break;
      const uint64_t offset = *file->get_size() - distance;
      Bytes byte = *file->read(offset, 1);
      byte[0] = static_cast<char>(byte[0] ^ 0x80);
      ASSERT_TRUE(file->write(offset, byte).is_ok());
      const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, "engine", false);
      detection_count += engine.has_error(ErrorCode::data_corrupt) ? 1 : 0;
    }
  }
  EXPECT_GT(detection_count, 0);
}

// Damage to the end of a manifest looks like an interrupted write, so an older state is allowed.
TEST_P(EngineContract, FlippedBitYieldsAnErrorOrAWrittenState) {
  std::set<Rows> states = {{}};
  {
    const std::shared_ptr<Engine> engine = create_engine();
    Rows rows;
    for (int batch_count = 0; batch_count < 20; ++batch_count) {
      ASSERT_TRUE(write_list(*engine, draw_batch(random_, kKeyCount, rows)).is_ok());
      states.insert(rows);
    }
  }
  int detection_count = 0;
  for (int flip_count = 0; flip_count < 500; ++flip_count) {
    DiskDevice device{.image = device_.image.clone()};
    SimulatedFileSystem file_system(device);
    const std::vector<std::string> paths = device.image.list_files();
    const auto file = *file_system.open_file(random_.draw_element(paths), OpenMode::existing);
    if (*file->get_size() == 0) continue;
    const uint64_t offset = random_.draw_below(*file->get_size());
    Bytes byte = *file->read(offset, 1);
    byte[0] = static_cast<char>(byte[0] ^ (1 << random_.draw_below(8)));
    ASSERT_TRUE(file->write(offset, byte).is_ok());

    const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, "engine", false);
    const Result<Rows> rows = engine.is_ok() ? read_all_rows(**engine) : engine.get_error();
    if (rows.is_ok()) {
      ASSERT_TRUE(states.contains(*rows));
      continue;
    }
    ASSERT_EQ(rows.get_error().code, ErrorCode::data_corrupt) << rows.get_error().to_string();
    ASSERT_EQ(rows.get_error().message.find("computed ="), std::string::npos);
    if (engine.is_ok()) ASSERT_TRUE((*engine)->verify().has_error(ErrorCode::data_corrupt));
    ++detection_count;
  }
  EXPECT_GT(detection_count, 100);
}

TEST_P(EngineContract, EstimatesAndSplitKeysFollowTheRowBytes) {
  constexpr uint64_t kRowCount = 20'000;
  constexpr double kRowBytes = 112;
  const std::shared_ptr<Engine> engine = create_engine();
  MutationList batch;
  for (uint64_t number = 0; number < kRowCount; ++number) {
    batch.push_back({MutationType::set, make_key(number), random_.draw_bytes(100)});
  }
  ASSERT_TRUE(write_list(*engine, batch).is_ok());

  EXPECT_EQ(engine->estimate_bytes({make_key(100), make_key(110)}), 10 * kRowBytes);
  EXPECT_NEAR(engine->estimate_bytes({"", "\xff"}), kRowCount * kRowBytes, kRowCount * 10);
  const std::vector<Bytes> keys = engine->find_split_keys({"", "\xff"}, 4);
  ASSERT_EQ(keys.size(), 3);
  for (size_t index = 0; index < keys.size(); ++index) {
    EXPECT_GT(keys[index], make_key((index + 1) * kRowCount / 4 - 500));
    EXPECT_LT(keys[index], make_key((index + 1) * kRowCount / 4 + 500));
  }
  EXPECT_TRUE(engine->find_split_keys(make_single_key_range(make_key(5)), 2).empty());
}

TEST_P(EngineContract, SameSeedDoesTheSameDiskWork) {
  std::vector<std::tuple<int64_t, int64_t, int64_t, uint64_t>> outcomes;
  const Random initial_random = random_;
  for (int run_count = 0; run_count < 2; ++run_count) {
    random_ = initial_random;
    DiskDevice device;
    SimulatedFileSystem file_system(device);
    write_batches(**open_engine(file_system, "engine", true), 300);
    const DiskWork work = file_system.take_work();
    outcomes.emplace_back(work.read_count, work.sync_count, work.byte_count,
                          device.image.get_used_bytes());
  }
  EXPECT_EQ(outcomes[0], outcomes[1]);
}

INSTANTIATE_TEST_SUITE_P(Engines, EngineContract, testing::Values("model", "rocksdb", "native"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace cirrus::simulator
