// Runs EngineModel under disk faults: no read returns a wrong row, and no confirmed change is lost.
// Pass --gtest_random_seed to explore other seeds.

#include "unit/engines/engine_model.h"

#include "roles/storage/conversion/engine_conversion.h"
#include "simulator/engines/forwarding_engine.h"

namespace cirrus::simulator {
namespace {

constexpr const char* kDirectory = "engine";

enum class ModelledFormat : uint8_t { rocksdb, native, converting };

// Runs small steps of its conversion in place of some compactions.
class SelfConvertingEngine final : public ForwardingEngine {
 public:
  SelfConvertingEngine(std::shared_ptr<Engine> engine, uint64_t seed)
      : ForwardingEngine(std::move(engine)), random_(seed) {}

  Result<bool> run_compaction_step() override {
    EngineConversion* conversion = get_conversion();
    const uint64_t remaining_bytes =
        conversion == nullptr ? 0 : conversion->get_unconverted_bytes().value_or(0);
    if (remaining_bytes == 0 || random_.draw_boolean())
      return ForwardingEngine::run_compaction_step();
    const Result<uint64_t> byte_count =
        conversion->run_conversion_step(random_.draw_below(remaining_bytes / 3 + 1));
    if (!byte_count.has_error(kConversionDeferred)) CIRRUS_RETURN_IF_ERROR(byte_count);
    return false;
  }

 private:
  Random random_;
};

EngineOpener make_modelled_opener(ModelledFormat format, uint64_t seed) {
  if (format == ModelledFormat::rocksdb) return make_simulated_opener(EngineFormat::rocksdb, seed);
  if (format == ModelledFormat::native) return make_simulated_opener(EngineFormat::native, seed);
  return [open_engine = make_simulated_converting_opener(EngineFormat::rocksdb, seed),
          seeds = std::make_shared<Random>(seed)](
             FileSystem& file_system,
             const EngineOptions& options) -> Result<std::shared_ptr<Engine>> {
    const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, options);
    CIRRUS_RETURN_IF_ERROR(engine);
    return std::make_shared<SelfConvertingEngine>(*engine, seeds->draw_bits());
  };
}

// One disk with an engine, across the lives of its processes.
class ModelledNode {
 public:
  ModelledNode(ModelledFormat format, uint64_t seed, ModelSize size = ModelSize::small)
      : model(seed, size), random(~seed), open_engine_(make_modelled_opener(format, seed)) {
    if (format == ModelledFormat::converting) model.allow_partial_loads();
    end_process();
  }

  // The closing engine can change nothing, as after SIGKILL.
  void end_process() {
    if (file_system != nullptr) file_system->disconnect_after(0);
    engine.reset();
    file_system = std::make_unique<SimulatedFileSystem>(device);
  }

  void lose_power() {
    end_process();
    device.image.lose_power(PowerLossModel::draw(random), random);
  }

  Result<std::shared_ptr<Engine>> open_directory(FileSystem& files, const std::string& directory) {
    return open_engine_(files, model.make_options(directory, false));
  }

  // A node removes the directory of an engine whose creation it has not seen complete.
  Status open() {
    if (!is_created_) CIRRUS_RETURN_IF_ERROR(file_system->remove_recursively(kDirectory));
    const auto opened = open_engine_(*file_system, model.make_options(kDirectory, !is_created_));
    CIRRUS_RETURN_IF_ERROR(opened);
    is_created_ = true;
    engine = *opened;
    return model.adopt_state(*engine);
  }

  Status run_steps(int step_count) {
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      CIRRUS_RETURN_IF_ERROR(model.run_random_change(*engine));
      CIRRUS_RETURN_IF_ERROR(model.run_random_read(*engine));
    }
    return {};
  }

  // Requires: the disk has no fault.
  void expect_recovery() {
    if (random.draw_boolean()) {
      lose_power();
    } else {
      end_process();
    }
    Status status = open();
    if (status.is_ok()) status = engine->verify();
    ASSERT_TRUE(status.is_ok()) << "recovery: " << status.get_error().to_string();
  }

  DiskDevice device;
  EngineModel model;
  Random random;
  std::unique_ptr<SimulatedFileSystem> file_system;
  std::shared_ptr<Engine> engine;

 private:
  EngineOpener open_engine_;
  bool is_created_ = false;
};

testing::AssertionResult is_ok_or(const Status& status, std::initializer_list<ErrorCode> codes) {
  if (status.is_ok() || std::ranges::count(codes, status.get_error().code) > 0) {
    return testing::AssertionSuccess();
  }
  return testing::AssertionFailure() << status.get_error().to_string();
}

testing::AssertionResult is_ok(const Status& status) { return is_ok_or(status, {}); }

// Excludes RocksDB's staged batches, which it copies unchecked on a disk without hard links.
bool is_stored_table(const std::string& path) {
  return path.ends_with(".sst") || path.ends_with(".table");
}

