#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

class StorageReads : public StorageFixture {
 protected:
  void SetUp() override { start_cluster(); }

  Future<Result<WatchFired>> start_watch(size_t index, BytesView key, std::optional<Bytes> value) {
    const WatchRequest request{{tenant_, log_.get_version()}, Bytes(key), std::move(value)};
    return world_.start(client_, read_first_item(transport_.open_stream(
                                     nodes_[index].info.get_storage_endpoint(), request)));
  }

  static Task<Result<WatchFired>> read_first_item(rpc::Stream<WatchFired> stream) {
    co_return co_await stream.read_next();
  }
};

TEST_F(StorageReads, ServesEachVersionOfTheWindow) {
  const Version first = set("a", "1");
  const Version second = write(MutationType::append_if_fits, "a", "2");
  const Version third = write(MutationType::clear_range, "", "b");
  EXPECT_EQ(get(0, "a", first - 1), "absent");
  EXPECT_EQ(get(0, "a", first), "1");
  EXPECT_EQ(get(0, "a", second), "12");
  EXPECT_EQ(get(0, "a", third), "absent");
  EXPECT_EQ(get(0, "a", third + 60 * kVersionsPerSecond), "future_version");
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(get(0, "a", third), "transaction_too_old");
}

TEST_F(StorageReads, MergesTheWindowWithTheEngineUnderLimits) {
  for (const char* key : {"a", "b", "c", "d"}) set(key, "old");
  empty_cache(0);
  write(MutationType::clear, "b");
  write(MutationType::append_if_fits, "c", "+");
  GetRangeRequest request = make_scan(set("e", "new"));
  request.is_reverse = true;
  request.row_limit = 3;
  EXPECT_EQ(describe(call(0, request)), "e=new d=old c=old+ ...");
  request.byte_limit = 1;
  EXPECT_EQ(describe(call(0, request)), "e=new ...");
  EXPECT_EQ(scan(0), "a=old c=old+ d=old e=new");

  const double disk_read_count = get_metric(0, "disk_reads_total");
  EXPECT_EQ(scan(0), "a=old c=old+ d=old e=new");
  EXPECT_EQ(get(0, "bb"), "absent");
  EXPECT_EQ(get_metric(0, "disk_reads_total"), disk_read_count);
}

TEST_F(StorageReads, RefusesInvalidRequests) {
  const Version version = log_.get_version();
  EXPECT_EQ(get(0, Bytes(kMaxKeyBytes + 1, 'k')), "key_too_large");
  EXPECT_EQ(describe(call(0, GetRangeRequest{{tenant_, version}, {"b", "a"}})), "inverted_range");
  EXPECT_EQ(describe(call(0, GetValueRequest{{get_outcome_bucket(0), version}, "h"})),
            "tenant_not_found");
  EXPECT_EQ(get(2, "a"), "wrong_shard");
  EXPECT_EQ(get(4, "a"), "wrong_shard");
}

TEST_F(StorageReads, RefusesRemovedTenantAcrossRestart) {
  const Version removal = log_.append_delta({RemoveTenant{tenant_}});
  EXPECT_EQ(get(0, "a", removal), "tenant_not_found");
  EXPECT_EQ(get(0, "a", removal - 1), "absent");
  EXPECT_EQ(scan(0), "tenant_not_found");
  empty_cache(0);
  EXPECT_EQ(get(0, "a"), "tenant_not_found");
}

TEST_F(StorageReads, ApplicationVersionWaitsForCommit) {
  log_.hold_commits();
  const GetValueRequest request{{tenant_, set("a", "1"), false}, "a"};
  EXPECT_EQ(describe(call(0, request)), "future_version");
  log_.resume_commits();
  EXPECT_EQ(describe(call(0, request)), "1");
}

TEST_F(StorageReads, RecoveryDiscardsUncommittedVersionsAndKeepsTheWindow) {
  const Version committed = set("a", "1");
  log_.hold_commits();
  set("a", "2");
  set("b", "2");
  log_.append_delta({RemoveTenant{tenant_}});
  world_.run_for(kPersistenceDelay);
  recover(committed);
  EXPECT_EQ(scan(0), "a=1");
  EXPECT_EQ(get(0, "a", committed), "1");
  empty_cache(0);
  EXPECT_EQ(scan(0), "a=1");
}

TEST_F(StorageReads, RechecksTheWindowAfterDiskWait) {
  set("a", "0");
  empty_cache(0);
  const Version version = set("b", "1");
  set("b", "2");
  world_.run_for(4s);
  nodes_[0].process->stall_disk(4s);
  const auto rows = start_call(0, make_scan(version));
  const auto value = start_call(0, GetValueRequest{{tenant_, version}, "a"});
  EXPECT_EQ(describe(wait_for_result(rows)), "transaction_too_old");
  EXPECT_EQ(describe(wait_for_result(value)), "transaction_too_old");
}

