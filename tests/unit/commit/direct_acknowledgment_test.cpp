// With one log group, the logs acknowledge a batch to its proxy. These are the rules that this
// needs.

#include <gtest/gtest.h>

#include "unit/commit/pipeline.h"

namespace cirrus {
namespace {

class DirectAcknowledgment : public testing::Test, public Pipeline {
 protected:
  explicit DirectAcknowledgment(size_t log_group_count = 1) : Pipeline({}, {}, log_group_count) {}

  void delay_traffic(const PipelineHost* sender, const PipelineHost* receiver) {
    world.get_network().delay_traffic(sender->process, receiver->process, 500ms);
  }

  // Returns the commit after all logs but the last have made it durable.
  Future<Result<CommitReply>> start_commit_that_one_log_lacks() {
    const CommitRequest request = make_commit({}, {"key"});
    delay_traffic(commit_proxies[0], logs.back());
    const auto reply = start_call(*commit_proxies[0], request);
    world.run_for(50ms);
    return reply;
  }

  void expect_read_versions_below(const Future<Result<CommitReply>>& reply) {
    const Version read_version = std::max(get_read_version(), get_read_version());
    EXPECT_FALSE(reply.is_ready());
    ASSERT_TRUE(world.run_until([&] { return reply.is_ready(); }));
    EXPECT_LT(read_version, reply.get_value()->version);
  }
};

TEST_F(DirectAcknowledgment, ReadVersionIncludesACommitThatTheSequencerHasNotLearned) {
  delay_traffic(logs[0], sequencer);
  const Version version = commit(make_commit({}, {"key"}))->version;
  EXPECT_GE(get_read_version(), version);
  EXPECT_LT(call(*sequencer, CommittedVersionRequest{})->committed_version, version);
}

TEST_F(DirectAcknowledgment, CommitAndReadVersionNeedEveryLog) {
  expect_read_versions_below(start_commit_that_one_log_lacks());
}

TEST_F(DirectAcknowledgment, TenantLookupIncludesADeltaThatTheSequencerHasNotLearned) {
  const TenantInfo created{make_tenant_id(kOutcomeBucketCount + 2), "created"};
  CommitRequest request = make_commit({}, {"key"});
  request.tenant = created.id;
  delay_traffic(logs[0], sequencer);
  start_call(*sequencer, ProposeDeltaRequest{{1, {PutTenant{created}}}});
  world.run_for(5ms);
  ASSERT_TRUE(commit(request).is_ok());
  EXPECT_TRUE(call(*read_version_proxy, FindTenantRequest{"created"}).is_ok());
}

TEST_F(DirectAcknowledgment, SequencerFollowsCommitsThatNeverPause) {
  const CommitRequest request = make_commit({}, {"key"});
  Version version = 0;
  for (int count = 0; count < 100; ++count) version = commit(request)->version;
  EXPECT_GT(call(*sequencer, CommittedVersionRequest{})->committed_version,
            version - kVersionsPerSecond / 100);
}

class SeveralLogGroups : public DirectAcknowledgment {
 protected:
  SeveralLogGroups() : DirectAcknowledgment(2) {}
};

TEST_F(SeveralLogGroups, CommitAndReadVersionNeedEveryGroup) {
  expect_read_versions_below(start_commit_that_one_log_lacks());
}

}  // namespace
}  // namespace cirrus
