// A window is listed only if it can be restored.

#include "backup/verification.h"
#include "restore/tenant_copy.h"
#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

class BackupLoss : public BackupFixture {
 protected:
  void SetUp() override {
    options.roles.backup->retention_interval = 2s;
    start_cluster();
  }

  std::map<std::string, Bytes>& get_objects() { return get_store().get_objects(); }

  void check_listed_windows(std::optional<size_t> expected_count = {}) {
    wait_for_current_window();
    const BackupProgress current = get_status().progress;
    EXPECT_FALSE(current.error.has_value());
    if (expected_count.has_value()) EXPECT_EQ(current.windows.size(), *expected_count);
    for (const RestorableWindow& window : current.windows) check_window(window, 3);
  }

  backup::VerificationReport verify_store() {
    const backup::Repository repository =
        *cluster->run(backup::Repository::open_existing(get_database().get_runtime(), store));
    backup::VerificationReport report;
    EXPECT_EQ(describe(cluster->run(verify_backup(repository, report, [](const Error&) {}))), "ok");
    return report;
  }
};

TEST_F(BackupLoss, NothingIsWrittenBelowALostMountAndTheWindowContinues) {
  start_backup();
  run_for(500ms);
  get_store().get_faults().is_unmounted = true;
  run_for(5s);
  EXPECT_EQ(describe(get_status().progress.error.value()), "backup_not_found");
  EXPECT_TRUE(get_store().get_objects_below_mount().empty());
  get_store().get_faults() = {};
  check_listed_windows(1);
}

TEST_F(BackupLoss, AMountThatVanishesBetweenAnyTwoRequestsLeavesOnlyRestorableWindows) {
  start_backup();
  get_store().get_faults().max_latency = 100ms;
  Random random(1);
  for (int round = 0; round < 200 || get_store().get_objects_below_mount().empty(); ++round) {
    get_store().get_faults().is_unmounted = round % 2 == 0;
    run_for(random.draw_duration(100ms, 1s));
  }
  get_store().get_faults() = {};
  // Several changes of the mount within one write can leave a hole, which the audit finds.
  run_for(60s);
  check_listed_windows();
}

TEST_F(BackupLoss, AnotherStoreAtTheUrlIsNeitherWrittenNorDeleted) {
  start_backup(1s);
  run_for(10500ms);
  std::map<std::string, Bytes> foreign_objects = get_objects();
  const backup::StoreAccess other{{"file:///other"}};
  ASSERT_TRUE(
      cluster->run(backup::Repository::open_or_create(get_database().get_runtime(), other, {}))
          .is_ok());
  foreign_objects["identity"] =
      cluster->get_world().get_object_store(other.location.url)->get_objects().at("identity");
  get_store().get_objects_below_mount() = foreign_objects;
  get_store().get_faults().is_unmounted = true;
  run_for(10s);
  EXPECT_TRUE(get_store().get_objects_below_mount() == foreign_objects);
}

TEST_F(BackupLoss, TheChainContinuesFromTheLastManifestThatAFailoverHasKept) {
  start_backup();
  run_for(3500ms);
  const std::map<std::string, Bytes> replica = get_objects();
  run_for(20s);
  get_objects() = replica;
  run_for(2s);
  // The logs may or may not have the lost versions.
  check_listed_windows();
  EXPECT_EQ(verify_store().problem_count, 0);
}

TEST_F(BackupLoss, ALostOlderManifestSplitsTheWindow) {
  start_backup();
  run_for(60s);
  get_objects().erase(backup::make_manifest_name(10));
  run_for(60s);
  check_listed_windows(2);
}

TEST_F(BackupLoss, ALostObjectEndsTheWindowAndItsVersionsAreKeptForItsReturn) {
  start_backup();
  run_for(10s);
  auto object = get_objects().extract(read_manifests().at(6).mutation_objects.at(0).name);
  const Version version = read_manifests().at(8).end_version;
  run_for(20s);
  check_listed_windows(2);
  EXPECT_EQ(get_status().progress.windows.front().latest_version,
            read_manifests().at(5).end_version);
  EXPECT_EQ(verify_store().problem_count, 1);
  EXPECT_EQ(describe(restore_copy({version})), "file_not_found");

  get_objects().insert(std::move(object));
  EXPECT_EQ(check_restore(version), "ok");
}

TEST_F(BackupLoss, AnObjectThatKeepsFailingCountsAsLost) {
  start_backup();
  size_t window_count = 1;
  for (const ErrorCode code : {ErrorCode::io_error, ErrorCode::unavailable}) {
    run_for(10s);
    const backup::SequenceNumber sequence = read_manifests().back().sequence - 2;
    get_store()
        .get_faults()
        .read_errors[read_manifests().at(sequence).mutation_objects.at(0).name] = code;
    run_for(180s);
    check_listed_windows(++window_count);
  }
}

