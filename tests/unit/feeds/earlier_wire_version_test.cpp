// Release 0.3.0, with wire version 2, knows neither feeds nor deadlines.

#include "unit/feeds/feed_fixture.h"

namespace cirrus::simulator {
namespace {

using EarlierClient = FeedFixture;

// A feed's rows are the only server keys that this client library requests.
TEST_F(EarlierClient, GetsNoServerKeysFromStorage) {
  set_key("c/a", "1");
  const KeyRange positions{make_begin_after(start_version_), Bytes(kPositionEnd)};
  for (const uint32_t wire_version : {2U, rpc::kNewestWireVersion}) {
    Process& process = world_.add_process(fmt::format("client-{}", wire_version));
    auto& database = process.emplace<Database>(
        process.get_runtime(), cluster_.get_cluster_file(),
        DatabaseOptions{.transport = {.newest_wire_version = wire_version}});
    auto& transaction = process.emplace<Transaction>(database);
    const auto page = world_.start(process, transaction.read_changes("config", positions, {}));
    ASSERT_NE(wait_for_outcome(page), "pending");
    EXPECT_EQ(describe_page(page.get_value()) == Lines{"set c/a 1"}, wire_version != 2);
  }
}

class EarlierNode : public TransactionFixture {
 protected:
  EarlierNode()
      : TransactionFixture({.machines = {{NodeCapabilities{true, true, true}}},
                            .coordinator_count = 1,
                            .configuration = {.replica_count = 1},
                            .transport = {.newest_wire_version = 2}}) {}
};

TEST_F(EarlierNode, GetsNoCommitWithATimeToLive) {
  transaction_.set_time_to_live(1h);
  transaction_.set("session", "token");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "incompatible_protocol");
  EXPECT_EQ(*cluster_.get_value("session"), std::nullopt);
  EXPECT_EQ(get_outcome_name(cluster_.set_value("session", "token")), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
