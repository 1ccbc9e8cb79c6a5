#include "roles/distributor/disaster_recovery/salvager.h"

#include "cluster/disaster_recovery/salvage_former_copies.h"
#include "roles/distributor/disaster_recovery/salvage_planner.h"
#include "roles/distributor/id_allocation.h"

namespace cirrus::distributor {
namespace {

constexpr Duration kSurveyTimeout = 2s;

// The metadata may lack teams that the copies know.
TeamId choose_first_seed_id(const Metadata& metadata, const CopySurvey& survey, Random& random) {
  TeamId id = metadata.get_next_team_id();
  for (const auto& [node, copy] : survey) id = std::max(id, copy.description.team);
  return skip_team_ids(id, random);
}

}  // namespace

Salvager::Salvager(RoleContext context, MetadataEditor& editor, const NodeCensus& census,
                   Duration timeout)
    : context_(context),
      editor_(editor),
      census_(census),
      timeout_(timeout),
      deadline_(context.runtime.get_time() + timeout),
      close_deadline_(deadline_) {}

void Salvager::add_handlers(rpc::Service& service) {
  service.add_handler(this, &Salvager::handle_get_status);
}

Task<Result<SalvageStatus>> Salvager::handle_get_status(SalvageStatusRequest /*request*/) {
  co_await editor_.synchronize();
  SalvageStatus status = status_;
  if (status.waiting_for.empty()) status.waiting_for = "the distributor";
  status.is_pending = context_.metadata.get_metadata().is_salvage_pending(get_state().history);
  co_return status;
}

Task<> Salvager::run_step() {
  if (!census_.have_registrations_settled()) co_return;
  co_await survey_copies();
  const Status status = co_await fetch_former_tenants();
  if (!status.is_ok()) co_return;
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
                        {CopyDescription::State::changing, report->storage->team},
                        get_state().configuration.is_drained(node.id)};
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
  co_await survey_former_copies(context_.transport, survey_, kSurveyTimeout);
}

// Storage copies have no tenant names, but nodes that have not restarted remember them.
Task<Status> Salvager::fetch_former_tenants() {
  if (!context_.metadata.get_metadata().is_reset()) co_return Status();
  const auto adopt_tenants = [this](Version position, const std::vector<TenantInfo>& tenants) {
    if (position <= former_metadata_position_) return;
    former_metadata_position_ = position;
    for (const TenantInfo& tenant : tenants) former_tenants_[tenant.id] = tenant;
  };
  const FormerMetadata& local = context_.metadata.get_former_metadata();
  adopt_tenants(local.position, local.tenants);
  for (const auto& [node, copy] : survey_) {
    if (copy.description.former_metadata_position <= former_metadata_position_) continue;
    auto call = context_.transport.call(copy.holder.node.get_storage_endpoint(),
                                        DescribeCopyRequest{.should_list_former_tenants = true});
    const Result<CopyDescription> reply = co_await call.get_result(timeout_);
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    adopt_tenants(reply->former_metadata_position, reply->former_tenants);
  }
  co_return Status();
}

// Returns the addresses of their nodes, or an empty string.
std::string Salvager::describe_changing_copies() const {
  std::string addresses;
  for (const auto& [node, copy] : survey_) {
    if (copy.description.state != CopyDescription::State::changing) continue;
    addresses += (addresses.empty() ? "" : ", ") + copy.holder.node.address.to_string();
  }
  return addresses;
}

// Such a copy is writing its last versions to its disk, and may be the newest one.
bool Salvager::has_changing_copy_beyond_logs() const {
  return std::ranges::any_of(survey_, [this](const auto& entry) {
    const CopyDescription& copy = entry.second.description;
    return copy.state == CopyDescription::State::changing && copy.point.version > 0 &&
           !get_state().history.contains(copy.point, copy.team);
  });
}

bool Salvager::is_member_awaited(const Metadata& metadata) const {
  return std::ranges::any_of(metadata.get_teams(), [&](const auto& entry) {
    return census_.count_members(entry.second, {MemberState::down}) > 0;
  });
}

