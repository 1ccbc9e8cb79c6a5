// Handshake storms, memory reservations, slow name lookups and idle connections, in simulated time.

#include <gtest/gtest.h>

#include "rpc/memory_reservation.h"
#include "rpc/tls/handshake_gate.h"
#include "unit/security/transport_fixture.h"

namespace cirrus::rpc {
namespace {

class HandshakeStorm : public TransportFixture {
 protected:
  // Each client has a process, and thus a worker, of its own. The server needs 0.5 ms for each.
  Call<Bytes> start_client(std::shared_ptr<TlsContext> tls) {
    Process& process = world_.add_process(fmt::format("client-{}", world_.get_processes().size()));
    TransportOptions options = options_;
    options.tls = std::move(tls);
    Call<Bytes> call =
        process.emplace<Transport>(process.get_runtime(), options).call(endpoint_, EchoRequest{});
    process.wake();
    return call;
  }

  // Without `tls`, each client has a credential of its own.
  void start_storm(const std::shared_ptr<TlsContext>& tls) {
    while (calls_.size() < kClientCount) {
      calls_.push_back(start_client(tls != nullptr ? tls : authority_.issue(kFirstTenant)));
    }
    world_.run_for(5ms);
  }

  size_t count_completions_before(Call<Bytes> call) {
    while (!call.is_ready()) world_.run_for(1ms);
    EXPECT_TRUE(call.take_result().is_ok());
    return std::ranges::count_if(calls_, &Call<Bytes>::is_ready);
  }

  size_t count_successes() {
    world_.run_for(1s);
    return std::ranges::count_if(
        calls_, [](Call<Bytes>& call) { return call.is_ready() && call.take_result().is_ok(); });
  }

  static constexpr size_t kClientCount = 300;
  std::vector<Call<Bytes>> calls_;
};

TEST_F(HandshakeStorm, QueuedHandshakesOutlastBothTimeouts) {
  options_.silence_timeout = 25ms;
  start_server({}, Principal{Access::node});
  start_storm(authority_.issue(kFirstTenant));
  world_.run_for(1s);
  for (Call<Bytes>& call : calls_) {
    ASSERT_TRUE(call.is_ready());
    const Result<Bytes> reply = call.take_result();
    EXPECT_TRUE(reply.is_ok()) << reply.get_error().to_string();
  }
}

TEST_F(HandshakeStorm, NodePrecedesClientsWithDistinctTags) {
  start_server({}, Principal{Access::node});
  const std::shared_ptr<TlsContext> node_tls = authority_.issue({Access::node});
  count_completions_before(start_client(node_tls));
  start_storm(nullptr);
  EXPECT_LT(count_completions_before(start_client(node_tls)), kClientCount / 4);
}

TEST_F(HandshakeStorm, KnownTenantGainsNoPriorityOverAnother) {
  start_server({}, Principal{Access::node});
  const std::shared_ptr<TlsContext> tls = authority_.issue(kFirstTenant);
  count_completions_before(start_client(tls));
  start_storm(tls);
  EXPECT_LT(count_completions_before(start_client(authority_.issue(kSecondTenant))),
            kClientCount / 4);
}

TEST_F(HandshakeStorm, ManyHostsWithoutACredentialDoNotDelayAFirstHandshake) {
  start_server({}, Principal{Access::node});
  const TestAuthority foreign_authority;
  server_process_.pause();
  while (calls_.size() < kClientCount)
    calls_.push_back(start_client(foreign_authority.issue(kFirstTenant)));
  world_.run_for(100ms);
  server_process_.resume();
  world_.run_for(5ms);
  EXPECT_LT(count_completions_before(start_client(authority_.issue(kSecondTenant))),
            kClientCount / 4);
}

TEST_F(HandshakeStorm, FullQueueShedsTheMostFrequentTag) {
  start_server({.max_handshake_count = 200}, Principal{Access::node});
  start_storm(authority_.issue(kFirstTenant));
  EXPECT_LT(count_completions_before(start_client(authority_.issue(kSecondTenant))), 200);
  EXPECT_NEAR(count_successes(), 200, 5);
}

// A server cannot tell the tags of unused credentials from invented ones.
class UnknownTagStorm : public HandshakeStorm {
 protected:
  Call<Bytes> start_client_on_storm_host(std::shared_ptr<TlsContext> tls) {
    options_.tls = std::move(tls);
    return add_client().call(endpoint_, EchoRequest{});
  }

  // The pause lets every ClientHello arrive before the server takes its first step.
  void prepare_storm() {
    server_process_.pause();
    while (calls_.size() < kClientCount) {
      calls_.push_back(start_client_on_storm_host(authority_.issue(kFirstTenant)));
    }
    world_.run(client_process_, run_timer(300ms));
  }

