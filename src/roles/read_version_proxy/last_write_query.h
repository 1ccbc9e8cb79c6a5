#pragma once

#include <vector>

#include "protocol/last_write_messages.h"
#include "rpc/transport.h"

namespace cirrus::read_version_proxy {

// Asks the resolvers about the first reads of one batch of read version requests.
class LastWriteQuery {
 public:
  // The reads of one request.
  struct Slice {
    size_t first_index = 0;
    size_t count = 0;
  };

  Slice add_reads(const FirstReadList& reads);
  void send_requests(rpc::Transport& transport, const std::vector<RoleInstance>& resolvers);

  // A resolver that fails, or takes longer than `timeout`, only makes the clients read again.
  Task<> collect_replies(Duration timeout);

  // Describes the replies that have been collected so far.
  LastWrites get_last_writes(Slice slice) const;

 private:
  void merge_reply(LastWrites reply);

  FindLastWritesRequest request_;
  std::vector<rpc::Call<LastWrites>> calls_;
  LastWrites merged_;
};

}  // namespace cirrus::read_version_proxy
