#include "roles/distributor/id_allocation.h"

#include <gtest/gtest.h>

namespace cirrus::distributor {
namespace {

using Numbers = std::vector<uint64_t>;

// With instance id 0, the tenant numbers of a timeline begin at its start version.
class TenantForks : public testing::Test {
 protected:
  static constexpr Version kFirstStart = 1'000'000;

  void SetUp() override {
    begin_timeline(kFirstStart, RecoveryKind::lossless);
    put_tenants({kFirstStart, kFirstStart + 1});
  }

  void begin_timeline(Version start_version, RecoveryKind kind) {
    state.history.timelines.push_back({.start_version = start_version, .recovery_kind = kind});
    if (kind != RecoveryKind::lossless) state.history.branch_version = start_version;
  }

  void put_tenants(const Numbers& numbers, bool is_format_3 = true) {
    MetadataDelta delta{metadata.get_version()};
    for (const uint64_t number : numbers) {
      delta.changes.emplace_back(PutTenant{{make_tenant_id(number), std::to_string(number)}});
    }
    if (is_format_3) mark_tenant_forks(delta.changes, metadata, state);
    metadata.apply(delta, ++commit_version, nullptr);
  }

  ClusterState state;
  Metadata metadata;
  Version commit_version = kFirstStart;
};

TEST_F(TenantForks, LargeGapAfterALosslessRecoveryIsNoFork) {
  begin_timeline(4 * kUnprovenJump, RecoveryKind::lossless);
  put_tenants({4 * kUnprovenJump});
  EXPECT_EQ(metadata.get_fork_tenant_numbers(), Numbers{});
}

TEST_F(TenantForks, SmallGapAfterAnUnprovenRecoveryIsOneFork) {
  begin_timeline(kFirstStart + 10, RecoveryKind::unproven);
  put_tenants({kFirstStart + 10, kFirstStart + 11});
  put_tenants({kFirstStart + 12});
  EXPECT_EQ(metadata.get_fork_tenant_numbers(), Numbers{kFirstStart + 1});
}

TEST_F(TenantForks, SalvageOfTwoTimelinesRecordsTheLastNumberOfTheFirst) {
  begin_timeline(kFirstStart + 100, RecoveryKind::unproven);
  begin_timeline(kFirstStart + 200, RecoveryKind::forced);
  put_tenants({kFirstStart + 3, kFirstStart + 7, kFirstStart + 100, kFirstStart + 105});
  EXPECT_EQ(metadata.get_fork_tenant_numbers(), (Numbers{kFirstStart + 1, kFirstStart + 7}));
}

TEST_F(TenantForks, DeltaOfDiskFormat2KeepsItsFork) {
  put_tenants({4 * kUnprovenJump}, /*is_format_3=*/false);
  EXPECT_EQ(metadata.get_fork_tenant_numbers(), Numbers{kFirstStart + 1});
}

}  // namespace
}  // namespace cirrus::distributor
