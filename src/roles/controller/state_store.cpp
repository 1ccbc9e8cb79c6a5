#include "roles/controller/state_store.h"

#include "roles/controller/state_changes.h"

namespace cirrus::controller {
namespace {

constexpr size_t kMaxWaitingRequestCount = 64;
constexpr Duration kConfigureTimeout = 5s;

}  // namespace

Task<Status> StateStore::claim() {
  is_claimed_ = false;
  Result<ClusterState> state = co_await client_.claim();
  CIRRUS_CO_RETURN_IF_ERROR(state);
  state_ = *std::move(state);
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
  is_claimed_ = true;
  is_written_ = true;
  const auto request_count = static_cast<int64_t>(std::exchange(applied_request_count_, 0));
  waiting_requests_.erase(waiting_requests_.begin(), waiting_requests_.begin() + request_count);
  written_request_count_.advance_to(written_request_count_.get() + request_count);
  co_return Status();
}

ClusterState StateStore::begin_change() {
  ClusterState state = state_;
  for (const ConfigureRequest& request : waiting_requests_) {
    apply_configure_request(request, state.configuration);
  }
  applied_request_count_ = waiting_requests_.size();
  return state;
}

bool StateStore::is_write_needed(const ClusterState& state) const {
  return !is_written_ || applied_request_count_ > 0 || state != state_;
}

Task<> StateStore::wait_for_request(Duration timeout) {
  if (waiting_requests_.empty()) co_await request_added_.wait(timeout);
}

Task<Result<ClusterConfiguration>> StateStore::configure(ConfigureRequest request) {
  CIRRUS_CO_RETURN_IF_ERROR(check_configure_request(request, state_.configuration));
  if (waiting_requests_.size() >= kMaxWaitingRequestCount) {
    co_return make_error(ErrorCode::server_overloaded,
                         "{} configuration changes are waiting for a write of the register",
                         waiting_requests_.size());
  }
  waiting_requests_.push_back(request);
  request_added_.notify_all();
  const int64_t number = written_request_count_.get() + std::ssize(waiting_requests_);
  const bool is_written =
      co_await written_request_count_.wait_until_at_least(number, kConfigureTimeout);
  if (!is_written) {
    co_return make_error(ErrorCode::timed_out,
                         "the change is waiting for a recovery or for the coordinators");
  }
  if (!is_request_in_effect(request, state_.configuration)) {
    co_return make_error(ErrorCode::not_committed,
                         "the configuration has version {}, not configuration_version {}",
                         state_.configuration.version, request.configuration_version);
  }
  co_return state_.configuration;
}

}  // namespace cirrus::controller
