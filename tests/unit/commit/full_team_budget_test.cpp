#include "roles/commit_proxy/full_team_budget.h"

#include <gtest/gtest.h>

namespace cirrus::commit_proxy {
namespace {

TEST(FullTeamBudget, BoundsAllTenantsAndLeavesRoomForALightOne) {
  constexpr TeamId kTeam = 1;
  constexpr TenantId kLightTenant = 1;
  FullTeamBudget budget(1);
  size_t heavy_bytes = 0;
  for (Version version = 0; version < 100 * kVersionsPerSecond;
       version += kVersionsPerSecond / 10) {
    for (TenantId tenant = 2; tenant < 10; ++tenant) {
      const FullTeamBudget::Write write{kTeam, tenant, version, kMebibyte};
      if (!budget.can_admit(write)) continue;
      budget.charge_write(write);
      heavy_bytes += write.byte_count;
    }
    const FullTeamBudget::Write write{kTeam, kLightTenant, version, 10'000};
    ASSERT_TRUE(budget.can_admit(write)) << version;
    budget.charge_write(write);
  }
  EXPECT_NEAR(heavy_bytes, 208 * kMebibyte, kMebibyte);
}

}  // namespace
}  // namespace cirrus::commit_proxy
