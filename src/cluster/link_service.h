#pragma once

#include "protocol/link_messages.h"
#include "rpc/service.h"

namespace cirrus {

// Answers the requests to kLinkService.
class LinkService {
 public:
  explicit LinkService(rpc::Transport& transport);

 private:
  Result<rpc::Empty> handle_ping(PingRequest request);
  Task<Result<PingPeersReply>> handle_ping_peers(PingPeersRequest request);

  rpc::Transport& transport_;
  rpc::Service service_;
};

}  // namespace cirrus
