// A rebuild must end although the logs are trimmed past its checkpoint.

#include "simulator/engines/engine_openers.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

// Node 4 copies a checkpoint for over a minute, while its team keeps writing.
class RebuildUnderLoad : public StorageFixture {
 protected:
  static constexpr uint64_t kRowCount = 60;

  void SetUp() override {
    open_engine_ = simulator::make_simulated_native_opener(1);
    options_.checkpoint_chunk_bytes = 4 * kKibibyte;
    options_.checkpoint_lifetime = 1h;
    options_.min_transfer_bytes_per_second = options_.max_transfer_bytes_per_second = 7000;
    start_cluster();
    for (uint64_t index = 0; index < kRowCount; ++index) write_next_row();
    world_.run_for(20s);
    assign_members(kTeam, {0, 1, 4});
    world_.run_for(1s);
  }

  void write_next_row() {
    const Bytes key = encode_big_endian(write_count_ % kRowCount);
    set(key, rows_[key] = Random(write_count_).draw_bytes(10'000));
    write(MutationType::add, "counter", Bytes("\x01\x00", 2));
    ++write_count_;
  }

  // Trims as for a released node 4, and calls `inject_fault` each second.
  void write_until_rebuilt(const std::function<void()>& inject_fault) {
    for (int seconds = 0; !nodes_[4].role->get_progress().has_complete_copy; ++seconds) {
      ASSERT_LT(seconds, 200) << "the rows alone take 86 s";
      write_next_row();
      log_.trim_teams(std::min(nodes_[0].role->get_progress().retained_version,
                               nodes_[1].role->get_progress().retained_version));
      inject_fault();
      world_.run_for(1s);
    }
  }

  void expect_current_copy() {
    for (const auto& [key, value] : rows_) EXPECT_TRUE(get(4, key) == value);
    EXPECT_EQ(get(4, "counter"), get(0, "counter"));
  }

  uint64_t write_count_ = 0;
  std::map<Bytes, Bytes> rows_;
};

TEST_F(RebuildUnderLoad, EndsAtTheFirstAttemptWithoutHoldingTheLogs) {
  const Version start_version = log_.get_version();
  ASSERT_NO_FATAL_FAILURE(write_until_rebuilt([] {}));
  for (const size_t index : {0, 1}) {
    EXPECT_GT(nodes_[index].role->get_progress().retained_version,
              start_version + 60 * kVersionsPerSecond);
  }
  EXPECT_EQ(get_metric(4, "rebuilds_total"), 1);
  expect_current_copy();
}

TEST_F(RebuildUnderLoad, AppliesNoVersionThatARecoveryHasDiscarded) {
  int call_count = 0;
  ASSERT_NO_FATAL_FAILURE(write_until_rebuilt([&] {
    if (++call_count % 20 != 0) return;
    const Version version = log_.get_version();
    log_.hold_commits();
    write(MutationType::add, "counter", Bytes("\x01\x00", 2));
    world_.run_for(100ms);
    recover(version);
    log_.resume_commits();
  }));
  EXPECT_EQ(get_metric(4, "rebuilds_total"), 1);
  expect_current_copy();
}

// The stream has about 900 KB during the first pass. The copy and its working space have 1,200 KB.
TEST_F(RebuildUnderLoad, ResumesFromANewCheckpointIfTheSpoolDoesNotFit) {
  simulator::DiskDevice& device = nodes_[4].process->get_device();
  device.capacity_bytes = 1800 * kKibibyte;
  size_t checkpoint_count = 0;
  world_.get_trace().add_observer([&](const simulator::TraceEvent& event) {
    checkpoint_count += event.name == "storage_checkpoint_started" ? 1 : 0;
  });
  for (int seconds = 0; seconds < 150 && checkpoint_count == 0; ++seconds) {
    write(MutationType::set, "overwritten", Random(seconds).draw_bytes(10'000));
    log_.trim_teams(std::min(nodes_[0].role->get_progress().retained_version,
                             nodes_[1].role->get_progress().retained_version));
    world_.run_for(1s);
  }
  EXPECT_EQ(checkpoint_count, 1);
  world_.run_for(150s);
  EXPECT_EQ(get_metric(4, "rebuilds_total"), 1);
  expect_current_copy();
}

TEST_F(RebuildUnderLoad, NeverAppliesADamagedBlock) {
  bool has_flipped_bit = false;
  nodes_[4].process->get_device().choose_read_fault = [&](const std::string& path) {
    const bool is_spool = path.find("checkpoint-") != std::string::npos;
    return is_spool && !std::exchange(has_flipped_bit, true) ? simulator::ReadFault::flipped_bit
                                                             : simulator::ReadFault::none;
  };
  for (int seconds = 0; seconds < 10; ++seconds) {
    write_next_row();
    world_.run_for(1s);
  }
  world_.run_for(120s);
  EXPECT_TRUE(has_flipped_bit);
  expect_current_copy();
}

}  // namespace
}  // namespace cirrus::storage
