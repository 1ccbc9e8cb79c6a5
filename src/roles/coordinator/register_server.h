#pragma once

#include "roles/coordinator/coordinator.h"
#include "roles/coordinator/register_replica.h"
#include "rpc/service.h"
#include "runtime/monotonic_value.h"

namespace cirrus::coordinator {

// Blocking. Yields nothing for a damaged or missing file, and fails with unsupported_format.
Result<std::optional<RegisterState>> read_register_state(FileSystem& file_system);
Status write_register_state(FileSystem& file_system, const RegisterState& state);

// Performs the I/O of a RegisterReplica: votes, the state file, and adoption from peers.
class RegisterServer {
 public:
  RegisterServer(RoleContext context, const CoordinatorOptions& options, RegisterReplica replica,
                 History stored_history);

  void add_handlers(rpc::Service& service);

  const RegisterReplica& get_replica() const { return replica_; }
  Suspension wait_for_change() { return state_changed_.wait(); }

  // Merges the states of enough of `voters`, which need not include this node.
  Task<Status> adopt_from_peers(VoterSet voters);

  // See RegisterReplica::learn().
  void learn_value(const RegisterValue& value);

  WriteStamp get_durable_stamp() const { return durable_stamp_; }

  const History& get_published_history() const;

  // Of an incarnation that has begun without this node's history. Its controller fences the nodes
  // that the election forwards to it.
  const std::optional<Membership>& get_descendant_membership() const {
    return descendant_membership_;
  }

 private:
  Result<ReadRegisterReply> handle_read(const ReadRegisterRequest& request);
  Task<Result<VoteReply>> handle_vote(VoteRequest request);
  Result<rpc::Empty> handle_confirm_boot(const ConfirmBootRequest& request);

  Status check_history(const RegisterValue& value);
  Task<Result<RegisterState>> read_peer_states(const VoterSet& voters);
  Task<> persist_changes();

  RoleContext context_;
  CoordinatorOptions options_;
  RegisterReplica replica_;
  History stored_history_;  // Of the newest view of the node's earlier processes.
  std::optional<Membership> descendant_membership_;
  WriteStamp durable_stamp_;
  MonotonicValue durable_change_count_;
  Condition state_changed_;
  TaskGroup tasks_;
};

}  // namespace cirrus::coordinator