  void expect_early_completion(Call<Bytes> call) {
    world_.run(client_process_, run_timer(100ms));
    server_process_.resume();
    EXPECT_LT(count_completions_before(std::move(call)), kClientCount / 4);
  }
};

TEST_F(UnknownTagStorm, DoesNotDelayAnotherHost) {
  start_server({}, Principal{Access::node});
  prepare_storm();
  expect_early_completion(start_client(authority_.issue(kSecondTenant)));
}

TEST_F(UnknownTagStorm, DoesNotDelayAKnownCredentialOnTheSameHost) {
  start_server({}, Principal{Access::node});
  const std::shared_ptr<TlsContext> tls = authority_.issue(kSecondTenant);
  count_completions_before(start_client(tls));
  prepare_storm();
  expect_early_completion(start_client_on_storm_host(tls));
}

// All clients share one process, and thus its worker.
class SharedProcessStorm : public HandshakeStorm {
 protected:
  SharedProcessStorm() {
    options_.silence_timeout = 25ms;
    start_server({}, Principal{Access::node});
    options_.tls = authority_.issue(kFirstTenant);
    options_.handshake_gate = std::make_shared<HandshakeGate>();
  }

  Call<Bytes> start_ranked_client(uint64_t rank) {
    options_.handshake_rank = rank;
    return add_client().call(endpoint_, EchoRequest{});
  }

  void start_clients(size_t client_count) {
    while (calls_.size() < client_count) calls_.push_back(start_ranked_client(calls_.size() + 1));
    client_process_.wake();
  }
};

// The worker needs longer for all clients than the server waits for one of them.
TEST_F(SharedProcessStorm, NoHandshakeTimesOutBehindTheOthers) {
  start_clients(3 * kClientCount);
  EXPECT_EQ(count_successes(), calls_.size());
}

TEST_F(SharedProcessStorm, EarlierClientPrecedesTheWaitingOnes) {
  start_clients(kClientCount);
  world_.run_for(5ms);
  Call<Bytes> call = start_ranked_client(0);
  client_process_.wake();
  EXPECT_LT(count_completions_before(std::move(call)), 3 * HandshakeGate::kMaxRunningCount);
}

TEST_F(SharedProcessStorm, SilentServerFailsAllClientsAfterOneTimeout) {
  server_process_.pause();
  start_clients(kClientCount);
  world_.run_for(2 * options_.silence_timeout);
  for (Call<Bytes>& call : calls_) {
    ASSERT_TRUE(call.is_ready());
    EXPECT_TRUE(call.take_result().has_error(ErrorCode::request_not_sent));
  }
}

Task<> run_steps(HandshakeQueue& queue, HandshakeTag tag, size_t step_count) {
  HandshakeQueue::Ticket ticket(queue);
  ticket.set_origin(tag, "host", false);
  for (size_t index = 0; index < step_count; ++index) {
    const Status status = co_await ticket.begin_step();
    EXPECT_TRUE(status.is_ok());
    co_await sleep_for(1ms);
    ticket.end_step();
  }
}

TEST_F(HandshakeStorm, HandshakesWithManyStepsDoNotStarveANewOne) {
  auto& queue = server_process_.emplace<HandshakeQueue>();
  for (int index = 0; index < 50; ++index) server_process_.spawn(run_steps(queue, "slow", 1000));
  world_.run_for(200ms);
  world_.run(server_process_, run_steps(queue, "new", 2));
  EXPECT_LT(world_.get_time(), 300ms);
}

Task<> close_connections(std::unique_ptr<Listener> listener, size_t& connection_count) {
  for (;; ++connection_count) co_await listener->accept();
}

TEST_F(HandshakeStorm, ShedClientBacksOff) {
  size_t connection_count = 0;
  Network& network = server_process_.get_runtime().get_network();
  server_process_.spawn(close_connections(*network.listen(endpoint_.address), connection_count));
  Transport& client = add_client(kFirstTenant);
  while (world_.get_time() < 10s) {
    ASSERT_TRUE(call_echo(client).has_error(ErrorCode::request_not_sent));
  }
  EXPECT_NEAR(connection_count, 12, 4);
}

class MemoryReservation : public TransportFixture {
 protected:
  // The node has memory for four reservations, and a tenant for two.
  MemoryReservation() {
    start_server({.max_memory_bytes = 16 * kMebibyte}, Principal{Access::node});
  }

  void reserve_memory(Transport& client, uint64_t tenant, size_t reservation_count = 1) {
    for (size_t index = 0; index < reservation_count; ++index) {
      reservations_.push_back(client.open_stream({endpoint_.address, kReservationService},
                                                 ReserveMemoryRequest{tenant, kMebibyte}));
    }
    world_.run(client_process_, run_timer(100ms));
  }

  // Returns a digit for each reservation: 1 if it has been answered, and otherwise 0.
  std::string describe_answers() {
    world_.run(client_process_, run_timer(100ms));
    std::string digits;
    for (const Stream<Empty>& stream : reservations_) digits += stream.is_ready() ? '1' : '0';
    return digits;
  }

