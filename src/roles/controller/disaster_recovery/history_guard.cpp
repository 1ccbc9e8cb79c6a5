#include "roles/controller/disaster_recovery/history_guard.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "cluster/call_set.h"
#include "cluster/storage_opening.h"
#include "runtime/combinators.h"

namespace cirrus::controller {
namespace {

using enum IncarnationRelation;

constexpr Duration kInformInterval = 1s;

Error make_fork_error(const Address& node) {
  return make_error(
      ErrorCode::unavailable,
      "node {} has a history that has forked from the register's, as after a restore from "
      "snapshots without `cirruskv mark-restored`; stop the nodes of the history to abandon, and "
      "run `cirruskv force-coordinators` with the coordinators of the other",
      node.to_string());
}

// A later version of a known timeline fences no node while a team is suspended, because `recover`
// may need the copy or the log of that node. The node quarantines what the new history lacks.
bool can_version_fence_node(const ClusterState& state) {
  return !state.team_suspension.has_value() && state.find_accepted_plan() == nullptr;
}

IncarnationRelation compare_with_state(HistoryPosition position, const ClusterState& state) {
  if (!can_version_fence_node(state)) position.point.version = position.point.timeline;
  return compare_with_history(position, state.history);
}

// Whether the node may move to the incarnation of `state` only if its unopened copy permits that.
bool depends_on_unopened_copy(const NodeReport& report, const ClusterState& state) {
  return is_opening_storage(report) && report.history_position.point.timeline != 0 &&
         can_version_fence_node(state) &&
         compare_with_state(report.history_position, state) == may_move;
}

}  // namespace

HistoryGuard::HistoryGuard(const ControllerContext& context, const ViewPublisher& publisher)
    : context_(context), publisher_(publisher), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(monitor_nodes());
  tasks_.spawn(inform_superseded_coordinators());
  tasks_.spawn(report_forks());
  tasks_.spawn(look_for_restored_coordinators());
}

void HistoryGuard::add_handlers(rpc::Service& service) {
  service.add_handler(this, &HistoryGuard::handle_report_fork);
}

Status HistoryGuard::admit_node(const NodeReport& report) {
  refused_coordinators_.erase(report.node.id);
  refusals_.erase(report.node.id);
  const Status status = check_node(report);
  if (status.is_ok()) return status;
  if (contains_node(context_.store.get_membership().coordinators, report.node.id))
    refused_coordinators_[report.node.id] = report.history_position;
  if (!is_opening_storage(report) && !has_later_epoch(report)) {
    refusals_[report.node.id] = {report.history_position,
                                 get_last_generation(context_.store.get_state())};
  }
  if (is_later_node(report) && !report.history_position.lineage.is_pending())
    examined_node_ = report;
  return status;
}

Status HistoryGuard::check_node(const NodeReport& report) const {
  const ClusterState& state = context_.store.get_state();
  if (state.instance_id == 0) return {};
  if (depends_on_unopened_copy(report, state)) {
    CIRRUS_PROBE("a node must open its copy before it moves to another incarnation");
    return make_error(ErrorCode::unavailable,
                      "node {} must open its copy before it moves to incarnation {:016x}",
                      report.node.address.to_string(), state.history.lineage.get_id());
  }
  const auto is_excluded_by = [&](const ClusterState& value) {
    const IncarnationRelation relation = compare_with_state(report.history_position, value);
    return relation == must_fence || relation == unrelated || relation == must_wait;
  };
  const std::shared_ptr<const ClusterView>& view = publisher_.get_view();
  // A claimed value may never be chosen. A node with a later epoch would replace it.
  const bool is_excluded = is_excluded_by(state);
  if (!is_excluded && !has_later_epoch(report)) return {};
  const bool is_final = is_excluded && view != nullptr && is_excluded_by(view->state);
  return make_error(
      is_final ? ErrorCode::history_diverged : ErrorCode::unavailable,
      "data directory {} at {} has generation {} of a history that incarnation {:016x} of the "
      "cluster has abandoned; keep it if its commits matter, and use an empty data directory",
      report.data_directory, report.node.address.to_string(), report.newest_generation,
      state.history.lineage.get_id());
}

bool HistoryGuard::has_abandoned_history(NodeId node) const {
  const ClusterState& state = context_.store.get_state();
  const auto refusal = refusals_.find(node);
  return refusal != refusals_.end() && refusal->second.generation == get_last_generation(state) &&
         !state.history.lineage.is_pending() &&
         compare_with_state(refusal->second.position, state) == must_fence;
}

