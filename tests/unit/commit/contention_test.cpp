#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "roles/resolver/resolver.h"
#include "unit/commit/pipeline.h"

namespace cirrus {
namespace {

struct ContentionCase {
  int keys_per_transaction = 1;
  bool is_retry_identified = true;
  bool do_keys_change = false;
  double max_attempts_per_commit = 0;
};

// Clients that read and write keys of a small range, and retry without any backoff.
class HotRange : public testing::TestWithParam<ContentionCase>, public Pipeline {
 protected:
  static constexpr int kClientCount = 200;
  static constexpr int kKeyCount = 10;

  void choose_keys(CommitRequest& request) {
    request.read_ranges.clear();
    request.mutations.clear();
    for (int count = 0; count < GetParam().keys_per_transaction; ++count) {
      const Bytes key = std::to_string(random_.draw_below(kKeyCount));
      request.read_ranges.push_back({key, get_key_after(key)});
      request.mutations.push_back({MutationType::set, key, {}});
    }
  }

  Task<> run_client(int index) {
    CommitRequest request{tenant.id};
    for (bool is_retry = false;;) {
      if (!is_retry || GetParam().do_keys_change) choose_keys(request);
      request.id = {1, ++attempt_count_};
      const bool is_identified = is_retry && GetParam().is_retry_identified;
      request.conflict_count = is_identified ? request.conflict_count + 1 : 0;
      if (!is_identified) request.transaction_id = request.id.sequence;
      const Result<ReadVersionReply> version =
          co_await client->transport.call(read_version_proxy->get_endpoint(), ReadVersionRequest{});
      request.read_version = version->version;
      request.expiry_version = version->version + view.state.limits.max_commit_expiry;
      const Result<CommitReply> reply =
          co_await client->transport.call(commit_proxies[index % 2]->get_endpoint(), request);
      is_retry = !reply.is_ok();
      if (!is_retry) ++commit_counts_[index];
    }
  }

  Random random_{7};
  uint64_t attempt_count_ = 0;
  std::vector<int> commit_counts_ = std::vector<int>(kClientCount);
};

TEST_P(HotRange, BoundsAttemptsAndStarvesNoClient) {
  for (int index = 0; index < kClientCount; ++index) client->process.spawn(run_client(index));
  world.run_for(5s);
  const double commit_count = std::accumulate(commit_counts_.begin(), commit_counts_.end(), 0);
  EXPECT_LE(static_cast<double>(attempt_count_) / commit_count, GetParam().max_attempts_per_commit);
  EXPECT_GE(std::ranges::min(commit_counts_), commit_count / kClientCount / 4);
  // The simulated conflict window is below 5 ms.
  EXPECT_GE(commit_count, 5s / 5ms * kKeyCount / GetParam().keys_per_transaction / 2);
  client->process.crash();
}

TEST_P(HotRange, EachRolePollsOnlyUnderContention) {
  const auto count_polling_roles = [&] {
    const std::array hosts{sequencer, read_version_proxy, commit_proxies[0], resolvers[0], logs[0]};
    return std::ranges::count_if(hosts, [](PipelineHost* host) {
      return host->process.get_runtime().is_polling_requested();
    });
  };
  client->process.spawn(run_client(0));
  world.run_for(200ms);
  EXPECT_EQ(count_polling_roles(), 0);
  for (int index = 1; index < kClientCount; ++index) client->process.spawn(run_client(index));
  world.run_for(200ms);
  EXPECT_EQ(count_polling_roles(), 5);
  client->process.crash();
}

INSTANTIATE_TEST_SUITE_P(
    Contention, HotRange,
    testing::Values(ContentionCase{1, true, false, 2.2}, ContentionCase{2, true, false, 2.2},
                    ContentionCase{1, false, false, 2.2}, ContentionCase{2, false, false, 2.6},
                    ContentionCase{1, true, true, 3}, ContentionCase{1, false, true, 3}));

class HeldReplies : public testing::Test, public Pipeline {
 protected:
  HeldReplies() : Pipeline(make_options()) {}

  static RoleOptions make_options() {
    RoleOptions options;
    options.resolver->min_reservation = options.resolver->max_reservation = 500ms;
    return options;
  }

  // Leaves "hot" reserved for a transaction with `conflict_count` earlier conflicts, and another
  // transaction waiting for it.
  void reserve_key(uint32_t conflict_count) {
    holder_ = make_commit({"hot"}, {"hot"});
    holder_.conflict_count = conflict_count;
    const CommitRequest waiter = make_commit({"hot"}, {"hot"});
    ASSERT_TRUE(commit(make_commit({}, {"hot"})).is_ok());
    ASSERT_TRUE(commit(holder_).has_error(ErrorCode::not_committed));
    waiter_ = start_call(*commit_proxies[1], waiter);
    world.run_for(50ms);
    ASSERT_FALSE(waiter_.is_ready());
  }

