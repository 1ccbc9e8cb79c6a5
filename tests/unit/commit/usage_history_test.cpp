#include "roles/rate_limiter/usage_history.h"

#include <gtest/gtest.h>

namespace cirrus::rate_limiter {
namespace {

class UsageHistoryTest : public testing::Test {
 protected:
  static constexpr uint64_t kTenantCount = 1000;

  UsageHistoryTest() {
    MetadataDelta delta;
    for (uint64_t index = 0; index < kTenantCount; ++index) {
      delta.changes.emplace_back(PutTenant{{get_id(index), std::to_string(index)}});
    }
    metadata.apply(delta, 1);
  }

  static TenantId get_id(uint64_t index) { return make_tenant_id(kOutcomeBucketCount + index); }

  void report_for(Duration duration, const std::vector<TenantUsage>& tenants) {
    for (const Instant end_time = now + duration; now < end_time; now += 200ms) {
      history.record_report({.tenants = tenants, .duration = 200ms}, now);
    }
  }

  std::vector<HeavyTenant> describe_tenants(Duration window) const {
    DescribeLoadReply reply;
    history.describe_tenants(metadata, window, now, reply);
    return reply.heaviest_tenants;
  }

  Metadata metadata;
  UsageHistory history;
  Instant now;
};

TEST_F(UsageHistoryTest, RanksByServedWorkAndKeepsTheMostRefusedTenants) {
  std::vector<TenantUsage> tenants{
      {.tenant = get_id(0), .served_per_second = 1, .served_work_per_second = 1e6},
      {.tenant = get_id(1), .operations_per_second = 1e6, .throttled_per_second = 1e6}};
  for (uint64_t index = 2; index < kTenantCount; ++index) {
    tenants.push_back({.tenant = get_id(index),
                       .shed_per_second = 1,
                       .served_per_second = 100,
                       .served_work_per_second = 1e4});
  }
  report_for(5s, tenants);
  const std::vector<HeavyTenant> described = describe_tenants(2s);
  ASSERT_EQ(described.size(), 30);
  EXPECT_EQ(described[0].name, "0");
  EXPECT_NEAR(described[0].work_per_second, 1e6, 1);
  EXPECT_EQ(described[20].name, "1");
  EXPECT_EQ(described[20].reads_per_second, 0);
}

TEST_F(UsageHistoryTest, SpikeStaysVisibleForAMinute) {
  report_for(3s, {{.tenant = get_id(0), .served_work_per_second = 2000}});
  report_for(50s, {{.tenant = get_id(1), .served_work_per_second = 10}});
  EXPECT_EQ(describe_tenants(2s).at(0).name, "1");
  EXPECT_EQ(describe_tenants(60s).at(0).name, "0");
  EXPECT_NEAR(describe_tenants(60s).at(0).work_per_second, 100, 1);
  now += 62s;
  EXPECT_TRUE(describe_tenants(60s).empty());
}

}  // namespace
}  // namespace cirrus::rate_limiter
