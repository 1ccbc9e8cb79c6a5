#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

class LogWithCommits : public LogFixture {
 protected:
  void SetUp() override {
    start_first_generation();
    commit_records(5);
  }

  void retire_generation(std::vector<Timeline> timelines) {
    view_.state.history.timelines = std::move(timelines);
    publish_generation(recruit_generation({{3}}, last_version_, last_version_));
    view_.state.generations = {get_generation()};
    publish_view();
    world_.run_for(1s);
  }

  size_t count_quarantined_logs() const {
    return std::ranges::count_if(nodes_[0].list_files("quarantine-"), [](const std::string& path) {
      return path.ends_with("manifest");
    });
  }
};

TEST_F(LogWithCommits, IsQuarantinedIfItsLostTimelineHasHigherVersions) {
  retire_generation({{.start_version = get_generation().start_version - 1}});
  EXPECT_EQ(count_quarantined_logs(), 1);
}

TEST_F(LogWithCommits, IsReclaimableAfterARecoveryAndARestart) {
  const uint64_t byte_count = nodes_[0].get_metric("disk_bytes");
  ASSERT_GT(byte_count, 0);
  publish_generation(recruit_generation({{3}}, last_version_, last_version_));
  world_.run_for(1s);
  EXPECT_EQ(nodes_[0].get_health().reclaimable_bytes, byte_count);
  nodes_[0].restart();
  EXPECT_EQ(nodes_[0].get_health().reclaimable_bytes, 0);
  publish_view();
  EXPECT_EQ(nodes_[0].get_health().reclaimable_bytes, byte_count);
}

TEST_F(LogWithCommits, IsNotReclaimableIfNoReleaseWouldDeleteIt) {
  publish_generation(recruit_generation({{3}}, last_version_, last_version_));
  const ClusterState original_state = view_.state;
  const auto get_bytes_after_restart = [&] {
    nodes_[0].restart();
    publish_view();
    world_.run_for(1s);
    view_.state = original_state;
    return nodes_[0].get_health().reclaimable_bytes;
  };
  EXPECT_GT(get_bytes_after_restart(), 0);
  view_.state.history.forced_timeline.start_version = get_generation().start_version;
  EXPECT_EQ(get_bytes_after_restart(), 0) << "the log precedes a salvage";
  view_.state.history.timelines = {{.start_version = view_.state.generations[0].start_version - 1}};
  EXPECT_EQ(get_bytes_after_restart(), 0) << "the log has lost commits";
  view_.state.generations[0].log_groups[0].last_readable_version = 1;
  EXPECT_EQ(get_bytes_after_restart(), 0) << "the generation has a gap";
  view_.state.generations = {get_generation()};
  EXPECT_EQ(get_bytes_after_restart(), 0) << "storage has not confirmed the retirement";
}

TEST_F(LogWithCommits, IsQuarantinedBesideAnEarlierCopy) {
  SimulatedFileSystem file_system(nodes_[0].process.get_device());
  const std::string directory = fmt::format("quarantine-{:x}", get_replica(0).service);
  ASSERT_TRUE(file_system.create_directory(directory).is_ok());
  ASSERT_TRUE(file_system.open_file(directory + "/manifest", OpenMode::truncate).is_ok());
  retire_generation({{last_version_ + kRecoveryJump, get_generation().start_version}});
  EXPECT_EQ(count_quarantined_logs(), 2);
}

// A controller with an old register may use the id of a published generation again.
TEST_F(LogWithCommits, OutlastsAnAbandonedGenerationWithItsId) {
  Generation generation = get_generation();
  const GenerationId published_id = generation.id++;
  RoleInstance& log = generation.log_groups[0].replicas[0];
  ++log.service;
  RecruitLogRequest request = make_recruit_request(generation, 0, log);
  request.abandoned_generations = {published_id};
  ASSERT_TRUE(world_.run(nodes_[0].process, nodes_[0].host->recruit_log(request)).is_ok());
  EXPECT_TRUE(fence_log(get_replica(0)).is_ok());
}

}  // namespace
}  // namespace cirrus::simulator
