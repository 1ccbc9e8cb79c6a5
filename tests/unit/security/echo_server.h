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
};

// The server keeps this request pending.
struct HoldRequest {
  static constexpr MessageSpec kSpec{"test.hold", Access::tenant, false};
  using Reply = Empty;

  Bytes padding;
};

struct OpenStreamRequest {
  static constexpr MessageSpec kSpec{"test.open_stream", Access::tenant, false};
  using Item = Empty;
};

class EchoServer {
 public:
  explicit EchoServer(Transport& transport) : service_(transport, kEchoService) {
    service_.add_handler(this, &EchoServer::handle_echo);
    service_.add_handler(this, &EchoServer::handle_hold);
    service_.add_handler(this, &EchoServer::handle_open_stream);
  }

  std::optional<Principal> last_principal;
  std::vector<Responder<Empty>> held_responders;

 private:
  void handle_echo(const EchoRequest& request, Responder<Bytes> responder) {
    last_principal = responder.get_principal();
    responder.reply(request.text);
  }

  void handle_hold(const HoldRequest& /*request*/, Responder<Empty> responder) {
    held_responders.push_back(std::move(responder));
  }

  Task<> handle_open_stream(OpenStreamRequest /*request*/, StreamWriter<Empty> writer) {
    co_await writer.wait_until_closed();
  }

  Service service_;
};

}  // namespace cirrus::rpc
