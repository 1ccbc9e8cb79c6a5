#include "protocol/storage_messages.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class ClientLink : public TransactionFixture {
 protected:
  static constexpr size_t kValueBytes = 100'000;

  Process& client_ = cluster_.get_client();
};

TEST_F(ClientLink, CommitFailsIfItsUploadOutlastsTheLongestExpiry) {
  network_.limit_bandwidth(client_, 1'000'000);
  for (int index = 0; index < 70; ++index) {
    transaction_.set(std::to_string(index), Bytes(kValueBytes, 'x'));
  }
  EXPECT_EQ(wait_for_outcome(start_task(transaction_.commit())), "transaction_too_old");
}

TEST_F(ClientLink, QueuedReadsAreNotSentAgain) {
  constexpr size_t kRowCount = 400;
  std::vector<Bytes> keys;
  for (size_t index = 0; index < kRowCount; ++index) {
    keys.push_back(std::to_string(index));
    ASSERT_TRUE(cluster_.set_value(keys.back(), Bytes(kValueBytes, 'x')).is_ok());
  }
  network_.limit_bandwidth(client_, 4'000'000);
  const uint64_t& byte_count = client_.get_runtime().get_network().transferred_byte_count;
  const uint64_t initial_byte_count = byte_count;
  std::vector<Future<Result<std::optional<Bytes>>>> reads;
  reads.reserve(kRowCount);
  for (const Bytes& key : keys) reads.push_back(start_task(transaction_.get(key)));
  world_.run_for(4500ms);
  for (const auto& read : reads) ASSERT_EQ(wait_for_outcome(read, 1us), "ok");
  world_.run_for(10s);
  EXPECT_LT(byte_count - initial_byte_count, kRowCount * kValueBytes * 3 / 2);
}

// A connection fails in one of its checks, so equal failure times show a shared wake-up.
TEST_F(ClientLink, ConnectionsShareTheTimesOfTheirSilenceChecks) {
  auto& transport = client_.emplace<rpc::Transport>(
      client_.get_runtime(), rpc::TransportOptions{cluster_.get_cluster_file().cluster_id});
  const std::vector<Address> nodes = cluster_.get_cluster_file().coordinators;
  ASSERT_GE(nodes.size(), 3);
  network_.partition({&client_}, cluster_.get_nodes());
  const Duration start_time = world_.get_time();
  std::vector<Future<Result<GetValueReply>>> replies;
  for (const Address& node : nodes) {
    replies.push_back(
        start_task(make_task<Result<GetValueReply>>(transport.call({node, 1}, GetValueRequest{}))));
    world_.run_for(10ms);
  }
  const auto count_failures = [&] {
    return std::ranges::count_if(replies, &Future<Result<GetValueReply>>::is_ready);
  };
  int wake_count = 0;
  for (ptrdiff_t failure_count = 0; failure_count < std::ssize(replies); ++wake_count) {
    ASSERT_TRUE(world_.run_until([&] { return count_failures() > failure_count; }));
    EXPECT_GT(world_.get_time() - start_time, transport.get_options().silence_timeout - 40ms);
    world_.run_for(1ms);
    failure_count = count_failures();
  }
  EXPECT_LE(wake_count, 2);
}

// The first check of the replicas follows only after 6 s.
TEST_F(ClientLink, NewWatchStreamClosesASilentConnection) {
  const ProcessList replicas = cluster_.find_roles(RoleKind::storage);
  const auto count_connections = [&] {
    return std::ranges::count_if(replicas, [&](const Process* replica) {
      return database_.get_transport().get_connection_state(replica->get_address()) ==
             rpc::ConnectionState::established;
    });
  };
  std::vector<Watch> watches;
  while (watches.size() < 20) watches.push_back(transaction_.watch("key"));
  world_.run_for(1s);
  ASSERT_GT(count_connections(), 0);
  network_.partition({&client_}, replicas);
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  world_.run_for(2s);
  EXPECT_EQ(count_connections(), 0);
}

TEST_F(ClientLink, WatchClosesSilentConnections) {
  const ProcessList replicas = cluster_.find_roles(RoleKind::storage);
  const Watch watch = transaction_.watch("key");
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  const Future<Status> change = start_task(watch.wait_for_change());
  world_.run_for(1s);
  network_.partition({&client_}, replicas);
  world_.run_for(25s);
  for (const Process* replica : replicas) {
    EXPECT_NE(database_.get_transport().get_connection_state(replica->get_address()),
              rpc::ConnectionState::established);
  }
  network_.heal();
  ASSERT_TRUE(cluster_.set_value("key", "new").is_ok());
  EXPECT_EQ(wait_for_outcome(change, 10s), "ok");
}

class SuspendedClient : public TransactionFixture {
 protected:
  SuspendedClient()
      : TransactionFixture({.limits = {.outcome_retention = 10 * kVersionsPerSecond}}) {}
};

TEST_F(SuspendedClient, BlindWriteOnAHalfOpenConnectionCommits) {
  Process& client = cluster_.get_client();
  network_.isolate({&client});
  client.suspend_machine(120s);
  transaction_.apply_atomic(MutationType::append_if_fits, "log", "x");
  const Future<Status> commit = start_task(transaction_.commit());
  world_.run_for(1ms);
  network_.reset_connections(client);
  network_.heal();
  ASSERT_EQ(wait_for_outcome(commit), "ok");
  EXPECT_EQ(*cluster_.get_value("log"), "x");
}

}  // namespace
}  // namespace cirrus::simulator
