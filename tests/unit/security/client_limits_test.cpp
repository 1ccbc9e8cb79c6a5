#include <gtest/gtest.h>

#include "rpc/socket_writes.h"
#include "unit/security/transport_fixture.h"

namespace cirrus::rpc {
namespace {

using ClientLimitsTest = TransportFixture;

TEST_F(ClientLimitsTest, RefusesAClientAtTheConnectionLimitButAdmitsANode) {
  start_server({.max_connection_count = 2});
  std::unique_ptr<Transport> first_client = std::make_unique<Transport>(
      client_process_.get_runtime(), TransportOptions{.cluster_id = "test"});
  ASSERT_TRUE(call_echo(*first_client).is_ok());
  ASSERT_TRUE(call_echo(add_client()).is_ok());

  Transport& third_client = add_client();
  expect_error(call_echo(third_client), ErrorCode::connection_failed, "2 client connections");
  EXPECT_TRUE(call_echo(add_listening_peer()).is_ok());

  first_client = nullptr;
  run_for_a_second();
  EXPECT_TRUE(call_echo(third_client).is_ok());
}

TEST_F(ClientLimitsTest, TenantCannotDeclareItselfANode) {
  start_server({.max_connection_count = 1}, Principal{Access::node});
  ASSERT_TRUE(call_echo(add_client(kFirstTenant)).is_ok());
  expect_error(call_echo(add_listening_peer(kFirstTenant)), ErrorCode::connection_failed,
               "1 client connections");
}

TEST_F(ClientLimitsTest, TenantWithAllConnectionsYieldsToOthers) {
  start_server({.max_connection_count = 3}, Principal{Access::node});
  std::vector<Call<Empty>> calls;
  calls.reserve(3);
  for (int index = 0; index < 3; ++index) {
    calls.push_back(send_held_request(add_client(kFirstTenant)));
  }
  EXPECT_TRUE(call_echo(add_client(kSecondTenant)).is_ok());
  EXPECT_TRUE(call_echo(add_client(Principal{Access::administrator})).is_ok());
  run_for_a_second();
  EXPECT_EQ(std::ranges::count_if(calls, &Call<Empty>::is_ready), 2);
  EXPECT_FALSE(calls.front().is_ready());
  EXPECT_FALSE(call_echo(add_client(kFirstTenant)).is_ok());
}

TEST_F(ClientLimitsTest, TenantsWithOneConnectionEachYieldToAnAdministrator) {
  start_server({.max_connection_count = 2}, Principal{Access::node});
  ASSERT_TRUE(call_echo(add_client(kFirstTenant)).is_ok());
  ASSERT_TRUE(call_echo(add_client(kSecondTenant)).is_ok());
  EXPECT_TRUE(call_echo(add_client(Principal{Access::administrator})).is_ok());
}

TEST_F(ClientLimitsTest, AdministratorsGetAndKeepAnEighthOfTheConnections) {
  constexpr size_t kConnectionCount = 24;
  start_server({.max_connection_count = kConnectionCount}, Principal{Access::node});
  for (uint64_t tenant = 1; tenant <= kConnectionCount; ++tenant) {
    ASSERT_TRUE(call_echo(add_client(Principal{Access::tenant, tenant})).is_ok());
  }
  std::deque<Call<Empty>> calls;
  for (size_t index = 0; index < kConnectionCount / 8; ++index) {
    Transport& administrator = add_client(Principal{Access::administrator});
    ASSERT_TRUE(call_echo(administrator).is_ok()) << index;
    calls.push_back(send_held_request(administrator));
  }
  EXPECT_FALSE(call_echo(add_client(Principal{Access::administrator})).is_ok());
  EXPECT_FALSE(call_echo(add_client(Principal{Access::tenant, kConnectionCount + 1})).is_ok());
  run_for_a_second();
  EXPECT_EQ(std::ranges::count_if(calls, &Call<Empty>::is_ready), 0);
}

TEST_F(ClientLimitsTest, SilentConnectionsYieldToNewOnes) {
  start_server({.max_handshake_count = 2}, Principal{Access::node});
  const std::unique_ptr<Connection> oldest_socket = connect_socket();
  run_for_a_second();
  const std::unique_ptr<Connection> newer_socket = connect_socket();
  EXPECT_TRUE(call_echo(add_listening_peer(Principal{Access::node})).is_ok());
  run_for_a_second();
  EXPECT_TRUE(is_closed(*oldest_socket));
  EXPECT_FALSE(is_closed(*newer_socket));
}

TEST_F(ClientLimitsTest, SilentConnectionsOfOneHostDoNotEndTheHandshakeOfAnother) {
  start_server({.max_handshake_count = 4}, Principal{Access::node});
  Process& other_process = world_.add_process("other");
  const std::unique_ptr<Connection> other_socket = *world_.run(
      other_process, other_process.get_runtime().get_network().connect(endpoint_.address));
  std::vector<std::unique_ptr<Connection>> sockets(10);
  for (std::unique_ptr<Connection>& socket : sockets) socket = connect_socket();
  run_for_a_second();
  EXPECT_TRUE(is_closed(*sockets.front()));
  EXPECT_FALSE(is_closed(*other_socket));
}

TEST_F(ClientLimitsTest, SilentConnectionsOfManyHostsYieldToTheHandshakesOfOne) {
  start_server({.max_handshake_count = 32}, Principal{Access::node});
  std::vector<std::unique_ptr<Connection>> sockets;
  for (int index = 0; index < 32; ++index) {
    Process& process = world_.add_process(fmt::format("silent-{}", index));
    sockets.push_back(
        *world_.run(process, process.get_runtime().get_network().connect(endpoint_.address)));
  }
  // All eight handshakes begin before the simulation continues.
  std::vector<Call<Bytes>> calls;
  while (calls.size() < 8) calls.push_back(add_client(kFirstTenant).call(endpoint_, EchoRequest{}));
  run_for_a_second();
  for (Call<Bytes>& call : calls) EXPECT_TRUE(call.is_ready() && call.take_result().is_ok());
}

Task<Bytes> capture_client_hello(std::unique_ptr<Listener> listener) {
  const std::unique_ptr<Connection> socket = co_await listener->accept();
  co_await sleep_for(500ms);
  Bytes hello(16 * kKibibyte, '\0');
  hello.resize(*socket->read_some(hello));
  co_return hello;
}

TEST_F(ClientLimitsTest, HostsThatStallAfterAClientHelloYieldToTheHandshakesOfOne) {
  auto listener = server_process_.get_runtime().get_network().listen(endpoint_.address);
  options_.tls = TestAuthority().issue(kFirstTenant);
  const Call<Bytes> foreign_call = add_client().call(endpoint_, EchoRequest{});
  const Bytes hello = world_.run(server_process_, capture_client_hello(*std::move(listener)));
  run_for_a_second();

  start_server({.max_handshake_count = 32}, Principal{Access::node});
  std::vector<std::unique_ptr<Connection>> sockets;
  for (int index = 0; index < 32; ++index) {
    Process& process = world_.add_process(fmt::format("stalled-{}", index));
    sockets.push_back(
        *world_.run(process, process.get_runtime().get_network().connect(endpoint_.address)));
    ASSERT_TRUE(world_.run(process, write_all(*sockets.back(), hello)).is_ok());
  }
  run_for_a_second();
  ASSERT_FALSE(is_closed(*sockets.front()));
  std::vector<Call<Bytes>> calls;
  while (calls.size() < 8) calls.push_back(add_client(kFirstTenant).call(endpoint_, EchoRequest{}));
  run_for_a_second();
  for (Call<Bytes>& call : calls) EXPECT_TRUE(call.is_ready() && call.take_result().is_ok());
}

TEST_F(ClientLimitsTest, RequestSizeOfAClientIsLimitedWithoutTls) {
  options_.max_client_frame_bytes = 100 * kKibibyte;
  start_server({});
  EXPECT_FALSE(call_echo(add_client(), Bytes(200 * kKibibyte, 'x')).is_ok());
  EXPECT_TRUE(call_echo(add_listening_peer(), Bytes(200 * kKibibyte, 'x')).is_ok());
}

TEST_F(ClientLimitsTest, RequestsOfClosedConnectionsCountAgainstTheirTenant) {
  start_server({.max_memory_bytes = 4 * kMebibyte}, Principal{Access::node});
  options_.tls = authority_.issue(kFirstTenant);
  for (int index = 0; index < 50; ++index) {
    Transport client(client_process_.get_runtime(), options_);
    const Call<Empty> call = send_held_request(client, 100 * kKibibyte);
  }
  EXPECT_LE(server_->held_responders.size(), 12U);
  expect_error(call_echo(add_client(kFirstTenant)), ErrorCode::server_overloaded,
               "closed connections");
  EXPECT_TRUE(call_echo(add_client(kSecondTenant)).is_ok());
  server_->held_responders.clear();
  EXPECT_TRUE(call_echo(add_client(kFirstTenant)).is_ok());
}

// The frame buffers of these connections alone would fit the limit.
TEST_F(ClientLimitsTest, MemoryLimitCountsTlsBuffers) {
  start_server({.max_memory_bytes = 450 * kKibibyte}, Principal{Access::node});
  std::vector<Call<Empty>> calls;
  calls.reserve(200);
  for (int index = 0; index < 200; ++index)
    calls.push_back(send_held_request(add_client(kFirstTenant)));
  const size_t open_count = calls.size() - std::ranges::count_if(calls, &Call<Empty>::is_ready);
  EXPECT_LE(open_count * (kRequestOverheadBytes + 2 * kKibibyte), 450 * kKibibyte);
}

TEST_F(ClientLimitsTest, IdleConnectionsLoseTheirTlsBuffersAndStayUsable) {
  start_server({.max_memory_bytes = 4 * kMebibyte}, Principal{Access::node});
  Transport& first_client = add_client(kFirstTenant);
  const Call<Empty> call = send_held_request(first_client);
  const Bytes text(300 * kKibibyte, 'x');
  for (int index = 0; index < 30; ++index) {
    ASSERT_TRUE(call_echo(first_client, text).is_ok());
    ASSERT_TRUE(call_echo(add_client(kFirstTenant), text).is_ok());
  }
  EXPECT_FALSE(call.is_ready());
}

TEST_F(ClientLimitsTest, BoundsThePendingRequestsAndStreamsOfAConnection) {
  start_server({.max_pending_request_bytes = kRequestOverheadBytes,
                .max_stream_bytes = 2 * kRequestOverheadBytes});
  Transport& client = add_client();
  std::optional<Stream<Empty>> first_stream = client.open_stream(endpoint_, OpenStreamRequest{});
  const Stream<Empty> second_stream = client.open_stream(endpoint_, OpenStreamRequest{});
  expect_error(read_new_stream(client), ErrorCode::too_many_watches, "limit of 2048 bytes");
  EXPECT_TRUE(call_echo(client).is_ok());

  const Call<Empty> call = send_held_request(client);
  expect_error(call_echo(client), ErrorCode::server_overloaded, "limit of 1024 bytes");
  EXPECT_TRUE(call_echo(add_client()).is_ok());

  first_stream.reset();
  run_for_a_second();
  EXPECT_TRUE(read_new_stream(client).has_error(ErrorCode::timed_out));
  server_->held_responders.clear();
  EXPECT_TRUE(call_echo(client).is_ok());
  EXPECT_FALSE(second_stream.is_ready());
}

TEST_F(ClientLimitsTest, NodeHasNoRequestOrMemoryLimit) {
  start_server({.max_pending_request_bytes = 1, .max_memory_bytes = 1});
  Transport& node = add_listening_peer();
  const Call<Empty> call = send_held_request(node, kMebibyte);
  EXPECT_TRUE(call_echo(node).is_ok());
  EXPECT_FALSE(call.is_ready());
}

TEST_F(ClientLimitsTest, MemoryLimitClosesConnectionsOfTheLargestTenant) {
  start_server({.max_memory_bytes = 4 * kMebibyte}, Principal{Access::node});
  const Call<Empty> largest_call = send_held_request(add_client(kSecondTenant), 400 * kKibibyte);
  std::vector<Call<Empty>> calls;
  calls.reserve(50);
  for (int index = 0; index < 50; ++index) {
    calls.push_back(send_held_request(add_client(kFirstTenant), 100 * kKibibyte));
  }
  EXPECT_FALSE(largest_call.is_ready());
  const size_t open_count = calls.size() - std::ranges::count_if(calls, &Call<Empty>::is_ready);
  EXPECT_LE((400 + 100 * open_count) * kKibibyte, 4 * kMebibyte);
  ASSERT_LT(open_count, calls.size());
  expect_error(std::ranges::find_if(calls, &Call<Empty>::is_ready)->take_result(),
               ErrorCode::connection_failed, "memory limit of 4194304 bytes");
}

TEST_F(ClientLimitsTest, MemoryLimitCountsIncompleteFrames) {
  start_server({.max_memory_bytes = kMebibyte});
  Bytes frames;
  begin_frame(frames);
  Writer(frames).write(Hello{.cluster_id = "test"});
  end_frame(frames, 0, FrameKind::hello, 0);
  Writer(frames).write_fixed(FrameHeader{.payload_size = 30 * kMebibyte});
  frames.append(2 * kMebibyte, 'x');
  const std::unique_ptr<Connection> socket = connect_socket();
  static_cast<void>(world_.run(client_process_, write_all(*socket, frames)));
  run_for_a_second();
  EXPECT_TRUE(is_closed(*socket));
  EXPECT_TRUE(call_echo(add_client()).is_ok());
}

TEST_F(ClientLimitsTest, IdleConnectionsLoseTheirBuffersAndStayOpen) {
  start_server({.max_memory_bytes = 2 * kMebibyte});
  std::vector<Call<Empty>> calls;
  calls.reserve(30);
  for (int index = 0; index < 30; ++index) {
    Transport& client = add_client();
    ASSERT_TRUE(call_echo(client, Bytes(200 * kKibibyte, 'x')).is_ok());
    calls.push_back(send_held_request(client));
  }
  EXPECT_EQ(std::ranges::count_if(calls, &Call<Empty>::is_ready), 0);
}

}  // namespace
}  // namespace cirrus::rpc
