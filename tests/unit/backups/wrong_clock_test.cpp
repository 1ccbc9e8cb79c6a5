// Wrong clocks neither shorten a backup, nor stop it, nor make a time select a wrong version.

#include "backup/chain_rules.h"
#include "restore/tenant_copy.h"
#include "roles/controller/clock_reconciler.h"
#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kAcceptanceDelay = controller::ClockReconciler::kLastingComparisonCount * 1100ms;

class BackupWithWrongClocks : public BackupFixture {
 protected:
  // The versions between which a restore to `time` must end.
  struct Moment {
    UnixTime time{};
    Version min_version = 0;
    Version max_version = 0;
  };

  void set_wall_clock_errors(Duration error) {
    wall_clock_error = error;
    for (Process* node : cluster->get_nodes()) node->set_wall_clock_error(error);
  }

  Moment record_moment() {
    const Version min_version = tenant->list_commit_versions().back();
    run_for(250ms);
    const UnixTime time = cluster->get_world().get_wall_time() + wall_clock_error;
    const Moment moment{time, min_version, get_status().committed_version};
    run_for(2s);
    return moment;
  }

  std::string restore_moment(const Moment& moment) {
    wait_for_current_window();
    const Status status = restore_copy({.time = moment.time});
    if (!status.is_ok()) return describe(status);
    const bool is_correct =
        moment.min_version <= progress.version && progress.version <= moment.max_version;
    return is_correct ? "ok" : "wrong version";
  }

  // Of three coordinators, one fails with the distributor, and another has a wrong clock.
  void start_with_uncertain_median(Duration error) {
    options.machines.assign(3, {kAnyRole});
    options.coordinator_count = 3;
    options.configuration.replica_count = 2;
    start_cluster();
    start_backup();
    Process& failed = cluster->find_role(RoleKind::distributor);
    const ProcessList nodes = cluster->get_nodes();
    nodes[nodes[0] == &failed ? 1 : 0]->set_wall_clock_error(error);
    failed.crash();
    run_for(10s);
  }

  Duration wall_clock_error{};
};

TEST_F(BackupWithWrongClocks, NoForwardStepMakesRetentionDelete) {
  options.roles.backup->retention_interval = 2s;
  options.roles.backup->max_snapshot_interval = 20s;
  start_cluster();
  start_backup(1h);
  const Version version = wait_for_current_window().latest_version;
  for (const Duration duration : {Duration(8s), kAcceptanceDelay + 30s}) {
    set_wall_clock_errors(30 * 24h);
    run_for(duration);
    set_wall_clock_errors(0s);
    run_for(30s);
  }
  EXPECT_EQ(check_restore(version), "ok");
}

TEST_F(BackupWithWrongClocks, TheTimeAndTheLagReturnAfterABriefStep) {
  start_cluster();
  start_backup();
  set_wall_clock_errors(24h);
  run_for(8s);
  set_wall_clock_errors(0s);
  run_for(3s);
  EXPECT_EQ(restore_moment(record_moment()), "ok");
  EXPECT_LE(wait_for_current_window().latest_time, cluster->get_world().get_wall_time() + 100ms);
  get_store().get_faults().is_unresponsive = true;
  run_for(15s);
  EXPECT_NEAR(to_seconds(get_status().progress.lag.value_or(0s)), 15, 2);
}

TEST_F(BackupWithWrongClocks, TimesOnBothSidesOfLastingStepsAreRestorable) {
  start_cluster();
  start_backup();
  std::vector<Moment> moments{record_moment()};
  for (const Duration error : {-24h, 24h}) {
    set_wall_clock_errors(error);
    run_for(3s);
    EXPECT_EQ(restore_moment(record_moment()), "not_restorable");
    run_for(kAcceptanceDelay);
    moments.push_back(record_moment());
  }
  for (const Moment& moment : moments) EXPECT_EQ(restore_moment(moment), "ok");
  EXPECT_LT(get_status().progress.lag, 3s);
  EXPECT_EQ(get_status().progress.windows.size(), 1);
}

// The last setting has not reached the earlier times yet, so it counts for them too.
TEST_F(BackupWithWrongClocks, OnlyTimesOfTheLastSettingAreRestorableAfterALastingBackwardStep) {
  start_cluster();
  start_backup();
  std::vector<Moment> moments{record_moment()};
  for (const Duration error : {24h, -24h}) {
    set_wall_clock_errors(error);
    run_for(3s);
    EXPECT_EQ(restore_moment(record_moment()), "not_restorable");
    run_for(kAcceptanceDelay);
    moments.push_back(record_moment());
  }
  for (const Moment& moment : moments) {
    EXPECT_EQ(restore_moment(moment), &moment == &moments.back() ? "ok" : "not_restorable");
    EXPECT_EQ(check_restore(moment.max_version), "ok");
  }
  EXPECT_LT(get_status().progress.lag, 3s);
  EXPECT_EQ(get_status().progress.windows.size(), 1);
}

TEST_F(BackupWithWrongClocks, ATimeAfterABackwardStepSelectsNoEarlierSetting) {
  start_cluster();
  start_backup();
  run_for(25s);
  set_wall_clock_errors(-20s);
  const std::array moments{record_moment(), record_moment(), record_moment()};
  for (const Duration delay : {Duration(), kAcceptanceDelay}) {
    run_for(delay);
    for (const Moment& moment : moments) EXPECT_EQ(restore_moment(moment), "not_restorable");
  }
  EXPECT_EQ(restore_moment(record_moment()), "ok");
}

