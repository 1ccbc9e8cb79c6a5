#pragma once

#include "cluster/register/controller_discovery.h"
#include "protocol/identifiers.h"

namespace cirrus {

inline constexpr Duration kControllerCallTimeout = 15s;
inline constexpr Duration kControllerRetryDelay = 200ms;

// Sends an idempotent request to the controller, retrying through elections and recoveries.
template <typename Request>
Task<Result<typename Request::Reply>> call_controller(rpc::Transport& transport,
                                                      ControllerDiscovery& discovery,
                                                      Request request) {
  const Instant deadline = transport.get_runtime().get_time() + kControllerCallTimeout;
  for (;;) {
    const Result<Address> address = co_await discovery.find_controller();
    Error error = address.is_ok() ? Error() : address.get_error();
    if (address.is_ok()) {
      auto call = transport.call({*address, kControllerService}, request);
      Result<typename Request::Reply> reply = co_await call.get_result(kControllerCallTimeout);
      if (reply.is_ok()) co_return reply;
      error = reply.get_error();
    }
    const bool is_final = error.get_class() == ErrorClass::permanent ||
                          error.code == ErrorCode::not_committed ||
                          transport.get_runtime().get_time() >= deadline;
    if (is_final) co_return error;
    co_await sleep_for(kControllerRetryDelay);
  }
}

}  // namespace cirrus
