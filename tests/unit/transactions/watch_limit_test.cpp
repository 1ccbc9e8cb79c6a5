#include "client/attempt.h"
#include "roles/storage/storage_options.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class WatchLimitFixture : public TransactionFixture {
 protected:
  // The cluster has one team.
  WatchLimitFixture(const rpc::ClientLimits& limits, size_t max_watch_count)
      : TransactionFixture(make_options(limits, max_watch_count)) {}

  static ClusterOptions make_options(const rpc::ClientLimits& limits, size_t max_watch_count) {
    ClusterOptions options{.machines = {3, {kStatelessOnly, kLogOnly, kStorageOnly}},
                           .coordinator_count = 3};
    options.transport.client_limits = limits;
    options.roles.storage->max_watch_count = max_watch_count;
    return options;
  }

  void open_watches(size_t watch_count) {
    Transaction transaction(database_);
    for (size_t index = 0; index < watch_count; ++index) {
      changes_.push_back(start_task(transaction.watch("key").wait_for_change()));
    }
    ASSERT_EQ(run_to_outcome(transaction.commit()), "ok");
  }

  void expect_watches_to_fire_after_a_change(Duration timeout) {
    ASSERT_EQ(std::ranges::count_if(changes_, &Future<Status>::is_ready), 0);
    ASSERT_TRUE(cluster_.set_value("key", "new").is_ok());
    world_.run_for(timeout);
    const auto has_fired = [](const Future<Status>& change) {
      return change.is_ready() && change.get_value().is_ok();
    };
    EXPECT_EQ(std::ranges::count_if(changes_, has_fired), changes_.size());
  }

  std::vector<Future<Status>> changes_;
};

class ConnectionWatchLimit : public WatchLimitFixture {
 protected:
  ConnectionWatchLimit()
      : WatchLimitFixture({.max_stream_bytes = 100 * rpc::kRequestOverheadBytes}, 1000) {}
};

// The two survivors have capacity for one stream of each watch, but not for two.
TEST_F(ConnectionWatchLimit, SecondStreamsYieldAfterTheLossOfAReplica) {
  open_watches(130);
  world_.run_for(1s);
  cluster_.find_role(RoleKind::storage).crash();
  world_.run_for(28s);
  expect_watches_to_fire_after_a_change(1s);
}

class NodeWatchLimit : public WatchLimitFixture {
 protected:
  NodeWatchLimit() : WatchLimitFixture({}, 20) {}
};

TEST_F(NodeWatchLimit, RefusedWatchesPoll) {
  Transaction transaction(database_);
  std::vector<Watch> unchanged_watches;
  unchanged_watches.reserve(1000);
  for (int index = 0; index < 1000; ++index)
    unchanged_watches.push_back(transaction.watch("other"));
  ASSERT_EQ(run_to_outcome(transaction.commit()), "ok");
  open_watches(100);
  world_.run_for(30s);
  expect_watches_to_fire_after_a_change(cluster_.get_options().database.watch_renewal_interval +
                                        1s);
}

Task<> wait_for_commit(client::Attempt& attempt) {
  static_cast<void>(co_await attempt.wait_for_commit());
}

class UncommittedWatch : public TransactionFixture {};

// The waiter has a scheduler of its own, which has a deadline only while the waiter is runnable.
TEST_F(UncommittedWatch, IsNotWokenByTheEndOfARead) {
  Process& process = cluster_.get_client();
  auto& context = process.emplace<client::DatabaseContext>(
      process.get_runtime(), cluster_.get_cluster_file(), DatabaseOptions{});
  const boost::intrusive_ptr<client::Attempt> attempt(
      new client::Attempt(context, context.default_tenant, false));
  Scheduler scheduler;
  TaskGroup tasks(scheduler);
  tasks.spawn(wait_for_commit(*attempt));
  scheduler.run_turn({});

  {
    const client::Attempt::ReadGuard read(attempt);
  }
  EXPECT_FALSE(scheduler.get_next_deadline().has_value());
  attempt->finish_commit({});
  EXPECT_TRUE(scheduler.get_next_deadline().has_value());
}

}  // namespace
}  // namespace cirrus::simulator