TEST_F(BackupWithWrongClocks, ATimeAfterTheEndSelectsNoEarlierSetting) {
  start_cluster();
  start_backup();
  run_for(25s);
  const Moment moment = record_moment();
  EXPECT_EQ(restore_moment(moment), "ok");
  set_wall_clock_errors(-1h);
  for (const Duration delay : {Duration(5s), kAcceptanceDelay}) {
    run_for(delay);
    EXPECT_EQ(restore_moment(moment), "not_restorable");
  }
}

TEST_F(BackupWithWrongClocks, ATimeBetweenTwoWindowsSelectsNoEarlierSetting) {
  start_cluster();
  start_backup();
  run_for(25s);
  set_wall_clock_errors(-kAcceptanceDelay - 20s);
  run_for(kAcceptanceDelay + 5s);
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).stop_backup())), "ok");
  run_for(2s);
  const Moment moment = record_moment();
  start_backup();
  EXPECT_EQ(restore_moment(moment), "not_restorable");
}

class ImportWithWrongClocks : public BackupWithWrongClocks {
 protected:
  void expect_imported_key_to_stay(bool is_corrected_first) {
    start_cluster();
    Transaction transaction(get_database());
    transaction.set_time_to_live(1h);
    transaction.set("session", "");
    ASSERT_TRUE(cluster->run(transaction.commit()).is_ok());
    ASSERT_EQ(describe(cluster->run(export_tenant(get_database(), "default", store, progress))),
              "ok");

    SimulatedCluster target(2, make_cluster_options(3));
    target.get_world().get_object_store(kUrl)->get_objects() = get_store().get_objects();
    target.get_world().run_for(5s);
    for (Process* node : target.get_nodes()) node->set_wall_clock_error(48h);
    target.get_world().run_for(kAcceptanceDelay);
    const auto correct_clocks = [&] {
      for (Process* node : target.get_nodes()) node->set_wall_clock_error(0s);
    };
    if (is_corrected_first) correct_clocks();
    Database& database = target.get_database();
    ASSERT_EQ(describe(target.run(import_tenant(database, store, "import", {}, progress))), "ok");
    correct_clocks();
    ASSERT_EQ(describe(target.run(BackupClient(database).resume_expiry("import"))), "ok");
    target.get_world().run_for(kAcceptanceDelay);
    EXPECT_TRUE(target.run(read_key(database, "import", "session"))->has_value());
  }
};

TEST_F(ImportWithWrongClocks, DirectlyAfterACorrectionShortensNoDeadline) {
  expect_imported_key_to_stay(true);
}

TEST_F(ImportWithWrongClocks, DuringAnAcceptedStepShortensNoDeadline) {
  expect_imported_key_to_stay(false);
}

TEST(ChainTime, AnUncertainSampleIsNoStepOfTheClocks) {
  backup::Manifest manifest = backup::restart_chain(std::nullopt, 1000, {100s, 1}, {});
  backup::add_time_sample(manifest, {.time = 101s, .version = 2, .uncertainty = 900ms});
  backup::add_time_sample(manifest, {.time = 100s + 150ms, .version = 3});
  backup::add_time_sample(manifest, {.time = 102s, .version = 4});
  EXPECT_TRUE(manifest.state.earlier_wall_offsets.empty());
  EXPECT_EQ(manifest.get_end_time(), 102s);
}

TEST_F(BackupWithWrongClocks, AnUncertainMedianRefusesATime) {
  start_with_uncertain_median(-900ms);
  EXPECT_EQ(restore_moment(record_moment()), "not_restorable");
}

TEST_F(BackupWithWrongClocks, AnUncertainMedianStopsNoManifest) {
  start_with_uncertain_median(5s);
  const Version version = get_status().committed_version;
  run_for(3s);
  EXPECT_EQ(check_restore(version), "ok");
}

TEST_F(BackupWithWrongClocks, ADeadlineKeepsItsTimeInAnotherCluster) {
  start_cluster();
  set_wall_clock_errors(24h);
  run_for(kAcceptanceDelay);
  Transaction transaction(get_database());
  transaction.set_time_to_live(1h);
  transaction.set("session", "");
  ASSERT_TRUE(cluster->run(transaction.commit()).is_ok());
  const UnixTime deadline = cluster->get_world().get_wall_time() + wall_clock_error + 1h;
  start_backup();

  SimulatedCluster target(2, make_cluster_options(3));
  for (Process* node : target.get_nodes()) node->set_wall_clock_error(wall_clock_error);
  target.get_world().run_for(2 * kAcceptanceDelay);
  target.get_world().get_object_store(kUrl)->get_objects() = get_store().get_objects();
  Database& database = target.get_database();
  ASSERT_EQ(describe(target.run(restore_tenants(database, {store}, progress))), "ok");
  const auto read = [](Transaction& reader) { return reader.get_time_to_live("session"); };
  const auto time_to_live =
      target.run(run_transaction(database, database.open_tenant("default"), read));
  const UnixTime now = target.get_world().get_wall_time() + wall_clock_error;
  EXPECT_NEAR(to_seconds(time_to_live->value_or(0s)), to_seconds(deadline - now), 1);
}

}  // namespace
}  // namespace cirrus::simulator