std::map<std::string, Bytes> read_tables(const DiskImage& image) {
  std::map<std::string, Bytes> tables;
  for (const std::string& path : image.list_files()) {
    const SparseBytes& bytes = image.find(path)->content.get_bytes();
    if (is_stored_table(path)) tables[path] = bytes.read(0, bytes.size());
  }
  return tables;
}

// Flips a bit, overwrites a sector with zeros or with other bytes of the disk, truncates the file,
// or removes it. Returns a description.
std::string damage_file(DiskImage& image, const std::string& path, Random& random) {
  FileContent& content = image.find(path)->content;
  const uint64_t size = content.get_bytes().size();
  if (size == 0) return "nothing";
  const uint64_t max_distance = random.draw_boolean(0.3) ? std::min<uint64_t>(size, 200) : size;
  const uint64_t offset = size - 1 - random.draw_below(max_distance);
  const uint64_t sector_offset = offset / 512 * 512;
  const uint64_t sector_bytes = std::min<uint64_t>(512, size - sector_offset);
  const uint64_t kind = random.draw_below(10);
  if (kind == 0) {
    image.remove(path);
  } else if (kind == 1) {
    content.resize(offset);
  } else if (kind == 2) {
    content.write(sector_offset, Bytes(sector_bytes, '\0'));
  } else if (kind == 3) {
    const std::vector<std::string> paths = image.list_files();
    const SparseBytes& source = image.find(random.draw_element(paths))->content.get_bytes();
    const Bytes sector =
        source.read(random.draw_below(source.size() / 512 + 1) * 512, sector_bytes);
    if (!sector.empty()) content.write(sector_offset, sector);
  } else {
    content.flip_bit(offset, static_cast<int>(random.draw_below(8)));
  }
  return fmt::format("damage of kind {} at offset {} of {} in {}", kind, offset, size, path);
}

class EngineModelTest : public testing::TestWithParam<ModelledFormat> {
 protected:
  void run_seeds(uint64_t seed_count, const std::function<void(uint64_t)>& run_seed) {
    const uint64_t first_seed = 1000 * static_cast<uint64_t>(GTEST_FLAG_GET(random_seed));
    for (uint64_t seed = first_seed; seed < first_seed + seed_count && !HasFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("seed {}", seed));
      run_seed(seed);
    }
  }

  void run_nodes(uint64_t seed_count, const std::function<void(ModelledNode&)>& run_node) {
    run_seeds(seed_count, [&](uint64_t seed) {
      ModelledNode node(GetParam(), seed);
      ASSERT_TRUE(is_ok(node.open()));
      run_node(node);
    });
  }
};

TEST_P(EngineModelTest, HealthyDisk) {
  run_nodes(15, [](ModelledNode& node) {
    for (int round = 0; round < 5 && !HasFailure(); ++round) {
      ASSERT_TRUE(is_ok(node.run_steps(80)));
      const Rows checkpoint_rows = node.model.get_rows();
      ASSERT_TRUE(is_ok(node.engine->create_checkpoint("checkpoint")));
      ASSERT_TRUE(is_ok(node.file_system->sync_directory("")));
      ASSERT_TRUE(is_ok(node.run_steps(20)));
      {
        DiskDevice device{.image = node.device.image.clone_durable("checkpoint")};
        SimulatedFileSystem file_system(device);
        const auto copy = node.open_directory(file_system, "checkpoint");
        ASSERT_TRUE(is_ok(copy.to_status()));
        ASSERT_EQ(describe_difference(*read_key_space(**copy), checkpoint_rows), "");
      }
      while (node.engine->remove_checkpoint_file("checkpoint")) {
      }
      ASSERT_TRUE(is_ok(node.file_system->remove_recursively("checkpoint")));
      ASSERT_TRUE(is_ok(node.file_system->sync_directory("")));
      if (node.random.draw_boolean()) ASSERT_TRUE(is_ok(run_maintenance(*node.engine)));
      for (int count = 0; count < 100; ++count) {
        ASSERT_TRUE(is_ok(node.model.run_random_read(*node.engine)));
      }
      node.expect_recovery();
    }
  });
}

TEST_P(EngineModelTest, LargeDatabase) {
  run_seeds(1, [](uint64_t seed) {
    ModelledNode node(GetParam(), seed, ModelSize::large);
    ASSERT_TRUE(is_ok(node.open()));
    for (int round = 0; round < 5 && !HasFailure(); ++round) {
      ASSERT_TRUE(is_ok(node.run_steps(40)));
      if (round % 2 == 0) ASSERT_TRUE(is_ok(run_maintenance(*node.engine)));
      for (int count = 0; count < 100; ++count) {
        ASSERT_TRUE(is_ok(node.model.run_random_read(*node.engine)));
      }
      node.expect_recovery();
    }
  });
}

