#include "cluster/link_service.h"

#include <algorithm>

#include "cluster/status/health_reporter.h"

namespace cirrus {
namespace {

constexpr Duration kMaxPingTimeout = 60s;
// A pause or a long turn of this process uses up at most one step of a timeout.
constexpr int kTimeoutStepCount = 8;

}  // namespace

Task<PingPeersReply> ping_peers(rpc::Transport& transport, std::span<const NodeInfo> peers,
                                Duration timeout, bool is_padded) {
  const PingRequest request{Bytes(is_padded ? kLargePacketBytes : 0, '\0')};
  struct Ping {
    const NodeInfo& peer;
    rpc::Call<rpc::Empty> call;
    uint64_t start_byte_count;
  };
  std::vector<Ping> pings;
  pings.reserve(peers.size());
  for (const NodeInfo& peer : peers) {
    pings.push_back({peer, transport.call({peer.address, kLinkService}, request),
                     transport.count_transferred_bytes(peer.address)});
  }
  const auto busy_byte_count = static_cast<uint64_t>(kMinBusyBytesPerSecond * to_seconds(timeout));
  PingPeersReply reply;
  int step_count = 0;
  for (auto& [peer, call, start_byte_count] : pings) {
    Result<rpc::Empty> answer = Error{ErrorCode::timed_out, {}};
    for (bool is_retry = false;; is_retry = true) {
      while (step_count < kTimeoutStepCount && !co_await call.wait(timeout / kTimeoutStepCount)) {
        ++step_count;
      }
      if (!call.is_ready()) break;
      answer = call.take_result();
      // A connection that the peer has closed during an earlier fault fails on its first use.
      if (is_retry || !answer.has_error(ErrorCode::connection_failed)) break;
      call = transport.call({peer.address, kLinkService}, request);
    }
    if (answer.is_ok() || !is_connection_error(answer.get_error())) continue;
    reply.unreachable_peers.push_back(peer.id);
    reply.is_link_busy |=
        transport.count_transferred_bytes(peer.address) > start_byte_count + busy_byte_count;
  }
  co_return reply;
}

LinkService::LinkService(rpc::Transport& transport, std::function<Duration()> get_batch_wait)
    : transport_(transport),
      get_batch_wait_(std::move(get_batch_wait)),
      service_(transport, kLinkService) {
  service_.add_handler(this, &LinkService::handle_ping);
  service_.add_handler(this, &LinkService::handle_ping_peers);
  service_.add_handler(this, &LinkService::handle_get_progress);
}

Result<rpc::Empty> LinkService::handle_ping(const PingRequest& /*request*/) { return rpc::Empty{}; }

Task<Result<PingPeersReply>> LinkService::handle_ping_peers(PingPeersRequest request) {
  co_return co_await ping_peers(transport_, request.peers,
                                std::clamp(request.timeout, Duration(), kMaxPingTimeout),
                                request.is_padded);
}

Result<ProgressReply> LinkService::handle_get_progress(ProgressRequest /*request*/) {
  return ProgressReply{get_batch_wait_(), transport_.get_reserved_bytes()};
}

}  // namespace cirrus
