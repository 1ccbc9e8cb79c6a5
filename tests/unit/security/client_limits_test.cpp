#include <gtest/gtest.h>

#include "rpc/socket_writes.h"
#include "runtime/combinators.h"
#include "simulator/world.h"
#include "unit/rpc/echo_server.h"
#include "unit/security/test_authority.h"

namespace cirrus::rpc {
namespace {

using simulator::Process;

constexpr Principal kFirstTenant{Access::tenant, 1};
constexpr Principal kSecondTenant{Access::tenant, 2};

// Every client runs in one simulated process. Without a principal, there is no TLS.
class ClientLimitsTest : public testing::Test {
 protected:
  Transport& add_transport(Process& process, std::optional<Principal> principal,
                           const ClientLimits& limits = {}) {
    TransportOptions options{.cluster_id = "test", .client_limits = limits};
    if (principal.has_value()) options.tls = authority_.issue(*principal);
    return process.emplace<Transport>(process.get_runtime(), options);
  }

  void start_server(const ClientLimits& limits, std::optional<Principal> principal = {}) {
    Transport& transport = add_transport(server_process_, principal, limits);
    ASSERT_TRUE(transport.listen(endpoint_.address).is_ok());
    server_ = &server_process_.emplace<EchoServer>(transport);
  }

  Transport& add_client(std::optional<Principal> principal = {}) {
    return add_transport(client_process_, principal);
  }

  // A transport that listens declares itself a node.
  Transport& add_listening_peer(std::optional<Principal> principal = {}) {
    Transport& transport = add_client(principal);
    EXPECT_TRUE(transport.listen(client_process_.get_address()).is_ok());
    return transport;
  }

  Result<Bytes> call_echo(Transport& client, Bytes text = "text") {
    return world_.run(client_process_,
                      make_task<Result<Bytes>>(client.call(endpoint_, EchoRequest{text})));
  }

  // The call completes only if the server refuses it or closes the connection.
  Call<Empty> send_held_request(Transport& client, size_t byte_count = 0) {
    Call<Empty> call = client.call(endpoint_, HoldRequest{Bytes(byte_count, 'x')});
    run_for_a_second();
    return call;
  }

  // Yields timed_out if the server admits the stream.
  Result<Empty> read_new_stream(Transport& client) {
    return world_.run(client_process_,
                      read_item(client.open_stream(endpoint_, OpenStreamRequest{})));
  }

  static Task<Result<Empty>> read_item(Stream<Empty> stream) {
    co_return co_await stream.read_next(1s);
  }

  std::unique_ptr<Connection> connect_socket() {
    Network& network = client_process_.get_runtime().get_network();
    return *world_.run(client_process_, network.connect(endpoint_.address));
  }

  void run_for_a_second() { world_.run(client_process_, run_timer(1s)); }

  static bool is_closed(Connection& socket) {
    std::array<char, 1024> buffer{};
    Result<size_t> size = socket.read_some(buffer);
    while (size.is_ok() && *size > 0) size = socket.read_some(buffer);
    return !size.is_ok();
  }

  static void expect_error(const auto& result, ErrorCode code, const std::string& cause) {
    ASSERT_FALSE(result.is_ok());
    EXPECT_EQ(result.get_error().code, code);
    EXPECT_PRED_FORMAT2(testing::IsSubstring, cause, result.get_error().message);
  }

  TestAuthority authority_;
  simulator::World world_{1};
  Process& server_process_ = world_.add_process("server");
  Process& client_process_ = world_.add_process("client");
  Endpoint endpoint_{server_process_.get_address(), kEchoService};
  EchoServer* server_ = nullptr;
};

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