TEST_F(BackupLoss, ANewManagerWritesAlthoughTheOldestObjectIsUnreadable) {
  start_backup();
  const std::string name = read_manifests().front().catalog.value().name;
  for (const ErrorCode code : {ErrorCode::unavailable, ErrorCode::io_error}) {
    get_store().get_faults().read_errors[name] = code;
    Process& manager = cluster->find_role(RoleKind::backup);
    manager.crash();
    run_for(15s);
    EXPECT_LT(get_status().progress.lag.value(), 5s);
    manager.restart();
  }
  check_listed_windows(1);
  EXPECT_EQ(verify_store().problem_count, 1);
}

TEST_F(BackupLoss, TheLossOfAllDataObjectsBeginsANewSnapshot) {
  start_backup();
  run_for(100s);
  std::erase_if(get_objects(), [](const auto& entry) { return backup::is_data_name(entry.first); });
  run_for(60s);
  check_listed_windows(1);
}

TEST_F(BackupLoss, TheBackupAndItsVerificationPassADamagedNewestManifest) {
  start_backup();
  run_for(3s);
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).stop_backup())), "ok");
  run_for(1s);
  const std::vector<backup::Manifest> manifests = read_manifests();
  get_objects().at(backup::make_manifest_name(manifests.back().sequence)).pop_back();
  auto object = get_objects().extract(manifests.at(1).mutation_objects.at(0).name);
  EXPECT_EQ(verify_store().problem_count, 2);

  get_objects().insert(std::move(object));
  start_backup();
  check_listed_windows(2);
}

TEST_F(BackupLoss, AnExportWithoutItsLastManifestIsNotReplacedByTheEarlierOne) {
  const auto run_export = [this] {
    return describe(cluster->run(export_tenant(get_database(), "shop", store, progress)));
  };
  const auto run_import = [this] {
    return describe(cluster->run(import_tenant(get_database(), store, "copy", {}, progress)));
  };
  ASSERT_EQ(run_export(), "ok");
  ASSERT_EQ(run_export(), "ok");
  get_objects().erase(backup::make_manifest_name(read_manifests().back().sequence));
  EXPECT_EQ(run_import(), "file_not_found");
  EXPECT_EQ(verify_store().problem_count, 1);

  // An export that is interrupted after its first manifest.
  const std::map<std::string, Bytes> objects = get_objects();
  ASSERT_EQ(run_export(), "ok");
  std::erase_if(get_objects(), [&](const auto& entry) {
    return entry.first.starts_with("exports/") && !objects.contains(entry.first);
  });
  get_objects().erase(get_objects().lower_bound("manifests/"));
  EXPECT_EQ(run_import(), "file_not_found");
  EXPECT_EQ(verify_store().problem_count, 1);

  ASSERT_EQ(run_export(), "ok");
  const Version version = progress.version;
  EXPECT_EQ(run_import(), "ok");
  EXPECT_EQ(describe(cluster->run(tenant->compare_copy(get_database(), "copy", version))), "ok");
}

// 800 manifests with as many objects, which the reads of one round need 50 s for.
class LongBackupChain : public BackupLoss {
 protected:
  void SetUp() override {
    options.roles.backup->manifest_interval = 250ms;
    options.roles.backup->audit_segment_manifest_count = 128;
    options.roles.backup->retention_interval = 2s;
    start_cluster(20);
    start_backup();
    run_for(200s);
    manifests = read_manifests();
  }

  void restart_manager() {
    Process& manager = cluster->find_role(RoleKind::backup);
    manager.crash();
    manager.restart();
  }

  Version get_first_window_end() { return get_status().progress.windows.at(0).latest_version; }

  std::vector<backup::Manifest> manifests;
};

TEST_F(LongBackupChain, TheLossOfAnyObjectEndsItsWindowWithinOneRoundOfListings) {
  for (const size_t sequence : {700, 512, 383, 200, 40}) {
    get_objects().erase(manifests.at(sequence).mutation_objects.at(0).name);
    run_for(4s);
    EXPECT_EQ(get_first_window_end(), manifests.at(sequence - 1).end_version) << sequence;
  }
  check_listed_windows(2);
}

TEST_F(LongBackupChain, TheTruncationOfAnyObjectEndsItsWindowWithinOneRoundOfListings) {
  // The newest segment has no marker yet.
  for (const size_t sequence : {745, 700, 512, 383, 200, 41}) {
    const std::string name = sequence % 2 == 0 ? manifests.at(sequence).mutation_objects.at(0).name
                                               : backup::make_manifest_name(sequence);
    get_objects().at(name).pop_back();
    run_for(4s);
    EXPECT_EQ(get_first_window_end(), manifests.at(sequence - 1).end_version) << sequence;
  }
  check_listed_windows(2);
}

TEST_F(LongBackupChain, TheReadsFindATruncatedObjectInAStoreThatListsNoSizes) {
  get_store().get_faults().lists_sizes = false;
  const backup::Manifest& manifest = manifests.at(200);
  get_objects().at(manifest.mutation_objects.at(0).name).pop_back();
  EXPECT_EQ(verify_store().problem_count, 1);
  run_for(120s);
  EXPECT_EQ(get_first_window_end(), manifests.at(199).end_version);
  check_listed_windows(2);
}

