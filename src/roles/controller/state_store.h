#pragma once

#include <functional>
#include <memory>

#include "cluster/register/register_client.h"
#include "cluster/status/cluster_status.h"
#include "protocol/controller_messages.h"
#include "runtime/monotonic_value.h"

namespace cirrus::controller {

// The controller's access to the register, and the configuration changes that wait for a write.
// One claim or write may run at a time, and either may be cancelled.
class StateStore {
 public:
  // `describe_cluster` returns the controller's status, by which requests are judged.
  StateStore(rpc::Transport& transport, std::vector<Address> coordinators,
             std::function<ControllerStatus()> describe_cluster);

  Task<Status> claim();

  // Writes a value that was derived from begin_change(), or from get_state() if begin_change() has
  // not been called since the last claim or write. Requires: is_claimed().
  Task<Status> write(ClusterState state);

  // Returns the value of the register with the waiting configuration changes applied or refused.
  ClusterState begin_change();

  // Lets begin_change() replace the ClockState `base`, unless the register has another one by then.
  void propose_clock_state(ClockState base, ClockState state) {
    clock_proposal_ = {std::move(base), std::move(state)};
  }

  // Only the write of a new generation sets the cluster's time back. A node that has a commit with
  // a deadline in the new time thus also has the view with that time.
  bool has_clock_setback() const {
    return state_.clock == clock_proposal_.base &&
           clock_proposal_.state.setback_count != state_.clock.setback_count;
  }
  void apply_clock_setback(ClusterState& state) const {
    if (has_clock_setback()) state.clock = clock_proposal_.state;
  }

  // Whether begin_change() would decide a request during a recovery.
  bool has_request_for_recovery() const;

  // Whether a write of `state` would complete a configuration change or alter the register.
  bool is_write_needed(const ClusterState& state) const;

  // Returns once the change is in the register. After timed_out it applies only if its write
  // had begun.
  Task<Result<ClusterConfiguration>> configure(ConfigureRequest request);

  Task<> wait_for_request(Duration timeout);

  ControllerTime get_time() const { return {term_id_, runtime_.get_time() - start_time_}; }
  ClusterStatus assess_cluster() const { return assess_controller_status(describe_cluster_()); }

  // False after a write that failed or was cancelled.
  bool is_claimed() const { return is_claimed_; }
  uint64_t get_ballot() const { return client_.get_ballot(); }

  // The last value claimed or written. Only a written one may be published.
  const ClusterState& get_state() const { return state_; }
  const Membership& get_membership() const { return membership_; }

  // The same, with its stamp and membership. Requires: is_claimed().
  const RegisterValue& get_value() const { return client_.get_value(); }

 private:
  struct PendingRequest {
    ConfigureRequest request;
    Instant arrival_time;
    bool is_deferred = false;  // By the last begin_change().
    Status refusal;
    MonotonicValue write_count;  // 1 once its outcome is in the register.
  };

  struct ClockProposal {
    ClockState base;
    ClockState state;
  };

  bool must_defer(const PendingRequest& pending, const ClusterStatus& status) const;
  bool can_decide_in_recovery(const ConfigureRequest& request) const;

  Runtime& runtime_;
  uint64_t term_id_;
  Instant start_time_;
  std::function<ControllerStatus()> describe_cluster_;
  RegisterClient client_;
  ClusterState state_;
  Membership membership_;
  bool is_claimed_ = false;
  bool is_written_ = false;
  ClockProposal clock_proposal_;

  // The call to configure() owns its request, which therefore ends with that call.
  std::vector<std::weak_ptr<PendingRequest>> waiting_requests_;
  std::vector<std::weak_ptr<PendingRequest>> decided_requests_;  // By the last begin_change().
  Condition request_added_;
};

}  // namespace cirrus::controller
