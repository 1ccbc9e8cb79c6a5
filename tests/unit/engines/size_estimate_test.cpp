// The size of a range must depend neither on other ranges nor on a failed read.

#include "protocol/atomic_operation_list.h"
#include "roles/storage/native/native_engine.h"
#include "simulator/engines/rocksdb_environment.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kSampledBlockCount = 16;

class SizeEstimate : public testing::TestWithParam<std::string> {
 protected:
  void open_engine(bool create_if_missing) {
    engine_.reset();
    EngineOptions options = make_engine_options("engine", create_if_missing);
    if (GetParam() == "rocksdb") {
      engine_ = *make_simulated_rocksdb_opener(1)(file_system_, options);
      return;
    }
    // A section then has many blocks, so an estimate must read its index.
    options.write_buffer_bytes = 64 * kMebibyte;
    engine_ =
        *open_native_engine_in(std::make_shared<native_engine::Environment>(file_system_), options);
  }

  // Returns the bytes of the rows.
  double add_rows(const Bytes& prefix, uint64_t row_count, size_t value_bytes) {
    for (uint64_t number = 0; number < row_count; ++number) {
      batch_.push_back(
          {MutationType::set, prefix + make_key(number), random_.draw_bytes(value_bytes)});
    }
    return static_cast<double>(row_count * (prefix.size() + make_key(0).size() + value_bytes));
  }

  void write_table() {
    open_engine(true);
    ASSERT_TRUE(write_list(*engine_, batch_).is_ok());
  }

  uint64_t estimate_live_bytes(const KeyRange& range) {
    return engine_->estimate_live_bytes(range, kSampledBlockCount);
  }

  Random random_{1};
  MutationList batch_;
  DiskDevice device_;
  SimulatedFileSystem file_system_{device_};
  std::shared_ptr<Engine> engine_;
};

TEST_P(SizeEstimate, DoesNotDependOnTheCompressionOfOtherRangesInTheTable) {
  const double incompressible_bytes = add_rows("a", 50, 10'000);
  const double compressible_bytes = add_rows(Bytes(1000, 'b'), 20'000, 0);
  const double small_row_bytes = add_rows("c", 2000, 100);
  write_table();
  EXPECT_NEAR(estimate_live_bytes({"a", "b"}), incompressible_bytes, incompressible_bytes / 10);
  EXPECT_NEAR(estimate_live_bytes({"b", "c"}), compressible_bytes, compressible_bytes / 10);
  EXPECT_NEAR(estimate_live_bytes({"c", "d"}), small_row_bytes, small_row_bytes / 10);
}

TEST_P(SizeEstimate, CountsACounterOnceButEachPartOfAnAppendedValue) {
  constexpr uint64_t kRowCount = 2000;
  constexpr size_t kValueBytes = 100;
  const double row_bytes = add_rows("a", kRowCount, kValueBytes);
  add_rows("b", kRowCount, kValueBytes);
  add_rows("c", 20 * kRowCount, kValueBytes);  // No compaction merges the operands into these.
  write_table();
  batch_ = {};
  for (const auto& [prefix, type] :
       {std::pair("a", MutationType::add), std::pair("b", MutationType::append_if_fits)}) {
    for (uint64_t number = 0; number < kRowCount; ++number) {
      AtomicOperationList operations;
      operations.push_back(type, random_.draw_bytes(kValueBytes));
      batch_.push_back({MutationType::merge, prefix + make_key(number), operations.get_encoded()});
    }
  }
  ASSERT_TRUE(write_list(*engine_, batch_).is_ok());
  EXPECT_NEAR(estimate_live_bytes({"a", "b"}), row_bytes, row_bytes / 5);
  EXPECT_NEAR(estimate_live_bytes({"b", "c"}), 2 * row_bytes, row_bytes / 5);
}

TEST_P(SizeEstimate, OmitsRowsThatAnAtomicOperationHasCleared) {
  const double row_bytes = add_rows("a", 2000, 100);
  MutationList operands;
  for (const MutationView row : batch_) {
    AtomicOperationList operations;
    operations.push_back(MutationType::compare_and_clear, row.value);
    operands.push_back({MutationType::merge, row.key, operations.get_encoded()});
  }
  add_rows("b", 40'000, 100);
  write_table();
  ASSERT_TRUE(write_list(*engine_, operands).is_ok());
  EXPECT_LT(estimate_live_bytes({"a", "b"}), row_bytes / 10);
}

TEST_P(SizeEstimate, ReadErrorCausesNoScanAndAddsNoRowsOfOtherRanges) {
  constexpr uint64_t kRowCount = 1000;  // Each has a block of its own.
  add_rows("a", kRowCount, 8000);
  const double row_bytes = add_rows("b", kRowCount, 8000);
  add_rows("c", kRowCount, 8000);
  write_table();
  const KeyRange range{"b", "c"};
  const std::function<void()> estimates[] = {
      [&] { engine_->estimate_bytes(range); }, [&] { engine_->find_split_keys(range, 2); },
      [&] { EXPECT_NEAR(estimate_live_bytes(range), row_bytes, row_bytes / 4); }};
  for (const std::function<void()>& run_estimate : estimates) {
    open_engine(false);
    uint64_t read_count = 0;
    device_.choose_read_fault = [&](const std::string& /*path*/) {
      return read_count++ == 0 ? ReadFault::io_error : ReadFault::none;
    };
    run_estimate();
    device_.choose_read_fault = {};
    EXPECT_GT(read_count, 0);
    EXPECT_LT(read_count, kRowCount / 4);
  }
}

INSTANTIATE_TEST_SUITE_P(Engines, SizeEstimate, testing::Values("rocksdb", "native"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace cirrus::simulator
