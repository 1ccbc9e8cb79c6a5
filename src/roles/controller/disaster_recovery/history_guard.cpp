#include "roles/controller/disaster_recovery/history_guard.h"

#include <algorithm>
#include <set>

#include "cluster/register/register_quorum.h"
#include "protocol/history_fork.h"
#include "protocol/identity_messages.h"
#include "runtime/combinators.h"

namespace cirrus::controller {
namespace {

constexpr Duration kInformInterval = 1s;

// A refused node registers again within this time.
constexpr Duration kRefusalRetention = 5s;

// Nodes learn `newest_generation` from views only.
bool is_generation_published(const NodeRegistry& registry, GenerationId generation) {
  return std::ranges::any_of(registry.get_records(), [&](const auto& entry) {
    return entry.second.report.newest_generation == generation;
  });
}

// The last generation of `register_state` may have reached only a minority of the coordinators.
// The generations published instead of it then fork from it, but are not abandoned.
bool has_forked_from_published_history(const History& history, const ClusterState& register_state,
                                       const NodeRegistry& registry, const ClusterView* view) {
  return have_histories_forked(history, register_state.history) &&
         (is_generation_published(registry, get_last_generation(register_state)) ||
          (view != nullptr && have_histories_forked(history, view->state.history)));
}

std::vector<Address> list_recent_refusals(const std::map<Address, Instant>& refusal_times,
                                          Instant now) {
  std::vector<Address> nodes;
  for (const auto& [node, time] : refusal_times) {
    if (now - time < kRefusalRetention) nodes.push_back(node);
  }
  return nodes;
}

Error make_refusal(const NodeReport& report, bool is_final) {
  return make_error(
      is_final ? ErrorCode::history_diverged : ErrorCode::unavailable,
      "data directory {} at {} has generation {} of a history that the cluster has abandoned, as "
      "after a restore from snapshots; keep it if its commits matter, and use an empty data "
      "directory",
      report.data_directory, report.node.address.to_string(), report.newest_generation);
}

}  // namespace

HistoryGuard::HistoryGuard(const ControllerContext& context, const ViewPublisher& publisher,
                           HistoryConflictMonitor& conflicts)
    : context_(context),
      publisher_(publisher),
      conflicts_(conflicts),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(follow_epoch());
  tasks_.spawn(remove_abandoned_nodes());
  tasks_.spawn(inform_superseded_coordinators());
}

bool HistoryGuard::has_unknown_generation(const NodeReport& report) const {
  const ClusterState& state = context_.store.get_state();
  const GenerationId generation = get_last_generation(state);
  if (generation == 0 || report.newest_generation < generation) return false;
  // Generation ids repeat after a restore.
  return report.newest_generation > generation ||
         (report.branch_version.has_value() &&
          report.branch_version != state.history.branch_version);
}

bool HistoryGuard::has_only_later_epoch(const NodeReport& report) const {
  return epoch_.has_value() && report.epoch > *epoch_ && !has_unknown_generation(report);
}

// The later epoch of `node` supersedes this controller, unless a restore has taken away its
// majority.
Task<bool> HistoryGuard::has_epoch_ended(Address node) {
  const Result<ReadRegisterReply> stored =
      co_await context_.transport.call({node, kCoordinatorService}, ReadRegisterRequest{});
  if (!stored.is_ok() || !stored->state.value.has_value()) co_return false;
  const RegisterValue& value = *stored->state.value;
  const VoterSet& coordinators = value.membership.coordinators;
  const RegisterSurvey survey =
      co_await survey_register(context_.transport, get_addresses(coordinators), SurveyExtent::all);
  // This controller may run on `node`, elected by the abandoned set, and then never gets a view.
  if (publisher_.get_view() == nullptr) co_return is_value_abandoned(value, survey.replies);
  QuorumCounter quorum({coordinators});
  bool is_contradicted = false;
  for (const ReadRegisterReply& reply : survey.replies) {
    if (contradicts_epoch(reply.state, value)) {
      is_contradicted = true;
    } else {
      quorum.record_success(reply.node);
    }
  }
  co_return is_contradicted && !quorum.is_reached();
}

Task<Status> HistoryGuard::check_node(NodeReport report) {
  if (has_only_later_epoch(report)) {
    const bool is_final = co_await has_epoch_ended(report.node.address);
    co_return make_refusal(report, is_final);
  }
  if (!has_unknown_generation(report)) co_return Status();
  const Result<ReadPublishedValueReply> reply = co_await context_.transport.call(
      {report.node.address, kNodeService}, ReadPublishedValueRequest{});
  CIRRUS_CO_RETURN_IF_ERROR(reply);
  if (!reply->value.has_value()) co_return Status();
  const StateStore& store = context_.store;
  const ClusterState& state = reply->value->state;
  // During a claim or a write, the previous decision stands.
  const bool is_rejected = store.is_claimed()
                               ? std::ranges::count(store.get_value().rejected_timelines,
                                                    state.generations.back().start_version) > 0
                               : is_refused(report);
  const std::shared_ptr<const ClusterView>& view = publisher_.get_view();
  if (!is_rejected && !has_forked_from_published_history(state.history, store.get_state(),
                                                         context_.registry, view.get())) {
    // If the abandoned set has elected this controller, no node of the register's history
    // registers.
    if (view == nullptr && have_histories_forked(state.history, store.get_state().history)) {
      const bool is_abandoned = co_await has_epoch_ended(report.node.address);
      if (is_abandoned) {
        refused_processes_[report.node.id] = report.boot_id;
        co_return make_refusal(report, true);
      }
    }
    refused_processes_.erase(report.node.id);
    co_return Status();
  }

  // The node may also be the current one, and this controller deposed or superseded.
  bool is_final = view != nullptr && reply->value->is_abandoned_by(get_published_value(*view));
  refused_processes_[report.node.id] = report.boot_id;
  if (!is_final) is_final = co_await has_epoch_ended(report.node.address);
  if (!is_final) history_refusal_times_[report.node.address] = context_.runtime.get_time();
  co_return make_refusal(report, is_final);
}

