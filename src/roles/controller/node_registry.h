#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/controller_messages.h"
#include "roles/controller/controller.h"
#include "roles/controller/failure_detection/disk_speed.h"
#include "roles/controller/failure_detection/link_faults.h"
#include "roles/controller/failure_detection/progress_monitor.h"
#include "roles/controller/failure_detection/recurring_stalls.h"
#include "roles/controller/failure_detection/speed_comparison.h"
#include "roles/controller/placement/role_demand.h"

namespace cirrus::controller {

using SessionId = uint64_t;

// Less than a heartbeat interval plus TCP's shortest retransmission timeout.
inline constexpr Duration kLateReportInterval = 380ms;

// Free bytes do not rule out a lack of inodes or a quota. Only another log recruitment does, and
// this is the backoff between those.
struct LogSpaceBackoff {
  uint32_t retry_count = 0;  // Recruitments that lacked space again after an expiry.
  std::optional<Duration> expiry;
};

// Times are readings of NodeRegistry::get_clock().
struct NodeRecord {
  NodeReport report;
  SessionId session = 0;    // 0 while disconnected.
  bool is_relayed = false;  // Whether `report` came through a peer.
  bool is_silent = false;   // It has missed a ping since its last report.
  Duration registration_time{};
  Duration last_report_time{};
  std::optional<Duration> last_late_time;  // Of a report that was relayed or late.
  std::optional<Duration> last_link_fault_time;
  Duration failed_ping_expiry{};
  Duration last_healthy_time{};
  Duration last_storage_report_time{};  // Of the last report with a StorageProgress.

  DiskSpeed disk_speed;
  RecurringStalls recurring_stalls;
  EngineSpeed engine_speed;
  bool is_space_low = false;
  // A log recruitment has waited for space. Since then, none has succeeded, and either space is
  // still low, or it has never been low and `log_space_backoff` has not expired.
  bool has_lacked_log_space = false;
  LogSpaceBackoff log_space_backoff;
  bool is_busy = false;  // In the last cpu_sample_period.
  Duration cpu_sample_time{};
  Duration sampled_cpu_time{};

  // For how long a storage replica has applied nothing although the cluster was committing.
  Duration storage_stall{};

  uint32_t fault_count = 0;
  Duration penalty_expiry{};
  Duration recent_fault_expiry{};

  const RoleHealth* find_role(rpc::ServiceId service) const;
};

// The nodes that have registered with this controller, and what their reports say of their health.
class NodeRegistry {
 public:
  explicit NodeRegistry(const ControllerOptions& options) : options_(options) {}

  const ControllerOptions& get_options() const { return options_; }

  // The time for which the controller has been able to observe. A gap of more than two ticks
  // counts as two, so the controller's own pause does not look like the silence of every node.
  Duration get_clock() const { return clock_; }
  void advance_clock(Duration elapsed);

  // Adds the moves of the register, and forgets the processes that they supersede.
  void learn_moves(std::span<const NodeMove> moves);
  // Those of the register and of all sessions so far.
  std::vector<NodeMove> list_moves() const;

  // Fails if the node has moved away from the address of `report`: with duplicate_node, or with
  // unavailable before the first learn_moves().
  Status check_address(const NodeReport& report) const;

  // Whether another node has reported the address of `node`.
  bool is_address_shared(const NodeInfo& node) const;

  // A new session replaces every other one of its node and of its address.
  // Requires: check_address() succeeds.
  SessionId open_session(NodeReport report);
  void close_session(NodeId node, SessionId session);
  Suspension wait_for_replaced_session() { return session_replaced_.wait(); }

  // Ignores a report from any process but that of the open session.
  void record_heartbeat(NodeReport report);

  // Applies the report of a node that is not alive, if `token` is the one that the previous call
  // returned and no report has arrived since. Returns the token for the next report, which is
  // `unused_token` if a new one is needed.
  uint64_t record_relayed_heartbeat(NodeReport report, uint64_t token, uint64_t unused_token);

  // Makes placement avoid `node` for a time.
  void record_fault(NodeId node);
  uint32_t get_penalty(const NodeRecord& record) const;
  // Whether the node is in the first part of its penalty, which lasts 5 to 60 s.
  bool has_just_failed(const NodeRecord& record) const {
    return clock_ < record.recent_fault_expiry;
  }

  // Call it once `node` has created a log.
  void record_recruited_log(NodeId node);

  // The same for a node whose link is cut or slow. The other nodes of its zone may share that link,
  // so for a shorter time the whole zone is the last resort of placement.
  void record_link_fault(NodeId node);
  // For the nodes that one observation blames. Those of a suspect availability zone explain it.
  void record_link_faults(const std::set<NodeId>& nodes);
  LinkFaults get_link_faults(const NodeRecord& record) const;

  // See heartbeat_delays.h. It counts as a link fault of each node there.
  void record_late_availability_zone(const std::string& name);
  bool is_in_late_availability_zone(NodeId node) const;

  // See monitor_log_links(). The record expires after a few seconds.
  void record_unreachable_node(NodeId node) { unreachable_times_[node] = clock_; }
  bool is_unreachable(NodeId node) const;

  // See monitor_recruits(). list_nodes() shows `node` as cut off for some seconds.
  void record_failed_ping(NodeId node);

