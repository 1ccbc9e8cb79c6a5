#include "roles/distributor/distributor.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class ShardBoundaries : public TransactionFixture {
 protected:
  ShardBoundaries() : TransactionFixture(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options;
    options.roles.distributor->min_split_bytes = 10 * kKibibyte;
    options.roles.distributor->max_split_bytes = 10 * kKibibyte;
    options.roles.read_version_proxy->max_located_shards = 3;
    return options;
  }
};

TEST_F(ShardBoundaries, IncludeThoseBetweenShardsOfOneTeam) {
  for (int index = 0; index < 200; ++index) {
    transaction_.set(fmt::format("row/{:03}", index), Bytes(500, 'v'));
  }
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  const KeyRange rows = make_absolute_range(*transaction_.find_tenant_id(), "a", "z");
  world_.run_for(120s);

  std::vector<Bytes> expected{""};
  const ClusterSnapshot snapshot = cluster_.inspect_with_metadata();
  const auto& shards = snapshot.metadata->get_shards();
  for (BytesView end = shards.find(rows.begin).end; end < rows.end; end = shards.find(end).end) {
    expected.emplace_back(get_relative_key(end));
  }
  ASSERT_GT(expected.size(), 6);
  transaction_.reset();
  EXPECT_EQ(*cluster_.run(transaction_.get_shard_boundaries()), expected);
}

}  // namespace
}  // namespace cirrus::simulator
