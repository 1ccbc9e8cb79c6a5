// A later attempt at a read skips the runs in which an earlier one has found nothing.

#include "roles/storage/native/native_engine.h"
#include "roles/storage/persistence/missed_blocks.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr uint64_t kKeyCount = 1000;

// A share of the memory_only reads of tables succeeds.
class PartlyCachedEnvironment final : public native_engine::Environment {
 public:
  PartlyCachedEnvironment(FileSystem& file_system, Random& random)
      : Environment(file_system), random_(random) {}

  Result<std::unique_ptr<native_engine::TableInput>> open_table(const std::string& path) override {
    return std::make_unique<Input>(*Environment::open_table(path), random_);
  }

 private:
  class Input final : public native_engine::TableInput {
   public:
    Input(std::unique_ptr<TableInput> input, Random& random)
        : input_(std::move(input)), random_(random) {}

    Result<BytesView> read(uint64_t offset, size_t size, native_engine::Access access,
                           native_engine::ReadBuffer& buffer) const override {
      if (random_.draw_boolean(0.8)) access = native_engine::Access::blocking;
      return input_->read(offset, size, access, buffer);
    }

   private:
    std::unique_ptr<TableInput> input_;
    Random& random_;
  };

  Random& random_;
};

class RepeatedAttempt : public testing::Test {
 protected:
  void write_batch() {
    const auto write_drawn = random_.draw_boolean(0.03) ? write_list : write_without_maintenance;
    ASSERT_TRUE(write_drawn(*engine_, draw_batch(random_, kKeyCount, rows_)).is_ok());
  }

  // Each attempt returns whether it has succeeded. Batches sometimes lie between them.
  void run_attempts(const auto& attempt) {
    // A reused object has the progress of another read.
    if (random_.draw_boolean()) blocks_ = {};
    for (int count = 0; count < 20 && !blocks_.run_attempt(attempt); ++count) {
      const SearchProgress& progress = blocks_.get_search_progress();
      skipping_attempt_count_ +=
          (progress.skipped_run_mask | progress.skipped_cursor_mask) != 0 ? 1 : 0;
      if (random_.draw_boolean(0.03)) write_batch();
    }
  }

  Random random_{1 + static_cast<uint64_t>(GTEST_FLAG_GET(random_seed))};
  DiskDevice device_;
  SimulatedFileSystem file_system_{device_};
  std::shared_ptr<Engine> engine_ =
      *open_native_engine_in(std::make_shared<PartlyCachedEnvironment>(file_system_, random_),
                             {"engine", true, 8 * kKibibyte, 64 * kKibibyte});
  Rows rows_;
  MissedBlocks blocks_;
  int skipping_attempt_count_ = 0;
};

TEST_F(RepeatedAttempt, GetReturnsTheCurrentValue) {
  for (int count = 0; count < 50'000 && !HasFailure(); ++count) {
    if (count % 200 == 0) write_batch();
    const Bytes key = make_key(random_.draw_below(kKeyCount));
    run_attempts([&] {
      const Result<std::optional<Bytes>> value = engine_->get(key, ReadMode::memory_only);
      if (value.has_error(ErrorCode::would_block)) return false;
      EXPECT_EQ(*value, rows_.contains(key) ? std::optional(rows_.at(key)) : std::nullopt) << key;
      return true;
    });
  }
  EXPECT_GT(skipping_attempt_count_, 1000);
}

TEST_F(RepeatedAttempt, ScanReturnsTheCurrentRows) {
  for (int count = 0; count < 20'000 && !HasFailure(); ++count) {
    if (count % 200 == 0) write_batch();
    const uint64_t first = random_.draw_below(kKeyCount);
    const KeyRange range{make_key(first), make_key(first + random_.draw_below(200))};
    const bool is_reverse = random_.draw_boolean();
    const size_t limit = 1 + random_.draw_below(20);
    run_attempts([&] {
      std::vector<std::pair<Bytes, Bytes>> actual;
      const auto add_row = [&](BytesView key, BytesView value) {
        actual.emplace_back(key, value);
        return actual.size() < limit;
      };
      const Status status =
          engine_->scan(range.begin, range.end, is_reverse, ReadMode::memory_only, add_row);
      std::vector<std::pair<Bytes, Bytes>> expected(rows_.lower_bound(range.begin),
                                                    rows_.lower_bound(range.end));
      if (is_reverse) std::ranges::reverse(expected);
      expected.resize(std::min(expected.size(), status.is_ok() ? limit : actual.size()));
      EXPECT_EQ(actual, expected) << range.to_string();
      return status.is_ok();
    });
  }
  EXPECT_GT(skipping_attempt_count_, 1000);
}

}  // namespace
}  // namespace cirrus::simulator