  // Those of the register.
  void set_coordinators(const std::vector<NodeInfo>& coordinators) { coordinators_ = coordinators; }
  const std::vector<NodeInfo>& get_coordinators() const { return coordinators_; }
  bool has_coordinator_majority(const std::string& availability_zone) const;

  // A coordinator is cut off if it is not alive, and has recently answered the controller but
  // failed to connect to it. It has not failed.
  void record_cut_off_coordinator(NodeId node) { cut_off_times_[node] = clock_; }
  bool is_cut_off_coordinator(NodeId node) const;
  // Whether the live coordinators are a majority only together with those that are cut off.
  bool is_coordinator_majority_cut_off() const;

  // `node` is not alive until its next report.
  void record_silence(NodeId node);

  // The replicas of each group are the reference for each other's disk speed.
  void set_log_groups(std::span<const LogGroup> groups);

  // Transactions wait for `critical_nodes`. Call it about once a second or more often.
  void compare_speeds(const std::set<NodeId>& critical_nodes);
  const SpeedComparison& get_speeds() const { return speeds_; }

  RoleDemand& get_role_demand() { return role_demand_; }
  const RoleDemand& get_role_demand() const { return role_demand_; }

  void record_commit_progress() { last_commit_time_ = clock_; }

  // Forgets `node`, and ends its session.
  void remove_node(NodeId node) {
    progress_.remove_node(node);
    if (records_.erase(node) > 0) session_replaced_.notify_all();
  }

  // Forgets the nodes that have long been disconnected, or whose address has a new node.
  void remove_expired_nodes();

  const std::map<NodeId, NodeRecord>& get_records() const { return records_; }
  const NodeRecord* find_node(NodeId node) const;
  bool is_alive(const NodeRecord& record) const;
  bool is_alive(NodeId node) const;
  // Whether the node runs, but reaches the controller only through peers. It then is not alive, so
  // it gets no role, but list_nodes() shows it as alive, so its storage replica stays in use.
  bool is_relayed(const NodeRecord& record) const;
  // Outside a late availability zone, to which no other controller would have a better link.
  bool has_relayed_node() const;
  // Whether the node is alive, and its report describes any copy that it has.
  bool has_complete_report(NodeId node) const;
  // Call it for each report that the controller refuses with a retryable error.
  void record_deferred_report(const NodeReport& report);
  // Returns a running node with is_opening_storage(), even if its registration is deferred.
  std::optional<Address> find_opening_node() const;
  // Whether, in the last link check of coordinators, old logs or recruits, a node answered a peer
  // but not the controller.
  bool is_controller_cut_off() const { return is_controller_cut_off_; }
  void set_is_controller_cut_off(bool is_cut_off) { is_controller_cut_off_ = is_cut_off; }
  // Whether the node has a slower disk than its log peers or its teammates, or a storage replica
  // that does not follow the logs.
  bool is_suspect(const NodeRecord& record) const;
  bool has_hung_disk(NodeId node) const;

  // How long `node` has been dead or suspect; the whole clock if it never registered.
  Duration get_unhealthy_duration(NodeId node) const;
  Duration get_last_registration_time() const { return last_registration_time_; }

  // Returns the address of `node` now, or the recorded one if it is not alive.
  const Address& resolve_address(const NodeInfo& node) const;

  // Returns the address of `node`, or its id if it is unknown.
  std::string describe_node(NodeId node) const;

  // A StorageStall makes a node suspect only in this list, because its other roles are unaffected.
  std::vector<NodeStatus> list_nodes() const;

 private:
  void apply_report(NodeRecord& record, NodeReport report);
  void record_slow_link(const NodeRecord& record, bool was_slow);
  void update_storage_stall(NodeRecord& record, const NodeReport& report, Duration interval);
  void update_disk_speed(NodeRecord& record, Duration interval) const;
  std::optional<RecurringStalls::PeerStalls> find_log_peer_stalls(NodeId node) const;
  ProbeTimes get_comparable_probe_times(const NodeRecord& record) const;
  void update_engine_speed(NodeRecord& record, Duration interval);
  void update_disk_space(NodeRecord& record) const;
  void update_cpu_usage(NodeRecord& record) const;

  const ControllerOptions& options_;
  std::map<NodeId, NodeRecord> records_;
  std::map<NodeId, uint64_t> relay_tokens_;
  std::map<Address, Duration> deferred_opening_times_;  // Of each node's last such report.
  LinkFaultHistory link_faults_;
  std::string late_availability_zone_;
  Duration lateness_expiry_{};
  std::vector<NodeInfo> coordinators_;
  std::map<NodeId, Duration> cut_off_times_;
  std::map<NodeId, Duration> unreachable_times_;
  std::multimap<NodeId, NodeId> log_peers_;
  // By their own reports. It may also list former members.
  std::map<TeamId, std::set<NodeId>> team_members_;
  RoleDemand role_demand_{options_};
  SpeedComparison speeds_{options_};
  ProgressMonitor progress_{options_};
  bool is_controller_cut_off_ = false;
  Duration clock_{};
  Duration last_registration_time_{};
  Duration last_commit_time_{};
  SessionId last_session_ = 0;
  Condition session_replaced_;
  std::map<NodeId, NodeMove> moves_;
  bool has_learned_moves_ = false;
};

}  // namespace cirrus::controller
