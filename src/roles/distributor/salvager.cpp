#include "roles/distributor/salvager.h"

#include "roles/distributor/id_allocation.h"

namespace cirrus::distributor {
namespace {

constexpr Duration kSurveyTimeout = 2s;

}  // namespace

Salvager::Salvager(RoleContext context, MetadataEditor& editor, const NodeCensus& census,
                   Duration timeout)
    : context_(context),
      editor_(editor),
      census_(census),
      timeout_(timeout),
      deadline_(context.runtime.get_time() + timeout) {}

Task<> Salvager::run_step() {
  if (!census_.have_registrations_settled()) co_return;
  co_await survey_copies();
  static_cast<void>(
      co_await editor_.commit([this](const Metadata& metadata) { return plan_changes(metadata); }));
}

Task<> Salvager::survey_copies() {
  survey_.clear();
  const Version forced_version = context_.views.get()->state.history.forced_timeline.start_version;
  std::vector<std::pair<NodeId, rpc::Call<CopyDescription>>> calls;
  for (const NodeReport* report : census_.list_live_nodes()) {
    const NodeInfo& node = report->node;
    survey_[node.id] = {{.node = node, .is_ready = true, .boot_id = report->boot_id},
                        {CopyDescription::State::changing, report->storage->team}};
    const DescribeCopyRequest request{nodes_to_strand_.contains(node.id), forced_version};
    calls.emplace_back(node.id, context_.transport.call(node.get_storage_endpoint(), request));
  }
  nodes_to_strand_.clear();
  for (auto& [node, call] : calls) {
    Result<CopyDescription> reply = co_await call.get_result(kSurveyTimeout);
    if (!reply.is_ok()) continue;
    // A copy that has yet to pass the forced recovery may turn out to be stranded.
    const bool is_outdated =
        reply->state == CopyDescription::State::following &&
        reply->point.timeline < context_.views.get()->state.history.forced_timeline.start_version;
    if (!is_outdated) survey_.at(node).description = *std::move(reply);
  }
}

bool Salvager::has_changing_copy() const {
  return std::ranges::any_of(survey_, [](const auto& entry) {
    return entry.second.description.state == CopyDescription::State::changing;
  });
}

bool Salvager::is_member_awaited(const Metadata& metadata) const {
  return std::ranges::any_of(metadata.get_teams(), [&](const auto& entry) {
    return census_.count_members(entry.second, {MemberState::down}) > 0;
  });
}

// Returns no changes while waiting may yet save more data.
Changes Salvager::plan_changes(const Metadata& metadata) {
  const History& history = context_.views.get()->state.history;
  Runtime& runtime = context_.runtime;
  const bool may_wait = runtime.get_time() < deadline_;
  if (!metadata.is_salvage_pending(history) || (may_wait && has_changing_copy())) return {};

  std::set<NodeId> nodes = find_copies_to_strand(metadata, history, survey_);
  const bool is_intact = nodes.empty() && find_teams_to_abandon(metadata, survey_).empty();
  if (may_wait && !is_intact && is_member_awaited(metadata)) return {};
  if (!nodes.empty()) {
    nodes_to_strand_ = std::move(nodes);
    deadline_ = runtime.get_time() + timeout_;
    return {};
  }

  SalvagePlan plan = plan_salvage(metadata, history, survey_,
                                  choose_next_team_id(metadata, history, runtime.get_random()));
  if (may_wait && !plan.lost_ranges.empty()) return {};
  for (const KeyRange& range : plan.lost_ranges) {
    runtime.log(Severity::error, "range_lost", "no running node holds {}, which becomes empty",
                range.to_string());
  }
  const auto& salvage = std::get<Salvage>(plan.changes.back());
  runtime.log(Severity::warning, "salvage_planned", "{} teams are replaced, {} shards reassigned",
              salvage.abandoned_teams.size(), salvage.shards.size());
  return std::move(plan.changes);
}

}  // namespace cirrus::distributor