// Two batches delete alternate rows, so an engine cannot replace the deletions by a range.
TEST_P(EngineModelTest, ScanContinuesAfterManyDeletedRows) {
  constexpr uint64_t kRowCount = 140'000;
  DiskDevice device;
  SimulatedFileSystem file_system(device);
  EngineOptions options = make_engine_options(kDirectory, true);
  options.write_buffer_bytes = 64 * kMebibyte;
  const std::shared_ptr<Engine> engine = *make_modelled_opener(GetParam(), 1)(file_system, options);
  std::array<MutationList, 3> batches;
  std::vector<Bytes> expected_keys;
  for (uint64_t number = 0; number <= kRowCount; ++number) {
    const Bytes key = make_key(number);
    batches[0].push_back({MutationType::set, key, "value"});
    if (number % (kRowCount / 2) == 0) {
      expected_keys.push_back(key);
    } else {
      batches.at(1 + number % 2).push_back({MutationType::clear, key, {}});
    }
  }
  for (const MutationList& batch : batches) {
    ASSERT_TRUE(is_ok(write_without_maintenance(*engine, batch)));
  }
  for (const bool is_reverse : {false, true}) {
    std::vector<Bytes> keys;
    const auto add_key = [&](BytesView key, BytesView /*value*/) {
      keys.emplace_back(key);
      return true;
    };
    ASSERT_TRUE(is_ok(engine->scan("", "\xff", is_reverse, ReadMode::blocking, add_key)));
    EXPECT_EQ(keys, expected_keys);
    std::ranges::reverse(expected_keys);
  }
}

// One history is repeated with a crash after each of its modifications of the disk.
TEST_P(EngineModelTest, CrashAtEveryWrite) {
  run_seeds(GetParam() == ModelledFormat::native ? 12 : 2, [](uint64_t seed) {
    bool has_crashed = true;
    for (uint64_t write_count = 0; has_crashed && !HasFailure(); ++write_count) {
      SCOPED_TRACE(fmt::format("write_count {}", write_count));
      ModelledNode node(GetParam(), seed);
      node.random = Random(seed + (write_count << 32));
      node.file_system->disconnect_after(write_count);
      has_crashed = !node.open().is_ok() || !node.run_steps(25).is_ok();
      ASSERT_NO_FATAL_FAILURE(node.expect_recovery());
      ASSERT_TRUE(is_ok(node.run_steps(3)));
      node.expect_recovery();
    }
  });
}

// A node reports the state that it opens as durable, so no later power loss may take it back.
TEST_P(EngineModelTest, RepeatedCrashesAndFailedSyncs) {
  run_nodes(12, [](ModelledNode& node) {
    for (int round = 0; round < 30 && !HasFailure(); ++round) {
      SCOPED_TRACE(fmt::format("round {}", round));
      node.end_process();
      if (node.random.draw_boolean()) node.lose_power();
      node.file_system->disconnect_after(node.random.draw_below(round % 3 == 0 ? 15 : 150));
      node.device.should_fail_sync = [&](const std::string& /*path*/) {
        return node.random.draw_boolean(0.02);
      };
      if (node.open().is_ok() && !node.run_steps(100).is_ok()) {
        // Other threads continue until the process has exited.
        static_cast<void>(run_maintenance(*node.engine));
      }
      node.device.should_fail_sync = {};
      if (round % 4 == 0) node.expect_recovery();
    }
    node.expect_recovery();
  });
}

TEST_P(EngineModelTest, FullDisk) {
  int failure_count = 0;
  run_nodes(15, [&](ModelledNode& node) {
    DiskDevice& device = node.device;
    for (int round = 0; round < 12 && !HasFailure(); ++round) {
      SCOPED_TRACE(fmt::format("round {}", round));
      device.is_capacity_hidden = node.random.draw_boolean();
      device.reports_full_disk_at_sync = node.random.draw_boolean(0.3);
      const uint64_t free_bytes = node.random.draw_below(1 << node.random.draw_below(18));
      device.capacity_bytes = device.image.get_used_bytes() + free_bytes;
      device.is_full_at_directory_sync = [&] { return node.random.draw_boolean(0.05); };
      Status status;
      for (int step = 0; step < 20 && !status.has_error(kEngineStopped); ++step) {
        status = node.model.run_random_change(*node.engine);
        ASSERT_TRUE(is_ok_or(status, {ErrorCode::disk_full, kEngineStopped}));
        failure_count += status.is_ok() ? 0 : 1;
        if (node.model.get_allowed_states().size() > 1) break;
        ASSERT_TRUE(is_ok(node.model.run_random_read(*node.engine)));
      }
      const bool must_restart = status.has_error(kEngineStopped) || node.random.draw_boolean(0.3);
      if (must_restart && node.random.draw_boolean()) {
        node.end_process();
        ASSERT_TRUE(is_ok_or(node.open(), {ErrorCode::disk_full}));
      }
      device.capacity_bytes = DiskDevice::kDefaultCapacityBytes;
      device.is_full_at_directory_sync = {};
      if (must_restart) ASSERT_NO_FATAL_FAILURE(node.expect_recovery());
      status = node.run_steps(10);
      ASSERT_TRUE(is_ok_or(status, {kEngineStopped}));
      if (!status.is_ok()) node.expect_recovery();
    }
    node.expect_recovery();
  });
  EXPECT_GT(failure_count, 100);
}

