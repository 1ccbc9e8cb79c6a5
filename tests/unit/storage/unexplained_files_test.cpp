#include <gtest/gtest-spi.h>

#include "simulator/engines/engine_openers.h"
#include "unit/quarantined_files.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

constexpr const char* kManifestPaths[] = {"storage/manifest", "storage/manifest.copy"};
constexpr const char* kValue = "value-of-the-last-copy";

// Node 0 has been rebuilt, and is stopped. `old_disk_` has its previous engine.
class UnexplainedFiles : public StorageFixture {
 protected:
  void SetUp() override {
    start_cluster();
    old_disk_ = get_process().snapshot_disk();
    assign_members(kTeam, {1});
    world_.run_for(2 * kPersistenceDelay);
    assign_members(kTeam, {0, 1});
    set("a", kValue);
    world_.run_for(2 * kPersistenceDelay);
    get_process().lose_power();
  }

  simulator::Process& get_process() { return *nodes_[0].process; }
  simulator::DiskImage& get_image() { return get_process().get_device().image; }

  void restore_old_files(std::string_view prefix) {
    simulator::DiskDevice old_device{.image = old_disk_.clone()};
    simulator::SimulatedFileSystem source(old_device);
    simulator::SimulatedFileSystem target(get_process().get_device());
    for (const std::string& path : old_disk_.list_files()) {
      if (!path.starts_with(prefix)) continue;
      const Bytes content = *(*source.open_file(path, OpenMode::existing))->read(0, kMebibyte);
      ASSERT_TRUE(target.create_directory(path.substr(0, path.rfind('/'))).is_ok());
      ASSERT_TRUE((*target.open_file(path, OpenMode::truncate))->write(0, content).is_ok());
    }
  }

  void expect_value_after_restart() {
    restart_node(0);
    world_.run_for(kPersistenceDelay);
    EXPECT_EQ(get(0, "a"), kValue);
  }

  simulator::DiskImage old_disk_;
};

TEST_F(UnexplainedFiles, EngineIsAdoptedIfAnOldManifestNamesAMissingOne) {
  log_.trim_teams(nodes_[1].role->get_progress().retained_version - 2 * kVersionsPerSecond);
  nodes_[1].process->crash();
  restore_old_files("storage/manifest");
  expect_value_after_restart();
  EXPECT_FALSE(has_quarantined_file(get_process()));
}

TEST_F(UnexplainedFiles, EngineIsQuarantinedIfAnOldDirectoryIsCopiedOverIt) {
  restore_old_files("storage/");
  expect_value_after_restart();
  EXPECT_TRUE(has_quarantined_bytes(get_process(), kValue));
}

TEST_F(UnexplainedFiles, DamagedEngineWithoutManifestsIsQuarantined) {
  for (const char* path : kManifestPaths) get_image().remove(path);
  for (const std::string& path : get_image().list_files()) {
    if (path.starts_with("storage/engine-")) get_image().find(path)->content.flip_bit(0, 0);
  }
  expect_value_after_restart();
  EXPECT_TRUE(has_quarantined_bytes(get_process(), kValue));
}

using UpgradeKnownIssue = UnexplainedFiles;

// Release 0.2.0 deletes a copy without a disposable marker, and removes the manifests first. If it
// stops after removing a part of the engine, the rest looks like a damaged copy.
TEST_F(UpgradeKnownIssue, InterruptedDeletionOfThePreviousReleaseIsQuarantined) {
  assign_members(kTeam, {1});
  for (const char* path : kManifestPaths) get_image().remove(path);
  for (const std::string& path : get_image().list_files()) {
    if (path.ends_with("/head")) get_image().remove(path);
  }
  restart_node(0);
  world_.run_for(2 * kPersistenceDelay);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_quarantined_file(get_process())),
                          "has_quarantined_file");
}

using InterruptedReplacement = StorageFixture;

// The delays cover the steps of a transfer, of the switch to its engine, and of a deletion.
TEST_F(InterruptedReplacement, QuarantinesNothing) {
  open_engine_ = simulator::make_simulated_native_opener(1);
  start_cluster();
  simulator::Process& process = *nodes_[4].process;
  const auto interrupt_node = [&](Duration delay) {
    world_.run_for(delay);
    process.lose_power();
    restart_node(4);
    world_.run_for(kPersistenceDelay);
  };
  for (Duration delay = 200us; delay < 500ms; delay += delay / 4) {
    assign_members(kTeam, {0, 1, 4});
    interrupt_node(delay);

    process.crash();
    const Version version = set("a", kValue);
    world_.run_for(kPersistenceDelay);
    log_.trim_teams(version);
    restart_node(4);
    interrupt_node(delay);
    ASSERT_GE(nodes_[4].role->get_progress().committed_version, version);

    assign_members(kTeam, {0, 1});
    interrupt_node(delay);
    ASSERT_EQ(process.get_device().image.list_files(), std::vector<std::string>());
  }
}

}  // namespace
}  // namespace cirrus::storage
