// Runs the production engines on real files, with one thread for each disk lane of a node.

#include <atomic>
#include <thread>

#include "roles/storage/engine_selection.h"
#include "runtime/real/posix_file_system.h"
#include "support/temporary_directory.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr uint64_t kKeyCount = 500;
constexpr uint64_t kBatchCount = 60;

// Batch n gives every key the value that begins with n.
Bytes make_value(uint64_t batch_number, BytesView key) {
  return fmt::format("{}{:100}", encode_big_endian(batch_number), key);
}

class EngineConcurrency : public testing::TestWithParam<EngineFormat> {
 protected:
  std::shared_ptr<Engine> open_engine(const std::string& directory, bool create_if_missing) {
    EngineOptions options = make_engine_options(directory, create_if_missing);
    options.write_buffer_bytes = 64 * kKibibyte;
    return *make_production_opener(GetParam())(file_system_, options);
  }

  void write_batch(Engine& engine, uint64_t batch_number) {
    MutationList batch;
    for (uint64_t number = 0; number < kKeyCount; ++number) {
      const Bytes key = make_key(number);
      batch.push_back({MutationType::set, key, make_value(batch_number, key)});
    }
    ASSERT_TRUE(write_without_maintenance(engine, batch).is_ok());
    confirmed_batch_number_ = batch_number;
  }

  // One scan_part() must show one batch, and none older than `min_batch_number`.
  static void check_scan(Engine& engine, uint64_t min_batch_number, bool is_reverse) {
    std::optional<uint64_t> batch_number;
    uint64_t row_count = 0;
    const auto check_row = [&](BytesView key, BytesView value) {
      if (!batch_number.has_value()) batch_number = decode_big_endian(value.substr(0, 8));
      EXPECT_EQ(key, make_key(is_reverse ? kKeyCount - 1 - row_count : row_count));
      EXPECT_EQ(value, make_value(*batch_number, key));
      ++row_count;
      return !HasFailure();
    };
    const Result<KeyRange> unread =
        engine.scan_part({"", "\xff"}, is_reverse, ReadMode::blocking, check_row);
    ASSERT_TRUE(unread.is_ok()) << unread.get_error().to_string();
    EXPECT_TRUE(row_count == kKeyCount || !unread->is_empty());
    EXPECT_GE(batch_number.value_or(min_batch_number), min_batch_number);
  }

  static void check_get(Engine& engine, uint64_t min_batch_number, const Bytes& key,
                        ReadMode mode) {
    const Result<std::optional<Bytes>> result = engine.get(key, mode);
    if (mode == ReadMode::memory_only && result.has_error(ErrorCode::would_block)) return;
    const Bytes value = result->value_or(Bytes(8, '\0'));
    const uint64_t batch_number = decode_big_endian(value.substr(0, 8));
    EXPECT_GE(batch_number, min_batch_number);
    EXPECT_EQ(value, make_value(batch_number, key));
  }

  void check_checkpoint(Engine& engine) {
    const uint64_t min_batch_number = confirmed_batch_number_;
    ASSERT_TRUE(engine.create_checkpoint("checkpoint").is_ok());
    check_scan(*open_engine("checkpoint", false), min_batch_number, false);
    ASSERT_TRUE(file_system_.remove_recursively("checkpoint").is_ok());
  }

  TemporaryDirectory directory_;
  PosixFileSystem file_system_{directory_.get_path() + "/data"};
  std::atomic<uint64_t> confirmed_batch_number_ = 0;
};

TEST_P(EngineConcurrency, ReadsSeeWholeConfirmedBatchesDuringBackgroundWork) {
  ASSERT_TRUE(file_system_.create_and_lock_root().is_ok());
  std::shared_ptr<Engine> engine = open_engine("engine", true);
  write_batch(*engine, 1);
  std::vector<std::jthread> threads;
  const auto repeat_step = [&](const std::function<void(Random&)>& run_step) {
    threads.emplace_back([run_step, seed = threads.size()](const std::stop_token& stop_token) {
      for (Random random(seed); !stop_token.stop_requested() && !HasFailure();) {
        run_step(random);
        std::this_thread::sleep_for(100us);
      }
    });
  };
  repeat_step([&](Random& /*random*/) { EXPECT_TRUE(engine->run_compaction_step().is_ok()); });
  repeat_step([&](Random& /*random*/) { EXPECT_TRUE(engine->delete_obsolete_file().is_ok()); });
  repeat_step([&](Random& /*random*/) { EXPECT_TRUE(engine->verify().is_ok()); });
  repeat_step([&](Random& /*random*/) { check_checkpoint(*engine); });
  for (const ReadMode mode : {ReadMode::blocking, ReadMode::memory_only}) {
    repeat_step([&, mode](Random& random) {
      check_get(*engine, confirmed_batch_number_, make_key(random.draw_below(kKeyCount)), mode);
      check_scan(*engine, confirmed_batch_number_, random.draw_boolean());
    });
  }
  for (uint64_t number = 2; number <= kBatchCount; ++number) write_batch(*engine, number);
  threads.clear();
  engine.reset();
  check_scan(*open_engine("engine", false), kBatchCount, false);
}

INSTANTIATE_TEST_SUITE_P(Engines, EngineConcurrency,
                         testing::Values(EngineFormat::rocksdb, EngineFormat::native),
                         [](const auto& info) {
                           return info.param == EngineFormat::native ? "native" : "rocksdb";
                         });

}  // namespace
}  // namespace cirrus::simulator
