// The logs must not fill their disks for a member that a majority of its team can do without.

#include "node/prometheus_text.h"
#include "roles/storage/storage_options.h"
#include "runtime/disk_space.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// A copy takes about 100 s, and the writes would pause the logs after about 45 s.
class SlowRebuild : public testing::Test {
 protected:
  static constexpr size_t kRowCount = 30;

  explicit SlowRebuild(size_t storage_count = 3) : cluster_(1, make_options(storage_count)) {}

  static ClusterOptions make_options(size_t storage_count) {
    ClusterOptions options = make_cluster_options(storage_count);
    options.roles.distributor->min_split_bytes = kMebibyte;
    options.roles.log->cache_bytes = 64 * kKibibyte;  // The cache also serves trimmed versions.
    StorageOptions& storage = *options.roles.storage;
    storage.checkpoint_chunk_bytes = 2 * kKibibyte;
    storage.min_transfer_bytes_per_second = storage.max_transfer_bytes_per_second = 3000;
    return options;
  }

  void SetUp() override {
    for (size_t index = 0; index < 5; ++index) {
      DiskDevice& device = cluster_.get_machines()[index].nodes[1]->get_device();
      device.image.remove(kBallastFileName);
      device.capacity_bytes = 5 * kMebibyte;
    }
    for (size_t index = 0; index < kRowCount; ++index) ASSERT_EQ(describe(write_next_row()), "ok");
    cluster_.get_world().run_for(45s);
    ASSERT_EQ(describe(cluster_.wait_until_fully_replicated()), "ok");
    members_ = cluster_.find_roles(RoleKind::storage);
    cluster_.get_world().get_trace().add_observer([this](const TraceEvent& event) {
      checkpoint_count_ += event.name == "storage_checkpoint_received" ? 1 : 0;
    });
  }

  Status write_next_row() {
    const uint64_t index = write_count_++;
    return cluster_.set_value(std::to_string(index % kRowCount), Random(index).draw_bytes(10'000),
                              1s);
  }

  // Returns the first error.
  Status write_rows_for(Duration duration) {
    World& world = cluster_.get_world();
    for (const Duration end_time = world.get_time() + duration; world.get_time() < end_time;) {
      CIRRUS_RETURN_IF_ERROR(write_next_row());
      world.run_for(500ms);
    }
    return {};
  }

  SimulatedCluster cluster_;
  ProcessList members_;
  uint64_t write_count_ = 0;
  size_t checkpoint_count_ = 0;
};

TEST_F(SlowRebuild, OfANewDiskRefusesNoWriteAndEnds) {
  members_[0]->crash();
  members_[0]->wipe_disk();
  members_[0]->restart();
  ASSERT_EQ(describe(write_rows_for(280s)), "ok");
  EXPECT_EQ(checkpoint_count_, 1);
  EXPECT_EQ(describe(cluster_.wait_until_fully_replicated(15s)), "ok");
}

TEST_F(SlowRebuild, OfAReturningMemberRefusesNoWriteAndEnds) {
  members_[0]->crash();
  ASSERT_EQ(describe(write_rows_for(60s)), "ok");
  members_[0]->restart();
  ASSERT_EQ(describe(write_rows_for(280s)), "ok");
  EXPECT_EQ(checkpoint_count_, 1);
  EXPECT_EQ(describe(cluster_.wait_until_fully_replicated(15s)), "ok");
}

TEST_F(SlowRebuild, IsNotNeededByTwoAbsentMembersWhoseTeamRefusesGrowth) {
  members_[0]->crash();
  members_[1]->crash();
  const Status status = write_rows_for(100s);
  ASSERT_EQ(describe(status), "disk_full");
  EXPECT_NE(status.get_error().message.find("too few copies"), std::string::npos);
  const ClusterStatus report =
      cluster_.run(fetch_cluster_status(cluster_.get_transport(), cluster_.get_cluster_file()));
  EXPECT_TRUE(std::ranges::any_of(report.problems, [](const std::string& problem) {
    return problem.find("too few copies for a trim") != std::string::npos;
  }));
  node::PrometheusText metrics;
  metrics.add_cluster(report);
  EXPECT_NE(metrics.to_string().find("\ncirruskv_cluster_full_teams 1\n"), std::string::npos);
  members_[0]->restart();
  members_[1]->restart();
  cluster_.get_world().run_for(20s);
  EXPECT_EQ(describe(write_rows_for(10s)), "ok");
  EXPECT_EQ(checkpoint_count_, 0);
}

// No member of the absent team may be released, so the logs spill its stream.
class AbsentTeamInTheLogs : public SlowRebuild {
 protected:
  AbsentTeamInTheLogs() : SlowRebuild(6) {}

