#include <gtest/gtest.h>

#include "protocol/backpressure_messages.h"
#include "protocol/controller_messages.h"
#include "protocol/rate_limiter_messages.h"
#include "rpc/service.h"
#include "unit/commit/pipeline.h"

namespace cirrus {
namespace {

// Two tenants commit in closed loops. The test acts as the controller and reports both teams.
class RateLimits : public testing::Test, public Pipeline {
 protected:
  RateLimits() {
    client->process.emplace<rpc::Service>(client->transport, kControllerService)
        .add_handler(this, &RateLimits::list_nodes);
  }
  ~RateLimits() override { world.shut_down(); }

  Result<ListNodesReply> list_nodes(const ListNodesRequest& /*request*/) {
    const StorageProgress progress{.applied_version = latest_version_ - lag_versions_};
    return ListNodesReply{
        {{.report = {.node = {kFirstTeam}, .storage = progress}, .is_alive = is_first_team_alive_},
         {.report = {.node = {kSecondTeam},
                     .storage = StorageProgress{.applied_version =
                                                    latest_version_ + 60 * kVersionsPerSecond}},
          .is_alive = true}}};
  }

  void start_slow_storage() {
    simulator::Process& process = world.add_process("storage");
    auto& storage = process.emplace<PipelineHost>(process, kFirstTeam);
    process.emplace<rpc::Service>(storage.transport, kFirstTeam)
        .add_handler(this, &RateLimits::await_applied);
  }

  Task<Result<rpc::Empty>> await_applied(AwaitAppliedRequest /*request*/) {
    co_await sleep_for(100ms);
    co_return rpc::Empty{};
  }

  Task<> commit_repeatedly(TenantId id, size_t value_size, size_t proxy_index, Duration pause) {
    CommitRequest request{id};
    request.mutations.push_back({MutationType::set, "key", Bytes(value_size, 'v')});
    return repeat_request(std::move(request), proxy_index, pause, commit_counts_[id]);
  }

  Task<> repeat_request(CommitRequest request, size_t proxy_index, Duration pause,
                        int& commit_count) {
    while (true) {
      request.expiry_version = latest_version_ + view.state.limits.max_commit_expiry;
      const Result<CommitReply> reply =
          co_await client->transport.call(commit_proxies[proxy_index]->get_endpoint(), request);
      if (reply.is_ok()) {
        latest_version_ = reply->version;
        ++commit_count;
      }
      co_await sleep_for(pause);
    }
  }

