// A restore equals the tenant at exactly its version.

#include <ranges>

#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

class BackupConsistency : public BackupFixture {
 protected:
  // A pass then has many pages, with commits between them.
  void slow_down_passes() {
    options.roles.backup->page_bytes = 256;
    options.roles.backup->object_bytes = 1024;
    options.roles.backup->manifest_interval = 100ms;
  }
};

TEST_F(BackupConsistency, TheCommitAtTheVersionIsIncludedAndTheNextIsNot) {
  start_cluster();
  start_backup();
  run_for(2s);
  const Version version = tenant->list_commit_versions().back();
  wait_for_current_window();
  ASSERT_NE(tenant->compute_rows(version), tenant->compute_rows(version - 1));
  EXPECT_EQ(check_restore(version), "ok");
  EXPECT_EQ(check_restore(version - 1), "ok");
}

TEST_F(BackupConsistency, TheWindowBeginsAtOrAfterTheNewestPage) {
  slow_down_passes();
  start_cluster(1000);
  get_store().get_faults().max_latency = 100ms;
  start_backup();
  const RestorableWindow window = wait_for_current_window();
  std::set<Version> page_versions;
  for (const backup::Manifest& manifest : read_manifests()) {
    for (const auto& pages : manifest.page_objects) page_versions.insert(pages.newest_version);
  }
  ASSERT_GT(page_versions.size(), 5);
  EXPECT_GE(window.earliest_version, *page_versions.rbegin());
  EXPECT_EQ(check_restore(window.earliest_version), "ok");
  EXPECT_EQ(describe(restore_copy({window.earliest_version - 1})), "not_restorable");
}

TEST_F(BackupConsistency, MutationsDuringAPassApplyOnceAndOnlyToOlderPages) {
  slow_down_passes();
  options.roles.backup->max_snapshot_interval = 0s;
  start_cluster(1000);
  get_store().get_faults().max_latency = 30ms;
  start_backup();
  run_for(20s);
  get_store().get_faults() = {};
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).stop_backup())), "ok");
  std::set<Version> pass_end_versions;
  for (const backup::Manifest& manifest : read_manifests()) {
    if (const auto& pass = manifest.state.completed_pass)
      pass_end_versions.insert(pass->end.version);
  }
  ASSERT_GT(pass_end_versions.size(), 5);
  for (const Version version : pass_end_versions | std::views::drop(1)) {
    EXPECT_EQ(check_restore(version), "ok");
    EXPECT_EQ(check_restore(version - 1), "ok");
  }
}

TEST_F(BackupConsistency, AMovingShardsMutationsApplyOnceThroughNewAndRemovedTeams) {
  options.roles.distributor->min_split_bytes = 2 * kKibibyte;
  options.roles.distributor->max_split_bytes = 4 * kKibibyte;
  options.configuration.spare_storage_count = 1;
  start_cluster(5000);
  start_backup();
  ProcessList added_nodes;
  for (int count = 0; count < 4; ++count) {
    added_nodes.push_back(cluster->add_machine({kStorageOnly}).nodes.front());
  }
  const KeyRange tenant_range = get_tenant_range(get_metadata().find_tenant_by_name("shop")->id);
  const auto has_tenant_moved = [&] {
    const Metadata current = get_metadata();
    for (const auto shard :
         current.get_shards().find_intersecting(tenant_range.begin, tenant_range.end)) {
      if (shard.value.owner != kFirstTeamId) return true;
    }
    return false;
  };
  for (int count = 0; count < 120 && !has_tenant_moved(); ++count) run_for(1s);
  ASSERT_TRUE(has_tenant_moved());
  const Metadata metadata = get_metadata();
  ASSERT_EQ(metadata.get_teams().size(), 2);
  // Without the spare, the loss of a member evacuates the new team.
  const ProcessList members = cluster->find_roles(RoleKind::storage);
  for (Process* node : added_nodes) {
    if (std::ranges::count(members, node) == 0) node->crash();
  }
  cluster->get_process(metadata.get_teams().rbegin()->second.members.front().node.address).crash();
  run_for(30s);
  ASSERT_EQ(get_metadata().get_teams().size(), 1);
  wait_for_current_window();
  ASSERT_EQ(get_status().progress.windows.size(), 1);

  tenant->request_stop();
  size_t checked_count = 0;
  bool had_moves = false;
  for (const backup::Manifest& manifest : read_manifests()) {
    const bool has_moves = std::ranges::any_of(
        manifest.layout.moving_ranges,
        [&](const auto& move) { return !move.range.intersect(tenant_range).is_empty(); });
    if (!std::exchange(had_moves, has_moves)) continue;
    EXPECT_EQ(check_restore(manifest.end_version), "ok");
    ++checked_count;
  }
  EXPECT_GE(checked_count, 2);
}

