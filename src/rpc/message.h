#pragma once

// A message is a serializable aggregate with a `static constexpr rpc::MessageSpec kSpec`. A
// request also declares `using Reply = ...`, and a stream request `using Item = ...`.

#include <compare>
#include <cstdint>
#include <string_view>

#include "rpc/service_ids.h"
#include "runtime/address.h"

namespace cirrus::rpc {

// The least privilege that may send a message. The transport enforces it.
enum class Access : uint8_t { tenant, administrator, node };

struct MessageSpec {
  std::string_view name;
  Access access = Access::node;

  // While a monitored request or stream is open, the caller pings a silent peer and closes the
  // connection after `silence_timeout`. Long polls from idle clients opt out.
  bool is_monitored = true;

  // Whether a process of another cluster instance may send it, to learn which instance runs here.
  bool is_open_to_other_instances = false;

  // The message's identifier on the wire: the FNV-1a hash of its name.
  constexpr uint32_t get_type() const {
    uint32_t hash = 2166136261;
    for (const char character : name) hash = (hash ^ static_cast<uint8_t>(character)) * 16777619;
    return hash;
  }
};

template <typename Message>
inline constexpr uint32_t kMessageType = Message::kSpec.get_type();

// The reply of a request that returns no value.
struct Empty {};

struct Endpoint {
  Address address;
  ServiceId service = 0;
  CIRRUS_FIELDS((1, address), (2, service));

  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

// The authenticated identity of a peer. Without TLS, every peer has node access.
struct Principal {
  Access access = Access::node;
  uint64_t tenant = 0;  // Meaningful with Access::tenant.
  bool is_read_only = false;

  bool can_read(uint64_t tenant_id) const {
    return access != Access::tenant || tenant == tenant_id;
  }
  bool can_write(uint64_t tenant_id) const { return can_read(tenant_id) && !is_read_only; }
};

}  // namespace cirrus::rpc
