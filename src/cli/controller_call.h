#pragma once

#include "cli/connection.h"
#include "protocol/controller_messages.h"

namespace cirrus::cli {

inline constexpr Duration kControllerCallTimeout = 15s;
inline constexpr Duration kControllerRetryDelay = 200ms;

// Sends an idempotent request to the controller, retrying through elections and recoveries.
template <typename Request>
Task<Result<typename Request::Reply>> call_controller(ClusterSession& session, Request request) {
  const Instant deadline = session.runtime.get_time() + kControllerCallTimeout;
  for (;;) {
    const Result<Address> address = co_await session.discovery.find_controller();
    Error error = address.is_ok() ? Error() : address.get_error();
    if (address.is_ok()) {
      auto call = session.transport.call({*address, kControllerService}, request);
      Result<typename Request::Reply> reply = co_await call.get_result(kControllerCallTimeout);
      if (reply.is_ok()) co_return reply;
      error = reply.get_error();
    }
    const bool is_final = error.get_class() == ErrorClass::permanent ||
                          error.code == ErrorCode::not_committed ||
                          session.runtime.get_time() >= deadline;
    if (is_final) co_return error;
    co_await sleep_for(kControllerRetryDelay);
  }
}

// Applies `request` to the current configuration, and starts again after a concurrent change.
inline Task<Result<ClusterConfiguration>> change_configuration(ClusterSession& session,
                                                               ConfigureRequest request) {
  for (;;) {
    Result<ClusterConfiguration> configuration =
        co_await call_controller(session, ConfigureRequest());
    CIRRUS_CO_RETURN_IF_ERROR(configuration);
    request.configuration_version = configuration->version;
    configuration = co_await call_controller(session, request);
    if (!configuration.has_error(ErrorCode::not_committed)) co_return configuration;
  }
}

}  // namespace cirrus::cli
