#pragma once

#include <functional>
#include <span>

#include "protocol/link_messages.h"
#include "rpc/service.h"

namespace cirrus {

// Returns once every peer has answered a ping, or after this process has run for `timeout`.
Task<PingPeersReply> ping_peers(rpc::Transport& transport, std::span<const NodeInfo> peers,
                                Duration timeout, bool is_padded = false);

// Answers the requests to kLinkService.
class LinkService {
 public:
  // `get_batch_wait` returns the longest Role::get_batch_wait() on this node.
  LinkService(rpc::Transport& transport, std::function<Duration()> get_batch_wait);

 private:
  Result<rpc::Empty> handle_ping(const PingRequest& request);
  Task<Result<PingPeersReply>> handle_ping_peers(PingPeersRequest request);
  Result<ProgressReply> handle_get_progress(ProgressRequest request);

  rpc::Transport& transport_;
  std::function<Duration()> get_batch_wait_;
  rpc::Service service_;
};

}  // namespace cirrus