bool HistoryGuard::is_refused(const NodeReport& report) const {
  if (has_only_later_epoch(report)) return true;
  const auto entry = refused_processes_.find(report.node.id);
  return entry != refused_processes_.end() && entry->second == report.boot_id &&
         has_unknown_generation(report);
}

bool HistoryGuard::would_lose_branch(const NodeReport& report) const {
  const std::shared_ptr<const ClusterView>& view = publisher_.get_view();
  return view != nullptr && report.newest_generation < view->get_generation().id &&
         lacks_branch(view->state.history, report.branch_version.value_or(0));
}

Task<Status> HistoryGuard::check_branch(NodeReport report) {
  if (!would_lose_branch(report)) co_return Status();
  const Address& node = report.node.address;
  const Result<ReadPublishedValueReply> reply =
      co_await context_.transport.call({node, kNodeService}, ReadPublishedValueRequest{});
  CIRRUS_CO_RETURN_IF_ERROR(reply);
  if (!reply->value.has_value()) co_return Status();
  const bool may_be_current = co_await may_branch_be_current(context_.transport, *reply->value,
                                                             publisher_.get_view()->state.history);
  if (!may_be_current) {
    branch_refusal_times_.erase(node);
    co_return Status();
  }
  branch_refusal_times_[node] = context_.runtime.get_time();
  conflicts_.add_suspect_node(node);
  co_return make_error(ErrorCode::unavailable,
                       "node {} has branch_version {} of a forked history that may be current",
                       node.to_string(), reply->value->state.history.branch_version);
}

std::vector<Address> HistoryGuard::list_conflicting_nodes() const {
  return list_recent_refusals(branch_refusal_times_, context_.runtime.get_time());
}

std::vector<Address> HistoryGuard::list_waiting_nodes() const {
  return list_recent_refusals(history_refusal_times_, context_.runtime.get_time());
}

// A node of a later epoch may have registered before the claim. As a coordinator, it would replace
// the register, so it is removed before the recovery ends.
Task<> HistoryGuard::follow_epoch() {
  while (true) {
    co_await context_.nodes_changed.wait();
    if (!context_.store.is_claimed()) continue;
    const uint64_t epoch = context_.store.get_value().membership.get_epoch();
    if (std::exchange(epoch_, epoch) == epoch) continue;
    std::vector<NodeId> nodes;
    for (const auto& [id, record] : context_.registry.get_records()) {
      if (has_only_later_epoch(record.report)) nodes.push_back(id);
    }
    for (const NodeId node : nodes) context_.registry.remove_node(node);
  }
}

// Such a node has registered before the claim, the fork or a forced change, or through a relay.
Task<> HistoryGuard::remove_abandoned_nodes() {
  while (true) {
    co_await sleep_for(context_.options.maintenance_interval);
    std::vector<NodeReport> reports;
    for (const auto& [id, record] : context_.registry.get_records()) {
      if (has_unknown_generation(record.report) || has_only_later_epoch(record.report)) {
        reports.push_back(record.report);
      }
    }
    for (const NodeReport& report : reports) {
      static_cast<void>(co_await check_node(report));
      if (is_refused(report)) context_.registry.remove_node(report.node.id);
    }
  }
}

Task<> HistoryGuard::inform_superseded_coordinators() {
  std::set<NodeInfo> informed_nodes;
  while (true) {
    co_await sleep_for(kInformInterval);
    if (!context_.store.is_claimed() || conflicts_.get_conflicting_node()) continue;
    const RegisterValue& value = context_.store.get_value();
    VoterSet nodes = value.superseded_coordinators;
    // A member on a disk from its time as the sole coordinator asks no peer, and never registers.
    const std::shared_ptr<const ClusterView>& view = publisher_.get_view();
    for (const NodeInfo& member : value.membership.coordinators) {
      if (context_.registry.is_alive(member.id)) {
        informed_nodes.erase(member);
      } else if (view != nullptr && view->register_stamp == value.stamp) {
        nodes.push_back(member);
      }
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

// Until this controller has published a view, its own history may be the abandoned one.
Task<bool> HistoryGuard::inform_coordinator(NodeInfo node, RegisterValue value) {
  const rpc::Endpoint endpoint{node.address, kCoordinatorService};
  if (publisher_.get_view() == nullptr) {
    auto read = context_.transport.call(endpoint, ReadRegisterRequest{});
    const Result<ReadRegisterReply> stored = co_await read.get_result(kInformInterval);
    if (!stored.is_ok() || contradicts_value(stored->state, stored->published_history, value)) {
      co_return false;
    }
  }
  const VoteRequest request{.voter = node.id, .ballot = {value.stamp.ballot}, .value = value};
  auto write = context_.transport.call(endpoint, request);
  const Result<VoteReply> reply = co_await write.get_result(kInformInterval);
  if (reply.has_error(ErrorCode::history_diverged)) conflicts_.add_suspect_node(node.address);
  co_return reply.is_ok();
}

}  // namespace cirrus::controller