bool HistoryGuard::may_take_view(const NodeReport& report) const {
  const IncarnationRelation relation =
      compare_with_state(report.history_position, publisher_.get_view()->state);
  return relation == same || relation == may_move;
}

bool HistoryGuard::has_later_epoch(const NodeReport& report) const {
  return report.epoch > context_.store.get_membership().get_epoch();
}

bool HistoryGuard::is_later_node(const NodeReport& report) const {
  return compare_with_state(report.history_position, context_.store.get_state()) ==
         peer_is_outdated;
}

void HistoryGuard::reconcile_nodes() {
  const Lineage& lineage = context_.store.get_state().history.lineage;
  const IncarnationId previous_id = std::exchange(incarnation_id_, lineage.get_id());
  // An operator who begins an incarnation abandons what only the stopped nodes have seen. The first
  // claim shows a new one only if it is pending.
  const bool has_operator_decided =
      previous_id != incarnation_id_ && (previous_id != 0 || lineage.is_pending());
  if (has_operator_decided) examined_node_.reset();
  std::vector<NodeId> nodes;
  for (const auto& [node, record] : context_.registry.get_records()) {
    if (!admit_node(record.report).is_ok() ||
        (has_operator_decided && !context_.registry.is_alive(record) &&
         is_later_node(record.report))) {
      nodes.push_back(node);
    }
  }
  for (const NodeId node : nodes) context_.registry.remove_node(node);
  for (const NodeInfo& member : context_.store.get_membership().coordinators) {
    if (!context_.registry.is_alive(member.id)) unregistered_members_.insert(member);
  }
}

const NodeReport* HistoryGuard::find_later_node() const {
  for (const auto& [node, record] : context_.registry.get_records()) {
    if (is_later_node(record.report)) return &record.report;
  }
  const bool is_later = examined_node_ && is_later_node(*examined_node_);
  return is_later ? &*examined_node_ : nullptr;
}

// Of several, returns the one with the latest timeline.
std::optional<LaterHistory> HistoryGuard::find_later_history() const {
  const ClusterState& state = context_.store.get_state();
  const IncarnationId incarnation = state.history.lineage.get_id();
  std::optional<LaterHistory> latest;
  if (const NodeReport* report = find_later_node()) {
    latest = {report->node.address, report->newest_generation, report->history_position,
              incarnation};
    // The version of a running node grows, and would cause a write each time.
    latest->position.point.version = latest->position.point.timeline;
  }
  for (const auto& [node, record] : context_.registry.get_records()) {
    const std::optional<HistoryEvidence>& evidence = record.report.history_evidence;
    if (!evidence.has_value() || !evidence->later_history.has_value()) continue;
    const LaterHistory& stored = *evidence->later_history;
    if (stored.register_incarnation == incarnation &&
        compare_with_state(stored.position, state) == peer_is_outdated &&
        (!latest || stored.position.point.timeline > latest->position.point.timeline)) {
      latest = stored;
    }
  }
  return latest;
}

Task<> HistoryGuard::store_evidence(HistoryPoint witnessed_point) {
  const std::optional<LaterHistory> later_history = find_later_history();
  CallSet<NodeId, rpc::Empty> calls(context_.runtime, context_.options.link_check_timeout);
  for (const auto& [node, record] : context_.registry.get_records()) {
    const HistoryEvidence stored = record.report.history_evidence.value_or(HistoryEvidence());
    HistoryEvidence evidence = stored;
    if (later_history.has_value()) evidence.later_history = later_history;
    if (witnessed_point.version > stored.witnessed_point.version)
      evidence.witnessed_point = witnessed_point;
    if (evidence == stored || !context_.registry.is_alive(record)) continue;
    calls.add(node, context_.transport.call({record.report.node.address, kNodeService},
                                            StoreHistoryEvidenceRequest{std::move(evidence)}));
  }
  // If this register has the later history, the refused coordinators would serve theirs once this
  // controller stops.
  const ClusterState& state = context_.store.get_state();
  for (const NodeInfo& member : context_.store.get_membership().coordinators) {
    const auto refused = refused_coordinators_.find(member.id);
    if (refused == refused_coordinators_.end() || check_coordinators().is_ok()) continue;
    const LaterHistory own{context_.node.address, get_last_generation(state),
                           state.history.get_position(), refused->second.lineage.get_id()};
    calls.add(member.id, context_.transport.call({member.address, kNodeService},
                                                 StoreHistoryEvidenceRequest{{own}}));
  }
  // The waiting recovery repeats a request that fails.
  while (co_await calls.read_next()) continue;
}

