#pragma once

#include <algorithm>
#include <vector>

#include "rpc/transport.h"

namespace cirrus {

// Sends `request` to a random one of `replicas`, and to a further one after each failure or 20 ms
// of silence. Returns the first successful reply, or else the last error or unavailable.
template <typename Request>
Task<Result<typename Request::Reply>> read_any_replica(rpc::Transport& transport,
                                                       std::vector<rpc::Endpoint> replicas,
                                                       Request request) {
  using Reply = typename Request::Reply;
  constexpr Duration kHedgeDelay = 20ms;
  constexpr Duration kReadTimeout = 3s;
  Runtime& runtime = transport.get_runtime();
  const Instant deadline = runtime.get_time() + kReadTimeout;
  runtime.get_random().shuffle(replicas);
  Condition completed;
  std::vector<rpc::Call<Reply>> calls;
  Error error{ErrorCode::unavailable, "the shard has no ready replica"};
  while (!replicas.empty() || !calls.empty()) {
    const auto call = std::ranges::find_if(calls, &rpc::Call<Reply>::is_ready);
    if (call != calls.end()) {
      Result<Reply> reply = call->take_result();
      if (reply.is_ok()) co_return reply;
      error = reply.get_error();
      calls.erase(call);
    } else if (runtime.get_time() >= deadline) {
      co_return Error{ErrorCode::timed_out, "no replica has replied"};
    } else if (replicas.empty()) {
      co_await completed.wait(deadline - runtime.get_time());
    } else {
      calls.push_back(transport.call(replicas.back(), request));
      calls.back().set_listener(completed);
      replicas.pop_back();
      if (!calls.back().is_ready()) co_await completed.wait(kHedgeDelay);
    }
  }
  co_return error;
}

}  // namespace cirrus
