#include "rpc/wire_compatibility.h"

#include <algorithm>
#include <array>
#include <tuple>

namespace cirrus::rpc {
namespace {

// The messages of `create`, `force-coordinators` and `recover` in wire version 2.
constexpr std::array kHistoryMessages{
    MessageSpec{"coordinator.create_cluster"}, MessageSpec{"coordinator.force_coordinators"},
    MessageSpec{"controller.recover_from_fewer_logs"}, MessageSpec{"controller.forecast_salvage"},
    MessageSpec{"distributor.get_salvage_status"}};

}  // namespace

Status check_common_wire_version(const Hello& peer_hello, const Address& peer_address) {
  if (peer_hello.oldest_wire_version <= kNewestWireVersion &&
      peer_hello.newest_wire_version >= kOldestWireVersion) {
    return {};
  }
  return make_error(
      ErrorCode::incompatible_protocol,
      "{} supports wire versions {} to {}, and this process {} to {}; upgrade the older one",
      peer_address.to_string(), peer_hello.oldest_wire_version, peer_hello.newest_wire_version,
      kOldestWireVersion, kNewestWireVersion);
}

Status check_node_wire_version(const Hello& node_hello, const Address& node_address) {
  if (node_hello.newest_wire_version >= kOldestNodeWireVersion) return {};
  return make_error(ErrorCode::incompatible_protocol,
                    "the node at {} runs CirrusKV 0.3.0 or older (wire version {}, but {} is "
                    "required); stop all nodes, and start them with the new version",
                    node_address.to_string(), node_hello.newest_wire_version,
                    kOldestNodeWireVersion);
}

Status check_message_wire_version(uint32_t message_type, uint32_t peer_wire_version) {
  if (peer_wire_version >= kOldestNodeWireVersion) return {};
  static constexpr auto kMessageTypes =
      std::apply([](auto... specs) { return std::array{specs.get_type()...}; }, kHistoryMessages);
  if (std::ranges::count(kMessageTypes, message_type) == 0) return {};
  return make_error(ErrorCode::incompatible_protocol,
                    "`create`, `force-coordinators` and `recover` need cirruskv 0.4.0 or newer "
                    "(this tool has wire version {}, but {} is required); nothing has changed",
                    peer_wire_version, kOldestNodeWireVersion);
}

}  // namespace cirrus::rpc
