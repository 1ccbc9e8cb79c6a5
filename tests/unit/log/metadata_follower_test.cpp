#include "protocol/metadata_snapshot.h"
#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

class MetadataFollowing : public LogFixture {
 protected:
  MetadataFollower& start_follower() {
    return driver_.emplace<MetadataFollower>(transport_, views_);
  }

  LogRecord make_tenant_record(const Bytes& name, bool has_snapshot) {
    const TenantInfo tenant{make_tenant_id(metadata_.get_next_tenant_number()), name};
    const MetadataDelta delta{metadata_.get_version(), {PutTenant{tenant}}};
    metadata_.apply(delta, last_version_ + 10);
    std::vector<StreamPayload> payloads = {
        {kMetadataDeltaStream, serialize(MetadataStreamEntry{delta, has_snapshot})}};
    const SnapshotPart part = SnapshotSplitter(metadata_).take_part(last_version_ + 10, SIZE_MAX);
    if (has_snapshot) payloads.push_back({kMetadataSnapshotStream, serialize(part)});
    return make_record(std::move(payloads));
  }

  // Returns the commit version.
  Version commit_tenant(const Bytes& name, bool has_snapshot = false) {
    send_record(make_tenant_record(name, has_snapshot));
    wait_for_commit();
    const Version version = last_version_;
    commit_record({});
    return version;
  }

  void expect_current_metadata(const MetadataFollower& follower, Version version) {
    EXPECT_TRUE(world_.run_until([&] { return follower.get_position() >= version; }, 1s));
    EXPECT_TRUE(std::ranges::equal(follower.get_metadata().get_tenant_names(),
                                   metadata_.get_tenant_names()));
  }

  Metadata metadata_;
};

TEST_F(MetadataFollowing, AppliesCommittedDeltasAndNeverADiscardedOne) {
  start_first_generation();
  const MetadataFollower& follower = start_follower();
  expect_current_metadata(follower, commit_tenant("first"));

  const Metadata committed_metadata = metadata_;
  send_record(make_tenant_record("discarded", false));
  world_.run_for(1s);
  metadata_ = committed_metadata;
  publish_generation(recruit_generation({{3, 4, 5}}, committed_version_, committed_version_));
  world_.run_for(10ms);
  EXPECT_EQ(follower.get_position(), get_generation().start_version);
  expect_current_metadata(follower, commit_tenant("second"));
}

TEST_F(MetadataFollowing, BootstrapsFromASnapshotAfterATrim) {
  options_.cache_bytes = 0;
  start_first_generation();
  commit_tenant("first", true);
  commit_records(100);
  const Version snapshot_version = commit_tenant("second", true);
  commit_records(100);
  const Version last_delta_version = commit_tenant("third");
  trim_logs(snapshot_version - 1);
  ASSERT_GT(nodes_[0].get_metric("trimmed_version"), get_generation().start_version + 100);

  const MetadataFollower& follower = start_follower();
  expect_current_metadata(follower, last_delta_version);
  EXPECT_EQ(follower.get_snapshot_version(), snapshot_version);
}

// The deltas alone would take 8 s.
TEST_F(MetadataFollowing, StartsAtARecentSnapshotHoweverManyTheLogsRetain) {
  options_.cache_bytes = 0;
  options_.max_batch_bytes = kKibibyte;
  start_first_generation();
  Version snapshot_version = 0;
  for (int index = 0; index < 200; ++index) {
    const bool has_snapshot = index % 10 == 0;
    const Version version = commit_tenant(std::to_string(index), has_snapshot);
    if (has_snapshot) snapshot_version = version;
    LogRecord record = make_record({{kStream, Bytes(3000, 'x')}});
    record.version = last_version_ += kVersionsPerSecond;
    send_record(record);
    wait_for_commit();
  }
  const Version last_delta_version = commit_tenant("last");
  for (LogNode& node : nodes_) node.process.get_device().log_read_bytes_per_second = 100'000;
  const MetadataFollower& follower = start_follower();
  EXPECT_TRUE(follower.is_lagging());
  expect_current_metadata(follower, last_delta_version);
  EXPECT_EQ(follower.get_snapshot_version(), snapshot_version);
  EXPECT_FALSE(follower.is_lagging());
}

