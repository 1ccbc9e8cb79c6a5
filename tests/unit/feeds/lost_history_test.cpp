// After a copy, a restore or a lossy recovery, a subscriber gets an error instead of a gap.

#include "restore/backup_client.h"
#include "restore/restore.h"
#include "restore/tenant_copy.h"
#include "simulator/world/simulated_object_store.h"
#include "unit/distributor/forced_recovery_fixture.h"
#include "unit/feeds/feed_fixture.h"

namespace cirrus::simulator {
namespace {

class FeedAfterRestore : public FeedFixture {
 protected:
  void expect_restarted_feed(const Bytes& tenant, Version source_version) {
    EXPECT_EQ(read_lines(cluster_, tenant, "config", make_begin_after(source_version)), trimmed_);
    EXPECT_EQ(read_lines(cluster_, tenant, "config", ""), Lines());
    ASSERT_EQ(run_to_outcome(write_key(database_, tenant, "c/b", "copy")), "ok");
    EXPECT_EQ(read_lines(cluster_, tenant, "config", ""), Lines{"set c/b copy"});
    EXPECT_EQ(*cluster_.run(read_key(database_, tenant, "c/a")), "1");
  }

  void raise_version(Version version) {
    BackupClient client(cluster_.get_database());
    if (version != 0) ASSERT_EQ(run_to_outcome(client.advance_version(version)), "ok");
  }

  // Returns the positions after a commit that survives, and after one that does not.
  std::pair<Bytes, Bytes> roll_back_disks(int restart_count, Version raised_version = 0) {
    set_key("c/a", "kept");
    const Bytes kept_begin = get_key_after(read_head());
    std::map<Process*, DiskImage> snapshots;
    for (Process* node : cluster_.get_nodes()) snapshots.emplace(node, node->snapshot_disk());
    raise_version(raised_version);
    for (int index = 0; index <= restart_count; ++index) {
      for (Process* node : index == 0 ? ProcessList() : cluster_.get_nodes()) node->restart();
      EXPECT_EQ(get_outcome_name(cluster_.set_value("c/a", "lost")), "ok");
    }
    const Bytes lost_begin = get_key_after(read_head());
    for (Process* node : cluster_.get_nodes()) node->lose_power();
    for (Process* node : cluster_.get_nodes()) {
      node->restore_disk(snapshots.at(node));
      node->restart();
    }
    cluster_.reopen_database();
    EXPECT_EQ(get_outcome_name(cluster_.set_value("c/a", "new")), "ok");
    return {kept_begin, lost_begin};
  }