  Transport& client_ = add_client(Principal{Access::administrator});
  std::deque<Stream<Empty>> reservations_;
};

TEST_F(MemoryReservation, BoundsEachTenantAndTheNodeWithoutDelayingOtherRequests) {
  reserve_memory(client_, 1, 4);
  reserve_memory(client_, 2, 2);
  reserve_memory(client_, 3);
  EXPECT_EQ(describe_answers(), "1100110");
  EXPECT_TRUE(call_echo(client_).is_ok());
  reservations_.pop_front();
  EXPECT_EQ(describe_answers(), "100111");
  reservations_.pop_front();
  EXPECT_EQ(describe_answers(), "10111");
}

TEST_F(MemoryReservation, PausedClientDelaysItsTenantByOneTimeout) {
  reserve_memory(client_, 1, 10);
  reserve_memory(add_client(kFirstTenant), 1);
  EXPECT_EQ(describe_answers(), "11000000000");
  world_.run_for(ClientLimits().reservation_timeout);
  EXPECT_TRUE(world_.run(client_process_, read_item(std::move(reservations_.back()))).is_ok());
}

TEST_F(MemoryReservation, UnusedReservationsReleaseTheBudgetOfTheNodeButNotOfTheirTenant) {
  reserve_memory(client_, 1, 3);
  reserve_memory(client_, 2, 2);
  reserve_memory(client_, 3);
  EXPECT_EQ(describe_answers(), "110110");
  world_.run_for(1s);
  EXPECT_EQ(describe_answers(), "110111");
}

TEST_F(MemoryReservation, UploadedRequestsKeepTheBudgetOfTheNode) {
  reserve_memory(client_, 1, 2);
  reserve_memory(client_, 2, 2);
  const Call<Empty> call = send_held_request(client_, kMebibyte);
  reserve_memory(client_, 3);
  world_.run_for(3s);
  EXPECT_EQ(describe_answers(), "11110");
}

TEST_F(MemoryReservation, TenantCannotUseTheBudgetOfAnother) {
  reserve_memory(add_client(kFirstTenant), 2);
  expect_error(world_.run(client_process_, read_item(std::move(reservations_.back()))),
               ErrorCode::permission_denied, "tenant 2");
}

using SlowNameLookup = TransportFixture;

TEST_F(SlowNameLookup, LateAnswerServesLaterConnections) {
  start_server({});
  world_.get_network().delay_name_lookups(client_process_, 4s);
  Transport& client = add_client();
  EXPECT_TRUE(call_echo(client).has_error(ErrorCode::request_not_sent));
  EXPECT_TRUE(call_echo(client).has_error(ErrorCode::request_not_sent));
  EXPECT_TRUE(call_echo(client).is_ok());
  EXPECT_TRUE(call_echo(add_client()).is_ok());
  EXPECT_LT(world_.get_time(), 4200ms);
}

using IdleConnection = TransportFixture;

TEST_F(IdleConnection, ClosesUnlessItHasAnOpenCallOrBelongsToANode) {
  start_server({});
  Transport& idle_client = add_client();
  Transport& waiting_client = add_client();
  Transport& node = add_listening_peer();
  ASSERT_TRUE(call_echo(idle_client).is_ok() && call_echo(node).is_ok());
  const Call<Empty> call = send_held_request(waiting_client);
  world_.run_for(1h);
  EXPECT_TRUE(idle_client.list_connected_peers().empty());
  EXPECT_EQ(node.list_connected_peers().size(), 1);
  EXPECT_FALSE(call.is_ready());
}

TEST_F(IdleConnection, NoCallFailsAroundTheTimeout) {
  options_.idle_timeout = 2ms;
  start_server({});
  Transport& client = add_client();
  size_t close_count = 0;
  for (Duration pause = 1ms; pause < 5ms; pause += 10us) {
    ASSERT_TRUE(call_echo(client).is_ok());
    world_.run_for(pause);
    close_count += client.list_connected_peers().empty() ? 1 : 0;
  }
  EXPECT_GT(close_count, 50);
}

TEST_F(IdleConnection, RequestThatCrossesTheCloseOfAServerIsKnownToBeUndelivered) {
  options_.idle_timeout = 10ms;
  start_server({});
  options_.idle_timeout = 1h;
  Transport& client = add_client();
  ASSERT_TRUE(call_echo(client).is_ok());
  server_->last_principal.reset();
  world_.get_network().delay_traffic(client_process_, server_process_, 500ms);
  expect_error(call_echo(client), ErrorCode::request_not_sent, "idle");
  run_for_a_second();
  EXPECT_FALSE(server_->last_principal.has_value());
}

}  // namespace
}  // namespace cirrus::rpc
