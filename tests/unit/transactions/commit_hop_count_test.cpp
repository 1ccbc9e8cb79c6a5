#include "protocol/proxy_messages.h"
#include "unit/transactions/hop_count_fixture.h"

namespace cirrus::simulator {
namespace {

struct Layout {
  uint32_t commit_proxy_count = 0;
  uint32_t log_group_count = 0;
  double commit_hop_count = 0;
};

class CommitHopCount : public HopCountFixture, public testing::WithParamInterface<Layout> {
 protected:
  CommitHopCount()
      : HopCountFixture({.configuration = {.commit_proxy_count = GetParam().commit_proxy_count,
                                           .log_group_count = GetParam().log_group_count}}) {}
};

TEST_P(CommitHopCount, IsThatOfTheLayoutWhetherBusyOrIdle) {
  const double expected = GetParam().commit_hop_count;
  for (const Duration pause : {0ms, 1100ms}) {
    EXPECT_NEAR(measure_hop_count(Access::blind_write, pause), expected, kTolerance);
    const double read_hop_count = measure_hop_count(Access::read, pause);
    EXPECT_LE(read_hop_count, 4 + kTolerance);
    EXPECT_LE(measure_hop_count(Access::read_and_rewrite, pause),
              read_hop_count + expected + kTolerance);
  }
}

INSTANTIATE_TEST_SUITE_P(, CommitHopCount,
                         testing::Values(Layout{0, 0, 4}, Layout{3, 1, 6}, Layout{3, 2, 7}));

class TwoProxyHopCount : public HopCountFixture {
 protected:
  TwoProxyHopCount() : HopCountFixture({.configuration = {.commit_proxy_count = 2}}) {}

  Task<double> measure_commit(rpc::Endpoint proxy, Version read_version) {
    CommitRequest request{.tenant = tenant_,
                          .expiry_version = read_version + 2 * kVersionsPerSecond};
    request.mutations.push_back({MutationType::set, "key", "value"});
    const Duration start_time = world_.get_time();
    const Result<CommitReply> reply = co_await cluster_.get_transport().call(proxy, request);
    EXPECT_TRUE(reply.is_ok());
    co_return to_seconds(world_.get_time() - start_time) / to_seconds(kHopDuration);
  }

  TenantId tenant_ =
      cluster_.inspect_with_metadata().metadata->find_tenant_by_name(Bytes(kDefaultTenantName))->id;
};

TEST_F(TwoProxyHopCount, ProxyBesideTheSequencerAwaitsNoPacedReport) {
  const std::vector<RoleInstance> proxies =
      cluster_.inspect().view->transaction_roles.commit_proxies;
  Transaction transaction(database_);
  const Version read_version = *cluster_.run(transaction.get_read_version());
  const auto remote = start_task(measure_commit(proxies[1].get_endpoint(), read_version));
  // The second record then reaches the logs just after the first.
  world_.run_for(2 * kHopDuration + 1ms);
  EXPECT_NEAR(cluster_.run(measure_commit(proxies[0].get_endpoint(), read_version)), 4,
              kTolerance / 2);
  EXPECT_NEAR(remote.get_value(), 6, kTolerance);
}

}  // namespace
}  // namespace cirrus::simulator
