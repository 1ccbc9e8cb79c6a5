// Sends arbitrary bytes to the server side and to the client side of a connection.

#include "constant_checksum.h"
#include "rpc/service.h"
#include "rpc/socket_writes.h"
#include "simulator/world.h"

namespace cirrus::rpc {
namespace {

constexpr ServiceId kFuzzedService = 1;

struct EchoRequest {
  static constexpr MessageSpec kSpec{"fuzz.echo"};
  using Reply = Bytes;

  Bytes text;
  CIRRUS_FIELDS((1, text));
};

struct RepeatRequest {
  static constexpr MessageSpec kSpec{"fuzz.repeat"};
  using Item = Bytes;
};

class FuzzedServer {
 public:
  explicit FuzzedServer(Transport& transport) : service_(transport, kFuzzedService) {
    service_.add_handler(this, &FuzzedServer::handle_echo);
    service_.add_handler(this, &FuzzedServer::handle_repeat);
  }

 private:
  Result<Bytes> handle_echo(const EchoRequest& request) { return request.text; }

  Task<> handle_repeat(RepeatRequest /*request*/, StreamWriter<Bytes> writer) {
    for (int count = 0; count < 3 && co_await writer.wait_until_writable(); ++count) {
      writer.write(Bytes(kCreditBytes, 'x'));
    }
  }

  Service service_;
};

template <typename... Parts>
Bytes encode_frame(FrameKind kind, uint32_t call_id, const Parts&... parts) {
  Bytes frame;
  begin_frame(frame);
  (frame.append(parts), ...);
  end_frame(frame, 0, kind, call_id);
  return frame;
}

// The bits of the first byte select a valid prefix, so that the rest meets an open connection.
Bytes add_valid_prefix(uint8_t flags, BytesView input) {
  Bytes bytes;
  if ((flags & 1) != 0) bytes += encode_frame(FrameKind::hello, 0, serialize(Hello{}));
  if ((flags & 2) != 0) {
    Bytes header;
    Writer(header).write_fixed(RequestHeader{kFuzzedService, kMessageType<RepeatRequest>});
    bytes += encode_frame(FrameKind::request, 1, header);
  }
  return bytes.append(input);
}

Task<> send_and_hold(std::unique_ptr<Connection> connection, Bytes bytes) {
  static_cast<void>(co_await write_all(*connection, std::move(bytes)));
  co_await sleep_for(2ms);
}

Task<> act_as_client(Network& network, Address address, Bytes bytes) {
  auto connection = co_await network.connect(address);
  co_await send_and_hold(*std::move(connection), std::move(bytes));
}

Task<> act_as_server(std::unique_ptr<Listener> listener, Bytes bytes) {
  co_await send_and_hold(co_await listener->accept(), std::move(bytes));
}

Task<> await_replies(Transport& transport, Endpoint endpoint) {
  Call<Bytes> call = transport.call(endpoint, EchoRequest{});
  Stream<Bytes> stream = transport.open_stream(endpoint, RepeatRequest{});
  static_cast<void>(co_await call);
  while ((co_await stream.read_next()).is_ok()) {
  }
}

void run_input(BytesView input) {
  const Bytes bytes = add_valid_prefix(input.front(), input.substr(1));
  simulator::World world(1);
  simulator::Process& target = world.add_process("target");
  simulator::Process& peer = world.add_process("peer");
  auto& transport =
      target.emplace<Transport>(target.get_runtime(), TransportOptions{.stream_window_bytes = 0});
  CIRRUS_ASSERT(transport.listen(target.get_address()).is_ok());
  target.emplace<FuzzedServer>(transport);

  Network& network = peer.get_runtime().get_network();
  peer.spawn(act_as_client(network, target.get_address(), bytes));
  peer.spawn(act_as_server(*network.listen(peer.get_address()), bytes));
  world.run(target, await_replies(transport, {peer.get_address(), kFuzzedService}));
  world.run_for(10ms);

  // Whatever the peer has sent, the server still answers others.
  auto& client = peer.emplace<Transport>(peer.get_runtime(), TransportOptions{});
  auto call = client.call({target.get_address(), kFuzzedService}, EchoRequest{"text"});
  CIRRUS_ASSERT(*world.run(peer, make_task<Result<Bytes>>(std::move(call))) == "text");
}

}  // namespace
}  // namespace cirrus::rpc

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  if (size > 0) cirrus::rpc::run_input({data, size});
  return 0;
}
