#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "protocol/link_messages.h"
#include "roles/controller/controller_context.h"
#include "roles/controller/failure_detection/failure_timeout.h"
#include "roles/controller/failure_detection/link_check.h"

namespace cirrus::controller {

// Detects the paused nodes and the cut or slow links that stop transactions. A verdict needs two
// observations: a role makes no progress, and meanwhile a ping between two roles goes unanswered.
class StallMonitor {
 public:
  explicit StallMonitor(const ControllerContext& context);

  // Probes the nodes of `links`, and returns a failed link check that explains a stall.
  // Only links for which `needs_recovery` holds may get a second check.
  Task<LinkCheck> wait_for_failure(NeededLinks links,
                                   std::function<bool(const BrokenLinks&)> needs_recovery);

  Duration get_timeout() const { return timeout_.get_timeout(context_.registry.get_clock()); }
  uint64_t get_false_alarm_count() const { return false_alarm_count_; }

 private:
  using ProgressByNode = std::map<NodeId, ProgressReply>;

  struct LateProbe {
    NodeId node = 0;
    Duration round_trip{};
    Instant reply_time;
  };

  Task<> probe_node(NodeInfo node, ProgressReply& progress);
  void record_round_trip(const NodeInfo& node, Duration round_trip);
  void count_late_probes(absl::FunctionRef<bool(const LateProbe&)> is_due);
  bool has_pause_ended(const LinkCheck& check, Instant start_time, Duration ping_timeout) const;
  bool needs_confirmation(const LinkCheck& check) const;
  Task<> verify_verdict(NeededLinks links);

  Duration get_probe_interval() const;
  Duration get_ping_timeout(const ProgressByNode& progress) const;

  ControllerContext context_;
  FailureTimeout timeout_;
  // Late probes count at once just after an election or a verdict, so that a timeout that is too
  // short for the whole network causes no series of recoveries.
  Instant deferral_start_time_;
  Instant next_confirmation_time_ = Instant::min();
  std::vector<LateProbe> deferred_probes_;
  std::map<NodeId, LateProbe> last_late_probes_;  // Of the nodes that are probed now.
  uint64_t false_alarm_count_ = 0;
  Condition stall_seen_;
  TaskGroup tasks_;
};

}  // namespace cirrus::controller