TEST_F(MetadataFollowing, RetainsAndReplaysTheDeltasBetweenThePartsOfASnapshot) {
  options_.cache_bytes = 0;
  start_first_generation();
  const MetadataFollower& old_follower = start_follower();
  commit_tenant("first");
  commit_records(100);
  SnapshotSplitter splitter(metadata_);
  const auto make_part = [&] {
    return StreamPayload{kMetadataSnapshotStream,
                         serialize(splitter.take_part(last_version_ + 10, 1))};
  };
  commit_record({make_part()});
  const Version snapshot_version = last_version_;
  expect_current_metadata(old_follower, commit_tenant("second"));
  EXPECT_EQ(old_follower.get_snapshot_version(), 0);

  const MetadataStreamEntry entry{{}, true, last_version_ + 10 - snapshot_version};
  commit_record({{kMetadataDeltaStream, serialize(entry)}, make_part()});
  const Version last_delta_version = commit_tenant("third");
  expect_current_metadata(old_follower, last_delta_version);
  EXPECT_EQ(old_follower.get_snapshot_version(), snapshot_version);
  trim_logs(snapshot_version - 1);
  expect_current_metadata(start_follower(), last_delta_version);
}

TEST_F(MetadataFollowing, StopsAtUndecodableEntriesAndResumesAtTheNextSnapshot) {
  start_first_generation();
  const MetadataFollower& follower = start_follower();
  commit_record({{kMetadataDeltaStream, "\xff"}, {kMetadataSnapshotStream, "\xff"}});
  const Version undecodable_version = last_version_;
  commit_tenant("first");
  world_.run_for(1s);
  EXPECT_LT(follower.get_position(), undecodable_version);
  expect_current_metadata(follower, commit_tenant("second", true));
}

// A commit proxy waits for its node's metadata, and a generation ends after 2 s without a commit.
// The search for a recent snapshot ends at the known version, so the follower begins with deltas.
TEST_F(MetadataFollowing, PassesTrimmedDeltasWithinTheCommitStallTimeoutWhileTwoLogsAreSilent) {
  options_.cache_bytes = 0;
  start_first_generation();
  commit_records(100);
  const Version snapshot_version = commit_tenant("first", true);
  trim_logs(snapshot_version - 1);
  for (const size_t index : {0, 1}) nodes_[index].process.lose_power();
  const Version known_version = get_generation().begin_version;
  expect_current_metadata(driver_.emplace<MetadataFollower>(transport_, views_, known_version),
                          snapshot_version);
}

TEST_F(MetadataFollowing, BootstrapsWithinTheCommitStallTimeoutWhileTwoLogsAreSilent) {
  options_.cache_bytes = 0;
  start_first_generation();
  commit_records(100);
  const Version snapshot_version = commit_tenant("first", true);
  trim_logs(snapshot_version - 1);
  for (const size_t index : {0, 1}) nodes_[index].process.lose_power();
  expect_current_metadata(start_follower(), snapshot_version);
}

TEST_F(MetadataFollowing, BootstrapsFromASnapshotAfterAGenerationRetires) {
  start_first_generation();
  commit_tenant("first");
  publish_generation(recruit_generation({{3, 4, 5}}, last_version_, last_version_));
  view_.state.generations = {get_generation()};
  publish_view();
  const MetadataFollower& follower = start_follower();
  world_.run_for(1s);
  EXPECT_EQ(follower.get_position(), 0);
  expect_current_metadata(follower, commit_tenant("second", true));
}

TEST_F(MetadataFollowing, SkipsEndedGenerationsWhoseLogsAreGone) {
  start_first_generation();
  commit_tenant("first", true);
  publish_generation(recruit_generation({{1, 2, 3}}, last_version_, last_version_));
  commit_tenant("second", true);
  publish_generation(recruit_generation({{4, 5}}, last_version_, last_version_));
  const Version version = commit_tenant("third", true);
  for (const size_t index : {0, 1, 2, 3}) nodes_[index].process.crash();
  expect_current_metadata(start_follower(), version);
}

// No proxy can write a snapshot before its own follower has the metadata.
TEST_F(MetadataFollowing, KeepsAskingAnEndedGenerationWhileNoLaterSnapshotExists) {
  start_first_generation();
  commit_tenant("first", true);
  publish_generation(recruit_generation({{3, 4, 5}}, last_version_, last_version_));
  const Version version = commit_tenant("second");
  for (const size_t index : {0, 1, 2}) nodes_[index].process.crash();
  const MetadataFollower& follower = start_follower();
  world_.run_for(10s);
  EXPECT_EQ(follower.get_position(), 0);
  nodes_[0].restart();
  expect_current_metadata(follower, version);
}

}  // namespace
}  // namespace cirrus::simulator