  // The team stops before it has persisted the key of `tenant_`.
  void stop_other_team() {
    const auto find_owner = [&](const Bytes& name) {
      const Metadata metadata = *cluster_.inspect_with_metadata().metadata;
      const Bytes key = make_absolute_key(metadata.find_tenant_by_name(name)->id, "0");
      return *metadata.find_team(metadata.get_shards().find(key).value.owner);
    };
    do {
      tenant_ += "t";
      ASSERT_EQ(describe(cluster_.run(cluster_.get_database().create_tenant(tenant_))), "ok");
    } while (find_owner(tenant_).id == find_owner("default").id);
    members_.clear();
    for (const TeamMember& member : find_owner(tenant_).members)
      members_.push_back(&cluster_.get_process(member.node.address));
    ASSERT_EQ(describe(cluster_.run(write_key(cluster_.get_database(), tenant_, "0", "new"))),
              "ok");
    for (Process* node : members_) node->lose_power();
  }

  void expect_team_catches_up() {
    for (Process* node : members_) node->restart();
    ASSERT_EQ(describe(cluster_.wait_until_fully_replicated(60s)), "ok");
    EXPECT_EQ(*cluster_.run(read_key(cluster_.get_database(), tenant_, "0")), "new");
    EXPECT_EQ(checkpoint_count_, 0);
  }

  // Returns their number.
  static int remove_spill_files(Process& node) {
    SimulatedFileSystem file_system(node.get_device());
    int file_count = 0;
    const std::vector<std::string> log_names = *file_system.list_directory("logs");
    for (const std::string& log_name : log_names) {
      const std::string directory = "logs/" + log_name;
      const Result<std::vector<std::string>> names = file_system.list_directory(directory);
      if (!names.is_ok()) continue;
      for (const std::string& name : *names) {
        if (!name.starts_with("spill-")) continue;
        EXPECT_TRUE(file_system.remove_recursively(fmt::format("{}/{}", directory, name)).is_ok());
        ++file_count;
      }
    }
    return file_count;
  }

  Bytes tenant_;
};

TEST_F(AbsentTeamInTheLogs, RefusesNoWriteOfOtherTeamsAndCatchesUp) {
  stop_other_team();
  ASSERT_EQ(describe(write_rows_for(400s)), "ok");
  expect_team_catches_up();
}

// To the members, the only running log seems to have trimmed their stream.
TEST_F(AbsentTeamInTheLogs, CatchesUpFromTheOnlyLogThatHasKeptItsSpillFiles) {
  stop_other_team();
  ASSERT_EQ(describe(write_rows_for(150s)), "ok");
  const ProcessList logs = cluster_.find_roles(RoleKind::log);
  for (Process* node : {logs.at(0), logs.at(1)}) {
    node->crash();
    ASSERT_GT(remove_spill_files(*node), 0);
    node->restart();
  }
  cluster_.get_world().run_for(10s);
  logs.at(2)->crash();
  for (Process* node : members_) node->restart();
  cluster_.get_world().run_for(120s);
  logs.at(2)->restart();
  ASSERT_EQ(describe(cluster_.wait_until_fully_replicated(300s)), "ok");
  EXPECT_EQ(*cluster_.run(read_key(cluster_.get_database(), tenant_, "0")), "new");
}

TEST_F(AbsentTeamInTheLogs, CatchesUpAfterAPowerLossOfAllLogs) {
  stop_other_team();
  ASSERT_EQ(describe(write_rows_for(150s)), "ok");
  for (Process* node : cluster_.find_roles(RoleKind::log)) {
    node->lose_power();
    node->restart();
  }
  expect_team_catches_up();
}

}  // namespace
}  // namespace cirrus::simulator
