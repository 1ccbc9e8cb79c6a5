#pragma once

#include <memory>
#include <span>

#include "base/bytes.h"
#include "runtime/address.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace cirrus {

// A non-blocking, ordered byte stream. Destruction closes it.
class Connection {
 public:
  virtual ~Connection() = default;

  // Returns the number of bytes read; 0 means that the caller must wait on `readable`. The end
  // of the stream is the error connection_failed.
  virtual Result<size_t> read_some(std::span<char> buffer) = 0;

  // Returns the number of bytes accepted; 0 means that the caller must wait on `writable`.
  virtual Result<size_t> write_some(BytesView bytes) = 0;

  virtual Address get_peer_address() const = 0;

  // Whether the peer's machine acknowledges the written bytes without a retransmission. It does
  // so even if the peer's process is slow or paused.
  virtual bool is_link_working() const { return false; }

  // An accepted connection shares a budget of events for each turn with all others, until this
  // call.
  virtual void raise_priority() {}

  // Both are also notified when the connection fails, and may be notified spuriously.
  Condition readable;
  Condition writable;

  // The numeric address that Network::connect() chose. Empty for an accepted connection.
  Address resolved_address;
};

class Listener {
 public:
  virtual ~Listener() = default;
  virtual Task<std::unique_ptr<Connection>> accept() = 0;
};

class Network {
 public:
  virtual ~Network() = default;

  // Has no timeout of its own; cancel the task to give up.
  virtual Task<Result<std::unique_ptr<Connection>>> connect(Address address) = 0;

  // Returns the numeric addresses of a host. Has no timeout of its own.
  virtual Task<Result<std::vector<Address>>> resolve_address(Address address) = 0;

  // Returns once a successful lookup of `address` does not list `resolved_address`.
  virtual Task<> wait_for_address_change(Address address, Address resolved_address) = 0;

  virtual Result<std::unique_ptr<Listener>> listen(const Address& address) = 0;

  // The bytes that the RPC channels of this process have sent and received.
  uint64_t transferred_byte_count = 0;
};

}  // namespace cirrus