  CommitRequest holder_;
  Future<Result<CommitReply>> waiter_;
};

TEST_F(HeldReplies, HeldReplyDoesNotDelayOtherCommits) {
  reserve_key(0);
  EXPECT_TRUE(commit(make_commit({"cold"}, {"cold"}), 1).is_ok());
  EXPECT_FALSE(waiter_.is_ready());
}

TEST_F(HeldReplies, WaiterIsReleasedOnceTheHoldersRetryIsCommitted) {
  reserve_key(0);
  holder_.read_version = get_read_version();
  holder_.conflict_count = 1;
  const auto retry = start_call(*commit_proxies[0], holder_);
  ASSERT_TRUE(world.run_until([&] { return waiter_.is_ready(); }, 20ms));
  EXPECT_TRUE(waiter_.get_value().has_error(ErrorCode::not_committed));
  EXPECT_TRUE(commit(make_commit({"hot"}, {"hot"})).is_ok());
  EXPECT_TRUE(retry.get_value().is_ok());
}

TEST_F(HeldReplies, ReservationOfAHolderThatNeverRetriesTimesOut) {
  reserve_key(0);
  world.run_for(500ms);
  ASSERT_TRUE(waiter_.is_ready());
  EXPECT_TRUE(waiter_.get_value().has_error(ErrorCode::not_committed));
}

TEST_F(HeldReplies, ReservationAbortsFirstAttemptsButNotBlindWrites) {
  reserve_key(1);
  const auto first_attempt = start_call(*commit_proxies[0], make_commit({"hot"}, {"hot", "x"}));
  world.run_for(50ms);
  EXPECT_TRUE(commit(make_commit({}, {"hot"})).is_ok());
  world.run_for(2s);
  EXPECT_TRUE(first_attempt.get_value().has_error(ErrorCode::not_committed));
}

TEST_F(HeldReplies, RangeConflictsWaitForEachOther) {
  const auto make_dequeue = [&](BytesView head) {
    CommitRequest request = make_commit({}, {Bytes(head)});
    request.read_ranges.push_back({"queue/", get_key_after(head)});
    return request;
  };
  const CommitRequest first = make_dequeue("queue/1");
  const CommitRequest second = make_dequeue("queue/2");
  ASSERT_TRUE(commit(make_dequeue("queue/1")).is_ok());
  ASSERT_TRUE(commit(first).has_error(ErrorCode::not_committed));
  waiter_ = start_call(*commit_proxies[1], second);
  world.run_for(100ms);
  EXPECT_FALSE(waiter_.is_ready());
  ASSERT_TRUE(commit(make_dequeue("queue/2")).is_ok());
  world.run_for(20ms);
  EXPECT_TRUE(waiter_.is_ready());
}

TEST_F(HeldReplies, EarlyConflictNamesAVersionThatCommitsLater) {
  std::vector<CommitRequest> requests(12);
  for (CommitRequest& request : requests) {
    request = make_commit({"hot"}, {"hot"});
    request.accepts_early_conflict = true;
  }
  std::vector<Future<Result<CommitReply>>> replies;
  replies.reserve(requests.size());
  for (const auto& request : requests) replies.push_back(start_call(*commit_proxies[0], request));
  world.run_for(50ms);
  std::erase_if(replies, [](const auto& reply) { return reply.is_ready(); });
  ASSERT_EQ(replies.size(), 10);

  const CommitRequest retry = make_commit({"hot"}, {"hot"});
  world.get_network().delay_traffic(logs[0]->process, sequencer->process, 100ms);
  const auto retry_reply = start_call(*commit_proxies[1], retry);
  world.run_for(50ms);
  const auto released = std::ranges::find_if(replies, &Future<Result<CommitReply>>::is_ready);
  ASSERT_NE(released, replies.end());
  const CommitReply conflict = *released->get_value();
  EXPECT_TRUE(conflict.is_early_conflict);
  EXPECT_LT(get_read_version(), conflict.version);

  EXPECT_GE(call(*commit_proxies[0], AwaitCommitRequest{conflict.version})->version,
            conflict.version);
  world.run_for(10ms);
  EXPECT_LE(retry_reply.get_value()->version, conflict.version);
}

TEST_F(HeldReplies, AwaitingAnUngrantedVersionReturnsACommittedOne) {
  const Version version = call(*commit_proxies[0], AwaitCommitRequest{INT64_MAX})->version;
  EXPECT_LE(version, get_read_version());
}

}  // namespace
}  // namespace cirrus
