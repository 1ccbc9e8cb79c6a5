#pragma once

#include <sys/socket.h>

#include <vector>

#include "runtime/address.h"
#include "runtime/host_resolver.h"
#include "runtime/real/blocking_job_pool.h"
#include "runtime/real/event_poller.h"
#include "runtime/task.h"

namespace cirrus {

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }

  Address to_address() const;
  bool is_loopback() const;
};

// Returns at least one address. Blocks if the host is a name.
Result<std::vector<SocketAddress>> resolve_blocking(const Address& address);

// Fails if the host is a name.
Result<SocketAddress> parse_numeric_address(const Address& address);

// Resolves a host name on one of `threads`, so that a slow name server delays nothing else.
Task<HostResolver::Resolution> resolve(Address address, BlockingJobPool& threads,
                                       std::shared_ptr<Mailbox> mailbox);

}  // namespace cirrus
