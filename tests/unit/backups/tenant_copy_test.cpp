// Clones, exports and imports have one version of a tenant that is being written.

#include "restore/tenant_copy.h"

#include "roles/backup/step_mutations.h"
#include "simulator/checks/tenant_as_foreign_database.h"
#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

class TenantCopy : public BackupFixture {
 protected:
  TenantCopy() { options.roles.backup->tenant_copy_step_bytes = 2 * kKibibyte; }

  // Starts a clone as "copy", and returns once it has written some rows.
  Future<Status> start_clone() {
    process = &cluster->get_world().add_process("cloner");
    Future<Status> result = cluster->get_world().start(
        *process, clone_tenant(cluster->open_database(*process), "shop", "copy", {}, progress));
    EXPECT_TRUE(cluster->get_world().run_until([&] { return progress.written_bytes > 0; }));
    EXPECT_FALSE(result.is_ready());
    return result;
  }

  std::string wait_for_result(const Future<Status>& result) {
    EXPECT_TRUE(cluster->get_world().run_until([&] { return result.is_ready(); }));
    return describe(result.get_value());
  }

  std::string compare_copy() {
    const Status status =
        cluster->run(tenant->compare_copy(get_database(), "copy", progress.version));
    return status.is_ok() ? "ok" : status.get_error().to_string();
  }

  Process* process = nullptr;
};

TEST_F(TenantCopy, ACloneOutlastsTheReadWindowAndARecovery) {
  start_cluster(1000);
  const Future<Status> result = start_clone();
  process->pause();
  run_for(30s);
  cluster->find_role(RoleKind::sequencer).crash();
  run_for(5s);
  const Version paused_version = get_status().committed_version;
  process->resume();
  ASSERT_EQ(wait_for_result(result), "ok");
  EXPECT_GT(progress.version, paused_version);
  EXPECT_EQ(compare_copy(), "ok");
}

TEST_F(TenantCopy, ACloneAndAnExportHaveTheQuotaAndTheFeedsOfTheirVersion) {
  start_cluster(1000);
  Database& database = get_database();
  Process& exporter = cluster->get_world().add_process("exporter");
  RestoreProgress export_progress;
  const Future<Status> export_result = cluster->get_world().start(
      exporter, export_tenant(cluster->open_database(exporter), "shop", store, export_progress));
  ASSERT_TRUE(cluster->get_world().run_until([&] { return export_progress.written_bytes > 0; }));
  exporter.pause();
  const Future<Status> clone_result = start_clone();
  process->pause();
  const TenantQuota quota{.storage_bytes = kGibibyte};
  ASSERT_EQ(describe(cluster->run(database.set_tenant_quota("shop", quota))), "ok");
  ASSERT_TRUE(cluster->run(database.create_feed("shop", {"changes", "orders/", 1h})).is_ok());
  process->resume();
  exporter.resume();
  ASSERT_EQ(wait_for_result(clone_result), "ok");
  ASSERT_EQ(wait_for_result(export_result), "ok");
  ASSERT_EQ(describe(cluster->run(import_tenant(database, store, "import", {}, progress))), "ok");
  const Metadata metadata = get_metadata();
  for (const char* name : {"copy", "import"}) {
    EXPECT_EQ(metadata.find_tenant_by_name(name)->quota, quota) << name;
    EXPECT_NE(metadata.find_tenant_by_name(name)->find_feed("changes"), nullptr) << name;
  }
}

TEST_F(TenantCopy, TheLogsRetainTheCommitsOfACopyOnlyForTheHoldDuration) {
  options.roles.log->cache_bytes = 16 * kKibibyte;
  start_cluster(1000);
  BackupClient client(get_database());
  backup::CopyTenantRequest request{1, *cluster->run(get_database().find_tenant_id("shop"))};
  request.cursor = cluster->run(client.copy_tenant(request))->cursor;
  run_for(backup::CopyTenantRequest::kHoldDuration - 5s);
  EXPECT_EQ(describe(cluster->run(client.copy_tenant(request)).to_status()), "ok");
  run_for(3 * backup::CopyTenantRequest::kHoldDuration);
  EXPECT_EQ(describe(cluster->run(client.copy_tenant(request)).to_status()), "stream_trimmed");
}

TEST_F(TenantCopy, ACloneBeginsAgainAfterAGap) {
  start_cluster(1000);
  const Future<Status> result = start_clone();
  process->pause();
  run_for(3 * backup::CopyTenantRequest::kHoldDuration);
  tenant->request_stop();
  process->resume();
  ASSERT_EQ(wait_for_result(result), "ok");
  EXPECT_EQ(compare_copy(), "ok");
  EXPECT_EQ(get_metadata().get_tenant_names().size(), 3);
}

TEST_F(TenantCopy, TheDeletionOfItsSourceFailsACloneAndLeavesNoRow) {
  start_cluster(1000);
  const TenantId id = *cluster->run(get_database().find_tenant_id("shop"));
  const Future<Status> result = start_clone();
  process->pause();
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).purge_tenants({"shop"}))), "ok");
  process->resume();
  EXPECT_EQ(wait_for_result(result), "tenant_not_found");
  EXPECT_EQ(get_metadata().get_tenant_names().size(), 1);
  EXPECT_EQ(count_stored_rows(id), 0);
}

TEST_F(TenantCopy, AnExportOfManyStepsIsImportedDespiteErrorsOfTheStore) {
  start_cluster(1000);
  store.user_key = Bytes(32, 'k');
  get_store().get_faults() = {
      .error_probability = 0.2, .error_code = ErrorCode::unavailable, .max_delayed_creation = 1ms};
  ASSERT_EQ(describe(cluster->run(export_tenant(get_database(), "shop", store, progress))), "ok");
  ASSERT_GT(read_manifests().size(), 10);
  RestoreProgress import_progress;
  ASSERT_EQ(
      describe(cluster->run(import_tenant(get_database(), store, "copy", {}, import_progress))),
      "ok");
  EXPECT_EQ(compare_copy(), "ok");
}

