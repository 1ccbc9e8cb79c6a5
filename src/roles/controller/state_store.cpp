#include "roles/controller/state_store.h"

#include "cluster/status/stop_conditions.h"
#include "protocol/backup_protection.h"
#include "roles/controller/state_changes.h"

namespace cirrus::controller {
namespace {

constexpr size_t kMaxWaitingRequestCount = 64;
constexpr Duration kConfigureTimeout = 5s;
// After any write, even that of a command's own read, the cluster counts as fully replicated only
// once the coordinators' heartbeats have reported it.
constexpr Duration kFullReplicationTimeout = 1s;

constexpr auto kIsAbandoned = [](const auto& request) { return request.expired(); };

}  // namespace

StateStore::StateStore(rpc::Transport& transport, std::vector<Address> coordinators,
                       std::function<ControllerStatus()> describe_cluster)
    : runtime_(transport.get_runtime()),
      term_id_(draw_identifier(runtime_.get_random())),
      start_time_(runtime_.get_time()),
      describe_cluster_(std::move(describe_cluster)),
      client_(transport, std::move(coordinators)) {}

Task<Status> StateStore::claim() {
  is_claimed_ = false;
  decided_requests_.clear();
  Result<ClusterState> state = co_await client_.claim();
  CIRRUS_CO_RETURN_IF_ERROR(state);
  state_ = *std::move(state);
  membership_ = client_.get_value().membership;
  is_claimed_ = true;
  is_written_ = false;
  co_return Status();
}

Task<Status> StateStore::write(ClusterState state) {
  CIRRUS_ASSERT(is_claimed_);
  is_claimed_ = false;
  const Status status = co_await client_.write(state);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  state_ = std::move(state);
  membership_ = client_.get_value().membership;
  is_claimed_ = true;
  is_written_ = true;
  if (state_.clock != clock_proposal_.base) clock_proposal_ = {};
  for (const auto& entry : std::exchange(decided_requests_, {})) {
    const std::shared_ptr<PendingRequest> pending = entry.lock();
    std::erase_if(waiting_requests_, [&](const auto& other) { return other.lock() == pending; });
    if (pending != nullptr) pending->write_count.advance_to(1);
  }
  co_return Status();
}

ClusterState StateStore::begin_change() {
  ClusterState state = state_;
  if (state.clock == clock_proposal_.base && !has_clock_setback())
    state.clock = clock_proposal_.state;
  decided_requests_.clear();
  std::erase_if(waiting_requests_, kIsAbandoned);
  if (waiting_requests_.empty()) return state;
  const ClusterStatus status = assess_cluster();
  for (const auto& entry : waiting_requests_) {
    const std::shared_ptr<PendingRequest> pending = entry.lock();
    pending->is_deferred = must_defer(*pending, status);
    if (pending->is_deferred) continue;
    // A write that failed may have recorded the refusal, which then stays the answer.
    if (pending->request.configuration_version == state.configuration.version) {
      pending->refusal = decide_configure_request(pending->request, status, state.configuration);
    }
    decided_requests_.push_back(entry);
  }
  return state;
}

bool StateStore::must_defer(const PendingRequest& pending, const ClusterStatus& status) const {
  if (status.controller->recovery.phase != RecoveryPhase::complete) {
    return !can_decide_in_recovery(pending.request);
  }
  return begins_maintenance(pending.request) &&
         runtime_.get_time() - pending.arrival_time < kFullReplicationTimeout &&
         check_zone_may_stop(status, state_.configuration.maintenance, *pending.request.maintenance)
             .has_error(ErrorCode::operation_failed);
}

bool StateStore::can_decide_in_recovery(const ConfigureRequest& request) const {
  return !needs_running_generation(request) || is_request_expired(request, get_time());
}

bool StateStore::has_request_for_recovery() const {
  return std::ranges::any_of(waiting_requests_, [this](const auto& entry) {
    return !entry.expired() && can_decide_in_recovery(entry.lock()->request);
  });
}

bool StateStore::is_write_needed(const ClusterState& state) const {
  return !is_written_ || !decided_requests_.empty() || state != state_;
}

Task<> StateStore::wait_for_request(Duration timeout) {
  const auto can_wait = [](const auto& entry) {
    return entry.expired() || entry.lock()->is_deferred;
  };
  if (std::ranges::all_of(waiting_requests_, can_wait)) co_await request_added_.wait(timeout);
}

Task<Result<ClusterConfiguration>> StateStore::configure(ConfigureRequest request) {
  // A limit that depends on the configuration must not refuse the duplicate of an applied request.
  CIRRUS_CO_RETURN_IF_ERROR(check_configure_request(request, {}));
  std::erase_if(waiting_requests_, kIsAbandoned);
  if (waiting_requests_.size() >= kMaxWaitingRequestCount) {
    co_return make_error(ErrorCode::server_overloaded,
                         "{} configuration changes are waiting for a write of the register",
                         waiting_requests_.size());
  }
  const auto pending = std::make_shared<PendingRequest>();
  pending->request = request;
  pending->arrival_time = runtime_.get_time();
  waiting_requests_.push_back(pending);
  request_added_.notify_all();
  const bool is_written = co_await pending->write_count.wait_until_at_least(1, kConfigureTimeout);
  if (!is_written) {
    co_return make_error(ErrorCode::timed_out,
                         "the change is waiting for a recovery or for the coordinators");
  }
  // Without an id, another request may have set the same values.
  const bool may_have_applied = pending->refusal.is_ok() || request.request_id != 0;
  if (may_have_applied && is_request_in_effect(request, state_.configuration)) {
    ClusterConfiguration configuration = state_.configuration;
    redact_secrets(configuration);
    co_return configuration;
  }
  CIRRUS_CO_RETURN_IF_ERROR(pending->refusal);
  co_return make_error(ErrorCode::not_committed,
                       "the configuration has version {}, not configuration_version {}",
                       state_.configuration.version, request.configuration_version);
}

}  // namespace cirrus::controller
