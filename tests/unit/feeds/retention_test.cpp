// Retention, quotas and full disks trim a feed, and a read from a trimmed position fails.

#include "protocol/proxy_messages.h"
#include "restore/backup_client.h"
#include "unit/feeds/feed_fixture.h"

namespace cirrus::simulator {
namespace {

class FeedRetention : public FeedFixture {
 protected:
  FeedRetention() { create_feed("short", "c/", 20s); }

  uint64_t measure_tenant() {
    const TenantId id = *cluster_.run(database_.find_tenant_id("default"));
    return cluster_.run(database_.measure_tenants({id}))->front().stored_bytes;
  }
};

TEST_F(FeedRetention, AChangeStaysForTheRetentionAndThenItsPositionFails) {
  const Bytes begin = get_key_after(read_head("short"));
  set_key("c/a", "1");
  const Bytes after_first = get_key_after(read_head("short"));
  world_.run_for(15s);
  set_key("c/a", "2");
  world_.run_for(4900ms);
  EXPECT_EQ(read_from(begin, "short"), (Lines{"set c/a 1", "set c/a 2"}));

  world_.run_for(4s);
  const Result<ChangePage> page = read_page(cluster_, "default", "short", {begin, "\xff"});
  ASSERT_EQ(describe_page(page), trimmed_);
  EXPECT_NE(page.get_error().message.find(escape_bytes(begin)), std::string::npos);
  EXPECT_EQ(read_from(after_first, "short"), Lines{"set c/a 2"});
  EXPECT_EQ(read_from("", "short"), Lines{"set c/a 2"});
  EXPECT_EQ(read_from("").size(), 2);
}

TEST_F(FeedRetention, ACurrentSubscriberResumesAfterAnyIdleTime) {
  set_key("c/a", "1");
  const Bytes head = read_head("short");
  world_.run_for(100s);
  EXPECT_EQ(read_from("", "short"), Lines());
  EXPECT_EQ(read_head("short"), head);
  set_key("c/a", "2");
  EXPECT_EQ(read_from(get_key_after(head), "short"), Lines{"set c/a 2"});
}

TEST_F(FeedRetention, NeitherAnOutageNorAJumpOfTheVersionAgesAChange) {
  const Version version = set_key("c/a", "1");
  for (Process* node : cluster_.get_nodes()) node->lose_power();
  world_.run_for(120s);
  for (Process* node : cluster_.get_nodes()) node->restart();
  BackupClient client(database_);
  ASSERT_EQ(run_to_outcome(client.advance_version(Version{1} << 55)), "ok");
  world_.run_for(5s);
  EXPECT_EQ(read_from(make_begin_after(version - 1), "short"), Lines{"set c/a 1"});
  world_.run_for(20s);
  EXPECT_EQ(read_from(make_begin_after(version - 1), "short"), trimmed_);
  EXPECT_EQ(read_from(make_begin_after(version), "short"), Lines());
}

TEST_F(FeedRetention, ALockDoesNotStopIt) {
  set_key("c/a", "1");
  BackupClient client(database_);
  ASSERT_EQ(run_to_outcome(client.set_tenant_lock("default", true)), "ok");
  world_.run_for(25s);
  EXPECT_EQ(read_from("", "short"), Lines());
}

TEST_F(FeedRetention, AFeedCountsTowardsTheQuotaAndIsTrimmedToFitIt) {
  for (int index = 0; index < 100; ++index) {
    set_key("c/a", Bytes(20'000, 'v'));
    world_.run_for(1s);
  }
  world_.run_for(30s);
  ASSERT_GT(measure_tenant(), 1'500'000);
  ASSERT_EQ(run_to_outcome(database_.set_tenant_quota("default", {.storage_bytes = 1'000'000})),
            "ok");
  while (!cluster_.run(database_.list_tenants())->front().is_over_storage_quota)
    world_.run_for(100ms);
  transaction_.clear("c/a");
  commit_writes();

  world_.run_for(40s);
  EXPECT_LT(measure_tenant(), 1'000'000);
  set_key("c/b", "new");
  EXPECT_EQ(read_from(make_begin_after(start_version_)), trimmed_);
  EXPECT_EQ(read_from("").back(), "set c/b new");
}

TEST_F(FeedRetention, AFullDiskRefusesGrowthButNoClearAndTrimsTheFeed) {
  set_key("c/a", "1");
  const Bytes begin = get_key_after(read_head());
  for (Process* node : cluster_.find_roles(RoleKind::storage)) {
    node->get_device().capacity_bytes = node->get_device().image.get_used_bytes();
  }
  world_.run_for(20s);
  EXPECT_EQ(get_outcome_name(cluster_.set_value("c/b", "2")), "disk_full");
  transaction_.clear("c/a");
  commit_writes();
  EXPECT_EQ(read_from(begin), Lines{"clear c/a "});
  EXPECT_EQ(read_from(make_begin_after(start_version_)), trimmed_);
}

class FullTeam : public FeedFixture {
 protected:
  void fill_team() {
    world_.run_for(20s);
    for (Process* node : cluster_.find_roles(RoleKind::storage)) {
      node->get_device().capacity_bytes = node->get_device().image.get_used_bytes();
    }
    world_.run_for(20s);
    ASSERT_EQ(get_outcome_name(cluster_.set_value("new", "1")), "disk_full");
  }
};

TEST_F(FullTeam, TakesAMovedRowButNoOverwrite) {
  set_key("c/ready", "item");
  fill_team();
  EXPECT_EQ(get_outcome_name(cluster_.set_value("c/ready", "item")), "disk_full");
  transaction_.clear("c/ready");
  transaction_.set("c/taken", "item");
  const Version version = commit_writes();
  EXPECT_EQ(read_from(make_begin_after(version - 1)).size(), 2);

  transaction_.clear("c/taken");
  transaction_.set("c/ready", "larger item");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "disk_full");
}

TEST_F(FullTeam, FeedIsTrimmedThroughTheClearsThatExceedItsBudget) {
  fill_team();
  const Bytes begin = get_key_after(read_head());
  for (int commit_index = 0; commit_index < 4; ++commit_index) {
    for (int index = 0; index < 600; ++index) {
      transaction_.clear(fmt::format("c/{}/{:05000}", commit_index, index));
    }
    commit_writes();
  }
  EXPECT_EQ(read_from(begin), trimmed_);
  EXPECT_EQ(read_from(""), Lines());

  const Bytes head = read_head();
  world_.run_for(3s);
  transaction_.clear("c/a");
  commit_writes();
  EXPECT_EQ(read_from(get_key_after(head)), Lines{"clear c/a "});
}

TEST_F(FeedRetention, ChangesCountTowardsTheMutationLimit) {
  for (size_t index = 0; index <= kMaxMutationCount / 3; ++index) {
    transaction_.set(fmt::format("c/{}", index), "");
  }
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "transaction_too_large");
}

}  // namespace
}  // namespace cirrus::simulator
