// Disk jobs are atomic in the simulator. This test runs batches, loads and reads in the middle of a
// compaction, and compactions in the middle of a batch, deterministically and on one thread.

#include "roles/storage/native/native_engine.h"
#include "simulator/engines/forwarding_engine.h"
#include "unit/engines/engine_model.h"

namespace cirrus::simulator {
namespace {

// Below this backlog a batch never waits for the running compaction, which would be a deadlock.
constexpr uint64_t kMaxBacklogBytes = 200 * kKibibyte;
constexpr uint64_t kMutationOverheadBytes = 64;

class InterruptingEnvironment final : public native_engine::Environment {
 public:
  using Environment::Environment;

  void pace_batch(uint64_t /*byte_count*/, uint64_t /*bytes_per_second*/) override { on_batch(); }
  void pace_compaction(uint64_t /*byte_count*/, uint64_t /*bytes_per_second*/) override {
    on_compaction();
  }

  std::function<void()> on_batch;
  std::function<void()> on_compaction;
};

// Keeps the rule of a node that at most one batch and one compaction run at a time.
class TrackedEngine final : public ForwardingEngine {
 public:
  using ForwardingEngine::ForwardingEngine;

  Status write(MutationSpan batch) override {
    is_writing_ = true;
    Status status = ForwardingEngine::write(batch);
    is_writing_ = false;
    for (const MutationView& mutation : batch) {
      backlog_bytes_ += kMutationOverheadBytes + mutation.key.size() + mutation.value.size();
    }
    return status;
  }

  Result<bool> run_compaction_step() override {
    if (std::exchange(is_compacting_, true)) return false;
    Result<bool> has_compacted = ForwardingEngine::run_compaction_step();
    is_compacting_ = false;
    if (has_compacted.is_ok() && !*has_compacted) backlog_bytes_ = 0;
    return has_compacted;
  }

  bool may_write() const { return !is_writing_ && backlog_bytes_ < kMaxBacklogBytes; }

 private:
  bool is_writing_ = false;
  bool is_compacting_ = false;
  uint64_t backlog_bytes_ = 0;
};

// Returns the count of changes that have run during a compaction.
int run_interleaved_changes(uint64_t seed) {
  EngineModel model(seed);
  Random random(~seed);
  DiskDevice device;
  int interleaved_count = 0;
  for (int start_count = 0; start_count < 3 && !testing::Test::HasFailure(); ++start_count) {
    SimulatedFileSystem file_system(device);
    const auto environment = std::make_shared<InterruptingEnvironment>(file_system);
    TrackedEngine engine(*open_native_engine_in(environment, model.make_options("engine", true)));
    environment->on_batch = [&] {
      if (random.draw_boolean(0.2)) EXPECT_TRUE(engine.run_compaction_step().is_ok());
    };
    environment->on_compaction = [&] {
      for (; engine.may_write() && random.draw_boolean(0.6); ++interleaved_count) {
        EXPECT_TRUE(model.run_random_change(engine).is_ok());
        EXPECT_TRUE(model.run_random_read(engine).is_ok());
      }
    };
    EXPECT_TRUE(model.adopt_state(engine).is_ok());
    // The backlog of the previous start is unknown.
    EXPECT_TRUE(engine.write({}).is_ok());
    const std::function<void()> on_compaction = std::exchange(environment->on_compaction, [] {});
    EXPECT_TRUE(run_maintenance(engine).is_ok());
    environment->on_compaction = on_compaction;

    for (int step = 0; step < 100 && !testing::Test::HasFailure(); ++step) {
      EXPECT_TRUE(model.run_random_change(engine).is_ok());
      if (!engine.may_write()) EXPECT_TRUE(run_maintenance(engine).is_ok());
      EXPECT_EQ(describe_difference(*read_key_space(engine), model.get_rows()), "");
    }
    device.image.lose_power(PowerLossModel::draw(random), random);
  }
  return interleaved_count;
}

// Pass --gtest_random_seed to explore other seeds.
TEST(NativeInterleaving, CompactionNeitherRestoresNorHidesConcurrentChanges) {
  const uint64_t first_seed = 1000 * static_cast<uint64_t>(GTEST_FLAG_GET(random_seed));
  int interleaved_count = 0;
  for (uint64_t seed = first_seed; seed < first_seed + 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    interleaved_count += run_interleaved_changes(seed);
  }
  EXPECT_GT(interleaved_count, 300);
}

}  // namespace
}  // namespace cirrus::simulator
