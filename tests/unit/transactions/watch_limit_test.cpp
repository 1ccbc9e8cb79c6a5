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

  // Returns the bytes that the client sends and receives during `duration`.
  uint64_t measure_traffic(Duration duration) {
    const Network& network = cluster_.get_client().get_runtime().get_network();
    const uint64_t start_byte_count = network.transferred_byte_count;
    world_.run_for(duration);
    return network.transferred_byte_count - start_byte_count;
  }

  std::vector<Future<Status>> changes_;
};

constexpr size_t kValueBytes = 20'000;

// Each replica has capacity for 100 streams with a value of kValueBytes.
class IdleWatches : public WatchLimitFixture {
 protected:
  IdleWatches()
      : WatchLimitFixture({.max_stream_bytes = 100 * (kValueBytes + rpc::kRequestOverheadBytes)},
                          1000) {}

  void open_idle_watches(size_t watch_count) {
    ASSERT_TRUE(cluster_.set_value("key", Bytes(kValueBytes, 'v')).is_ok());
    open_watches(watch_count);
    world_.run_for(30s);
  }
};

TEST_F(IdleWatches, ResendNoValue) {
  open_idle_watches(100);
  EXPECT_LT(measure_traffic(60s), kValueBytes);
  expect_watches_to_fire_after_a_change(500ms);
}

// In each 10 s, each of the three replicas refuses one second stream.
TEST_F(IdleWatches, RetryFewRefusedSecondStreams) {
  open_idle_watches(200);
  EXPECT_LT(measure_traffic(60s), 30 * kValueBytes);
  expect_watches_to_fire_after_a_change(500ms);
}

TEST_F(IdleWatches, RegainTheirSecondStreams) {
  std::vector<Watch> other_watches;
  ASSERT_TRUE(cluster_.set_value("other", Bytes(kValueBytes, 'v')).is_ok());
  while (other_watches.size() < 135) other_watches.push_back(transaction_.watch("other"));
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  world_.run_for(1s);
  open_idle_watches(40);
  other_watches.clear();
  world_.run_for(30s);
  cluster_.find_role(RoleKind::storage).pause();
  expect_watches_to_fire_after_a_change(500ms);
}

TEST_F(IdleWatches, LeaveTwoPausedReplicas) {
  open_idle_watches(30);
  const ProcessList nodes = cluster_.find_roles(RoleKind::storage);
  nodes[0]->pause();
  nodes[1]->pause();
  expect_watches_to_fire_after_a_change(database_.get_options().watch_renewal_interval);
}

// These replicas answer pings, so only the check of a version detects them.
TEST_F(IdleWatches, LeaveTwoReplicasThatAreDisconnectedFromTheLogs) {
  open_idle_watches(30);
  ProcessList lagging_nodes = cluster_.find_roles(RoleKind::storage);
  lagging_nodes.resize(2);
  network_.partition(lagging_nodes, cluster_.find_roles(RoleKind::log));
  expect_watches_to_fire_after_a_change(database_.get_options().watch_renewal_interval);
}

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
