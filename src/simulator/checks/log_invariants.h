#pragma once

#include <map>
#include <set>

#include "protocol/controller_messages.h"
#include "protocol/log_messages.h"
#include "protocol/proxy_session_messages.h"
#include "protocol/salvage_messages.h"
#include "protocol/sequencer_messages.h"
#include "roles/log/log_scan.h"
#include "simulator/cluster/message_tap.h"
#include "workloads/violations.h"

namespace cirrus::simulator {

// Checks what logs report against what a power loss would leave of them, and that each recovery
// has heard from enough logs.
class LogInvariants {
 public:
  LogInvariants(MessageTap& tap, Violations& violations);

  // Where a recruited log belongs.
  struct Placement {
    GenerationId generation = 0;
    size_t group_index = 0;
    size_t group_count = 0;
    LogGroup group;
  };

  const Placement& get_placement(rpc::ServiceId log) const { return placements_.at(log); }

 private:
  using FenceReplies = std::map<rpc::ServiceId, FenceReply>;

  // What the checks remember of one start of a node.
  struct NodeState {
    FenceReplies sent_replies;
    FenceReplies received_replies;
    std::set<rpc::ServiceId> present_logs;  // Those that have answered a fence, even if damaged.
    std::set<rpc::ServiceId> checked_trimmed_logs;
    // By sequencer and log: the durable version since which the log has reported a space shortage.
    std::map<std::pair<rpc::ServiceId, rpc::ServiceId>, Version> shortage_versions;
  };

  void check_recruitment(const TappedCall<RecruitLogRequest>& call);
  void check_start_record(const TappedCall<RecruitLogRequest>& call);
  void check_fence_reply(const TappedCall<FenceRequest>& call);
  void record_fence_reply(const TappedCall<FenceRequest>& call);
  void record_forced_recovery(const TappedCall<AcceptRecoveryPlanRequest>& call);
  void check_trim(const TappedCall<TrimMessage>& call);
  void record_shortage(const TappedCall<DurableVersionMessage>& call);
  void check_grant(const TappedCall<OpenProxySessionRequest>& call);

  // Reports a log whose durable files are damaged, pass a gap as a trim, or end at another version
  // than `last_version`.
  void check_files(Process& process, rpc::ServiceId log, Version last_version,
                   std::string_view occasion);
  void check_files_later(Process& process, rpc::ServiceId log, Version last_version,
                         std::string_view occasion);

  Violations& violations_;
  std::map<rpc::ServiceId, Placement> placements_;
  // By log: its begin version, or the highest version of a trim that it has received.
  std::map<rpc::ServiceId, Version> trim_limits_;
  std::set<GenerationId> forced_generations_;
  ProcessStates<NodeState> nodes_;
};

}  // namespace cirrus::simulator
