#include "rpc/socket_writes.h"
#include "unit/security/transport_fixture.h"

namespace cirrus::rpc {
namespace {

Task<> forward_bytes(Connection& source, Connection& target, Duration delay_per_buffer) {
  for (std::array<char, 8 * kKibibyte> buffer{};;) {
    const Result<size_t> size = source.read_some(buffer);
    if (!size.is_ok()) co_return;
    if (*size == 0) {
      co_await source.readable.wait();
      continue;
    }
    static_cast<void>(co_await write_all(target, {buffer.data(), *size}));
    co_await sleep_for(delay_per_buffer);
  }
}

// Forwards one connection, at about 200 KB/s towards the server.
Task<> relay_slowly(Process& relay, Address server_address) {
  Network& network = relay.get_runtime().get_network();
  const auto listener = network.listen(relay.get_address());
  const std::unique_ptr<Connection> client = co_await (*listener)->accept();
  const auto server = co_await network.connect(server_address);
  co_await race(forward_bytes(*client, **server, 40ms), forward_bytes(**server, *client, 0ms));
}

using SlowUpload = TransportFixture;

// The socket buffer takes the whole request at once, so the client sees no progress of its own.
TEST_F(SlowUpload, KeepsItsConnectionWhileTheServerReceivesIt) {
  start_server({}, Principal{});
  Process& relay = world_.add_process("relay");
  relay.spawn(relay_slowly(relay, std::exchange(endpoint_.address, relay.get_address())));
  const Bytes text(800 * kKibibyte, 'x');
  const Result<Bytes> reply = call_echo(add_client(kFirstTenant), text);
  ASSERT_TRUE(reply.is_ok()) << reply.get_error().to_string();
  EXPECT_GT(world_.get_time(), 2 * options_.silence_timeout);
}

}  // namespace
}  // namespace cirrus::rpc
