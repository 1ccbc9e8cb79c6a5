#pragma once

#include <deque>

#include "cluster/register_client.h"
#include "protocol/controller_messages.h"
#include "runtime/monotonic_value.h"

namespace cirrus::controller {

// The controller's access to the register, and the configuration changes that wait for a write.
// One claim or write may run at a time, and either may be cancelled.
class StateStore {
 public:
  StateStore(rpc::Transport& transport, std::vector<Address> coordinators)
      : client_(transport, std::move(coordinators)) {}

  Task<Status> claim();

  // Writes a value that was derived from the last begin_change(). Requires: is_claimed().
  Task<Status> write(ClusterState state);

  // Returns the value of the register with the waiting configuration changes applied.
  ClusterState begin_change();

  // Whether a write of `state` would complete a configuration change or alter the register.
  bool is_write_needed(const ClusterState& state) const;

  // Returns once the change is in the register. After timed_out it may still be applied.
  Task<Result<ClusterConfiguration>> configure(ConfigureRequest request);

  Task<> wait_for_request(Duration timeout);

  // False after a write that failed or was cancelled.
  bool is_claimed() const { return is_claimed_; }
  uint64_t get_ballot() const { return client_.get_ballot(); }

  // The last value claimed or written. Only a written one may be published.
  const ClusterState& get_state() const { return state_; }

  // The same, with its stamp and membership. Requires: is_claimed().
  const RegisterValue& get_value() const { return client_.get_value(); }

 private:
  RegisterClient client_;
  ClusterState state_;
  bool is_claimed_ = false;
  bool is_written_ = false;

  std::deque<ConfigureRequest> waiting_requests_;
  size_t applied_request_count_ = 0;  // By the last begin_change().
  Condition request_added_;
  MonotonicValue written_request_count_;
};

}  // namespace cirrus::controller
