#pragma once

#include "cli/connection.h"
#include "cluster/register/controller_call.h"
#include "protocol/controller_messages.h"

namespace cirrus::cli {

// Below kControllerCallTimeout, so a request has expired when its command stops resending it.
inline constexpr Duration kConfigureRequestLifetime = 5s;

template <typename Request>
Task<Result<typename Request::Reply>> call_controller(ClusterSession& session, Request request) {
  return cirrus::call_controller(session.transport, session.discovery, std::move(request));
}

// Whether the error of a ConfigureRequest proves that none of its copies has applied or will apply.
inline bool is_final_refusal(const Error& error) {
  return error.code == ErrorCode::invalid_argument || error.code == ErrorCode::operation_failed;
}

inline Error make_unknown_outcome_error(std::string_view cause) {
  return make_error(ErrorCode::commit_unknown_result,
                    "the change may or may not have applied, which `cirruskv status` shows: {}",
                    cause);
}

// Applies `request` at most once. It starts again, with a newer configuration version, only after
// the register has recorded that the last attempt did not apply. Every error other than
// commit_unknown_result means that the request has not applied and never will.
inline Task<Result<ClusterConfiguration>> change_configuration(ClusterSession& session,
                                                               ConfigureRequest request) {
  Result<ClusterConfiguration> configuration =
      co_await call_controller(session, ConfigureRequest());
  if (!configuration.is_ok() || request == ConfigureRequest()) co_return configuration;
  request.request_id = draw_identifier(session.runtime.get_random());
  const Instant deadline = session.runtime.get_time() + kControllerCallTimeout;
  for (;;) {
    const Result<ControllerStatus> status =
        co_await call_controller(session, ControllerStatusRequest{});
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (session.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::unavailable, "the change has not applied: {}",
                           status->recovery.phase == RecoveryPhase::complete
                               ? "it expired, or concurrent changes came first"
                               : "the recovery is waiting for " + status->recovery.waiting_for);
    }
    request.configuration_version = configuration->version;
    request.expiry = status->time;
    if (request.expiry.has_value()) request.expiry->elapsed += kConfigureRequestLifetime;
    configuration = co_await call_controller(session, request);
    if (configuration.is_ok() || is_final_refusal(configuration.get_error()))
      co_return configuration;

    if (configuration.has_error(ErrorCode::not_committed)) {
      configuration = co_await call_controller(session, ConfigureRequest());
    }
    if (!configuration.is_ok()) {
      co_return make_unknown_outcome_error(configuration.get_error().to_string());
    }
    const ConfigurationChange* change = configuration->find_change(request.configuration_version);
    if (change == nullptr) {
      co_return make_unknown_outcome_error("the controller has no record of its outcome");
    }
    if (change->request_id == request.request_id) co_return configuration;
  }
}

}  // namespace cirrus::cli
