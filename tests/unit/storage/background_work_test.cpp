#include "simulator/engines/engine_openers.h"
#include "simulator/engines/forwarding_engine.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

constexpr uint64_t kFileCount = 10;

// Has kFileCount files of equal size, and always a compaction of about 3 minutes to run.
class LargeEngine final : public simulator::ForwardingEngine {
 public:
  LargeEngine(std::shared_ptr<Engine> engine, FileSystem& file_system,
              std::vector<uint64_t>& verified_positions)
      : ForwardingEngine(std::move(engine)),
        file_system_(file_system),
        verified_positions_(verified_positions) {}

  Result<bool> run_compaction_step() override {
    simulator::SimulatedFileSystem::charge_compaction(file_system_, 8 * kGibibyte);
    return true;
  }

  Result<VerifiedFile> verify_file(uint64_t position) override {
    verified_positions_.push_back(position);
    return VerifiedFile{(position + 1) % kFileCount, 1, kFileCount};
  }

 private:
  FileSystem& file_system_;
  std::vector<uint64_t>& verified_positions_;
};

class BackgroundWork : public StorageFixture {
 protected:
  // Only node 0 gets a LargeEngine.
  void SetUp() override {
    options_.scrub_interval = kFileCount * 20s;
    start_cluster();
    world_.run_for(kPersistenceDelay);
    open_engine_ = [this, open = open_engine_](
                       FileSystem& file_system,
                       const EngineOptions& options) -> Result<std::shared_ptr<Engine>> {
      return std::make_shared<LargeEngine>(*open(file_system, options), file_system,
                                           verified_positions_);
    };
    restart_node(0);
  }

  std::vector<uint64_t> verified_positions_;
};

TEST_F(BackgroundWork, ScrubberSpreadsAPassOverItsInterval) {
  world_.run_for(50s);
  EXPECT_EQ(verified_positions_, (std::vector<uint64_t>{0, 1, 2}));
}

TEST_F(BackgroundWork, ScrubberCompletesAPassThroughFrequentRestarts) {
  for (uint64_t index = 0; index <= kFileCount; ++index) {
    world_.run_for(kPersistenceDelay);
    ASSERT_EQ(verified_positions_.size(), index + 1);
    ASSERT_EQ(verified_positions_.back(), index % kFileCount);
    restart_node(0);
  }
}

TEST_F(BackgroundWork, BatchesPersistDuringALongCompaction) {
  const Version version = set("a", "1");
  world_.run_for(kPersistenceDelay);
  EXPECT_GE(nodes_[0].role->get_progress().durable_version, version);
  const Disk& disk = nodes_[0].process->get_runtime().get_disk();
  EXPECT_GT(disk.get_stall_duration(DiskLane::storage_compaction), 5s);
  EXPECT_LT(disk.get_engine_call_stall(), 10ms);
}

}  // namespace
}  // namespace cirrus::storage
