#include "roles/controller/node_registry.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/probe.h"
#include "cluster/storage_opening.h"
#include "protocol/zone_label.h"
#include "runtime/disk_space.h"

namespace cirrus::controller {
namespace {

// Several probes of monitor_coordinators().
constexpr Duration kCutOffDuration = 2s;
// Covers the recovery attempts that need the record.
constexpr Duration kUnreachableDuration = 3s;
constexpr Duration kMinRecentFaultDuration = 5s;
// Longer than a failed link check, which must outrank a link that is only slow.
constexpr Duration kSlowLinkRenewalInterval = 1s;
// Several times the longest delay between two registration attempts of a node.
constexpr Duration kDeferredReportLifetime = 2s;
// Most pings pass a link that loses too many packets for a recovery.
constexpr Duration kFailedPingMemory = 10s;

}  // namespace

const RoleHealth* NodeRecord::find_role(rpc::ServiceId service) const {
  const auto role = std::ranges::find(report.roles, service, &RoleHealth::service);
  return role == report.roles.end() ? nullptr : &*role;
}

void NodeRegistry::advance_clock(Duration elapsed) {
  clock_ += std::min(elapsed, 2 * options_.tick_interval);
  role_demand_.advance_clock(clock_);
}

void NodeRegistry::learn_moves(std::span<const NodeMove> moves) {
  has_learned_moves_ = true;
  for (const NodeMove& move : moves) {
    NodeMove& known_move = moves_[move.node];
    if (move.count >= known_move.count) known_move = move;
  }
  const auto is_superseded = [this](const auto& entry) {
    return !check_address(entry.second.report).is_ok();
  };
  if (std::erase_if(records_, is_superseded) > 0) session_replaced_.notify_all();
}

std::vector<NodeMove> NodeRegistry::list_moves() const {
  std::vector<NodeMove> moves;
  moves.reserve(moves_.size());
  for (const auto& [id, move] : moves_) moves.push_back(move);
  return moves;
}

Status NodeRegistry::check_address(const NodeReport& report) const {
  const auto entry = moves_.find(report.node.id);
  if (entry == moves_.end()) return {};
  const NodeMove& move = entry->second;
  if (move.address == report.node.address || move.count < report.move_count) return {};
  CIRRUS_PROBE("a node registers at an address that it has left");
  return make_error(has_learned_moves_ ? ErrorCode::duplicate_node : ErrorCode::unavailable,
                    "node {:x} runs at {} since its move {}, so data directory {} at {} is a stale "
                    "copy; use an empty data directory",
                    move.node, move.address.to_string(), move.count, report.data_directory,
                    report.node.address.to_string());
}

bool NodeRegistry::is_address_shared(const NodeInfo& node) const {
  return std::ranges::any_of(records_, [&](const auto& entry) {
    return entry.first != node.id && entry.second.report.node.address == node.address;
  });
}

SessionId NodeRegistry::open_session(NodeReport report) {
  CIRRUS_ASSERT(check_address(report).is_ok(), "node {:x} has left {}", report.node.id,
                report.node.address.to_string());
  if (report.move_count > 0 && report.move_count > moves_[report.node.id].count) {
    moves_[report.node.id] = {report.node.id, report.node.address, report.move_count};
  }
  for (auto& [id, other] : records_) {
    if (other.report.node.address != report.node.address) continue;
    if (std::exchange(other.session, 0) != 0) session_replaced_.notify_all();
  }
  NodeRecord& record = records_[report.node.id];
  if (std::exchange(record.session, ++last_session_) != 0) session_replaced_.notify_all();
  record.last_report_time = clock_;
  record.registration_time = clock_;
  record.cpu_sample_time = clock_;
  record.sampled_cpu_time = report.cpu_time;
  last_registration_time_ = clock_;
  apply_report(record, std::move(report));
  return record.session;
}

void NodeRegistry::close_session(NodeId node, SessionId session) {
  const auto entry = records_.find(node);
  if (entry != records_.end() && entry->second.session == session) entry->second.session = 0;
}

void NodeRegistry::record_heartbeat(NodeReport report) {
  const auto entry = records_.find(report.node.id);
  if (entry == records_.end() || entry->second.session == 0) return;
  if (entry->second.report.boot_id != report.boot_id) return;
  apply_report(entry->second, std::move(report));
}

uint64_t NodeRegistry::record_relayed_heartbeat(NodeReport report, uint64_t token,
                                                uint64_t unused_token) {
  const NodeId node = report.node.id;
  const auto expected = relay_tokens_.find(node);
  const NodeRecord* known = find_node(node);
  // Only a registration can change a node's address.
  const bool is_acceptable = known == nullptr
                                 ? check_address(report).is_ok()
                                 : !is_alive(*known) && known->report.node == report.node;
  if (is_acceptable && expected != relay_tokens_.end() && expected->second == token) {
    CIRRUS_PROBE("the controller applies a relayed heartbeat");
    NodeRecord& record = records_[node];
    // The session may still deliver older reports.
    if (std::exchange(record.session, 0) != 0) session_replaced_.notify_all();
    apply_report(record, std::move(report));
  }
  return relay_tokens_.try_emplace(node, unused_token).first->second;
}

void NodeRegistry::apply_report(NodeRecord& record, NodeReport report) {
  relay_tokens_.erase(report.node.id);
  if (record.session != 0) cut_off_times_.erase(report.node.id);
  deferred_opening_times_.erase(report.node.address);
  record.is_relayed = record.session == 0;
  record.is_silent = false;
  if (record.is_relayed || clock_ - record.last_report_time >= kLateReportInterval) {
    record.last_late_time = clock_;
  }
  const Duration interval =
      std::min(clock_ - record.last_report_time, options_.node_silence_timeout);
  update_storage_stall(record, report, interval);
  role_demand_.record_work(record.report, report);
  // The end of the previous process explains its failed ping.
  if (report.boot_id != record.report.boot_id) record.failed_ping_expiry = {};
  const bool was_link_slow = record.report.is_link_slow;
  record.report = std::move(report);
  if (record.report.is_link_slow) record_slow_link(record, was_link_slow);
  update_disk_speed(record, interval);
  update_engine_speed(record, interval);
  update_disk_space(record);
  update_cpu_usage(record);
  record.last_report_time = clock_;
  if (record.report.storage.has_value()) record.last_storage_report_time = clock_;
  if (!record.is_relayed && !is_suspect(record)) record.last_healthy_time = clock_;
}

void NodeRegistry::update_storage_stall(NodeRecord& record, const NodeReport& report,
                                        Duration interval) {
  const bool is_committing = clock_ - last_commit_time_ < options_.node_silence_timeout;
  progress_.record_report(report, clock_, is_committing ? interval : Duration());
  const std::optional<StorageProgress>& previous = record.report.storage;
  const bool is_standing_still = previous && report.storage &&
                                 report.storage->applied_version != 0 &&
                                 report.storage->applied_version == previous->applied_version;
  if (!is_standing_still) {
    record.storage_stall = {};
  } else if (is_committing) {
    record.storage_stall += interval;
  }
}

void NodeRegistry::update_disk_speed(NodeRecord& record, Duration interval) const {
  const bool was_slow = record.disk_speed.is_slow();
  const Duration stall = record.report.disk_stall;
  const auto peers = find_log_peer_stalls(record.report.node.id);
  record.disk_speed.record_stall(stall, peers ? peers->recent_stall : 0s, interval, options_);
  record.recurring_stalls.record_sample(stall, peers ? &*peers : nullptr, interval);
  if (!was_slow && record.disk_speed.is_slow()) CIRRUS_PROBE("the controller detects a slow disk");
}

std::optional<RecurringStalls::PeerStalls> NodeRegistry::find_log_peer_stalls(NodeId node) const {
  std::optional<RecurringStalls::PeerStalls> least;
  for (auto [entry, end] = log_peers_.equal_range(node); entry != end; ++entry) {
    if (!is_alive(entry->second)) continue;
    const NodeRecord& peer = *find_node(entry->second);
    if (!least.has_value()) least = {Duration::max(), Duration::max()};
    least->recent_stall = std::min(least->recent_stall, peer.disk_speed.get_recent_stall());
    least->stalled_time = std::min(least->stalled_time, peer.recurring_stalls.get_stalled_time());
  }
  return least;
}

void NodeRegistry::update_engine_speed(NodeRecord& record, Duration interval) {
  const auto get_team = [](const NodeRecord& node) {
    return node.report.storage.has_value() ? node.report.storage->team : kNoTeam;
  };
  Duration teammate_stall{};
  if (const TeamId team = get_team(record); team != kNoTeam) {
    std::set<NodeId>& members = team_members_[team];
    std::erase_if(members,
                  [&](NodeId id) { return !is_alive(id) || get_team(*find_node(id)) != team; });
    members.insert(record.report.node.id);
    for (const NodeId id : members) {
      if (id == record.report.node.id) continue;
      teammate_stall = std::max(teammate_stall, find_node(id)->engine_speed.get_recent_stall());
    }
  }
  record.engine_speed.record_stall(record.report.engine_call_stall, teammate_stall, interval,
                                   options_);
}

void NodeRegistry::set_log_groups(std::span<const LogGroup> groups) {
  log_peers_.clear();
  for (const LogGroup& group : groups) {
    for (const RoleInstance& log : group.replicas) {
      for (const RoleInstance& peer : group.replicas) {
        if (peer.node.id != log.node.id) log_peers_.emplace(log.node.id, peer.node.id);
      }
    }
  }
}

void NodeRegistry::compare_speeds(const std::set<NodeId>& critical_nodes) {
  NodeSpeeds nodes;
  for (const auto& [id, record] : records_) {
    if (!is_alive(record)) continue;
    nodes[id] = {get_comparable_probe_times(record), record.report.node.address.host,
                 record.report.capabilities, critical_nodes.contains(id)};
  }
  speeds_.compare_nodes(nodes, clock_);
}

// Omits the times that the node's own roles explain, because those would slow any other node too.
ProbeTimes NodeRegistry::get_comparable_probe_times(const NodeRecord& record) const {
  ProbeTimes times = record.report.probe_times.value_or(ProbeTimes());
  if (record.is_busy) times.round_trip = {};
  const auto [begin, end] = log_peers_.equal_range(record.report.node.id);
  const auto has_faster_disk = [&](const auto& entry) {
    const NodeRecord* peer = find_node(entry.second);
    return peer != nullptr && peer->report.probe_times.has_value() &&
           peer->report.probe_times->durable_write * 4 / 3 < times.durable_write;
  };
  if (begin != end && std::none_of(begin, end, has_faster_disk)) times.durable_write = {};
  return times;
}

void NodeRegistry::update_disk_space(NodeRecord& record) const {
  const DiskSpace& space = record.report.disk_space;
  const auto threshold = static_cast<double>(compute_disk_reserve(space.total_bytes));
  const bool was_space_low = record.is_space_low;
  const double hysteresis = was_space_low ? 1.5 : 1;
  record.is_space_low = static_cast<double>(space.available_bytes) < threshold * hysteresis ||
                        std::ranges::any_of(record.report.roles, &RoleHealth::is_space_low);

  LogSpaceBackoff& backoff = record.log_space_backoff;
  if (was_space_low && !record.is_space_low) backoff = {};
  if (record.report.is_recruitment_awaiting_space) {
    // The attempts of a recovery that has no other candidate do not count as retries.
    if (backoff.expiry.has_value() && !record.has_lacked_log_space) ++backoff.retry_count;
    backoff.expiry = clock_ + apply_backoff(options_.fault_penalty_duration, backoff.retry_count);
  }
  const bool may_lack_space = record.is_space_low || clock_ < backoff.expiry.value_or(clock_);
  record.has_lacked_log_space = record.report.is_recruitment_awaiting_space ||
                                (record.has_lacked_log_space && may_lack_space);
}

void NodeRegistry::record_recruited_log(NodeId node) {
  if (const auto entry = records_.find(node); entry != records_.end()) {
    entry->second.has_lacked_log_space = false;
    entry->second.log_space_backoff = {};
  }
}

void NodeRegistry::update_cpu_usage(NodeRecord& record) const {
  const Duration period = clock_ - record.cpu_sample_time;
  if (period < options_.cpu_sample_period) return;
  const Duration used_time = record.report.cpu_time - record.sampled_cpu_time;
  record.is_busy = to_seconds(used_time) >= options_.busy_core_count * to_seconds(period);
  record.cpu_sample_time = clock_;
  record.sampled_cpu_time = record.report.cpu_time;
}

void NodeRegistry::record_fault(NodeId node) {
  const auto entry = records_.find(node);
  if (entry == records_.end()) return;
  NodeRecord& record = entry->second;
  const bool is_repeated = clock_ < record.penalty_expiry + options_.fault_penalty_duration;
  if (!is_repeated) record.fault_count = 0;
  const Duration duration = apply_backoff(options_.fault_penalty_duration, record.fault_count);
  record.penalty_expiry = clock_ + duration;
  record.recent_fault_expiry = clock_ + std::max(kMinRecentFaultDuration, duration / 16);
  ++record.fault_count;
}

uint32_t NodeRegistry::get_penalty(const NodeRecord& record) const {
  return (clock_ < record.penalty_expiry ? record.fault_count : 0) +
         (get_link_faults(record).count > 0 ? 1 : 0);
}

void NodeRegistry::record_link_fault(NodeId node) {
  record_fault(node);
  if (const auto entry = records_.find(node); entry != records_.end()) {
    link_faults_.record_fault(entry->second.report.node, clock_);
    entry->second.last_link_fault_time = clock_;
  }
}

void NodeRegistry::record_link_faults(const std::set<NodeId>& nodes) {
  std::set<NodeId> suspects;
  for (const NodeId node : nodes) {
    const NodeRecord* record = find_node(node);
    if (record != nullptr &&
        link_faults_.is_in_suspect_availability_zone(record->report.node, clock_)) {
      suspects.insert(node);
    }
  }
  for (const NodeId node : suspects.empty() ? nodes : suspects) record_link_fault(node);
}

void NodeRegistry::record_slow_link(const NodeRecord& record, bool was_slow) {
  if (!was_slow) {
    record_link_fault(record.report.node.id);
  } else if (clock_ - get_link_faults(record).last_time >= kSlowLinkRenewalInterval) {
    link_faults_.record_fault(record.report.node, clock_);
  }
}

LinkFaults NodeRegistry::get_link_faults(const NodeRecord& record) const {
  return link_faults_.get_faults(record.report.node, clock_);
}

void NodeRegistry::record_late_availability_zone(const std::string& name) {
  link_faults_.suspect_availability_zone(name, clock_);
  late_availability_zone_ = name;
  lateness_expiry_ = clock_ + options_.node_silence_timeout;
}

bool NodeRegistry::is_in_late_availability_zone(NodeId node) const {
  const NodeRecord* record = find_node(node);
  return clock_ < lateness_expiry_ && record != nullptr &&
         is_same_zone_label(record->report.node.availability_zone, late_availability_zone_);
}

bool NodeRegistry::is_unreachable(NodeId node) const {
  const auto entry = unreachable_times_.find(node);
  return entry != unreachable_times_.end() && clock_ - entry->second < kUnreachableDuration;
}

// A member may have restarted with other labels.
bool NodeRegistry::has_coordinator_majority(const std::string& availability_zone) const {
  const size_t member_count = std::ranges::count_if(coordinators_, [&](const NodeInfo& member) {
    const NodeRecord* record = find_node(member.id);
    const NodeInfo& node = record == nullptr ? member : record->report.node;
    return is_same_zone_label(node.availability_zone, availability_zone);
  });
  return 2 * member_count > coordinators_.size();
}

bool NodeRegistry::is_cut_off_coordinator(NodeId node) const {
  const auto entry = cut_off_times_.find(node);
  return entry != cut_off_times_.end() && clock_ - entry->second < kCutOffDuration &&
         !is_alive(node);
}

bool NodeRegistry::is_coordinator_majority_cut_off() const {
  size_t live_count = 0;
  size_t cut_off_count = 0;
  for (const NodeInfo& member : coordinators_) {
    live_count += is_alive(member.id) ? 1 : 0;
    cut_off_count += is_cut_off_coordinator(member.id) ? 1 : 0;
  }
  return 2 * live_count <= coordinators_.size() &&
         2 * (live_count + cut_off_count) > coordinators_.size();
}

void NodeRegistry::record_failed_ping(NodeId node) {
  if (const auto entry = records_.find(node); entry != records_.end()) {
    entry->second.failed_ping_expiry = clock_ + kFailedPingMemory;
  }
}

void NodeRegistry::record_silence(NodeId node) {
  if (const auto entry = records_.find(node); entry != records_.end()) {
    entry->second.is_silent = true;
  }
}

void NodeRegistry::remove_expired_nodes() {
  HashSet<Address> live_addresses;
  for (const auto& [id, record] : records_) {
    if (is_alive(record)) live_addresses.insert(record.report.node.address);
  }
  std::erase_if(records_, [&](const auto& entry) {
    const NodeRecord& record = entry.second;
    const bool is_expired =
        record.session == 0 && (clock_ - record.last_report_time > options_.dead_node_retention ||
                                live_addresses.contains(record.report.node.address));
    if (is_expired) progress_.remove_node(entry.first);
    return is_expired;
  });
}

const NodeRecord* NodeRegistry::find_node(NodeId node) const {
  const auto entry = records_.find(node);
  return entry == records_.end() ? nullptr : &entry->second;
}

bool NodeRegistry::is_alive(const NodeRecord& record) const {
  return record.session != 0 && !record.is_silent &&
         clock_ - record.last_report_time < options_.node_silence_timeout;
}

bool NodeRegistry::is_alive(NodeId node) const {
  const NodeRecord* record = find_node(node);
  return record != nullptr && is_alive(*record);
}

bool NodeRegistry::is_relayed(const NodeRecord& record) const {
  return record.is_relayed && clock_ - record.last_report_time < options_.node_silence_timeout;
}

bool NodeRegistry::has_relayed_node() const {
  return std::ranges::any_of(records_, [&](const auto& entry) {
    return is_relayed(entry.second) && !is_in_late_availability_zone(entry.first);
  });
}

bool NodeRegistry::has_complete_report(NodeId node) const {
  return is_alive(node) && !is_opening_storage(find_node(node)->report);
}

void NodeRegistry::record_deferred_report(const NodeReport& report) {
  std::erase_if(deferred_opening_times_, [&](const auto& entry) {
    return entry.first == report.node.address || clock_ - entry.second >= kDeferredReportLifetime;
  });
  if (is_opening_storage(report)) deferred_opening_times_[report.node.address] = clock_;
}

std::optional<Address> NodeRegistry::find_opening_node() const {
  for (const auto& [id, record] : records_) {
    if (is_opening_storage(record.report) && (is_alive(record) || is_relayed(record)))
      return record.report.node.address;
  }
  for (const auto& [address, time] : deferred_opening_times_) {
    if (clock_ - time < kDeferredReportLifetime) return address;
  }
  return std::nullopt;
}

bool NodeRegistry::is_suspect(const NodeRecord& record) const {
  return record.disk_speed.is_slower_than_peers() ||
         record.engine_speed.is_slower_than_teammates() ||
         record.storage_stall >= options_.storage_stall_timeout;
}

bool NodeRegistry::has_hung_disk(NodeId node) const {
  return is_alive(node) && find_node(node)->report.disk_stall >= options_.hung_disk_stall;
}

Duration NodeRegistry::get_unhealthy_duration(NodeId node) const {
  const NodeRecord* record = find_node(node);
  if (record == nullptr) return clock_;
  if (is_alive(*record) && !is_suspect(*record)) return {};
  return clock_ - record->last_healthy_time;
}

const Address& NodeRegistry::resolve_address(const NodeInfo& node) const {
  return is_alive(node.id) ? find_node(node.id)->report.node.address : node.address;
}

std::string NodeRegistry::describe_node(NodeId node) const {
  const NodeRecord* record = find_node(node);
  return record == nullptr ? fmt::format("{:016x}", node) : record->report.node.address.to_string();
}

std::vector<NodeStatus> NodeRegistry::list_nodes() const {
  std::vector<NodeStatus> nodes;
  nodes.reserve(records_.size());
  for (const auto& [id, record] : records_) {
    const bool is_running = is_alive(record) || is_relayed(record);
    const bool is_recent = clock_ - record.last_report_time < options_.storage_stall_timeout;
    const StorageStall stall = is_recent ? progress_.get_stall(id) : StorageStall::none;
    Duration unhealthy_duration =
        is_running && !is_suspect(record) ? Duration() : get_unhealthy_duration(id);
    // A new distributor must not restart the failure timeout of a copy that never opens.
    if (is_opening_storage(record.report)) {
      unhealthy_duration = std::max(unhealthy_duration, clock_ - record.last_storage_report_time);
    }
    nodes.push_back(
        {.report = record.report,
         .is_alive = is_running,
         .is_suspect = is_running && (is_suspect(record) || stall != StorageStall::none),
         .silence = clock_ - record.last_report_time,
         .unhealthy_duration =
             std::max(unhealthy_duration, progress_.get_stall_duration(id, clock_)),
         .storage_stall = stall,
         .is_cut_off = is_running && (!is_alive(record) || clock_ < record.failed_ping_expiry),
         .lacks_log_space = record.is_space_low || record.has_lacked_log_space});
  }
  return nodes;
}

}  // namespace cirrus::controller