TEST_F(LongBackupChain, TheLossOfManyManifestsEndsTheWindowWithinOneRoundOfListings) {
  for (size_t sequence = 100; sequence < 600; ++sequence) {
    get_objects().erase(backup::make_manifest_name(sequence));
  }
  run_for(4s);
  EXPECT_EQ(get_first_window_end(), manifests.at(99).end_version);
  check_listed_windows(2);
}

TEST_F(LongBackupChain, ThePlanOfARestoreReadsOverAHundredManifestsASecond) {
  const backup::Repository repository =
      *cluster->run(backup::Repository::open_existing(get_database().get_runtime(), store));
  get_store().get_faults() = {.min_latency = 100ms, .max_latency = 100ms};
  const auto start_time = cluster->get_world().get_time();
  const backup::RestorePlan plan = *cluster->run(plan_restore(repository, {}));
  ASSERT_TRUE(cluster->run(read_catalog(repository, plan)).is_ok());
  EXPECT_LT(cluster->get_world().get_time() - start_time, 10ms * std::ssize(manifests));
}

TEST_F(LongBackupChain, ANewManagerReadsOnlyTheManifestsWithoutAMarker) {
  // The reads reach this manifest last, so the window shows whether the listings read it.
  get_objects().at(backup::make_manifest_name(50)).back() ^= 1;
  get_objects().erase(manifests.at(300).mutation_objects.at(0).name);
  restart_manager();
  run_for(6s);
  EXPECT_EQ(get_first_window_end(), manifests.at(299).end_version);
}

TEST_F(LongBackupChain, TheReadsReachAnUnreadableObjectAlthoughEachManagerRunsForSeconds) {
  get_store().get_faults().read_errors[manifests.at(40).mutation_objects.at(0).name] =
      ErrorCode::data_corrupt;
  for (int count = 0; count < 10; ++count, run_for(10s)) restart_manager();
  EXPECT_EQ(get_first_window_end(), manifests.at(39).end_version);
}

class FullBackupStore : public BackupLoss {
 protected:
  void SetUp() override {
    options.roles.backup->max_snapshot_interval = 5s;
    BackupLoss::SetUp();
    start_backup();
    run_for(60s);
    get_store().get_faults().capacity_bytes = get_store().count_stored_bytes();
    run_for(10s);
    ASSERT_EQ(describe(get_status().progress.error.value()), "disk_full");
  }
};

TEST_F(FullBackupStore, AShorterRetentionFreesItAndTheBackupResumes) {
  const uint64_t full_bytes = get_store().count_stored_bytes();
  start_backup(15s);
  run_for(10s);
  EXPECT_LT(get_store().count_stored_bytes(), full_bytes * 3 / 4);
  EXPECT_EQ(verify_store().problem_count, 0);
  const RestorableWindow window = wait_for_current_window();
  EXPECT_GE(window.latest_time - window.earliest_time, 15s);
  EXPECT_EQ(check_restore(window.latest_version), "ok");
}

TEST_F(FullBackupStore, AnIsolatedManagerDeletesNothingByItsFormerRetention) {
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).start_backup(store, 90s))), "ok");
  run_for(5s);
  const Version version = get_status().progress.windows.front().earliest_version;
  cluster->get_world().get_network().isolate({&cluster->find_role(RoleKind::backup)});
  run_for(10s);
  get_store().get_faults() = {};
  start_backup(1h);
  run_for(60s);
  EXPECT_EQ(check_restore(version), "ok");
}

TEST_F(FullBackupStore, AManagerThatIsIsolatedDuringAStalledReadDeletesNothing) {
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).start_backup(store, 90s))), "ok");
  run_for(5s);
  const Version version = get_status().progress.windows.front().earliest_version;
  get_store().get_faults().read_delays["identity"] = 100s;
  run_for(60s);
  cluster->get_world().get_network().isolate({&cluster->find_role(RoleKind::backup)});
  get_store().get_faults().read_delays.clear();
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).start_backup(store, 1h))), "ok");
  run_for(120s);
  EXPECT_EQ(check_restore(version), "ok");
}

TEST_F(FullBackupStore, ANewManagerListsNothingThatWasDeletedWithoutAManifest) {
  get_store().get_faults().capacity_bytes = 0;
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).start_backup(store, 1s))), "ok");
  run_for(20s);
  ASSERT_FALSE(get_objects().contains(backup::make_manifest_name(0)));
  cluster->find_role(RoleKind::backup).crash();
  while (get_status().progress.windows.empty()) run_for(10ms);
  const std::vector<RestorableWindow> windows = get_status().progress.windows;
  for (const RestorableWindow& window : windows) check_window(window, 1);
}

}  // namespace
}  // namespace cirrus::simulator