// A compaction must not store what it has misread, nor may a cache keep it.
TEST_P(EngineModelTest, TransientReadFaults) {
  int failure_count = 0;
  run_nodes(15, [&](ModelledNode& node) {
    for (int round = 0; round < 15 && !HasFailure(); ++round) {
      SCOPED_TRACE(fmt::format("round {}", round));
      ASSERT_TRUE(is_ok(node.run_steps(10)));
      const ReadFault fault =
          node.random.draw_boolean() ? ReadFault::io_error : ReadFault::flipped_bit;
      node.device.choose_read_fault = [&](const std::string& path) {
        return is_stored_table(path) && node.random.draw_boolean(0.05) ? fault : ReadFault::none;
      };
      Status status;
      for (int step = 0; step < 20 && status.is_ok(); ++step) {
        for (int count = 0; count < 5; ++count) {
          const Status read_status = node.model.run_random_read(*node.engine);
          ASSERT_TRUE(is_ok_or(read_status, {ErrorCode::io_error, ErrorCode::data_corrupt}));
          failure_count += read_status.is_ok() ? 0 : 1;
        }
        status = node.model.run_random_change(*node.engine);
      }
      node.device.choose_read_fault = {};
      node.expect_recovery();
    }
  });
  EXPECT_GT(failure_count, 10);
}

// After damage to a manifest an engine may open with an earlier state, but must keep every table.
TEST_P(EngineModelTest, DamagedFile) {
  int detection_count = 0;
  run_nodes(12, [&](ModelledNode& node) {
    std::vector<Rows> states = {{}};
    for (int step = 0; step < 50; ++step) {
      ASSERT_TRUE(is_ok(node.model.run_random_change(*node.engine)));
      if (states.back() != node.model.get_rows()) states.push_back(node.model.get_rows());
    }
    node.end_process();
    for (int round = 0; round < 40 && !HasFailure(); ++round) {
      DiskDevice device{.image = node.device.image.clone()};
      const std::vector<std::string> paths = device.image.list_files();
      const std::string& path = node.random.draw_element(paths);
      SCOPED_TRACE(damage_file(device.image, path, node.random));
      const std::map<std::string, Bytes> tables = read_tables(device.image);
      SimulatedFileSystem file_system(device);
      const auto engine = node.open_directory(file_system, kDirectory);
      const Result<Rows> rows = engine.is_ok() ? read_key_space(**engine) : engine.get_error();
      ASSERT_TRUE(is_ok_or(rows.to_status(), {ErrorCode::data_corrupt}));
      detection_count += rows.is_ok() ? 0 : 1;
      if (engine.is_ok()) static_cast<void>(run_maintenance(**engine));
      ASSERT_TRUE(std::ranges::includes(read_tables(device.image), tables));
      if (!engine.is_ok()) continue;
      if (!rows.is_ok()) ASSERT_TRUE((*engine)->verify().has_error(ErrorCode::data_corrupt));
      const Rows& expected = rows.is_ok() && !is_stored_table(path) ? *rows : states.back();
      ASSERT_GT(std::ranges::count(states, expected), 0);

      // The batch permits compactions, which must not turn the damage into valid rows.
      MutationList batch;
      batch.push_back({MutationType::clear, "absent", {}});
      for (int pass = 0; pass < 2; ++pass) {
        for (int count = 0; count < 20; ++count) {
          ASSERT_TRUE(is_ok_or(node.model.check_random_read(**engine, expected, node.random),
                               {ErrorCode::data_corrupt}));
        }
        static_cast<void>(write_list(**engine, batch));
      }
    }
  });
  EXPECT_GT(detection_count, 50);
}

std::string get_format_name(const testing::TestParamInfo<ModelledFormat>& info) {
  static constexpr std::array kNames = {"rocksdb", "native", "converting"};
  return kNames.at(static_cast<size_t>(info.param));
}

INSTANTIATE_TEST_SUITE_P(Engines, EngineModelTest,
                         testing::Values(ModelledFormat::rocksdb, ModelledFormat::native,
                                         ModelledFormat::converting),
                         get_format_name);

}  // namespace
}  // namespace cirrus::simulator