TEST_F(TenantCopy, ALockRefusesCommitsAndIgnoresADelayedDuplicate) {
  start_cluster();
  BackupClient client(get_database());
  ASSERT_EQ(describe(cluster->run(client.set_tenant_lock("shop", true))), "ok");
  EXPECT_EQ(describe(cluster->run(write_key(get_database(), "shop", "other", "v"))),
            "tenant_read_only");
  ASSERT_EQ(describe(cluster->run(client.set_tenant_lock("shop", false))), "ok");
  const ChangeTenantLockRequest duplicate{*cluster->run(get_database().find_tenant_id("shop")), 1};
  const rpc::Endpoint distributor =
      cluster->inspect_with_metadata().view->distributor->get_endpoint();
  ASSERT_TRUE(cluster
                  ->run(make_task<Result<rpc::Empty>>(
                      cluster->get_transport().call(distributor, duplicate)))
                  .is_ok());
  EXPECT_EQ(describe(cluster->run(write_key(get_database(), "shop", "other", "v"))), "ok");
}

// Changes the source while the import reads its first page.
class ForeignImport : public TenantCopy {
 protected:
  Future<Status> start_import() {
    start_cluster(1000);
    tenant->request_stop();
    EXPECT_TRUE(cluster->run(write_key(get_database(), "shop", "a", "old")).is_ok());
    run_for(1s);
    process = &cluster->get_world().add_process("importer");
    Database& database = cluster->open_database(*process);
    source.emplace(database, "shop", 1);
    Future<Status> result = cluster->get_world().start(
        *process, import_foreign_range(database, *source, {"copy"}, progress));
    EXPECT_TRUE(cluster->get_world().run_until([&] { return progress.written_bytes > 0; }));
    return result;
  }

  std::optional<TenantAsForeignDatabase> source;
};

TEST_F(ForeignImport, AValueThatChangesAndReturnsIsRefused) {
  const Future<Status> result = start_import();
  for (const char* value : {"new", "old"}) {
    ASSERT_TRUE(cluster->run(write_key(get_database(), "shop", "a", value)).is_ok());
  }
  EXPECT_EQ(wait_for_result(result), "source_modified");
  EXPECT_EQ(get_metadata().get_tenant_names().size(), 2);
}

TEST_F(ForeignImport, AWriteWithoutAConflictRangeIsRefused) {
  const Future<Status> result = start_import();
  Transaction transaction(get_database(), get_database().open_tenant("shop"));
  transaction.skip_next_write_conflict();
  transaction.set("a", "new");
  ASSERT_TRUE(cluster->run(transaction.commit()).is_ok());
  EXPECT_EQ(wait_for_result(result), "source_modified");
}

// A source in which a write follows the first conflict check within its batch.
class SameBatchSource final : public ForeignDatabase {
 public:
  Task<Result<Version>> get_read_version() override { co_return kWriteVersion - 10; }

  Task<Result<RangeResult>> read_first_rows(KeyRange /*range*/) override {
    co_await sleep_for(1s);
    co_return RangeResult();
  }

  Task<Result<Version>> commit_conflict_ranges(Version read_version,
                                               std::vector<KeyRange> /*read_ranges*/,
                                               KeyRange /*write_range*/) override {
    if (next_version_ == kWriteVersion || read_version >= kWriteVersion) co_return next_version_++;
    co_return Error{ErrorCode::not_committed, {}};
  }

 private:
  static constexpr Version kWriteVersion = 100;

  Version next_version_ = kWriteVersion;
};

TEST_F(ForeignImport, AWriteInTheBatchOfAConflictCheckIsRefused) {
  start_cluster();
  SameBatchSource same_batch_source;
  EXPECT_EQ(describe(cluster->run(
                import_foreign_range(get_database(), same_batch_source, {"copy"}, progress))),
            "source_modified");
}

TEST(StepMutations, TakesEachMutationFromItsOwnerAndClipsItToTheCopiedKeys) {
  const TenantId tenant = make_tenant_id(100);
  const KeyRange range = get_tenant_range(tenant);
  backup::StepMutations step(tenant, {10, {}, make_absolute_key(tenant, "m"), {{range, 5}}}, 30,
                             1000);
  ASSERT_TRUE(step.apply_delta({.changes = {AssignShard{range, {.owner = 6}}}}, 20).is_ok());
  EXPECT_EQ(step.list_streams(), (std::set<TeamId>{5, 6}));
  const auto encode_mutation = [&](MutationType type, BytesView key, BytesView value) {
    MutationList mutations;
    mutations.push_back({type, make_absolute_key(tenant, key), value});
    return mutations.get_encoded();
  };
  using enum MutationType;
  for (const TeamId team : {6, 5}) {
    ASSERT_TRUE(step.add_entry(team, 19, encode_mutation(add, "a", "1")).is_ok());
    ASSERT_TRUE(step.add_entry(team, 20, encode_mutation(clear_range, "b", range.end)).is_ok());
    ASSERT_TRUE(step.add_entry(team, 21, encode_mutation(add, "m", "1")).is_ok());
  }
  MutationList expected;
  expected.push_back({add, "a", "1"});
  expected.push_back({clear_range, "b", "m"});
  EXPECT_EQ(step.merge_mutations().get_encoded(), expected.get_encoded());
  EXPECT_EQ(step.list_final_owners().front().owner, 6);
}

}  // namespace
}  // namespace cirrus::simulator