// The client knows that the version has committed, but the node does not and rolls it back.
TEST_F(StorageReads, RechecksTheAppliedVersionAfterDiskWait) {
  set("a", "0");
  empty_cache(0);
  log_.hold_commits();
  const Version version = set("b", "1");
  world_.run_for(50ms);
  nodes_[0].process->stall_disk(300ms);
  const auto rows = start_call(0, make_scan(version));
  world_.run_for(50ms);
  log_.pause_stream(kTeam, version - 1);
  recover(version);
  world_.run_for(400ms);
  log_.resume_stream(kTeam);
  const std::string result = describe(wait_for_result(rows));
  EXPECT_TRUE(result == "a=0 b=1" || result == "process_behind") << result;
}

TEST_F(StorageReads, LaggingNodeFailsAtOnceAndCatchesUp) {
  log_.pause_stream(kTeam, log_.get_version());
  set("a", "1");
  world_.run_for(1s);
  const Duration start_time = world_.get_time();
  EXPECT_EQ(get(0, "a"), "process_behind");
  EXPECT_LT(world_.get_time() - start_time, 100ms);
  log_.resume_stream(kTeam);
  world_.run_for(100ms);
  EXPECT_EQ(get(0, "a"), "1");
}

TEST_F(StorageReads, HungDiskFailsReadsAndAtomicOperationsResumeAfterIt) {
  set("a", "0");
  empty_cache(0);
  nodes_[0].process->stall_disk(20s);
  const auto rows = start_call(0, make_scan(log_.get_version()));
  EXPECT_EQ(get(0, "a"), "process_behind");
  EXPECT_EQ(describe(wait_for_result(rows)), "process_behind");
  write(MutationType::append_if_fits, "a", "+");
  world_.run_for(20s);
  EXPECT_EQ(get(0, "a"), "0+");
}

TEST_F(StorageReads, FindsOutcomes) {
  using Outcome = FindOutcomeReply::Outcome;
  const TenantId bucket = get_outcome_bucket(3);
  const Version version = log_.get_version() + 1;
  Bytes record;
  Writer(record).write_fixed(OutcomeEntry{7, 1, 0});
  Writer(record).write_fixed(OutcomeEntry{7, 2, 5});
  log_.append_mutations(
      {{MutationType::set, make_outcome_key(bucket, version), record},
       {MutationType::set, make_outcome_horizon_key(bucket), encode_big_endian(version - 10)}});
  const auto find = [&](uint64_t sequence, Version after_version) {
    return *call(0, FindOutcomeRequest{{bucket, version}, {7, sequence}, after_version, version});
  };
  EXPECT_EQ(find(2, version - 1).outcome, Outcome::committed);
  EXPECT_EQ(find(2, version - 1).commit.version, version);
  EXPECT_EQ(find(2, version - 1).commit.batch_index, 5);
  EXPECT_EQ(find(2, version).outcome, Outcome::absent);
  EXPECT_EQ(find(3, version - 11).outcome, Outcome::absent);
  EXPECT_EQ(find(3, version - 12).outcome, Outcome::forgotten);
}

TEST_F(StorageReads, OutcomeSearchCoversOnlyTheVersionsThatTheExpiryAdmits) {
  const TenantId bucket = get_outcome_bucket(0);
  const Version version = log_.get_version() + 1;
  Bytes record;
  Writer(record).write_fixed(OutcomeEntry{7, 1, 0});
  log_.append_mutations({{MutationType::set, make_outcome_key(bucket, version), record}});
  const auto find_outcome = [&](Version expiry_version) {
    return call(0, FindOutcomeRequest{{bucket, version}, {7, 1}, 0, expiry_version})->outcome;
  };
  const Version latest_expiry = version + nodes_[0].views->get()->state.limits.max_commit_expiry;
  EXPECT_EQ(find_outcome(latest_expiry), FindOutcomeReply::Outcome::committed);
  EXPECT_EQ(find_outcome(latest_expiry + 1), FindOutcomeReply::Outcome::absent);
}

TEST_F(StorageReads, ScanSkipsDequeuedRowsWithoutTheEngine) {
  constexpr size_t kBatchCount = 10;
  const size_t row_count = 2 * options_.max_cached_load_row_count;
  for (size_t index = 0; index < kBatchCount * row_count; ++index)
    set(encode_big_endian(index), "job");
  empty_cache(0);
  for (size_t batch = 0; batch < kBatchCount; ++batch) {
    GetRangeRequest request = make_scan(log_.get_version());
    request.row_limit = row_count;
    const Result<GetRangeReply> head = call(0, request);
    ASSERT_EQ(head->rows.begin()->key, encode_big_endian(batch * row_count));
    for (const KeyValueView& row : head->rows) write(MutationType::clear, row.key);
  }
  const double engine_read_count = get_metric(0, "engine_reads_total");
  GetRangeRequest request = make_scan(log_.get_version());
  request.range.end = encode_big_endian((kBatchCount - 2) * row_count);
  EXPECT_TRUE(call(0, request)->rows.empty());
  EXPECT_EQ(get_metric(0, "engine_reads_total"), engine_read_count);
}

