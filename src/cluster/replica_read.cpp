#include "cluster/replica_read.h"

#include "cluster/call_set.h"

namespace cirrus {

Task<Result<GetRangeReply>> read_any_replica(rpc::Transport& transport,
                                             std::vector<rpc::Endpoint> replicas,
                                             GetRangeRequest request) {
  constexpr Duration kReadTimeout = 3s;
  CallSet<Address, GetRangeReply> calls(transport.get_runtime(), kReadTimeout);
  for (const rpc::Endpoint& replica : replicas) {
    calls.add(replica.address, transport.call(replica, request));
  }
  Error error{ErrorCode::unavailable, "the shard has no ready replica"};
  while (auto completion = co_await calls.read_next()) {
    if (completion->result.is_ok()) co_return std::move(completion->result);
    error = completion->result.get_error();
  }
  co_return error;
}

}  // namespace cirrus
