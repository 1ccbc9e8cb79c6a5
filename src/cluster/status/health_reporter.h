#pragma once

#include <map>

#include "cluster/role.h"

namespace cirrus {

// Whether `error` says that the peer did not answer, as opposed to having refused.
inline bool is_connection_error(const Error& error) {
  return error.code == ErrorCode::request_not_sent || error.code == ErrorCode::connection_failed ||
         error.code == ErrorCode::timed_out;
}

// The RoleHealth of one role. Each change causes a heartbeat.
class HealthReporter {
 public:
  HealthReporter(const RoleContext& context, RoleKind kind, rpc::ServiceId service)
      : context_(context), kind_(kind), service_(service) {}

  // Lists `node` as suspected for the next kSuspicionDuration.
  void suspect_node(NodeId node) {
    const Instant now = context_.runtime.get_time();
    Instant& expiry = suspicion_expiries_[node];
    if (expiry <= now) context_.health_changed.notify_all();
    expiry = now + kSuspicionDuration;
  }

  // Only the first failure is kept.
  void report_failure(const Error& error) {
    if (has_failed()) return;
    context_.runtime.log(Severity::warning, "role_failed", "{}: {}", get_role_name(kind_),
                         error.to_string());
    failure_ = error;
    context_.health_changed.notify_all();
    failed_.notify_all();
  }

  bool has_failed() const { return failure_.has_value(); }

  Task<> wait_for_failure() {
    while (!has_failed()) co_await failed_.wait();
  }

  RoleHealth get_health() const {
    RoleHealth health{kind_, service_, failure_, {}};
    for (const auto& [node, expiry] : suspicion_expiries_) {
      if (expiry > context_.runtime.get_time()) health.suspected_nodes.push_back(node);
    }
    return health;
  }

 private:
  static constexpr Duration kSuspicionDuration = 3s;

  RoleContext context_;
  RoleKind kind_;
  rpc::ServiceId service_;
  std::optional<Error> failure_;
  std::map<NodeId, Instant> suspicion_expiries_;
  Condition failed_;
};

}  // namespace cirrus