  void start_tenants() {
    client->process.spawn(commit_repeatedly(tenant.id, 10'000, 0, 0ms));
    client->process.spawn(commit_repeatedly(tenant.id, 10'000, 1, 1ms));
    client->process.spawn(commit_repeatedly(other_tenant.id, 10, 0, 18ms));
  }

  // The tenant's keys from "second" on move to kSecondTeam, and get one writer.
  void start_second_team_writer() {
    const KeyRange range = make_absolute_range(tenant.id, "second", kRelativeKeyEnd);
    apply_delta({AssignShard{range, {kFirstTeam, kSecondTeam}}});
    apply_delta({AssignShard{range, {kSecondTeam}}});
    CommitRequest request{tenant.id};
    request.mutations.push_back({MutationType::set, "second", Bytes(10'000, 'v')});
    client->process.spawn(repeat_request(request, 0, 0ms, second_team_commit_count_));
  }

  // Counts the commits of one second, after the limits have settled.
  void measure_commits() {
    world.run_for(8s);
    for (auto& [id, commit_count] : commit_counts_) commit_count = 0;
    second_team_commit_count_ = 0;
    world.run_for(1s);
  }

  Version latest_version_ = kStartVersion;
  Version lag_versions_ = 0;
  bool is_first_team_alive_ = true;
  std::map<TenantId, int> commit_counts_;
  int second_team_commit_count_ = 0;
};

TEST_F(RateLimits, CommitQuotaHoldsAcrossProxies) {
  tenant.quota.commits_per_second = 100;
  apply_delta({PutTenant{tenant}});
  start_tenants();
  measure_commits();
  EXPECT_NEAR(commit_counts_[tenant.id], 100, 15);
  EXPECT_GE(commit_counts_[other_tenant.id], 45);

  const DescribeLoadReply load = *call(*rate_limiter, DescribeLoadRequest{});
  EXPECT_EQ(load.heaviest_tenants.at(0).name, tenant.name);
  EXPECT_TRUE(load.throttling_reasons.at(0).starts_with("tenant \"first\" exceeds its quota"));
}

TEST_F(RateLimits, LaggingTeamSlowsOnlyItsHeavyTenantUntilItCatchesUp) {
  start_tenants();
  lag_versions_ = 2 * kVersionsPerSecond;
  world.run_for(10s);
  measure_commits();
  EXPECT_LT(commit_counts_[tenant.id], 20);
  EXPECT_GE(commit_counts_[other_tenant.id], 45);
  EXPECT_TRUE(call(*rate_limiter, DescribeLoadRequest{})
                  ->throttling_reasons.at(0)
                  .starts_with("storage team 3 lags"));

  lag_versions_ = 0;
  measure_commits();
  EXPECT_GT(commit_counts_[tenant.id], 500);
}

TEST_F(RateLimits, LaggingTeamDoesNotSlowWritesToAnotherTeam) {
  apply_delta({AssignShard{get_tenant_range(tenant.id), {kFirstTeam, kSecondTeam}}});
  apply_delta({AssignShard{get_tenant_range(tenant.id), {kSecondTeam}}});
  start_tenants();
  lag_versions_ = 2 * kVersionsPerSecond;
  measure_commits();
  EXPECT_GT(commit_counts_[tenant.id], 500);
}

TEST_F(RateLimits, LaggingTeamDoesNotSlowItsHeavyTenantOnAnotherTeam) {
  start_second_team_writer();
  for (int count = 0; count < 10; ++count) {
    client->process.spawn(commit_repeatedly(tenant.id, 10'000, 0, 0ms));
  }
  lag_versions_ = 2 * kVersionsPerSecond;
  measure_commits();
  EXPECT_LT(commit_counts_[tenant.id], 20);
  EXPECT_GT(second_team_commit_count_, 300);

  lag_versions_ = 0;
  measure_commits();
  EXPECT_GT(commit_counts_[tenant.id], 500);
}

TEST_F(RateLimits, LaggingTeamSlowsACommitWhoseFirstKeyIsOnAnotherTeam) {
  start_second_team_writer();
  client->process.spawn(commit_repeatedly(tenant.id, 10'000, 0, 0ms));
  CommitRequest request{tenant.id};
  request.mutations.push_back({MutationType::set, "second", "value"});
  request.mutations.push_back({MutationType::set, "key", Bytes(10'000, 'v')});
  client->process.spawn(repeat_request(request, 0, 0ms, commit_counts_[tenant.id]));
  lag_versions_ = 2 * kVersionsPerSecond;
  measure_commits();
  EXPECT_LT(commit_counts_[tenant.id], 20);
}

TEST_F(RateLimits, DeadTeamSlowsOnlyTheWritesToIt) {
  start_second_team_writer();
  client->process.spawn(commit_repeatedly(tenant.id, 10'000, 0, 0ms));
  is_first_team_alive_ = false;
  measure_commits();
  EXPECT_LT(commit_counts_[tenant.id], 20);
  EXPECT_GT(second_team_commit_count_, 300);
}

TEST_F(RateLimits, DeadTeamTakesLargeCommitsAtTheSameRateOfBytes) {
  CommitRequest request{tenant.id};
  for (int index = 0; index < 20; ++index) {
    request.mutations.push_back({MutationType::set, std::to_string(index), Bytes(100'000, 'v')});
  }
  is_first_team_alive_ = false;
  client->process.spawn(commit_repeatedly(other_tenant.id, 10, 0, 18ms));
  world.run_for(2s);
  client->process.spawn(repeat_request(request, 0, 0ms, commit_counts_[tenant.id]));
  world.run_for(20s);
  EXPECT_LE(commit_counts_[tenant.id], 2);
}

TEST_F(RateLimits, LaggingTeamSlowsTheCommitsWhoseFeedItStores) {
  const KeyRange range = make_absolute_range(tenant.id, "", kUserKeyEnd);
  apply_delta({AssignShard{range, {kFirstTeam, kSecondTeam}}});
  apply_delta({AssignShard{range, {kSecondTeam}}});
  tenant.feeds.push_back({"all", "", 1h});
  apply_delta({PutTenant{tenant}});
  start_tenants();
  lag_versions_ = 2 * kVersionsPerSecond;
  measure_commits();
  EXPECT_LT(commit_counts_[tenant.id], 20);
}

TEST_F(RateLimits, BulkWriterAdvancesAtTheSpeedOfItsStorageTeam) {
  start_slow_storage();
  for (int count = 0; count < 20; ++count) {
    client->process.spawn(commit_repeatedly(tenant.id, 100'000, 0, 0ms));
  }
  client->process.spawn(commit_repeatedly(other_tenant.id, 10, 0, 18ms));
  measure_commits();
  // A window of two transactions takes 100 ms to apply, and pauses for the maximum of 100 ms.
  EXPECT_NEAR(commit_counts_[tenant.id], 10, 2);
  EXPECT_GE(commit_counts_[other_tenant.id], 45);
}

TEST_F(RateLimits, FloodOfSmallCommitsHasAWindowOnlyBesideAnotherTenant) {
  start_slow_storage();
  for (int count = 0; count < 60; ++count) {
    client->process.spawn(commit_repeatedly(tenant.id, 8000, 0, 5ms));
  }
  measure_commits();
  EXPECT_GT(commit_counts_[tenant.id], 2000);

  client->process.spawn(commit_repeatedly(other_tenant.id, 10, 0, 18ms));
  measure_commits();
  // A window holds 16 transactions.
  EXPECT_NEAR(commit_counts_[tenant.id], 80, 20);
  EXPECT_GE(commit_counts_[other_tenant.id], 45);
}

TEST(BulkBurst, RefusalIsHeldUntilTheRetryWouldFit) {
  Pipeline pipeline(make_role_options(
      {.max_batches_in_flight = 1, .max_batch_bytes = 1, .max_queued_bytes = 250'000}));
  pipeline.world.get_network().delay_traffic(pipeline.logs[0]->process, pipeline.sequencer->process,
                                             50ms);
  CommitRequest request = pipeline.make_commit({}, {});
  request.mutations.push_back({MutationType::set, "key", Bytes(100'000, 'v')});
  std::vector<Future<Result<CommitReply>>> replies;
  while (replies.size() < 5)
    replies.push_back(pipeline.start_call(*pipeline.commit_proxies[0], request));
  pipeline.world.run_for(30ms);
  EXPECT_FALSE(replies.back().is_ready());
  pipeline.world.run_for(2100ms);
  EXPECT_TRUE(replies.front().get_value().is_ok());
  EXPECT_TRUE(replies.back().get_value().has_error(ErrorCode::server_overloaded));
}

TEST(BulkBurst, OversizedCommitLeavesRoomForSmallOnesOfAnotherTenant) {
  Pipeline pipeline(make_role_options({.max_batches_in_flight = 1, .max_queued_bytes = 10'000}));
  pipeline.world.get_network().delay_traffic(pipeline.logs[0]->process, pipeline.sequencer->process,
                                             50ms);
  CommitRequest small_request = pipeline.make_commit({}, {"key"});
  CommitRequest large_request = pipeline.make_commit({}, {});
  large_request.mutations.push_back({MutationType::set, "key", Bytes(100'000, 'v')});
  for (const CommitRequest& request : {small_request, large_request}) {
    pipeline.start_call(*pipeline.commit_proxies[0], request);
    pipeline.world.run_for(10ms);
  }
  small_request.tenant = pipeline.other_tenant.id;
  const auto first_reply = pipeline.start_call(*pipeline.commit_proxies[0], small_request);
  EXPECT_TRUE(pipeline.commit(small_request).is_ok());
  ASSERT_TRUE(pipeline.world.run_until([&] { return first_reply.is_ready(); }));
  EXPECT_TRUE(first_reply.get_value().is_ok());
}

TEST_F(RateLimits, DescribesTheHottestRange) {
  const CommitRequest stale = make_commit({"hot"}, {});
  ASSERT_TRUE(commit(make_commit({}, {"hot"})).is_ok());
  ASSERT_FALSE(commit(stale).is_ok());
  world.run_for(1200ms);
  const DescribeLoadReply load = *call(*rate_limiter, DescribeLoadRequest{});
  ASSERT_EQ(load.hottest_ranges.size(), 1);
  EXPECT_EQ(load.hottest_ranges[0].range, make_single_key_range("hot"));
  EXPECT_EQ(load.hottest_ranges[0].tenant_name, tenant.name);
}

// One tenant commits at a fixed rate beside another, and retries every failure after 20 ms.
class OpenLoop : public testing::Test, public Pipeline {
 protected:
  explicit OpenLoop(const RoleOptions& options = {}) : Pipeline(options) {}
  ~OpenLoop() override { world.shut_down(); }

  Task<> run_transaction(TenantId id) {
    const Duration start_time = world.get_time();
    const Bytes key = encode_big_endian(++started_count_);
    CommitRequest request{id};
    request.read_ranges.push_back({key, get_key_after(key)});
    request.mutations.push_back({MutationType::set, key, Bytes(500, 'v')});
    while (true) {
      const Result<ReadVersionReply> version =
          co_await client->transport.call(read_version_proxy->get_endpoint(), ReadVersionRequest{});
      request.read_version = version->version;
      request.expiry_version = version->version + 2 * kVersionsPerSecond;
      const Result<CommitReply> reply =
          co_await client->transport.call(commit_proxies[0]->get_endpoint(), request);
      if (reply.is_ok()) break;
      ++error_counts_[reply.get_error().code];
      co_await sleep_for(20ms);
    }
    ++commit_count_;
    max_latency_ = std::max(max_latency_, world.get_time() - start_time);
  }

  Task<> start_transactions() {
    TaskGroup transactions(co_await GetScheduler{});
    while (true) {
      for (int count = 0; count < 20; ++count) transactions.spawn(run_transaction(tenant.id));
      transactions.spawn(run_transaction(other_tenant.id));
      co_await sleep_for(5ms);
    }
  }

  void set_log_delay(Duration delay) {
    world.get_network().heal();
    world.get_network().delay_traffic(logs[0]->process, sequencer->process, delay);
  }

  uint64_t started_count_ = 0;
  uint64_t commit_count_ = 0;
  Duration max_latency_{};
  std::map<ErrorCode, int> error_counts_;
};

TEST_F(OpenLoop, RecoversFromALatencySpike) {
  client->process.spawn(start_transactions());
  set_log_delay(250ms);
  world.run_for(5s);
  set_log_delay(60ms);
  world.run_for(2s);
  max_latency_ = {};
  world.run_for(1s);
  EXPECT_LT(max_latency_, 200ms);
  EXPECT_LT(started_count_ - commit_count_, 1000);
}

class SlowOpenLoop : public OpenLoop {
 protected:
  SlowOpenLoop()
      : OpenLoop(make_role_options({.max_batches_in_flight = 1, .max_batch_transactions = 20})) {}
};

TEST_F(SlowOpenLoop, ShedsAtThreeTimesTheCapacityInsteadOfAging) {
  client->process.spawn(start_transactions());
  set_log_delay(13ms);
  world.run_for(3s);
  commit_count_ = 0;
  world.run_for(1s);
  EXPECT_GT(commit_count_, 1200);
  EXPECT_GT(error_counts_[ErrorCode::server_overloaded], 0);
  EXPECT_EQ(error_counts_.size(), 1);
  EXPECT_TRUE(call(*rate_limiter, DescribeLoadRequest{})
                  ->throttling_reasons.at(0)
                  .starts_with("tenant \"first\" exceeds its fair share"));
}

// One commit of 10 ms at a time, and a closed loop of small commits that keeps the queue filled.
class SaturatedProxy : public testing::Test, public Pipeline {
 protected:
  explicit SaturatedProxy(size_t max_queued_bytes = CommitProxyOptions().max_queued_bytes)
      : Pipeline(make_role_options({.max_batches_in_flight = 1,
                                    .max_batch_transactions = 1,
                                    .max_queued_bytes = max_queued_bytes})) {}
  ~SaturatedProxy() override { world.shut_down(); }

  void saturate_proxy(Duration batch_latency) {
    world.get_network().delay_traffic(logs[0]->process, sequencer->process, batch_latency);
    for (int count = 0; count < 4; ++count) client->process.spawn(commit_small_writes());
    world.run_for(200ms);
  }

  Task<Result<CommitReply>> commit_write(TenantId id, size_t value_bytes,
                                         Version margin = 4 * kVersionsPerSecond) {
    const Result<ReadVersionReply> version =
        co_await client->transport.call(read_version_proxy->get_endpoint(), ReadVersionRequest{});
    CommitRequest request{id};
    request.expiry_version = version->version + margin;
    request.mutations.push_back({MutationType::set, "key", Bytes(value_bytes, 'v')});
    co_return co_await client->transport.call(commit_proxies[0]->get_endpoint(), request);
  }

  Task<> commit_small_writes() {
    while (true) static_cast<void>(co_await commit_write(tenant.id, 100));
  }
};

// After as many bytes of the other tenant, every attempt would have expired.
TEST_F(SaturatedProxy, LargeCommitWaitsForAtMostOneBatchOfAnotherTenant) {
  saturate_proxy(10ms);
  const Duration start_time = world.get_time();
  const Result<CommitReply> reply =
      world.run(client->process, commit_write(other_tenant.id, 99'000));
  EXPECT_TRUE(reply.is_ok());
  EXPECT_LT(world.get_time() - start_time, 100ms);
}

TEST_F(SaturatedProxy, ShedsALargeCommitOnlyForWaitingBehindItsOwnTenant) {
  saturate_proxy(1300ms);
  const Duration start_time = world.get_time();
  const auto first = world.start(client->process, commit_write(other_tenant.id, 50'000));
  const auto second = world.start(client->process, commit_write(other_tenant.id, 50'000));
  ASSERT_TRUE(world.run_until([&] { return first.is_ready(); }));
  EXPECT_TRUE(first.get_value().is_ok());
  EXPECT_GT(world.get_time() - start_time, 1300ms + 1s);
  ASSERT_TRUE(world.run_until([&] { return second.is_ready(); }));
  EXPECT_TRUE(second.get_value().has_error(ErrorCode::server_overloaded));
}

TEST_F(SaturatedProxy, ExpiredCommitsUseNoBatchSlots) {
  world.get_network().delay_traffic(logs[0]->process, sequencer->process, 10ms);
  const Duration start_time = world.get_time();
  for (int count = 0; count < 20; ++count) {
    world.start(client->process, commit_write(other_tenant.id, 100, 0));
  }
  EXPECT_TRUE(world.run(client->process, commit_write(other_tenant.id, 100)).is_ok());
  EXPECT_LT(world.get_time() - start_time, 100ms);
}

class SaturatedProxyWithAFullQueue : public SaturatedProxy {
 protected:
  SaturatedProxyWithAFullQueue() : SaturatedProxy(100) {}
};

TEST_F(SaturatedProxyWithAFullQueue, AdmitsOneLargeCommitBesideTheSmallOnes) {
  saturate_proxy(10ms);
  const auto first = world.start(client->process, commit_write(other_tenant.id, 50'000));
  const auto second = world.start(client->process, commit_write(other_tenant.id, 50'000));
  ASSERT_TRUE(world.run_until([&] { return first.is_ready() && second.is_ready(); }));
  EXPECT_TRUE(first.get_value().is_ok());
  EXPECT_TRUE(second.get_value().has_error(ErrorCode::server_overloaded));
}

}  // namespace
}  // namespace cirrus
