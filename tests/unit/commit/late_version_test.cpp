// A batch gets its version after its transactions are chosen. These are the rules that this needs.

#include <gtest/gtest.h>

#include "unit/commit/pipeline.h"

namespace cirrus {
namespace {

class LateVersion : public testing::Test, public Pipeline {
 protected:
  // The delta precedes the commit's version, but reaches the proxy only after the submission.
  Result<CommitReply> commit_behind_delta(const CommitRequest& request, MetadataDelta delta) {
    world.get_network().delay_traffic(sequencer->process, commit_proxies[0]->process, 50ms);
    start_call(*sequencer, ProposeDeltaRequest{std::move(delta)});
    world.run_for(5ms);
    return commit(request);
  }

  CommitRequest make_range_reader(const Bytes& begin, const Bytes& end) {
    CommitRequest request = make_commit({}, {"result"});
    request.read_ranges.push_back({begin, end});
    return request;
  }

  void exceed_storage_quota() {
    start_empty_storage();
    TenantInfo changed = tenant;
    changed.is_over_storage_quota = true;
    apply_delta({PutTenant{changed}});
  }
};

TEST_F(LateVersion, AdmissionUsesTheMetadataOfTheVersion) {
  tenant.is_locked = true;
  EXPECT_TRUE(commit_behind_delta(make_commit({}, {"key"}), {1, {PutTenant{tenant}}})
                  .has_error(ErrorCode::tenant_locked));
  EXPECT_TRUE(read_mutations(kFirstTeam, tenant.id).empty());
}

TEST_F(LateVersion, CommitIsResentIfItsTenantExceedsTheQuotaBeforeTheGrant) {
  tenant.is_over_storage_quota = true;
  EXPECT_TRUE(commit_behind_delta(make_commit({}, {"key"}), {1, {PutTenant{tenant}}})
                  .has_error(ErrorCode::tenant_locked));
  EXPECT_TRUE(read_mutations(kFirstTeam, tenant.id).empty());
}

TEST_F(LateVersion, RoutingUsesTheMetadataOfTheVersion) {
  const AssignShard move{get_tenant_range(tenant.id), {kFirstTeam, kSecondTeam}};
  ASSERT_TRUE(commit_behind_delta(make_commit({}, {"key"}), {1, {move}}).is_ok());
  EXPECT_EQ(read_mutations(kSecondTeam, tenant.id).size(), 1);
}

TEST_F(LateVersion, DeltaDoesNotOvertakeABatchAtTheResolvers) {
  const CommitRequest request = make_commit({}, {"key"});
  world.get_network().delay_traffic(resolvers[0]->process, sequencer->process, 50ms);
  const auto reply = start_call(*commit_proxies[0], request);
  world.run_for(5ms);
  apply_delta({AssignShard{get_tenant_range(tenant.id), {kFirstTeam, kSecondTeam}}});
  EXPECT_TRUE(read_mutations(kSecondTeam, tenant.id).empty());
  EXPECT_TRUE(reply.get_value().is_ok());
}

TEST_F(LateVersion, RefusedGrowthAbortsNoClear) {
  exceed_storage_quota();
  CommitRequest clear = make_commit({"key"}, {});
  clear.mutations.push_back({MutationType::clear, "key", {}});
  EXPECT_TRUE(commit(make_commit({}, {"key"})).has_error(ErrorCode::storage_quota_exceeded));
  EXPECT_TRUE(commit(clear).is_ok());
}

TEST_F(LateVersion, CommitThatNoResolverHasSeenDoesNotApply) {
  apply_delta({PutTeam{{.id = kFirstTeam, .is_full = true}}});
  EXPECT_TRUE(commit_behind_delta(make_commit({}, {"key"}), {2, {PutTeam{{.id = kFirstTeam}}}})
                  .has_error(ErrorCode::unavailable));
  EXPECT_TRUE(read_mutations(kFirstTeam, tenant.id).empty());
}

TEST_F(LateVersion, CommitThatExpiresAfterItsSubmissionHasNoEffect) {
  const CommitRequest request = make_commit({"key"}, {"key"});
  CommitRequest expiring = request;
  expiring.expiry_version = request.read_version + kVersionsPerSecond / 4;
  world.get_network().delay_traffic(commit_proxies[0]->process, sequencer->process, 300ms);
  EXPECT_TRUE(commit(expiring).has_error(ErrorCode::commit_expired));
  EXPECT_TRUE(commit(request).is_ok());
}

TEST_F(LateVersion, VersionstampedKeyConflictsAtExactlyItsStamp) {
  CommitRequest rejected = make_commit({"key"}, {"key"});
  rejected.read_version = INT64_MAX;
  CommitRequest stamped = make_commit({}, {});
  const Bytes pattern = Bytes(kVersionstampBytes, 'x') + Bytes(4, '\0');
  stamped.mutations.push_back({MutationType::set_versionstamped_key, pattern, "item"});
  start_call(*commit_proxies[0], rejected);
  const Result<CommitReply> reply = commit(stamped);
  ASSERT_EQ(reply->batch_index, 1);
  const Bytes key = make_versionstamp(reply->version, 1);
  EXPECT_EQ(read_mutations(kFirstTeam, tenant.id).at(0).key, key);

  const auto has_conflict = [&](CommitRequest reader) {
    reader.read_version = stamped.read_version;
    return commit(reader).has_error(ErrorCode::not_committed);
  };
  EXPECT_TRUE(has_conflict(make_range_reader(key, get_key_after(key))));
  EXPECT_FALSE(has_conflict(make_range_reader("", key)));
  EXPECT_FALSE(has_conflict(make_range_reader(get_key_after(key), "a")));
}

}  // namespace
}  // namespace cirrus
