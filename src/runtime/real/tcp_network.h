#pragma once

#include "runtime/host_resolver.h"
#include "runtime/network.h"
#include "runtime/real/blocking_job_pool.h"
#include "runtime/real/event_poller.h"

namespace cirrus {

class TcpNetwork final : public Network {
 public:
  TcpNetwork(Scheduler& scheduler, EventPoller& poller);

  Task<Result<std::unique_ptr<Connection>>> connect(Address address) override;
  Task<Result<std::vector<Address>>> resolve_address(Address address) override {
    return resolver_.resolve_address(std::move(address));
  }
  Task<> wait_for_address_change(Address address, Address resolved_address) override {
    return resolver_.wait_for_address_change(std::move(address), std::move(resolved_address));
  }
  Result<std::unique_ptr<Listener>> listen(const Address& address) override;

 private:
  EventPoller& poller_;
  BlockingJobPool lookup_threads_;
  HostResolver resolver_;
  // Otherwise the process is a client, and none of its connections is between two nodes.
  bool is_server_ = false;
};

// Whether the host resolves, and only to loopback addresses. Blocks.
bool is_loopback_address(const Address& address);

}  // namespace cirrus