void Salvager::report_losses(const SalvageSources& sources, LossesByTeam losses,
                             const std::set<TeamId>& deferred_teams) {
  status_ = {.are_losses_known = true};
  if (deferred_teams.empty()) return;
  std::erase_if(losses, [&](const auto& entry) {
    return !deferred_teams.contains(entry.first) && sources.are_logs_current();
  });
  status_.losses = describe_losses(sources, losses, former_tenants_);
}

void Salvager::log_accepted_losses(const LossesByTeam& losses,
                                   const std::set<TeamId>& deferred_teams) {
  for (const auto& [team, loss] : losses) {
    if (deferred_teams.contains(team)) continue;
    for (const auto& [range, source] : loss.ranges) {
      context_.runtime.log(
          Severity::error, "range_lost", "{} {}, as accepted with loss {:08x}", range.to_string(),
          source.node == 0 ? "becomes empty" : "continues from an older or abandoned copy",
          loss.id);
    }
  }
}

Changes Salvager::report_wait(std::string waiting_for) {
  status_.waiting_for = std::move(waiting_for);
  return {};
}

// If the logs are current, a deferred team resumes as soon as one of its copies follows them, so
// the others need not wait. Otherwise such a copy would be older than the rest, and the shard map
// may be wrong too, so all teams wait.
Changes Salvager::plan_changes(const Metadata& metadata) {
  const ClusterState& state = get_state();
  if (!metadata.is_salvage_pending(state.history)) return {};
  Runtime& runtime = context_.runtime;
  choose_former_copies(metadata, state, survey_);
  const SalvageSources sources(metadata, state, survey_);
  const LossesByTeam losses = find_losses(sources);
  const std::set<TeamId> deferred_teams =
      find_deferred_teams(sources, losses, state.accepted_losses);
  report_losses(sources, losses, deferred_teams);

  const bool may_wait = runtime.get_time() < deadline_;
  const std::string changing_copies = describe_changing_copies();
  if (!changing_copies.empty() &&
      (runtime.get_time() < close_deadline_ || !sources.are_logs_current() ||
       has_changing_copy_beyond_logs())) {
    return report_wait(
        fmt::format("the copies on {} to read the logs or to close; stop a node that hangs, or "
                    "pass --without-logs if the logs of an earlier generation are lost",
                    changing_copies));
  }
  std::set<NodeId> nodes = find_copies_to_strand(sources, deferred_teams);
  const bool is_intact =
      nodes.empty() && losses.empty() && find_teams_to_abandon(sources, deferred_teams).empty();
  // An operator who accepts a loss expects no further node.
  const bool are_losses_accepted = !losses.empty() && deferred_teams.empty();
  const bool is_unknown_member_awaited = sources.is_shard_map_lost() && !are_losses_accepted;
  if (may_wait && (is_unknown_member_awaited || (!is_intact && is_member_awaited(metadata)))) {
    return report_wait("storage nodes that may be restarting");
  }
  status_.needs_operator = !deferred_teams.empty() && !sources.are_logs_current();
  if (status_.needs_operator) return report_wait("newer copies, or the acceptance of all losses");
  if (!nodes.empty()) {
    nodes_to_strand_ = std::move(nodes);
    close_deadline_ = runtime.get_time() + timeout_;
    return report_wait("copies to close");
  }

  Changes tenant_changes =
      plan_tenant_step(metadata, select_tenants(sources, deferred_teams), former_tenants_);
  if (!tenant_changes.empty()) {
    status_.waiting_for = "the restoration of tenants";
    return tenant_changes;
  }
  std::optional<Changes> changes = plan_salvage(
      sources, deferred_teams, choose_first_seed_id(metadata, survey_, runtime.get_random()));
  if (!changes.has_value()) return report_wait("a storage node that can own the emptied ranges");
  log_accepted_losses(losses, deferred_teams);
  const auto& salvage =
      std::get<Salvage>(*std::ranges::find_if(*changes, [](const MetadataChange& change) {
        return std::holds_alternative<Salvage>(change);
      }));
  runtime.log(Severity::warning, "salvage_planned",
              "{} teams are replaced, {} shards reassigned, {} teams deferred",
              salvage.abandoned_teams.size(), salvage.shards.size(), deferred_teams.size());
  return *std::move(changes);
}

}  // namespace cirrus::distributor