// Without a claim, the nodes' own positions stand for the register. If that turns out to have the
// latest position too, the evidence has no effect.
Task<> HistoryGuard::store_evidence_before_claim() {
  const NodeRegistry& registry = context_.registry;
  std::map<IncarnationId, const NodeReport*> latest_reports;
  for (const auto& [node, record] : registry.get_records()) {
    const HistoryPosition& position = record.report.history_position;
    if (position.point.timeline == 0 || position.lineage.is_pending()) continue;
    const NodeReport*& latest = latest_reports[position.lineage.get_id()];
    if (latest == nullptr || position.point.timeline > latest->history_position.point.timeline)
      latest = &record.report;
  }
  CallSet<NodeId, rpc::Empty> calls(context_.runtime, context_.options.link_check_timeout);
  for (const auto& [node, record] : registry.get_records()) {
    const HistoryPosition& position = record.report.history_position;
    const auto entry = latest_reports.find(position.lineage.get_id());
    if (entry == latest_reports.end() || !registry.is_alive(record)) continue;
    const NodeReport& latest = *entry->second;
    const Version timeline = latest.history_position.point.timeline;
    HistoryEvidence evidence = record.report.history_evidence.value_or(HistoryEvidence());
    const std::optional<LaterHistory>& stored = evidence.later_history;
    const bool has_evidence = stored.has_value() && stored->register_incarnation == entry->first &&
                              stored->position.point.timeline >= timeline;
    if (position.point.timeline >= timeline || has_evidence) continue;
    evidence.later_history = {latest.node.address, latest.newest_generation,
                              latest.history_position, entry->first};
    evidence.later_history->position.point.version = timeline;
    calls.add(node, context_.transport.call({record.report.node.address, kNodeService},
                                            StoreHistoryEvidenceRequest{std::move(evidence)}));
  }
  // The next iteration repeats a request that fails.
  while (co_await calls.read_next()) continue;
}

bool HistoryGuard::has_history_forked(const NodeReport& later_node) const {
  const HistoryPosition own = context_.store.get_state().history.get_position();
  const HistoryPosition& other = later_node.history_position;
  if (own.lineage.is_pending()) return false;
  const bool has_served = publisher_.get_view() != nullptr;
  if (own.lineage.get_id() == other.lineage.get_id())
    return has_served || other.point.timeline < own.point.timeline;
  return !other.lineage.is_pending() &&
         compare_incarnations(own.lineage, own.point.timeline, other.lineage) == must_fence;
}

bool HistoryGuard::is_claim_superseded() const {
  const Membership& membership = context_.store.get_membership();
  return std::ranges::any_of(membership.coordinators, [&](const NodeInfo& member) {
    const NodeRecord* record = context_.registry.find_node(member.id);
    return record != nullptr && record->report.epoch == membership.get_epoch() &&
           record->report.register_stamp.ballot > context_.store.get_ballot();
  });
}

// A coordinator of a forked history grants claims, but refuses every write of the claimed value.
Status HistoryGuard::check_coordinators() const {
  const VoterSet& members = context_.store.get_membership().coordinators;
  size_t voter_count = members.size();
  for (const NodeInfo& member : members) {
    const auto refused = refused_coordinators_.find(member.id);
    if (refused == refused_coordinators_.end()) continue;
    HistoryPosition position = refused->second;
    position.point.version = position.point.timeline;
    if (compare_with_history(position, context_.store.get_state().history) == must_fence &&
        --voter_count < get_majority_size(members.size())) {
      return make_fork_error(member.address);
    }
  }
  return {};
}

// Another controller may have published since the claim. The next claim then reads its generation,
// so only a register that has really lost a write fails this check in every attempt.
Status HistoryGuard::check_register() const {
  const ClusterState& state = context_.store.get_state();
  if (!state.conflicting_coordinators.empty()) {
    return make_fork_error(state.conflicting_coordinators.front());
  }
  const std::optional<LaterHistory> later = find_later_history();
  if (!later.has_value()) return check_coordinators();
  const HistoryPosition own = state.history.get_position();
  if (find_later_node() == nullptr &&
      compare_incarnations(own.lineage, own.point.timeline, later->position.lineage) == must_fence)
    return make_fork_error(later->node);
  CIRRUS_PROBE("a node knows a newer generation than the claimed register");
  return make_error(ErrorCode::unavailable,
                    "node {} knows generation {}, but the register ends at generation {} and lacks "
                    "it; start the coordinators that have current disks, or run `cirruskv "
                    "force-coordinators` with this node among the addresses; after a restore from "
                    "snapshots, instead stop every node and run `cirruskv mark-restored`",
                    later->node.to_string(), later->generation, get_last_generation(state));
}