TEST_F(StorageReads, WatchFiresOnlyForCommittedChange) {
  const Version committed = set("a", "1");
  const auto watch = start_watch(0, "a", "1");
  log_.hold_commits();
  set("a", "2");
  world_.run_for(1s);
  recover(committed);
  set("a", "1");
  world_.run_for(kPersistenceDelay);
  EXPECT_FALSE(watch.is_ready());
  const Version change = write(MutationType::clear_range, "", "b");
  EXPECT_EQ(wait_for_result(watch)->version, change);
  world_.run_for(100ms);
  EXPECT_EQ(get_metric(0, "watches"), 0);
}

TEST_F(StorageReads, WatchFailsWhenItsShardMoves) {
  const auto watch = start_watch(0, "a", std::nullopt);
  const KeyRange range = get_tenant_range(tenant_);
  log_.append_delta({AssignShard{range, {kTeam, kOtherTeam}}});
  world_.run_for(1s);
  EXPECT_FALSE(watch.is_ready());
  log_.append_delta({AssignShard{range, {kOtherTeam}}});
  EXPECT_TRUE(wait_for_result(watch).has_error(ErrorCode::wrong_shard));
}

TEST_F(StorageReads, EstimatesSizesAndTraffic) {
  for (int index = 0; index < 1000; ++index) set(fmt::format("{:04}", index), Bytes(88, 'v'));
  world_.run_for(kPersistenceDelay);
  const auto estimate = call(0, EstimateSizeRequest{tenant_, {"", "\xff"}, 25'000});
  EXPECT_NEAR(estimate->byte_count, 100'000, 20'000);
  EXPECT_EQ(estimate->split_keys.size(), 3);

  const auto loads = call(0, ShardLoadsRequest{{get_tenant_range(tenant_)}});
  const ShardLoad& load = loads->shards.at(0);
  EXPECT_NEAR(load.writes_per_second, 125, 60);
  EXPECT_EQ(load.reads_per_second, 0);
  for (const Bytes& key : {load.size_split_key, load.traffic_split_key}) {
    EXPECT_TRUE(make_absolute_range(tenant_, "0250", "0750").contains(key)) << escape_bytes(key);
  }
}

using StorageLimits = StorageFixture;

TEST_F(StorageLimits, StalledDiskBoundsMemoryAndLosesNoWrite) {
  options_.memory_bytes = 200'000;
  start_cluster();
  nodes_[0].process->stall_disk(3s);
  double max_memory_bytes = 0;
  for (int index = 0; index < 1000; ++index) {
    set(std::to_string(index), Bytes(1000, 'v'));
    world_.run_for(2ms);
    max_memory_bytes = std::max(max_memory_bytes, get_metric(0, "memory_bytes"));
  }
  EXPECT_LT(max_memory_bytes, options_.memory_bytes);
  world_.run_for(5s);
  const RangeDigestRequest digest{get_tenant_range(tenant_), log_.get_version(), 0};
  EXPECT_EQ(call(0, digest)->row_count, 1000);
  EXPECT_EQ(call(0, digest)->digest, call(1, digest)->digest);
}

TEST_F(StorageLimits, ReplySizeDoesNotLimitTheLoadsOfADigest) {
  options_.max_reply_bytes = 64;
  start_cluster();
  for (int index = 0; index < 1000; ++index) set(std::to_string(index), "value");
  empty_cache(0);
  EXPECT_EQ(call(0, RangeDigestRequest{get_tenant_range(tenant_), log_.get_version()})->row_count,
            1000);
  EXPECT_EQ(get_metric(0, "disk_reads_total"), 1);
}

TEST_F(StorageLimits, ReadsWaitWhileTheirClientTakesNoReplies) {
  start_cluster();
  const Bytes value(90'000, 'v');
  set("a", value);
  empty_cache(0);
  nodes_[0].process->stall_disk(100ms);
  std::vector<Future<Result<GetValueReply>>> reads(300);
  for (auto& read : reads)
    read = start_call(0, GetValueRequest{{tenant_, log_.get_version()}, "a"});
  world_.run_for(50ms);
  client_.pause();
  world_.run_for(400ms);
  EXPECT_LT(get_metric(0, "reads_total"), 100);
  client_.resume();
  for (const auto& read : reads) ASSERT_TRUE(describe(wait_for_result(read)) == value);
}

TEST_F(StorageLimits, TenantWithFullQueueLeavesRoomForAnother) {
  options_.max_pending_read_count = 8;
  start_cluster();
  empty_cache(0);
  const TenantId quiet_tenant = make_tenant_id(kOutcomeBucketCount + 1);
  const Version version = log_.append_delta({PutTenant{{.id = quiet_tenant, .name = "quiet"}}});
  nodes_[0].process->stall_disk(500ms);
  std::vector<Future<Result<GetValueReply>>> reads;
  reads.reserve(8);
  for (int index = 0; index < 8; ++index) {
    reads.push_back(start_call(0, GetValueRequest{{tenant_, version}, std::to_string(index)}));
  }
  EXPECT_EQ(describe(call(0, GetValueRequest{{quiet_tenant, version}, "a"})), "absent");
  EXPECT_EQ(describe(wait_for_result(reads[3])), "absent");
  EXPECT_EQ(describe(wait_for_result(reads[4])), "server_overloaded");
}

}  // namespace
}  // namespace cirrus::storage
