#pragma once

#include "runtime/network.h"
#include "runtime/real/event_poller.h"

namespace cirrus {

class TcpNetwork final : public Network {
 public:
  explicit TcpNetwork(EventPoller& poller) : poller_(poller) {}

  Task<Result<std::unique_ptr<Connection>>> connect(Address address) override;
  Result<std::unique_ptr<Listener>> listen(const Address& address) override;

 private:
  EventPoller& poller_;
};

// Whether the host resolves, and only to loopback addresses. Blocks.
bool is_loopback_address(const Address& address);

}  // namespace cirrus
