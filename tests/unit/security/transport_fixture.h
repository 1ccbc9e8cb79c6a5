#pragma once

#include <gtest/gtest.h>

#include "runtime/combinators.h"
#include "simulator/world.h"
#include "unit/rpc/echo_server.h"
#include "unit/security/test_authority.h"

namespace cirrus::rpc {

using simulator::Process;

inline constexpr Principal kFirstTenant{Access::tenant, 1};
inline constexpr Principal kSecondTenant{Access::tenant, 2};

// Every client runs in one simulated process. Without a principal, there is no TLS.
class TransportFixture : public testing::Test {
 protected:
  Transport& add_transport(Process& process, std::optional<Principal> principal,
                           const ClientLimits& limits = {}) {
    TransportOptions options = options_;
    options.client_limits = limits;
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

  TransportOptions options_{.cluster_id = "test"};
  TestAuthority authority_;
  simulator::World world_{1};
  Process& server_process_ = world_.add_process("server");
  Process& client_process_ = world_.add_process("client");
  Endpoint endpoint_{server_process_.get_address(), kEchoService};
  EchoServer* server_ = nullptr;
};

}  // namespace cirrus::rpc
