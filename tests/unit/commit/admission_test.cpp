#include "roles/commit_proxy/admission.h"

#include <gtest/gtest.h>

namespace cirrus::commit_proxy {
namespace {

// A forced recovery has begun the generation, so its salvage is pending.
class SalvageAdmission : public testing::Test {
 protected:
  static constexpr Version kStartVersion = 1000;
  static constexpr Version kSalvageVersion = 1500;

  SalvageAdmission() {
    metadata.apply({0, {PutTeam{{kFirstTeamId}}, PutTenant{tenant}}}, 1);
    view.state.history.forced_timeline.start_version = kStartVersion;
  }

  // A null `read_version` makes the commit a blind write.
  Status admit_commit(std::optional<Version> read_version) {
    CommitRequest request{.tenant = tenant.id, .read_version = read_version.value_or(0)};
    if (read_version.has_value()) request.read_ranges.push_back({"a", "b"});
    return Admission(metadata, view, {}, budgets).admit_transaction(request, {});
  }

  const TenantInfo tenant{make_tenant_id(kOutcomeBucketCount), "tenant"};
  Metadata metadata;
  ClusterView view;
  GrowthBudgets budgets{1};
};

TEST_F(SalvageAdmission, RefusesEveryCommitBeforeTheSalvage) {
  EXPECT_TRUE(admit_commit(kStartVersion).has_error(ErrorCode::unavailable));
  EXPECT_TRUE(admit_commit(std::nullopt).has_error(ErrorCode::unavailable));
}

// The salvage replaces rows without write conflict ranges, so the resolvers would accept the reads.
TEST_F(SalvageAdmission, RefusesOnlyReadsFromBeforeTheSalvage) {
  metadata.apply({metadata.get_version(), {Salvage{}}}, kSalvageVersion);
  EXPECT_TRUE(admit_commit(kSalvageVersion - 1).has_error(ErrorCode::transaction_too_old));
  EXPECT_TRUE(admit_commit(kSalvageVersion).is_ok());
  EXPECT_TRUE(admit_commit(std::nullopt).is_ok());
}

}  // namespace
}  // namespace cirrus::commit_proxy
