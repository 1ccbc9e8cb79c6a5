// The payloads of a batch go to the logs while the resolvers check it. These are the rules that
// this needs; late_version_test.cpp has those about deltas.

#include <gtest/gtest.h>

#include "protocol/record_draft.h"
#include "unit/commit/pipeline.h"

namespace cirrus {
namespace {

class Drafts : public testing::Test, public Pipeline {
 protected:
  Drafts() : Pipeline({}, {}, 1) {}

  void delay_traffic(const PipelineHost* sender, const PipelineHost* receiver) {
    world.get_network().delay_traffic(sender->process, receiver->process, 500ms);
  }

  Future<Result<CommitReply>> start_commit(const CommitRequest& request) {
    const auto reply = start_call(*commit_proxies[0], request);
    world.run_for(20ms);
    return reply;
  }

  Result<CommitReply> wait_for_reply(const Future<Result<CommitReply>>& reply) {
    EXPECT_TRUE(world.run_until([&] { return reply.is_ready(); }));
    return reply.get_value();
  }

  Version get_durable_version(const PipelineHost* log) {
    return call(*log, ConfirmOpenRequest{})->durable_version;
  }

  static Bytes make_stamp_pattern() {
    return "p" + Bytes(kVersionstampBytes, 'x') + Bytes("s\1\0\0\0", 5);
  }
};

TEST_F(Drafts, ProxyThatAwaitsItsGrantDelaysNoOtherProxy) {
  for (const size_t index : {0, 1}) ASSERT_TRUE(commit(make_commit({}, {"key"}), index).is_ok());
  world.run_for(20ms);
  const CommitRequest first = make_commit({}, {"first"});
  const CommitRequest second = make_commit({}, {"second"});
  delay_traffic(sequencer, commit_proxies[0]);
  const auto first_reply = start_call(*commit_proxies[0], first);
  world.run_for(1ms);
  const Version second_version = commit(second, 1)->version;
  EXPECT_FALSE(first_reply.is_ready());
  EXPECT_LT(wait_for_reply(first_reply)->version, second_version);
}

TEST_F(Drafts, LogRemovesRejectedTransactionsAndFillsInVersionstamps) {
  std::vector<CommitRequest> requests = {
      make_commit({"key"}, {"key"}), make_commit({"key"}, {"key", "other"}), make_commit({}, {})};
  requests[2].mutations.push_back(
      {MutationType::set_versionstamped_value, "stamp", make_stamp_pattern()});
  start_call(*commit_proxies[0], requests[0]);
  const auto rejected = start_call(*commit_proxies[0], requests[1]);
  const Result<CommitReply> reply = commit(requests[2]);
  ASSERT_EQ(reply->batch_index, 2);
  EXPECT_TRUE(wait_for_reply(rejected).has_error(ErrorCode::not_committed));

  const std::vector<LoggedMutation> mutations = read_mutations(kFirstTeam, tenant.id);
  ASSERT_EQ(mutations.size(), 2);
  EXPECT_EQ(mutations[1].value, "p" + make_versionstamp(reply->version, 2) + "s");
  Bytes outcomes;
  for (const uint16_t index : {0, 2}) {
    Writer(outcomes).write_fixed(OutcomeEntry{1, requests[index].id.sequence, index});
  }
  EXPECT_EQ(read_mutations(kFirstTeam, get_outcome_bucket(0)).back().value, outcomes);
}

TEST_F(Drafts, VersionstampedKeyGoesToTheShardOfItsVersion) {
  CommitRequest request = make_commit({}, {});
  request.mutations.push_back({MutationType::set_versionstamped_key, make_stamp_pattern(), "item"});
  const Bytes boundary = "p" + make_versionstamp(request.read_version + kVersionsPerSecond / 4, 0);
  apply_delta(
      {AssignShard{make_absolute_range(tenant.id, boundary, "q"), {kFirstTeam, kSecondTeam}}});
  delay_traffic(commit_proxies[0], sequencer);
  ASSERT_TRUE(commit(request).is_ok());
  EXPECT_EQ(read_mutations(kSecondTeam, tenant.id).size(), 1);
}

TEST_F(Drafts, OrderedCommitSucceedsAlthoughALaterViewRefusesGrowth) {
  const CommitRequest request = make_commit({}, {"key"});
  delay_traffic(sequencer, commit_proxies[0]);
  const auto reply = start_commit(request);
  view.is_log_space_low = true;
  publish_view();
  EXPECT_TRUE(wait_for_reply(reply).is_ok());
}

TEST_F(Drafts, CommitWithoutAGrantHasAnUnknownOutcome) {
  const CommitRequest request = make_commit({}, {"key"});
  delay_traffic(sequencer, commit_proxies[0]);
  const auto reply = start_commit(request);
  ASSERT_EQ(read_mutations(kFirstTeam, tenant.id).size(), 1);
  world.get_network().reset_connections(commit_proxies[0]->process, &sequencer->process);
  EXPECT_TRUE(wait_for_reply(reply).has_error(ErrorCode::request_dropped));
}

TEST_F(Drafts, OrderWaitsForItsDraft) {
  const CommitRequest request = make_commit({}, {"key"});
  delay_traffic(commit_proxies[0], logs[1]);
  const auto reply = start_commit(request);
  const Version version = get_durable_version(logs[0]);
  EXPECT_LT(get_durable_version(logs[1]), version);
  EXPECT_EQ(wait_for_reply(reply)->version, version);
}

TEST_F(Drafts, FenceBetweenADraftAndItsOrderPreventsTheCommit) {
  const CommitRequest request = make_commit({}, {"key"});
  delay_traffic(sequencer, logs[1]);
  const auto reply = start_commit(request);
  const Version fenced_version = call(*logs[1], FenceRequest{})->durable_version;
  EXPECT_TRUE(wait_for_reply(reply).has_error(ErrorCode::request_dropped));
  EXPECT_EQ(call(*logs[1], FenceRequest{})->durable_version, fenced_version);
}

TEST_F(Drafts, RefusedDraftLeavesTheLogsBeforeItsBatchCommits) {
  const auto get_draft_count = [&] {
    const std::vector<Metric> metrics = logs[0]->logs->get_roles().front()->get_metrics();
    return std::ranges::find(metrics, "draft_count", &Metric::name)->value;
  };
  const CommitRequest request = make_commit({}, {"key"});
  delay_traffic(commit_proxies[0], sequencer);
  const auto reply = start_commit(request);
  apply_delta({PutTenant{other_tenant}});
  EXPECT_EQ(get_draft_count(), 1);
  EXPECT_TRUE(wait_for_reply(reply).is_ok());
  EXPECT_EQ(get_draft_count(), 0);
  EXPECT_EQ(read_mutations(kFirstTeam, tenant.id).size(), 1);
}

TEST_F(Drafts, LogRefusesOffsetsOutsideThePayload) {
  PayloadDraft bad_span{kFirstTeam, "payload"};
  bad_span.spans.push_back({0, 8});
  const PayloadDraft bad_stamp{kFirstTeam, "payload", {}, {0}};
  for (const PayloadDraft& payload : {bad_span, bad_stamp}) {
    EXPECT_TRUE(call(*logs[0], StageDraftRequest{99, 0, {{payload}}})
                    .has_error(ErrorCode::malformed_message));
  }
}

}  // namespace
}  // namespace cirrus
