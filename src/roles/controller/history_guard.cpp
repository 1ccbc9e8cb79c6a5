#include "roles/controller/history_guard.h"

#include <algorithm>
#include <set>

#include "cluster/call_set.h"
#include "protocol/history_fork.h"
#include "protocol/identity_messages.h"

namespace cirrus::controller {
namespace {

constexpr Duration kInformInterval = 1s;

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

}  // namespace

HistoryGuard::HistoryGuard(const ControllerContext& context, const ViewPublisher& publisher)
    : context_(context), publisher_(publisher), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(remove_abandoned_nodes());
  tasks_.spawn(inform_superseded_coordinators());
}

bool HistoryGuard::has_higher_generation(const NodeReport& report) const {
  const GenerationId generation = get_last_generation(context_.store.get_state());
  return generation != 0 && report.newest_generation > generation;
}

Task<Status> HistoryGuard::check_node(NodeReport report) {
  if (!has_higher_generation(report)) co_return Status();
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
    refused_processes_.erase(report.node.id);
    co_return Status();
  }

  // The node may also be the current one, and this controller deposed or superseded.
  const bool is_final =
      view != nullptr && reply->value->is_abandoned_by(get_published_value(*view));
  refused_processes_[report.node.id] = report.boot_id;
  co_return make_error(
      is_final ? ErrorCode::history_diverged : ErrorCode::unavailable,
      "data directory {} at {} has generation {} of a history that the cluster has abandoned, as "
      "after a restore from snapshots; keep it if its commits matter, and use an empty data "
      "directory",
      report.data_directory, report.node.address.to_string(), report.newest_generation);
}

bool HistoryGuard::is_refused(const NodeReport& report) const {
  const auto entry = refused_processes_.find(report.node.id);
  return entry != refused_processes_.end() && entry->second == report.boot_id &&
         has_higher_generation(report);
}

// Such a node has registered before the claim or the fork, or through a relay.
Task<> HistoryGuard::remove_abandoned_nodes() {
  while (true) {
    co_await sleep_for(context_.options.maintenance_interval);
    std::vector<NodeReport> reports;
    for (const auto& [id, record] : context_.registry.get_records()) {
      if (has_higher_generation(record.report)) reports.push_back(record.report);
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
    if (!context_.store.is_claimed()) continue;
    const RegisterValue& value = context_.store.get_value();
    CallSet<NodeInfo, VoteReply> calls(context_.runtime, kInformInterval);
    for (const NodeInfo& node : value.superseded_coordinators) {
      if (informed_nodes.contains(node)) continue;
      const VoteRequest request{.voter = node.id, .ballot = {value.stamp.ballot}, .value = value};
      calls.add(node, context_.transport.call({node.address, kCoordinatorService}, request));
    }
    while (const auto completion = co_await calls.read_next()) {
      const auto& [node, reply] = *completion;
      if (reply.is_ok()) informed_nodes.insert(node);
    }
  }
}

}  // namespace cirrus::controller