Task<> HistoryGuard::monitor_nodes() {
  while (true) {
    co_await sleep_for(context_.options.maintenance_interval);
    reconcile_nodes();
    if (incarnation_id_ == 0) co_await store_evidence_before_claim();
  }
}

Task<> HistoryGuard::inform_superseded_coordinators() {
  std::set<NodeInfo> informed_nodes;
  while (true) {
    co_await sleep_for(kInformInterval);
    if (!context_.store.is_claimed()) continue;
    const RegisterValue& value = context_.store.get_value();
    VoterSet nodes = value.superseded_coordinators;
    // A member on a disk from its time as the sole coordinator asks no peer, and never registers.
    const std::shared_ptr<const ClusterView>& view = publisher_.get_view();
    if (view != nullptr && view->register_stamp == value.stamp) {
      for (const NodeInfo& member : std::exchange(unregistered_members_, {})) {
        if (!context_.registry.is_alive(member.id)) nodes.push_back(member);
      }
    }
    for (const NodeInfo& member : value.membership.coordinators) {
      if (context_.registry.is_alive(member.id)) informed_nodes.erase(member);
    }
    std::erase_if(nodes, [&](const NodeInfo& node) { return informed_nodes.contains(node); });
    std::vector<Task<bool>> calls;
    calls.reserve(nodes.size());
    for (const NodeInfo& node : nodes) calls.push_back(inform_coordinator(node, value));
    const std::vector<bool> results = co_await run_all(std::move(calls));
    for (size_t index = 0; index < nodes.size(); ++index) {
      if (results[index]) informed_nodes.insert(nodes[index]);
    }
  }
}

Task<bool> HistoryGuard::inform_coordinator(NodeInfo node, RegisterValue value) {
  const VoteRequest request{.voter = node.id, .ballot = {value.stamp.ballot}, .value = value};
  auto write = context_.transport.call({node.address, kCoordinatorService}, request);
  const Result<VoteReply> reply = co_await write.get_result(kInformInterval);
  const bool is_refused =
      reply.is_ok() ? !reply->is_granted : reply.has_error(ErrorCode::history_diverged);
  if (!is_refused) co_return reply.is_ok();
  co_await examine_node(node.address);
  co_return reply.is_ok();
}

Task<> HistoryGuard::report_forks() {
  while (true) {
    co_await sleep_for(kInformInterval);
    const std::vector<Address>& nodes = context_.store.get_state().conflicting_coordinators;
    // The next iteration repeats a report that fails.
    if (!nodes.empty()) co_await report_fork(nodes.front());
  }
}

// Snapshots of the former coordinators may have begun to serve while this history was down. The two
// histories share no coordinator, so nothing else makes them meet.
Task<> HistoryGuard::look_for_restored_coordinators() {
  do {
    co_await sleep_for(kInformInterval);
  } while (publisher_.get_view() == nullptr);
  std::set<Address> addresses(context_.store.get_state().former_coordinators.begin(),
                              context_.store.get_state().former_coordinators.end());
  for (const auto& [id, record] : context_.registry.get_records()) {
    if (context_.registry.is_alive(record)) addresses.erase(record.report.node.address);
  }
  for (const Address& address : addresses) tasks_.spawn(report_fork(address));
}

Task<> HistoryGuard::report_fork(Address address) {
  const Result<DescribeNodeReply> description = co_await describe_node(std::move(address));
  if (!description.is_ok() || !description->view.has_value()) co_return;
  auto call = context_.transport.call({description->view->controller, kControllerService},
                                      ReportForkRequest{context_.node.address});
  static_cast<void>(co_await call.get_result(kInformInterval));
}

Task<Result<rpc::Empty>> HistoryGuard::handle_report_fork(ReportForkRequest request) {
  co_await examine_node(request.node);
  co_return rpc::Empty{};
}

Task<Result<DescribeNodeReply>> HistoryGuard::describe_node(Address address) {
  auto call = context_.transport.call({address, kNodeService}, DescribeNodeRequest{});
  co_return co_await call.get_result(kInformInterval);
}

Task<> HistoryGuard::examine_node(Address address) {
  const Result<DescribeNodeReply> description = co_await describe_node(address);
  if (description.is_ok() && is_later_node(description->report)) {
    examined_node_ = description->report;
  }
}

}  // namespace cirrus::controller
