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
  void send_requests(rpc::Transport& transport, const std::vector<RoleInstance>& resolvers,
                     Version committed_version);

  // Returns once every resolver has answered, or one has taken longer than `timeout`.
  Task<> wait_for_replies(Duration timeout);

  // Merges the replies that have arrived. A resolver that has failed or is late only makes the
  // clients read again. Call it once.
  void collect_replies();

  // Requires: collect_replies() has been called.
  LastWrites get_last_writes(Slice slice) const;

 private:
  void merge_reply(LastWrites reply);

  FindLastWritesRequest request_;
  std::vector<rpc::Call<LastWrites>> calls_;
  LastWrites merged_;
};

}  // namespace cirrus::read_version_proxy
