#include "cluster/link_service.h"

#include <algorithm>

#include "cluster/health_reporter.h"

namespace cirrus {
namespace {

constexpr Duration kMaxPingTimeout = 60s;

}  // namespace

LinkService::LinkService(rpc::Transport& transport)
    : transport_(transport), service_(transport, kLinkService) {
  service_.add_handler(this, &LinkService::handle_ping);
  service_.add_handler(this, &LinkService::handle_ping_peers);
}

Result<rpc::Empty> LinkService::handle_ping(PingRequest /*request*/) { return rpc::Empty{}; }

Task<Result<PingPeersReply>> LinkService::handle_ping_peers(PingPeersRequest request) {
  Runtime& runtime = transport_.get_runtime();
  const Instant start_time = runtime.get_time();
  const uint64_t start_byte_count = runtime.get_network().transferred_byte_count;
  const Instant deadline = start_time + std::clamp(request.timeout, Duration(), kMaxPingTimeout);
  std::vector<rpc::Call<rpc::Empty>> pings;
  pings.reserve(request.peers.size());
  for (const NodeInfo& peer : request.peers) {
    pings.push_back(transport_.call({peer.address, kLinkService}, PingRequest{}));
  }
  PingPeersReply reply;
  for (size_t index = 0; index < pings.size(); ++index) {
    const Duration timeout = std::max(deadline - runtime.get_time(), Duration());
    const Result<rpc::Empty> answer = co_await pings[index].get_result(timeout);
    if (!answer.is_ok() && is_connection_error(answer.get_error())) {
      reply.unreachable_peers.push_back(request.peers[index].id);
    }
  }
  const auto byte_count =
      static_cast<double>(runtime.get_network().transferred_byte_count - start_byte_count);
  reply.is_link_busy =
      byte_count > kMinBusyBytesPerSecond * to_seconds(runtime.get_time() - start_time);
  co_return reply;
}

}  // namespace cirrus
