#include "protocol/salvage_messages.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

using enum CopyDescription::State;

// Node 0 has the team's only running copy, and the log has answered it with stream_trimmed.
class TrimmedCopy : public StorageFixture {
 protected:
  void SetUp() override {
    start_cluster();
    set("a", "0");
    world_.run_for(2 * kPersistenceDelay);
    nodes_[0].process->crash();
    nodes_[1].process->crash();
    log_.trim_teams(set("a", "1"));
    restart_node(0);
    world_.run_for(20s);
    ASSERT_TRUE(nodes_[0].role->get_progress().is_stranded);
  }

  // As if a replica of the log that has missed the trim became reachable.
  void restore_trimmed_versions() { log_.trim_teams(0); }

  Version get_forced_version() const { return log_.get_view().get_generation().start_version; }

  void publish_forced_recovery() {
    ClusterView view = log_.get_view();
    ++view.id.sequence;
    view.state.history.forced_timeline = {get_forced_version(), get_forced_version()};
    nodes_[0].views->update(view);
  }

  CopyDescription inspect_copy() {
    return *call(0, DescribeCopyRequest{.forced_version = get_forced_version()});
  }
};

TEST_F(TrimmedCopy, ContinuesOnceALogServesItsPosition) {
  restore_trimmed_versions();
  world_.run_for(5s);
  EXPECT_FALSE(nodes_[0].role->get_progress().is_stranded);
  EXPECT_EQ(get(0, "a"), "1");
}

TEST_F(TrimmedCopy, ReadsTheLogsBeforeASalvageUsesIt) {
  const Version committed_version = log_.get_version();
  EXPECT_EQ(inspect_copy().state, changing);
  restore_trimmed_versions();
  publish_forced_recovery();
  world_.run_for(5s);
  const CopyDescription copy = inspect_copy();
  EXPECT_EQ(copy.state, following);
  EXPECT_GE(copy.point.version, committed_version);
}

TEST_F(TrimmedCopy, StaysUnchangedOnceASalvageHasInspectedIt) {
  publish_forced_recovery();
  world_.run_for(5s);
  EXPECT_EQ(inspect_copy().state, stranded);
  restore_trimmed_versions();
  world_.run_for(20s);
  EXPECT_EQ(inspect_copy().state, stranded);
}

TEST_F(TrimmedCopy, OfAFormerMemberReadsTheLogsBeforeALossyRecoveryUsesIt) {
  const Version committed_version = log_.get_version();
  assign_members(kTeam, {1});
  world_.run_for(5s);
  ASSERT_EQ(nodes_[0].role->get_progress().team, kNoTeam);
  EXPECT_TRUE(call(0, DescribeCopyRequest{})->is_replayable);
  restore_trimmed_versions();
  publish_forced_recovery();
  world_.run_for(5s);
  EXPECT_GE(inspect_copy().point.version, committed_version);
}

using CopyInventory = StorageFixture;

TEST_F(CopyInventory, MakesTheCommittedVersionDurableOnRequest) {
  start_cluster();
  const Version version = set("a", "1");
  log_.pause_stream(kTeam, version);
  log_.hold_commits();
  world_.run_for(500ms);
  EXPECT_FALSE(call(0, DescribeCopyRequest{.should_persist = true})->is_durable);
  world_.run_for(500ms);
  const CopyDescription copy = *call(0, DescribeCopyRequest{});
  EXPECT_EQ(copy.state, following);
  EXPECT_TRUE(copy.is_durable);
  EXPECT_EQ(nodes_[0].role->get_progress().durable_version, version);
  EXPECT_LT(nodes_[1].role->get_progress().durable_version, version);
}

}  // namespace
}  // namespace cirrus::storage