TEST_F(BackupConsistency, OneWindowSpansTheLossOfEachRoleAndAPowerLoss) {
  start_cluster();
  start_backup();
  using enum RoleKind;
  for (const RoleKind role : {backup, log, sequencer, controller, storage}) {
    Process& node = cluster->find_role(role);
    node.crash();
    run_for(4s);
    const BackupProgress current = get_status().progress;
    EXPECT_EQ(current.windows.size(), 1) << get_role_name(role);
    EXPECT_LT(current.lag.value(), 5s) << get_role_name(role);
    node.restart();
  }
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : cluster->get_nodes()) node->restart();
  run_for(10s);
  const RestorableWindow window = wait_for_current_window();
  EXPECT_EQ(get_status().progress.windows.size(), 1);
  check_window(window, 20);
}

TEST_F(BackupConsistency, AReplacedManagerAndLateWritesChangeNoObject) {
  start_cluster();
  start_backup();
  get_store().get_faults() = {.max_latency = 300ms, .error_probability = 0.1};
  for (int round = 0; round < 5; ++round) {
    Process& manager = cluster->find_role(RoleKind::backup);
    manager.pause();
    run_for(6s);
    const std::map<std::string, Bytes> objects = get_store().get_objects();
    manager.resume();
    run_for(3s);
    EXPECT_TRUE(std::ranges::includes(get_store().get_objects(), objects));
  }
  get_store().get_faults() = {};
  const RestorableWindow window = wait_for_current_window();
  EXPECT_EQ(get_status().progress.windows.size(), 1);
  check_window(window);
}

TEST_F(BackupConsistency, ATimeSelectsTheCommitsBeforeItDespiteOneWrongClock) {
  start_cluster();
  cluster->find_role(RoleKind::backup).set_wall_clock_error(1h);
  start_backup();
  run_for(1300ms);
  const Version earlier_version = tenant->list_commit_versions().back();
  run_for(2 * options.roles.backup->time_sample_interval);
  const UnixTime time = cluster->get_world().get_wall_time();
  const Version later_version = get_status().committed_version;
  run_for(2s);
  const RestorableWindow window = wait_for_current_window();

  ASSERT_EQ(describe(restore_copy({.time = time})), "ok");
  EXPECT_GE(progress.version, earlier_version);
  EXPECT_LE(progress.version, later_version);
  ASSERT_EQ(describe(restore_copy({.time = window.earliest_time})), "ok");
  EXPECT_EQ(progress.version, window.earliest_version);
  EXPECT_EQ(describe(restore_copy({.time = window.earliest_time - 1us})), "not_restorable");
  EXPECT_EQ(describe(restore_copy({.time = time + 10min})), "not_restorable");
}

TEST_F(BackupConsistency, ATimeWhoseSamplesAreLostIsRefused) {
  start_cluster();
  start_backup();
  get_store().get_faults().is_unresponsive = true;
  run_for(3s);
  const UnixTime time = cluster->get_world().get_wall_time();
  const Version version = tenant->list_commit_versions().back();
  run_for(1s);
  cluster->find_role(RoleKind::backup).crash();
  get_store().get_faults() = {};
  run_for(5s);
  const RestorableWindow window = wait_for_current_window();
  ASSERT_LT(window.earliest_time, time);

  const Status status = restore_copy({.time = time});
  ASSERT_EQ(describe(status), "not_restorable");
  EXPECT_NE(status.get_error().message.find("--version"), std::string::npos);
  EXPECT_EQ(check_restore(version), "ok");
  EXPECT_EQ(describe(restore_copy({.time = window.latest_time - 500ms})), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
