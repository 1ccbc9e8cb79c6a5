// TLS clients of a server that is paused or overloaded, in simulated time.

#include <gtest/gtest.h>

#include "unit/security/transport_fixture.h"

namespace cirrus::rpc {
namespace {

class StalledConnection : public TransportFixture {
 protected:
  StalledConnection() { start_server({}, Principal{Access::node}); }

  void run_client_for(Duration duration) { world_.run(client_process_, run_timer(duration)); }

  // Returns the server's id of the connection on which `client_` sends its next request.
  uint64_t fetch_connection_id() {
    const Call<Empty> call = send_held_request(client_);
    const uint64_t connection_id = server_->held_responders.back().get_connection_id();
    server_->held_responders.clear();
    return connection_id;
  }

  // Returns the error of a call that the paused server does not answer.
  ErrorCode call_paused_server(Bytes text = "text") {
    const Duration start_time = world_.get_time();
    const Result<Bytes> reply = call_echo(client_, std::move(text));
    EXPECT_LT(world_.get_time() - start_time, options_.silence_timeout * 3 / 2);
    return reply.get_error().code;
  }

  Transport& client_ = add_client(kFirstTenant);
};

TEST_F(StalledConnection, FailsItsCallsInTimeButNeedsNoNewHandshake) {
  const uint64_t connection_id = fetch_connection_id();
  server_process_.pause();
  EXPECT_EQ(call_paused_server("sent"), ErrorCode::connection_failed);
  EXPECT_TRUE(client_.list_connected_peers().empty());
  EXPECT_EQ(call_paused_server("discarded"), ErrorCode::request_not_sent);
  Call<Bytes> call = client_.call(endpoint_, EchoRequest{"queued"});
  run_client_for(500ms);
  server_process_.resume();
  run_client_for(100ms);
  EXPECT_TRUE(call.is_ready());
  EXPECT_EQ(server_->echoed_texts, (std::vector<Bytes>{"sent", "queued"}));
  EXPECT_EQ(fetch_connection_id(), connection_id);
}

TEST_F(StalledConnection, EndsItsStreamsOnBothSides) {
  Stream<Empty> stream = client_.open_stream(endpoint_, OpenStreamRequest{});
  run_for_a_second();
  ASSERT_EQ(server_->open_stream_count, 1);
  server_process_.pause();
  call_paused_server();
  EXPECT_TRUE(stream.is_ready());
  server_process_.resume();
  run_for_a_second();
  EXPECT_EQ(server_->open_stream_count, 0);
}

TEST_F(StalledConnection, KeepsItsHandshake) {
  server_process_.pause();
  EXPECT_EQ(call_paused_server(), ErrorCode::request_not_sent);
  EXPECT_EQ(call_paused_server(), ErrorCode::request_not_sent);
  server_process_.resume();
  EXPECT_EQ(fetch_connection_id(), 1);
  EXPECT_TRUE(server_->echoed_texts.empty());
}

TEST_F(StalledConnection, ClosesAfterTheLastTimeout) {
  fetch_connection_id();
  server_process_.pause();
  for (int index = 0; index < ClientChannel::kMaxSilenceTimeoutCount; ++index) call_paused_server();
  EXPECT_EQ(client_.get_connection_state(endpoint_.address), ConnectionState::disconnected);
}

TEST_F(StalledConnection, OutlastsLongerDelaysOfAServerThatHasProvedSlow) {
  const uint64_t connection_id = fetch_connection_id();
  for (const int timeout_count : {1, 10}) {
    server_process_.pause();
    for (int index = 0; index < timeout_count; ++index) call_paused_server();
    server_process_.resume();
    EXPECT_EQ(fetch_connection_id(), connection_id);
  }
}

TEST_F(StalledConnection, ClosesIfTheLinkFailsDuringTheStall) {
  fetch_connection_id();
  server_process_.pause();
  call_paused_server();
  world_.get_network().partition({&client_process_}, {&server_process_});
  EXPECT_EQ(call_paused_server(), ErrorCode::request_not_sent);
  EXPECT_EQ(client_.get_connection_state(endpoint_.address), ConnectionState::disconnected);
}

TEST_F(StalledConnection, ClosesAtOnceIfTheLinkFails) {
  for (const auto& [sender, receiver] : {std::pair(&client_process_, &server_process_),
                                         std::pair(&server_process_, &client_process_)}) {
    fetch_connection_id();
    world_.get_network().partition_one_way({sender}, {receiver});
    EXPECT_TRUE(call_echo(client_).has_error(ErrorCode::connection_failed));
    EXPECT_EQ(client_.get_connection_state(endpoint_.address), ConnectionState::disconnected);
    world_.get_network().heal();
  }
}

Task<> send_requests(Transport& client, Endpoint endpoint, size_t& success_count) {
  while (true) {
    const Result<Bytes> reply = co_await client.call(endpoint, EchoRequest{});
    success_count += reply.is_ok() ? 1 : 0;
    co_await sleep_for(100ms);
  }
}

// The server runs for a tenth of the time, which suffices for the requests but not for handshakes.
TEST_F(StalledConnection, ManyClientsRegainTheirRateRightAfterADelay) {
  constexpr size_t kClientCount = 300;
  size_t success_count = 0;
  for (size_t index = 0; index < kClientCount; ++index) {
    client_process_.spawn(send_requests(add_client(kFirstTenant), endpoint_, success_count));
  }
  run_client_for(2s);
  server_process_.pause();
  run_client_for(2500ms);
  success_count = 0;
  for (int period = 0; period < 10; ++period) {
    server_process_.resume();
    run_client_for(1ms);
    server_process_.pause();
    run_client_for(9ms);
  }
  EXPECT_GE(success_count, kClientCount);
}

TEST_F(StalledConnection, RefusalsOfAPeerThatRetriesAreLoggedAtALimitedRate) {
  size_t event_count = 0;
  std::string last_message;
  world_.get_trace().add_observer([&](const simulator::TraceEvent& event) {
    if (event.name != "connection_refused") return;
    ++event_count;
    last_message = event.message;
  });
  Transport& plaintext_client = add_client();
  while (world_.get_time() < 10s) {
    ASSERT_FALSE(call_echo(plaintext_client).is_ok());
    run_client_for(20ms);
  }
  EXPECT_GT(event_count, RefusalLog::kBurstDuration / 1s);
  EXPECT_LE(event_count, (RefusalLog::kBurstDuration + world_.get_time()) / 1s);
  EXPECT_PRED_FORMAT2(testing::IsSubstring, "refusals with this error were not logged",
                      last_message);
}

}  // namespace
}  // namespace cirrus::rpc