  RestoreProgress progress_;
};

TEST_F(FeedAfterRestore, ARestoredTenantHasTheFeedsOfItsVersion) {
  create_feed("trimmed", "c/", 1s);
  set_key("c/a", "0");
  BackupClient client(database_);
  const backup::StoreAccess store{{"file:///backup"}};
  ASSERT_EQ(run_to_outcome(client.start_backup(store)), "ok");
  world_.run_for(10s);
  set_key("c/a", "1");
  world_.run_for(5s);
  const Version version = set_key("outside", "");
  create_feed("later", "");
  world_.run_for(5s);
  const RestoreRequest request{
      .store = store, .tenant_name = "default", .new_name = "copy", .point = {.version = version}};
  ASSERT_EQ(run_to_outcome(restore_tenants(database_, request, progress_)), "ok");
  expect_restarted_feed("copy", version);
  EXPECT_EQ(read_lines(cluster_, "copy", "later", ""), Lines{"feed_not_found"});
}

TEST_F(FeedAfterRestore, ACloneAndAnImportHaveTheFeedsOfTheirSource) {
  const Version version = set_key("c/a", "1");
  ASSERT_EQ(run_to_outcome(clone_tenant(database_, "default", "clone", {}, progress_)), "ok");
  expect_restarted_feed("clone", version);
  const backup::StoreAccess store{{"file:///export"}};
  ASSERT_EQ(run_to_outcome(export_tenant(database_, "default", store, progress_)), "ok");
  ASSERT_EQ(run_to_outcome(import_tenant(database_, store, "import", {}, progress_)), "ok");
  expect_restarted_feed("import", version);
  EXPECT_EQ(read_from(""), Lines{"set c/a 1"});
}

TEST_F(FeedAfterRestore, APositionOfTheSourceFailsInAnotherCluster) {
  const backup::StoreAccess store{{"file:///export"}};
  ASSERT_EQ(run_to_outcome(export_tenant(database_, "default", store, progress_)), "ok");
  world_.run_for(60s);
  std::vector<Bytes> lost_positions{make_begin_after(set_key("c/a", "lost"))};
  // The second cluster runs for longer than the first, whose position is then lost too.
  for (const int seed : {2, 3}) {
    SimulatedCluster target(seed);
    target.get_world().get_object_store("file:///export")->get_objects() =
        world_.get_object_store("file:///export")->get_objects();
    Database& database = target.get_database();
    ASSERT_EQ(describe(target.run(import_tenant(database, store, "import", {}, progress_))), "ok");
    target.get_world().run_for(seed * 60s);
    ASSERT_EQ(describe(target.run(write_key(database, "import", "c/b", "new"))), "ok");
    for (const Bytes& position : lost_positions)
      EXPECT_EQ(read_lines(target, "import", "config", position), trimmed_);
    // A later raise passes a position that was above the cluster's version.
    constexpr Version kLaterVersion = Version{1} << 50;
    BackupClient client(database);
    ASSERT_EQ(describe(target.run(client.advance_version(2 * kLaterVersion))), "ok");
    EXPECT_EQ(read_lines(target, "import", "config", make_begin_after(kLaterVersion)), trimmed_);
    const KeyRange positions{{}, Bytes(kPositionEnd)};
    lost_positions.push_back(
        read_page(target, "import", "config", positions)->changes.at(0).position);
  }
}

TEST_F(FeedAfterRestore, APositionOfTheSourceFailsInACopyOfItsCluster) {
  const backup::StoreAccess store{{"file:///export"}};
  world_.run_for(60s);
  ASSERT_EQ(run_to_outcome(export_tenant(database_, "default", store, progress_)), "ok");
  world_.run_for(30s);
  const Bytes lost_position = make_begin_after(set_key("c/a", "lost"));
  // The same seed gives the same instance id.
  SimulatedCluster target(1);
  target.get_world().get_object_store("file:///export")->get_objects() =
      world_.get_object_store("file:///export")->get_objects();
  Database& database = target.get_database();
  ASSERT_EQ(target.run(BackupClient(database).get_status())->instance_id,
            cluster_.run(BackupClient(database_).get_status())->instance_id);
  ASSERT_EQ(describe(target.run(import_tenant(database, store, "import", {}, progress_))), "ok");
  target.get_world().run_for(60s);
  ASSERT_EQ(describe(target.run(write_key(database, "import", "c/b", "new"))), "ok");
  EXPECT_EQ(read_lines(target, "import", "config", lost_position), trimmed_);
}

TEST_F(FeedAfterRestore, APositionOfACopyWithLowerVersionsFails) {
  const backup::StoreAccess store{{"file:///export"}};
  ASSERT_EQ(run_to_outcome(export_tenant(database_, "default", store, progress_)), "ok");
  const Version export_version = set_key("outside", "");
  world_.run_for(90s);
  const Bytes lost_position = make_begin_after(set_key("c/a", "lost"));
  // The same seed gives the same instance id and incarnation.
  SimulatedCluster target(1);
  target.get_world().run_for(60s);
  target.get_world().get_object_store("file:///export")->get_objects() =
      world_.get_object_store("file:///export")->get_objects();
  Database& database = target.get_database();
  const BackupStatus status = *target.run(BackupClient(database).get_status());
  ASSERT_EQ(status.lineage, cluster_.run(BackupClient(database_).get_status())->lineage);
  ASSERT_GT(status.committed_version, export_version);
  ASSERT_EQ(describe(target.run(import_tenant(database, store, "import", {}, progress_))), "ok");
  ASSERT_EQ(describe(target.run(write_key(database, "import", "c/b", "skipped"))), "ok");
  target.get_world().run_for(60s);
  ASSERT_EQ(describe(target.run(write_key(database, "import", "c/b", "new"))), "ok");
  EXPECT_EQ(read_lines(target, "import", "config", lost_position), trimmed_);
}

TEST_F(FeedAfterRestore, APositionThatOldDisksHaveSkippedFails) {
  const auto [kept_begin, lost_begin] = roll_back_disks(0);
  ASSERT_LT(lost_begin, read_head());
  EXPECT_EQ(read_from(kept_begin), Lines{"set c/a new"});
  EXPECT_EQ(read_from(lost_begin), trimmed_);
}

TEST_F(FeedAfterRestore, APositionAboveTheVersionOfOldDisksFails) {
  const auto [kept_begin, lost_begin] = roll_back_disks(2);
  ASSERT_GT(lost_begin, read_head());
  EXPECT_EQ(read_from(kept_begin), Lines{"set c/a new"});
  EXPECT_EQ(read_from(lost_begin), trimmed_);
}

TEST_F(FeedAfterRestore, APositionOfARaisedHistoryFailsAfterARaiseToTheSameVersion) {
  constexpr Version kRaisedVersion = Version{1} << 55;
  const auto [kept_begin, lost_begin] = roll_back_disks(0, kRaisedVersion);
  raise_version(kRaisedVersion);
  // The history lists only the recent timelines.
  for (int count = 0; count < 25; ++count) {
    cluster_.find_role(RoleKind::sequencer).restart();
    world_.run_for(10s);
  }
  ASSERT_EQ(get_outcome_name(cluster_.set_value("c/a", "last")), "ok");
  ASSERT_LT(lost_begin, read_head());
  EXPECT_EQ(read_from(kept_begin), (Lines{"set c/a new", "set c/a last"}));
  EXPECT_EQ(read_from(lost_begin), trimmed_);
}

class FeedAfterSalvage : public ForcedRecovery {
 protected:
  Version create_feed(const std::string& name) {
    return *cluster->run(get_database().create_feed("default", {name, "key", 1h}));
  }
  Lines read_from(const std::string& feed, Bytes begin) {
    return read_lines(*cluster, "default", feed, std::move(begin));
  }
};

TEST_F(FeedAfterSalvage, EachFeedStartsAgainAndADeletedOneDoesNotReturn) {
  start_cluster(3);
  const Version start_version = create_feed("kept");
  create_feed("deleted");
  write_values("old");
  run_for(kPersistenceDelay);
  const ProcessList members = list_members();
  take_snapshots({members[0]});
  ASSERT_TRUE(cluster->run(get_database().delete_feed("default", "deleted")).is_ok());
  create_feed("later");
  write_values("lost");
  trim_logs();
  replace_disks(members);
  ASSERT_EQ(describe(run_recover()), "ok");
  accept_losses();
  ASSERT_EQ(read_values().at("default"), "old");

  write_values("new");
  EXPECT_EQ(read_from("kept", make_begin_after(start_version)), Lines{"feed_position_trimmed"});
  EXPECT_EQ(read_from("kept", ""), Lines{"set key new"});
  EXPECT_EQ(read_from("later", ""), Lines{"set key new"});
  EXPECT_EQ(read_from("deleted", ""), Lines{"feed_not_found"});
  expect_full_service();
}

TEST_F(FeedAfterSalvage, AFeedSurvivesTheLossOfAllLogs) {
  start_cluster(3);
  const Version start_version = create_feed("kept");
  write_values("old");
  run_for(2 * kPersistenceDelay);
  replace_disks(cluster->find_roles(RoleKind::log));
  ASSERT_EQ(describe(run_recover(true)), "ok");
  write_values("new");
  EXPECT_EQ(read_from("kept", make_begin_after(start_version)), Lines{"feed_position_trimmed"});
  EXPECT_EQ(read_from("kept", ""), Lines{"set key new"});
  expect_full_service();
}

}  // namespace
}  // namespace cirrus::simulator
