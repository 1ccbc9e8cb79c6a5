#include "protocol/tenant_messages.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

Task<Status> write_after(Duration delay, Database& database, Bytes tenant) {
  co_await sleep_for(delay);
  co_return co_await write_key(database, tenant, "key", "value");
}

TEST(TenantDeletion, NeverRemovesAnAcknowledgedWrite) {
  SimulatedCluster cluster(1, make_cluster_options(3));
  Database& database = cluster.get_database();
  int deletion_count = 0;
  int write_count = 0;
  for (Duration delay = 0ms; delay < 40ms; delay += 250us) {
    const Bytes tenant = fmt::format("tenant{}", delay.count());
    ASSERT_EQ(describe(cluster.run(database.create_tenant(tenant))), "ok");
    ASSERT_TRUE(cluster.run(read_key(database, tenant, "key")).is_ok());

    const Future<Status> write =
        cluster.get_world().start(cluster.get_client(), write_after(delay, database, tenant));
    const Status deletion = cluster.run(database.delete_tenant(tenant));
    ASSERT_TRUE(cluster.get_world().run_until([&] { return write.is_ready(); }));
    EXPECT_EQ(describe(write.get_value()), deletion.is_ok() ? "tenant_not_found" : "ok");
    (deletion.is_ok() ? deletion_count : write_count) += 1;
  }
  EXPECT_GT(deletion_count, 0);
  EXPECT_GT(write_count, 0);
}

TEST(TenantDeletion, DoesNotWaitForTheReadQuota) {
  SimulatedCluster cluster(1, make_cluster_options(3));
  Database& database = cluster.get_database();
  ASSERT_EQ(describe(cluster.run(database.create_tenant("shop"))), "ok");
  const TenantQuota quota{.read_bytes_per_second = 100};
  ASSERT_EQ(describe(cluster.run(database.set_tenant_quota("shop", quota))), "ok");
  const auto get_key = [](int index) { return fmt::format("key{}", index); };
  constexpr int kKeyCount = 30;
  for (int index = 0; index < kKeyCount; ++index) {
    const Status status =
        cluster.run(write_key(database, "shop", get_key(index), Bytes(50'000, 'v')));
    ASSERT_EQ(describe(status), "ok");
  }
  cluster.get_world().run_for(2s);
  // Each replica admits one read, and then has a debt of minutes.
  std::vector<Future<Result<std::optional<Bytes>>>> reads;
  reads.reserve(kKeyCount);
  for (int index = 0; index < kKeyCount; ++index) {
    reads.push_back(cluster.get_world().start(cluster.get_client(),
                                              read_key(database, "shop", get_key(index))));
  }
  cluster.get_world().run_for(2s);
  EXPECT_EQ(describe(cluster.run(database.delete_tenant("shop"), 2s)), "tenant_not_empty");
}

TEST(TenantDeletion, StorageRefusesACachedDeadPrefix) {
  SimulatedCluster cluster(1, make_cluster_options(6));
  Database& administrator = cluster.get_database();
  Process& reader_process = cluster.get_world().add_process("reader");
  Database& reader = cluster.open_database(reader_process);
  const auto read = [&] {
    return *cluster.get_world().run(reader_process, read_key(reader, "shop", "key"));
  };
  ASSERT_EQ(describe(cluster.run(administrator.create_tenant("shop"))), "ok");
  EXPECT_EQ(read(), std::nullopt);

  ASSERT_EQ(describe(cluster.run(administrator.change_tenants({{"shop"}, {"shop"}}))), "ok");
  ASSERT_EQ(describe(cluster.run(write_key(administrator, "shop", "key", "new"))), "ok");
  EXPECT_EQ(read(), "new");
}

TEST(TenantDeletion, AnInterruptedDeletionLeavesTheTenantWritable) {
  for (Duration delay = 1ms; delay < 30ms; delay += 2ms) {
    SimulatedCluster cluster(1, make_cluster_options(3));
    World& world = cluster.get_world();
    ASSERT_EQ(describe(cluster.set_value("key", "value")), "ok");
    Process& distributor = cluster.find_role(RoleKind::distributor);
    Process& administrator = world.add_process("administrator");
    Database& database = cluster.open_database(administrator);
    ASSERT_TRUE(world.run(administrator, database.list_tenants()).is_ok());

    world.start(administrator, database.delete_tenant("default"));
    world.run_for(delay);
    administrator.crash();
    distributor.crash();
    EXPECT_EQ(describe(cluster.set_value("other", "value", 10s)), "ok");
    EXPECT_EQ(*cluster.get_value("key"), "value");
  }
}

TEST(TenantQuota, DelayedDuplicateDoesNotUndoALaterChange) {
  SimulatedCluster cluster(1, make_cluster_options(5));
  Database& database = cluster.get_database();
  ASSERT_TRUE(cluster.wait_until_fully_replicated().is_ok());
  const SetTenantQuotaRequest duplicate{
      "default", {.reads_per_second = 6}, cluster.inspect_with_metadata().metadata->get_version()};
  const auto send_duplicate = [&] {
    auto call = cluster.get_transport().call(cluster.inspect().view->distributor->get_endpoint(),
                                             duplicate);
    return describe(cluster.run(make_task<Result<TenantChangeReply>>(std::move(call))).to_status());
  };
  ASSERT_EQ(send_duplicate(), "ok");
  ASSERT_EQ(describe(cluster.run(database.set_tenant_quota("default", {}))), "ok");
  EXPECT_EQ(send_duplicate(), "not_committed");

  // To the next distributor, both changes are foreign.
  cluster.find_role(RoleKind::distributor).restart();
  cluster.get_world().run_for(5s);
  EXPECT_EQ(send_duplicate(), "not_committed");
  EXPECT_EQ(cluster.run(database.list_tenants())->front().quota, TenantQuota{});
}

TEST(StorageQuota, RefusesGrowthUntilKeysAreCleared) {
  SimulatedCluster cluster(1, make_cluster_options(3));
  Database& database = cluster.get_database();
  ASSERT_EQ(describe(cluster.run(database.set_tenant_quota("default", {.storage_bytes = 50'000}))),
            "ok");
  for (const char* key : {"a", "b"})
    ASSERT_TRUE(cluster.set_value(key, Bytes(40'000, 'v')).is_ok());
  cluster.get_world().run_for(30s);
  EXPECT_EQ(describe(cluster.set_value("c", "value")), "storage_quota_exceeded");

  ASSERT_TRUE(
      cluster.run(run_transaction(database, database.get_default_tenant(), clear_keys)).is_ok());
  cluster.get_world().run_for(30s);
  EXPECT_EQ(describe(cluster.set_value("c", "value")), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
