#pragma once

#include <optional>
#include <vector>

#include "rpc/service.h"

namespace cirrus::rpc {

inline constexpr ServiceId kEchoService = 7;

struct EchoRequest {
  static constexpr MessageSpec kSpec{"test.echo", Access::tenant};
  using Reply = Bytes;

  Bytes text;
  CIRRUS_FIELDS((1, text));
};

// The server keeps this request pending.
struct HoldRequest {
  static constexpr MessageSpec kSpec{"test.hold", Access::tenant, false};
  using Reply = Empty;

  Bytes padding;
  CIRRUS_FIELDS((1, padding));
};

struct OpenStreamRequest {
  static constexpr MessageSpec kSpec{"test.open_stream", Access::tenant, false};
  using Item = Empty;
};

struct DropRequest {
  static constexpr MessageSpec kSpec{"test.drop"};
  using Reply = Empty;
};

struct FloodRequest {
  static constexpr MessageSpec kSpec{"test.flood"};
  using Item = Bytes;
};

class EchoServer {
 public:
  explicit EchoServer(Transport& transport) : service_(transport, kEchoService) {
    service_.add_handler(this, &EchoServer::handle_echo);
    service_.add_handler(this, &EchoServer::handle_hold);
    service_.add_handler(this, &EchoServer::handle_open_stream);
    service_.add_handler(this, &EchoServer::handle_drop);
    service_.add_handler(this, &EchoServer::handle_flood);
  }

  std::optional<Principal> last_principal;
  std::vector<Responder<Empty>> held_responders;
  std::vector<Bytes> echoed_texts;
  size_t open_stream_count = 0;
  size_t flooded_byte_count = 0;
  Future<bool> flood_ended;

 private:
  void handle_echo(const EchoRequest& request, Responder<Bytes> responder) {
    last_principal = responder.get_principal();
    echoed_texts.push_back(request.text.substr(0, 32));
    responder.reply(request.text);
  }

  void handle_hold(const HoldRequest& /*request*/, Responder<Empty> responder) {
    held_responders.push_back(std::move(responder));
  }

  Task<> handle_open_stream(OpenStreamRequest /*request*/, StreamWriter<Empty> writer) {
    ++open_stream_count;
    co_await writer.wait_until_closed();
    --open_stream_count;
  }

  void handle_drop(DropRequest /*request*/, Responder<Empty> /*responder*/) {}

  Task<> handle_flood(FloodRequest /*request*/, StreamWriter<Bytes> writer) {
    const Bytes item(100 * kKibibyte, 'x');
    while (co_await writer.wait_until_writable()) {
      writer.write(item);
      flooded_byte_count += item.size();
    }
    flood_ended.set_value(true);
  }

  Service service_;
};

}  // namespace cirrus::rpc
