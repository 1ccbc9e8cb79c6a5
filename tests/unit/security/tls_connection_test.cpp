#include "rpc/tls/tls_connection.h"

#include <gtest/gtest.h>

#include "rpc/socket_writes.h"
#include "rpc/tls/tls_handshake.h"
#include "runtime/combinators.h"
#include "runtime/real/real_runtime.h"
#include "unit/security/test_authority.h"

namespace cirrus::rpc {
namespace {

// One end of a connection in memory, with an unbounded buffer.
class MemoryConnection final : public Connection {
 public:
  Result<size_t> read_some(std::span<char> buffer) override {
    const size_t size = input.copy(buffer.data(), buffer.size());
    input.erase(0, size);
    return size;
  }
  Result<size_t> write_some(BytesView bytes) override {
    peer->input += bytes;
    peer->readable.notify_all();
    return bytes.size();
  }
  Address get_peer_address() const override { return {"memory", 1}; }

  MemoryConnection* peer = nullptr;
  Bytes input;
};

Task<> complete_handshakes(Runtime& runtime, const TlsContext& context, PeerConnection& client,
                           PeerConnection& server) {
  HandshakeQueue queue;
  HandshakeQueue::Ticket ticket(queue);
  std::vector<Task<Status>> handshakes;
  handshakes.push_back(run_tls_handshake(runtime, context, client, nullptr));
  handshakes.push_back(run_tls_handshake(runtime, context, server, &ticket));
  const std::vector<Status> statuses = co_await run_all(std::move(handshakes));
  for (const Status& status : statuses) EXPECT_TRUE(status.is_ok());
}

Task<> fill_buffer(Connection& connection, std::span<char> buffer) {
  while (!buffer.empty()) {
    const size_t size = *connection.read_some(buffer);
    if (size == 0) co_await connection.readable.wait();
    buffer = buffer.subspan(size);
  }
}

TEST(TlsConnection, BoundsTheCiphertextThatOneTurnConsumes) {
  RealRuntime runtime;
  TestAuthority authority;
  const std::shared_ptr<TlsContext> context = authority.issue({Access::node});
  PeerConnection client_end{std::make_unique<MemoryConnection>()};
  PeerConnection server_end{std::make_unique<MemoryConnection>()};
  auto& client_socket = dynamic_cast<MemoryConnection&>(*client_end.socket);
  auto& server_socket = dynamic_cast<MemoryConnection&>(*server_end.socket);
  client_socket.peer = &server_socket;
  server_socket.peer = &client_socket;
  runtime.run(complete_handshakes(runtime, *context, client_end, server_end));
  Connection& client = *client_end.encrypted;
  Connection& server = *server_end.encrypted;
  const Bytes text = runtime.get_random().draw_bytes(4 * kMebibyte);
  ASSERT_TRUE(runtime.run(write_all(client, text)).is_ok());

  Bytes received(text.size(), '\0');
  const size_t first_size = *server.read_some(received);
  EXPECT_EQ(*server.read_some(std::span(received).subspan(first_size)), 0);
  EXPECT_GT(server_socket.input.size(), 3 * kMebibyte);

  runtime.run(fill_buffer(server, std::span(received).subspan(first_size)));
  EXPECT_TRUE(received == text);
}

}  // namespace
}  // namespace cirrus::rpc
