#include <gtest/gtest.h>

#include "roles/sequencer/resolver_boundaries.h"
#include "roles/sequencer/version_chain.h"

namespace cirrus::sequencer {
namespace {

const Generation kGeneration = {.start_version = 1000,
                                .log_groups = {{{{{.id = 1}, 11}}}, {{{{.id = 2}, 12}}}}};

TEST(VersionChain, CommitsOnlyWhatEveryLogHasMadeDurable) {
  VersionChain chain(kGeneration, 5000, {});
  const VersionGrant first = chain.grant_version(0, BatchKind::delta, Instant(10us));
  const VersionGrant second = chain.grant_version(1, BatchKind::transactions, Instant(10us));
  EXPECT_EQ(first.version, 1010);
  EXPECT_EQ(second.previous_version, 1010);
  EXPECT_EQ(second.version, 1011);
  EXPECT_EQ(chain.get_last_delta_version(), first.version);

  EXPECT_TRUE(chain.record_durable_version(11, second.version).empty());
  EXPECT_TRUE(chain.record_durable_version(99, second.version).empty());
  EXPECT_EQ(chain.find_lagging_logs(), std::vector<NodeId>{2});
  EXPECT_EQ(chain.get_committed_version(), 1000);
  EXPECT_EQ(chain.record_durable_version(12, first.version).size(), 1);
  EXPECT_EQ(chain.get_committed_version(), first.version);
  EXPECT_EQ(chain.get_last_delta_version(), first.version);
}

TEST(VersionChain, StaysWithinTheVersionsInFlight) {
  VersionChain chain(kGeneration, 5000, {});
  EXPECT_EQ(chain.grant_version(0, BatchKind::empty, Instant(1s)).version, 6000);
  EXPECT_FALSE(chain.can_grant());
  chain.record_durable_version(11, 6000);
  chain.record_durable_version(12, 6000);
  // The time lost at the limit is not made up.
  EXPECT_EQ(chain.grant_version(0, BatchKind::empty, Instant(1s + 7us)).version, 6007);
}

TEST(VersionChain, ClockJumpAdvancesVersionsByOneBoundedStep) {
  VersionChain chain(kGeneration, 5 * kVersionsPerSecond, {});
  const Version version = kGeneration.start_version + VersionChain::kMaxVersionStep;
  EXPECT_EQ(chain.grant_version(0, BatchKind::empty, Instant(1h)).version, version);
  EXPECT_EQ(chain.grant_version(0, BatchKind::empty, Instant(1h + 7us)).version, version + 7);
}

ResolverLoadReply make_load(double rate, const std::vector<TenantId>& tenants) {
  ResolverLoadReply load{rate};
  for (const TenantId tenant : tenants) {
    load.sampled_keys.push_back(make_absolute_key(tenant, "a"));
    load.sampled_keys.push_back(make_absolute_key(tenant, "b"));
  }
  return load;
}

TEST(ResolverBoundaries, DivideTheLoadAtTenantBoundaries) {
  const auto boundaries = balance_boundaries({make_load(1e5, {1, 2, 3, 4}), {}}, {});
  EXPECT_EQ(boundaries, (std::vector<Bytes>{{}, encode_big_endian(3), Bytes(kAbsoluteKeyEnd)}));
}

TEST(ResolverBoundaries, DivideOnlyAVeryBusyTenant) {
  EXPECT_EQ(balance_boundaries({make_load(1e5, {1}), {}}, {}), std::nullopt);
  EXPECT_EQ(balance_boundaries({make_load(1e6, {1}), {}}, {})->at(1), make_absolute_key(1, "b"));
}

TEST(ResolverBoundaries, StayWhenLoadIsLowOrEven) {
  EXPECT_EQ(balance_boundaries({make_load(100, {1, 2}), {}}, {}), std::nullopt);
  EXPECT_EQ(balance_boundaries({make_load(1e5, {1, 2}), make_load(9e4, {3, 4})}, {}), std::nullopt);
}

}  // namespace
}  // namespace cirrus::sequencer
