#pragma once

// Requests to kRevocationService, which every node with TLS runs.

#include <optional>
#include <vector>

#include "base/checksum.h"
#include "protocol/identifiers.h"
#include "rpc/message.h"

namespace cirrus {

// Each node fetches the lists of the coordinators at this interval.
inline constexpr Duration kRevocationExchangeInterval = 1s;

// Requires: `ids` is in ascending order.
inline uint64_t compute_revocation_checksum(const std::vector<uint64_t>& ids) {
  return compute_checksum(
      BytesView(reinterpret_cast<const char*>(ids.data()), ids.size() * sizeof(uint64_t)));
}

struct ListRevocationsReply {
  // In ascending order; absent if the list has the request's checksum.
  std::optional<std::vector<uint64_t>> ids;
  NodeId node = 0;  // The sender; 0 from version 0.4.0 and earlier.
  CIRRUS_FIELDS((1, ids), (2, node));
};

struct ListRevocationsRequest {
  static constexpr rpc::MessageSpec kSpec{"revocation.list", rpc::Access::tenant};
  using Reply = ListRevocationsReply;

  uint64_t known_checksum = 0;
  CIRRUS_FIELDS((1, known_checksum));
};

// Replies once the node enforces the lists of all `peers` that answer.
struct ExchangeRevocationsRequest {
  static constexpr rpc::MessageSpec kSpec{"revocation.exchange"};
  using Reply = rpc::Empty;

  std::vector<Address> peers;
  // The credential of a forced command. If it is set and not confirmed, the request fails with
  // process_behind unless a majority of the coordinators answers this exchange.
  std::optional<uint64_t> operator_credential_id;
  CIRRUS_FIELDS((1, peers), (2, operator_credential_id));
};

// Adds `ids` to the node's list, which needs no running generation. It restores the revocations
// that a cluster has lost. Fails with process_behind as a forced command does.
struct AddRevocationsRequest {
  static constexpr rpc::MessageSpec kSpec{"revocation.add", rpc::Access::administrator};
  using Reply = rpc::Empty;

  std::vector<uint64_t> ids;
  CIRRUS_FIELDS((1, ids));
};

}  // namespace cirrus
