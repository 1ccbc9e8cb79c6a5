#include <gtest/gtest.h>

#include <set>

#include "protocol/metadata_snapshot.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "roles/sequencer/sequencer.h"
#include "unit/commit/pipeline.h"

namespace cirrus {
namespace {

std::vector<Bytes> get_keys(const std::vector<LoggedMutation>& mutations) {
  std::vector<Bytes> keys;
  keys.reserve(mutations.size());
  for (const LoggedMutation& mutation : mutations) keys.push_back(mutation.key);
  return keys;
}

class CommitPath : public testing::Test, public Pipeline {
 protected:
  KeyRange make_range(BytesView begin, BytesView end) const {
    return make_absolute_range(tenant.id, begin, end);
  }
  std::vector<Bytes> read_keys(TeamId team) { return get_keys(read_mutations(team, tenant.id)); }

  CommitRequest make_mutation(const MutationView& mutation) {
    CommitRequest request = make_commit({}, {});
    request.mutations.push_back(mutation);
    return request;
  }

  void expect_growth_refused(ErrorCode code) {
    EXPECT_TRUE(commit(make_commit({}, {"key"})).has_error(code));
    EXPECT_TRUE(commit(make_mutation({MutationType::add, "key", "1"})).has_error(code));
    EXPECT_TRUE(commit(make_mutation({MutationType::clear, "cleared", {}})).is_ok());
    EXPECT_TRUE(commit(make_mutation({MutationType::clear_range, "a", "b"})).is_ok());
    EXPECT_EQ(read_keys(kFirstTeam), (std::vector<Bytes>{"cleared", "a"}));
  }
};

TEST_F(CommitPath, LogsMutationsWithTheirOutcomeRecord) {
  const CommitRequest request = make_commit({}, {"a", "b"});
  const Result<CommitReply> reply = commit(request, 1);
  ASSERT_TRUE(reply.is_ok());
  EXPECT_GE(get_read_version(), reply->version);
  EXPECT_EQ(read_keys(kFirstTeam), (std::vector<Bytes>{"a", "b"}));

  const std::vector<LoggedMutation> outcomes = read_mutations(kFirstTeam, get_outcome_bucket(1));
  ASSERT_EQ(outcomes.size(), 1);
  EXPECT_EQ(outcomes[0].version, reply->version);
  const uint64_t sequence = Reader(outcomes[0].value).read_fixed<OutcomeEntry>().sequence;
  EXPECT_EQ(sequence, request.id.sequence);
}

TEST_F(CommitPath, RemovesOnlyTheConflictingTransactionFromItsBatch) {
  const std::vector<CommitRequest> requests = {make_commit({"hot"}, {"hot", "winner"}),
                                               make_commit({"hot"}, {"hot", "loser-"}),
                                               make_commit({"cold"}, {"cold", "other-"})};
  const auto winner = start_call(*commit_proxies[0], requests[0]);
  const auto loser = start_call(*commit_proxies[0], requests[1]);
  const auto other = start_call(*commit_proxies[0], requests[2]);
  world.run_for(100ms);
  EXPECT_TRUE(loser.get_value().has_error(ErrorCode::not_committed));
  EXPECT_EQ(winner.get_value()->version, other.get_value()->version);
  EXPECT_EQ(read_keys(kFirstTeam), (std::vector<Bytes>{"hot", "winner", "cold", "other-"}));
  EXPECT_EQ(read_mutations(kFirstTeam, get_outcome_bucket(0)).at(0).value.size(),
            2 * sizeof(OutcomeEntry));
}

TEST_F(CommitPath, VersionstampedKeyConflictsWithRangeRead) {
  CommitRequest reader = make_commit({}, {"result"});
  reader.read_ranges.push_back({"q", "r"});
  const Bytes key = "q" + Bytes(kVersionstampBytes, 'x') + Bytes("\1\0\0\0", 4);
  const Result<CommitReply> reply =
      commit(make_mutation({MutationType::set_versionstamped_key, key, "item"}));
  EXPECT_EQ(read_keys(kFirstTeam).at(0), "q" + make_versionstamp(reply->version, 0));
  EXPECT_TRUE(commit(reader).has_error(ErrorCode::not_committed));
}

TEST_F(CommitPath, RefusesInvalidRequestsWithoutEffect) {
  const auto expect_error = [this](const CommitRequest& request, ErrorCode code) {
    EXPECT_TRUE(commit(request).has_error(code)) << get_error_definition(code).name;
  };
  expect_error(make_commit({}, {Bytes(kMaxKeyBytes + 1, 'k')}), ErrorCode::key_too_large);
  expect_error(make_commit({}, {"\xff\xff"}), ErrorCode::key_outside_legal_range);
  expect_error(make_mutation({MutationType::clear_range, "b", "a"}), ErrorCode::inverted_range);
  expect_error(make_mutation({MutationType::control, "k", {}}), ErrorCode::invalid_mutation_type);

  const CommitRequest valid = make_commit({"key"}, {"key"});
  CommitRequest request = valid;
  const Bytes value(kMaxValueBytes, 'v');
  for (int count = 0; count < 100; ++count) request.mutations.push_back({{}, "key", value});
  expect_error(request, ErrorCode::transaction_too_large);
  (request = valid).tenant = get_outcome_bucket(0);
  expect_error(request, ErrorCode::tenant_not_found);
  (request = valid).read_version = kStartVersion - 1;
  expect_error(request, ErrorCode::transaction_too_old);
  (request = valid).read_version = INT64_MAX;
  expect_error(request, ErrorCode::version_invalid);
  (request = valid).expiry_version = valid.read_version;
  expect_error(request, ErrorCode::commit_expired);
  (request = valid).expiry_version = INT64_MAX;
  expect_error(request, ErrorCode::commit_expired);

  EXPECT_TRUE(read_keys(kFirstTeam).empty());
  EXPECT_TRUE(commit(valid).is_ok());
}

TEST_F(CommitPath, EveryProxyRoutesByTheMapOfItsVersion) {
  std::vector<Future<Result<CommitReply>>> replies;
  const CommitRequest request = make_commit({}, {"key"});
  const auto start_commits = [&] {
    for (int count = 0; count < 20; ++count) {
      replies.push_back(start_call(*commit_proxies[count % 2], request));
      world.run_for(200us);
    }
  };
  // Earlier batches are still at the resolver when the delta gets its version.
  world.get_network().delay_traffic(resolvers[0]->process, sequencer->process, 5ms);
  start_commits();
  const auto delta = start_call(
      *sequencer,
      ProposeDeltaRequest{{1, {AssignShard{make_range("a", "z"), {kFirstTeam, kSecondTeam}}}}});
  for (int round = 0; round < 5; ++round) start_commits();
  world.run_for(1s);

  std::multiset<Version> expected_versions;
  for (const auto& reply : replies) {
    const Version version = reply.get_value()->version;
    if (version > delta.get_value()->commit_version) expected_versions.insert(version);
  }
  std::multiset<Version> versions;
  for (const auto& logged : read_mutations(kSecondTeam, tenant.id)) versions.insert(logged.version);
  EXPECT_EQ(versions, expected_versions);
  EXPECT_GT(versions.size(), 0);
  EXPECT_LT(versions.size(), replies.size());
  EXPECT_EQ(read_keys(kFirstTeam).size(), replies.size());
}

TEST_F(CommitPath, ClipsRangeClearToEachTeam) {
  apply_delta({AssignShard{make_range("f", "m"), {kFirstTeam, kSecondTeam}}});
  apply_delta({AssignShard{make_range("f", "m"), {kSecondTeam}}});
  ASSERT_TRUE(commit(make_mutation({MutationType::clear_range, "a", "z"})).is_ok());
  const auto read_ranges = [this](TeamId team) {
    std::vector<KeyRange> ranges;
    for (const auto& logged : read_mutations(team, tenant.id)) {
      ranges.push_back({logged.key, logged.value});
    }
    return ranges;
  };
  EXPECT_EQ(read_ranges(kFirstTeam), (std::vector<KeyRange>{{"a", "f"}, {"m", "z"}}));
  EXPECT_EQ(read_ranges(kSecondTeam), (std::vector<KeyRange>{{"f", "m"}}));
}

TEST_F(CommitPath, RefusesStaleDelta) {
  EXPECT_TRUE(call(*sequencer, ProposeDeltaRequest{{0, {RemoveTenant{tenant.id}}}})
                  .has_error(ErrorCode::stale_metadata));
  EXPECT_TRUE(commit(make_commit({}, {"key"})).is_ok());
}

TEST_F(CommitPath, LockedTenantAcceptsNoCommit) {
  tenant.is_locked = true;
  apply_delta({PutTenant{tenant}});
  EXPECT_TRUE(commit(make_commit({}, {"key"}), 0).has_error(ErrorCode::tenant_locked));
  EXPECT_TRUE(commit(make_commit({}, {"key"}), 1).has_error(ErrorCode::tenant_locked));
}

TEST_F(CommitPath, FullTeamAcceptsOnlyClears) {
  apply_delta({PutTeam{{.id = kFirstTeam, .is_full = true}}});
  expect_growth_refused(ErrorCode::disk_full);
}

TEST_F(CommitPath, LowLogSpaceAcceptsOnlyClears) {
  view.is_log_space_low = true;
  publish_view();
  expect_growth_refused(ErrorCode::disk_full);
}

TEST_F(CommitPath, EmptyTenantOverStorageQuotaAcceptsOnlyClears) {
  start_empty_storage();
  tenant.is_over_storage_quota = true;
  apply_delta({PutTenant{tenant}});
  expect_growth_refused(ErrorCode::storage_quota_exceeded);
}

TEST_F(CommitPath, UnreachableLogGivesUnknownOutcomeAndIsSuspected) {
  const CommitRequest request = make_commit({}, {"key"});
  world.get_network().partition({&commit_proxies[0]->process, &commit_proxies[1]->process},
                                {&logs[3]->process});
  const Result<CommitReply> reply = commit(request);
  ASSERT_FALSE(reply.is_ok());
  EXPECT_EQ(reply.get_error().get_class(), ErrorClass::unknown_outcome);
  const RoleHealth health = sequencer->role->get_health();
  EXPECT_TRUE(health.failure.has_value());
  EXPECT_EQ(health.suspected_nodes, std::vector<NodeId>{logs[3]->node.id});
}

TEST_F(CommitPath, LostResolverFailsTheProxyWithADefiniteError) {
  const CommitRequest request = make_commit({}, {"key"});
  const NodeId resolver = resolvers[1]->node.id;
  resolvers[1]->process.crash();
  EXPECT_TRUE(commit(request).has_error(ErrorCode::generation_ended));
  EXPECT_TRUE(commit_proxies[0]->role->get_health().failure.has_value());
  const RoleHealth health = sequencer->role->get_health();
  EXPECT_TRUE(health.failure.has_value());
  EXPECT_EQ(health.suspected_nodes, std::vector<NodeId>{resolver});
}

TEST_F(CommitPath, ReadVersionRequestHasALimitOfFirstReads) {
  ReadVersionRequest request;
  const FirstRead read{tenant.id, {"a", "b"}};
  for (size_t count = 0; count < kMaxFirstReadCount; ++count) request.first_reads.push_back(read);
  EXPECT_EQ(call(*read_version_proxy, request)->last_writes.versions.size(), kMaxFirstReadCount);
  request.first_reads.push_back(read);
  EXPECT_TRUE(call(*read_version_proxy, request).has_error(ErrorCode::invalid_argument));
}

TEST_F(CommitPath, ProxyThatOnlyHearsTheSequencerFails) {
  const CommitRequest request = make_commit({}, {"key"});
  world.get_network().partition_one_way({&commit_proxies[1]->process}, {&sequencer->process});
  const auto reply = start_call(*commit_proxies[1], request);
  ASSERT_TRUE(world.run_until([&] { return reply.is_ready(); }, 3s));
  EXPECT_TRUE(reply.get_value().has_error(ErrorCode::generation_ended));
  EXPECT_EQ(commit_proxies[1]->role->get_health().suspected_nodes,
            std::vector<NodeId>{sequencer->node.id});
}

TEST_F(CommitPath, FencedGenerationGivesNoReadVersion) {
  ASSERT_TRUE(call(*logs[1], FenceRequest{}).is_ok());
  ASSERT_TRUE(call(*logs[3], FenceRequest{}).is_ok());
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(
        call(*read_version_proxy, ReadVersionRequest{}).has_error(ErrorCode::generation_ended));
  }
}

TEST_F(CommitPath, ReadVersionRequestJoinsNoBatchInFlight) {
  const CommitRequest request = make_commit({}, {"key"});
  world.get_network().delay_traffic(sequencer->process, read_version_proxy->process, 50ms);
  const auto early = start_call(*read_version_proxy, ReadVersionRequest{});
  world.run_for(5ms);
  const Version commit_version = commit(request)->version;
  ASSERT_FALSE(early.is_ready());
  EXPECT_GE(get_read_version(), commit_version);
}

TEST_F(CommitPath, LaterReadVersionBatchAnswersOneThatASlowLogDelays) {
  world.get_network().delay_traffic(logs[0]->process, read_version_proxy->process, 500ms);
  const auto delayed = start_call(*read_version_proxy, ReadVersionRequest{});
  world.run_for(20ms);
  ASSERT_FALSE(delayed.is_ready());
  get_read_version();
  world.run_for(5ms);
  EXPECT_TRUE(delayed.is_ready());
}

TEST(ReadVersionQueue, OneCredentialTakesAtMostHalfOfIt) {
  RoleOptions options;
  options.read_version_proxy->max_queued_requests = 8;
  Pipeline pipeline(options);
  const PipelineHost& proxy = *pipeline.read_version_proxy;
  pipeline.world.get_network().delay_traffic(pipeline.sequencer->process, proxy.process, 50ms);
  for (int count = 0; count < 4; ++count) pipeline.start_call(proxy, ReadVersionRequest{});
  EXPECT_TRUE(pipeline.call(proxy, ReadVersionRequest{}).has_error(ErrorCode::server_overloaded));
  pipeline.world.run_for(200ms);
  EXPECT_TRUE(pipeline.call(proxy, ReadVersionRequest{}).is_ok());
}

TEST(ReadVersionQueue, FullQueueAdmitsOneRequestOfAnotherConnection) {
  RoleOptions options;
  options.read_version_proxy->max_queued_requests = 2;
  Pipeline pipeline(options);
  const PipelineHost& proxy = *pipeline.read_version_proxy;
  PipelineHost& other_client = *pipeline.rate_limiter;
  const auto start_other_call = [&] {
    return pipeline.world.start(other_client.process,
                                make_task<Result<ReadVersionReply>>(other_client.transport.call(
                                    proxy.get_endpoint(), ReadVersionRequest{})));
  };
  pipeline.world.get_network().delay_traffic(pipeline.sequencer->process, proxy.process, 50ms);
  for (int round = 0; round < 2; ++round) {
    pipeline.start_call(proxy, ReadVersionRequest{});
    pipeline.world.run_for(10ms);
    const auto first_reply = start_other_call();
    const auto second_reply = start_other_call();
    pipeline.world.run_for(500ms);
    EXPECT_TRUE(first_reply.get_value().is_ok());
    EXPECT_TRUE(second_reply.get_value().has_error(ErrorCode::server_overloaded));
  }
}

TEST_F(CommitPath, FindsTenantAsSoonAsItIsAcknowledged) {
  const TenantInfo created{make_tenant_id(kOutcomeBucketCount + 2), "created"};
  apply_delta({PutTenant{created}});
  EXPECT_EQ(call(*read_version_proxy, FindTenantRequest{"created"})->tenant, created.id);
  apply_delta({RemoveTenant{created.id}});
  EXPECT_TRUE(call(*read_version_proxy, FindTenantRequest{"created"})
                  .has_error(ErrorCode::tenant_not_found));
}

TEST_F(CommitPath, SpreadsALargeSnapshotOverPacedBatches) {
  constexpr size_t kTenantCount = 2000;
  std::vector<MetadataChange> changes;
  changes.reserve(kTenantCount);
  for (size_t index = 0; index < kTenantCount; ++index) {
    changes.emplace_back(PutTenant{
        {make_tenant_id(kOutcomeBucketCount + 2 + index), fmt::format("{:1000}", index)}});
  }
  apply_delta(changes);
  const CommitProxyOptions defaults;
  world.run_for(defaults.snapshot_interval + 1s);

  SnapshotAssembler assembler;
  std::optional<Snapshot> snapshot;
  const std::vector<StreamEntry> parts = read_stream(kMetadataSnapshotStream);
  for (const StreamEntry& part : parts) {
    EXPECT_LT(part.payload.size(), 2 * defaults.snapshot_part_bytes);
    snapshot = *assembler.add_entry(part.version, part.payload);
  }
  ASSERT_TRUE(snapshot.has_value());
  EXPECT_EQ(snapshot->metadata.get_tenant_names().size(), 2 + kTenantCount);
  EXPECT_GT(parts.back().version - snapshot->version, kVersionsPerSecond / 10);
}

TEST(CommitMaintenance, WritesSnapshotsAndTrimsEveryOutcomeBucket) {
  RoleOptions options;
  options.commit_proxy->snapshot_interval = 1s;
  Pipeline pipeline(options, {.outcome_retention = 2 * kVersionsPerSecond});
  pipeline.world.run_for(5s);
  const std::vector<StreamEntry> snapshots = pipeline.read_stream(kMetadataSnapshotStream);
  ASSERT_GE(snapshots.size(), 4);
  EXPECT_LT(snapshots.front().version, Pipeline::kStartVersion + kVersionsPerSecond / 10);
  const auto snapshot =
      *SnapshotAssembler().add_entry(snapshots.back().version, snapshots.back().payload);
  EXPECT_NE(snapshot->metadata.find_tenant(pipeline.tenant.id), nullptr);

  std::set<TenantId> trimmed_buckets;
  for (const LoggedMutation& logged : pipeline.read_mutations(Pipeline::kFirstTeam, {})) {
    if (logged.type != MutationType::clear_range) continue;
    trimmed_buckets.insert(logged.tenant);
    EXPECT_EQ(decode_big_endian(logged.value.substr(1)), logged.version - 2 * kVersionsPerSecond);
  }
  EXPECT_EQ(trimmed_buckets.size(), kOutcomeBucketCount);
}

TEST_F(CommitPath, LocatesAdjacentShardsOfOneTeamTogether) {
  const KeyRange middle = make_absolute_range(tenant.id, "c", "e");
  const LocateRequest request{tenant.id, {"", "z"}};
  apply_delta({AssignShard{middle, {kFirstTeam}}});
  world.run_for(1s);
  EXPECT_EQ(call(*read_version_proxy, request)->shards.size(), 1);
  apply_delta({AssignShard{middle, {kFirstTeam, kSecondTeam}}});
  apply_delta({AssignShard{middle, {kSecondTeam}}});
  world.run_for(1s);
  EXPECT_EQ(call(*read_version_proxy, request)->shards.size(), 3);
}

TEST(ResolverHandover, ConflictSurvivesABoundaryMove) {
  RoleOptions options;
  options.sequencer->min_balanced_transactions_per_second = 1;
  options.sequencer->tenant_split_transactions_per_second = 1;
  Pipeline pipeline(options);
  const CommitRequest stale = pipeline.make_commit({"zz"}, {"result"});
  ASSERT_TRUE(pipeline.commit(pipeline.make_commit({}, {"zz"})).is_ok());
  const auto get_second_resolver_load = [&] {
    return pipeline.resolvers[1]->role->get_metrics().front().value;
  };
  for (int count = 0; count < 300; ++count) {
    const Bytes key(1, static_cast<char>('a' + count % 20));
    ASSERT_TRUE(pipeline.commit(pipeline.make_commit({}, {key})).is_ok());
    pipeline.world.run_for(10ms);
  }
  EXPECT_GT(get_second_resolver_load(), 10);
  EXPECT_TRUE(pipeline.commit(stale).has_error(ErrorCode::not_committed));
}

}  // namespace
}  // namespace cirrus
