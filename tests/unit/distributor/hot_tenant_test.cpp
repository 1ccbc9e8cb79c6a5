#include "protocol/sequencer_messages.h"
#include "simulator/scenarios/synthetic_data.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kTenantCount = 64;
constexpr size_t kShardsPerDelta = 2000;
// A read of such a row counts as 9 operations.
constexpr size_t kValueBytes = 8 * kKibibyte;
constexpr size_t kRowCount = 1000;
constexpr size_t kReaderCount = 20;
constexpr Duration kReadInterval = 7ms;

Bytes make_key(size_t index) { return fmt::format("key/{:04}", index); }

Task<Status> write_rows(Transaction& transaction, size_t first_index, size_t row_count) {
  for (size_t index = first_index; index < first_index + row_count; ++index)
    transaction.set(make_key(index), Bytes(kValueBytes, 'v'));
  co_return Status();
}

Task<> read_continuously(Database& database, Bytes tenant, uint64_t seed, uint64_t& read_count) {
  for (Random random(seed);; ++read_count) {
    const auto value = co_await read_key(database, tenant, make_key(random.draw_below(kRowCount)));
    EXPECT_TRUE(value.is_ok() && *value == Bytes(kValueBytes, 'v'));
    co_await sleep_for(kReadInterval);
  }
}

// The parameter is the number of synthetic shards in each tenant. The production timings apply.
class HotTenant : public testing::TestWithParam<uint32_t> {
 protected:
  ClusterOptions make_options() const {
    ClusterOptions options = make_cluster_options(12);
    *options.roles.distributor = DistributorOptions();
    options.configuration.spare_storage_count = 0;
    options.wrap_engine = std::bind_front(&SyntheticData::wrap_engine, &data_);
    return options;
  }

  ClusterSnapshot wait_for_metadata() {
    while (true) {
      ClusterSnapshot snapshot = cluster_.inspect_with_metadata();
      if (snapshot.metadata.has_value()) return snapshot;
    }
  }

  void install_shards() {
    const std::vector<Bytes> keys = make_shard_keys(*wait_for_metadata().metadata, GetParam());
    for (std::span<const Bytes> remaining_keys = keys; !remaining_keys.empty();) {
      const size_t key_count = std::min(remaining_keys.size(), kShardsPerDelta);
      const ClusterSnapshot snapshot = wait_for_metadata();
      auto call =
          cluster_.get_transport().call(snapshot.view->transaction_roles.sequencer.get_endpoint(),
                                        ProposeDeltaRequest{data_.add_shards(
                                            *snapshot.metadata, remaining_keys.first(key_count))});
      if (cluster_.run(make_task<Result<ProposeDeltaReply>>(std::move(call))).is_ok())
        remaining_keys = remaining_keys.subspan(key_count);
    }
  }

  // The largest share of the tenant's rows that one team serves.
  double measure_largest_share(const Bytes& tenant_name) {
    const Metadata metadata = *wait_for_metadata().metadata;
    const TenantId tenant = metadata.get_tenant_names().find(tenant_name)->second;
    std::map<TeamId, size_t> counts;
    size_t largest_count = 0;
    for (size_t index = 0; index < kRowCount; ++index) {
      const Shard shard =
          metadata.get_shards().find(make_absolute_key(tenant, make_key(index))).value;
      largest_count = std::max(largest_count, ++counts[shard.owner]);
    }
    return static_cast<double>(largest_count) / kRowCount;
  }

  SyntheticData data_;
  uint64_t read_count_ = 0;
  SimulatedCluster cluster_{1, make_options()};
};

TEST_P(HotTenant, SpreadsOverTwoTeamsWithinTenSeconds) {
  World& world = cluster_.get_world();
  Database& database = cluster_.get_database();
  ASSERT_TRUE(cluster_.wait_until_fully_replicated().is_ok());
  world.run_for(60s);
  for (size_t index = 1; index < kTenantCount; ++index)
    ASSERT_TRUE(cluster_.run(database.create_tenant(fmt::format("tenant{}", index))).is_ok());
  const Bytes tenant = "tenant7";
  for (size_t index = 0; index < kRowCount; index += 10) {
    const auto write = [index](Transaction& each) { return write_rows(each, index, 10); };
    ASSERT_TRUE(
        cluster_.run(run_transaction(database, database.open_tenant(tenant), write)).is_ok());
    world.run_for(100ms);
  }
  install_shards();
  world.run_for(40s);
  ASSERT_GE(wait_for_metadata().metadata->get_shards().size(), kTenantCount * GetParam());
  ASSERT_EQ(measure_largest_share(tenant), 1);

  const Duration start_time = world.get_time();
  auto& readers =
      cluster_.get_client().emplace<TaskGroup>(cluster_.get_client().get_runtime().get_scheduler());
  for (size_t index = 0; index < kReaderCount; ++index)
    readers.spawn(read_continuously(database, tenant, index, read_count_));
  while (measure_largest_share(tenant) > 0.75 && world.get_time() < start_time + 120s)
    world.run_for(250ms);
  const double seconds = to_seconds(world.get_time() - start_time);
  EXPECT_GT(read_count_, 10'000);
  EXPECT_LE(seconds, 10);
}

INSTANTIATE_TEST_SUITE_P(ShardsPerTenant, HotTenant, testing::Values(1, 1020));

}  // namespace
}  // namespace cirrus::simulator
