// Deadlines survive whatever copies rows.

#include "restore/backup_client.h"
#include "restore/restore.h"
#include "restore/tenant_copy.h"
#include "unit/distributor/cluster_fixture.h"
#include "unit/expiry/expiry_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kRowCount = 3000;
constexpr Duration kTimeToLive = 90s;

ClusterOptions make_options(EngineKind engine) {
  ClusterOptions options = make_cluster_options(3);
  options.engine = engine;
  return options;
}

// The rows are in the engines only, and each has had an atomic operation since its set.
class DeadlineSurvival : public testing::WithParamInterface<EngineKind>, public ExpiryFixture {
 protected:
  DeadlineSurvival() : ExpiryFixture(make_options(GetParam())) {
    set_expiring_rows(kRowCount, kTimeToLive);
    deadline = world_.get_time() + kTimeToLive;
    world_.run_for(15s);
    restart_all_nodes();
    commit_writes([](Transaction& transaction) {
      for (size_t index = 0; index < kRowCount; ++index) {
        transaction.apply_atomic(MutationType::append_if_fits, fmt::format("row/{:07}", index),
                                 "s");
      }
    });
    world_.run_for(15s);
  }

  void restart_all_nodes() {
    for (Process* node : cluster_.get_nodes()) node->lose_power();
    for (Process* node : cluster_.get_nodes()) node->restart();
  }

  void expect_expiry_at_deadline() {
    run_until_time(deadline - 1s);
    EXPECT_EQ(count_rows(), kRowCount);
    EXPECT_EQ(*cluster_.get_value("row/0000007"), "values");
    run_until_time(deadline + 2s);
    EXPECT_EQ(count_rows(), 0);
  }

  Duration deadline{};
};

TEST_P(DeadlineSurvival, ARestart) {
  restart_all_nodes();
  expect_expiry_at_deadline();
}

TEST_P(DeadlineSurvival, TheRebuildOfEveryMember) {
  for (Process* member : cluster_.find_roles(RoleKind::storage)) {
    member->crash();
    member->wipe_disk();
    member->restart();
    world_.run_for(2s);
    ASSERT_EQ(describe(cluster_.wait_until_fully_replicated()), "ok");
  }
  expect_expiry_at_deadline();
}

TEST_P(DeadlineSurvival, AMoveToAnotherTeam) {
  for (int count = 0; count < 3; ++count) cluster_.add_machine({kStorageOnly});
  world_.run_for(45s);
  const TenantId tenant = *cluster_.run(database_.find_tenant_id("default"));
  const Metadata metadata = *cluster_.inspect_with_metadata().metadata;
  const KeyRange rows = make_absolute_range(tenant, "row/", "row0");
  std::set<TeamId> owners;
  for (const auto shard : metadata.get_shards().find_intersecting(rows.begin, rows.end)) {
    owners.insert(shard.value.owner);
  }
  ASSERT_TRUE(owners.contains(metadata.get_teams().rbegin()->first) &&
              metadata.get_teams().size() == 2);
  expect_expiry_at_deadline();
}

INSTANTIATE_TEST_SUITE_P(Engines, DeadlineSurvival,
                         testing::Values(EngineKind::native, EngineKind::rocksdb,
                                         EngineKind::mixed),
                         [](const auto& test) {
                           return kEngineNames[static_cast<int>(test.param)];
                         });

using ExpiryInCopies = ExpiryFixture;

TEST_F(ExpiryInCopies, ItIsSuspendedUntilAnOperatorResumesIt) {
  BackupClient client(database_);
  RestoreProgress progress;
  const backup::StoreAccess backup_store{{"file:///backup"}};
  const backup::StoreAccess export_store{{"file:///export"}};
  set_expiring_rows(10, 40s);
  ASSERT_EQ(run_to_outcome(client.start_backup(backup_store)), "ok");
  world_.run_for(10s);
  set_expiring("row/distant", 1h, Bytes(kMaxValueBytes, 'v'));
  world_.run_for(5s);
  const RestoreRequest request{
      .store = backup_store, .tenant_name = "default", .new_name = "restore"};
  ASSERT_EQ(run_to_outcome(restore_tenants(database_, request, progress)), "ok");
  ASSERT_EQ(run_to_outcome(clone_tenant(database_, "default", "clone", {}, progress)), "ok");
  ASSERT_EQ(run_to_outcome(export_tenant(database_, "default", export_store, progress)), "ok");
  ASSERT_EQ(run_to_outcome(import_tenant(database_, export_store, "import", {}, progress)), "ok");
  world_.run_for(30s);
  EXPECT_EQ(count_rows(), 1);
  for (const char* tenant : {"restore", "clone", "import"}) {
    SCOPED_TRACE(tenant);
    EXPECT_EQ(count_rows(tenant), 11);
    EXPECT_EQ(get_time_to_live("row/0000000", tenant), 0s);
    EXPECT_NEAR(to_seconds(*get_time_to_live("row/distant", tenant)),
                to_seconds(*get_time_to_live("row/distant")), 0.5);
    ASSERT_EQ(run_to_outcome(client.resume_expiry(tenant)), "ok");
    world_.run_for(2s);
    EXPECT_EQ(count_rows(tenant), 1);
  }
}

}  // namespace
}  // namespace cirrus::simulator
