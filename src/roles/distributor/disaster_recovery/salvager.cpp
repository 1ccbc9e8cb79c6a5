#include "roles/distributor/disaster_recovery/salvager.h"

#include "base/probe.h"
#include "cluster/disaster_recovery/inventory_requests.h"
#include "cluster/disaster_recovery/salvage_former_copies.h"
#include "cluster/disaster_recovery/stream_scanner.h"
#include "cluster/storage_opening.h"
#include "roles/distributor/disaster_recovery/salvage_planner.h"
#include "roles/distributor/id_allocation.h"

namespace cirrus::distributor {
namespace {

// The metadata may lack teams that the copies know.
TeamId choose_first_seed_id(const Metadata& metadata, const CopyInventory& inventory,
                            Random& random) {
  TeamId id = metadata.get_next_team_id();
  for (const auto& [node, copy] : inventory) id = std::max(id, copy.description.team);
  return skip_team_ids(id, random);
}

}  // namespace

Salvager::Salvager(RoleContext context, MetadataEditor& editor, const NodeHealthTable& health_table,
                   Duration timeout)
    : context_(context),
      editor_(editor),
      health_table_(health_table),
      timeout_(timeout),
      deadline_(context.runtime.get_time() + timeout),
      close_deadline_(deadline_) {}

void Salvager::add_handlers(rpc::Service& service) {
  service.add_handler(this, &Salvager::handle_get_progress);
}

Result<PlanProgress> Salvager::handle_get_progress(const PlanProgressRequest& /*request*/) {
  return progress_;
}

Task<> Salvager::run_step(std::vector<NodeStatus> nodes) {
  if (!health_table_.have_registrations_settled()) co_return;
  std::vector<Address> running_nodes;
  for (const NodeStatus& node : nodes) {
    if (!node.is_alive) continue;
    // Its copy may prevent an accepted loss.
    if (is_opening_storage(node.report)) {
      report_wait(describe_opening_wait(node.report.node.address));
      co_return;
    }
    running_nodes.push_back(node.report.node.address);
  }
  const Status status = co_await collect_inventory(std::move(running_nodes));
  if (!status.is_ok()) {
    report_wait(status.get_error().message);
    co_return;
  }
  static_cast<void>(
      co_await editor_.commit([this](const Metadata& metadata) { return plan_changes(metadata); }));
}

Task<Status> Salvager::collect_inventory(std::vector<Address> running_nodes) {
  using enum CopyDescription::State;
  inventory_.clear();
  const Version forced_version = get_state().history.forced_timeline.start_version;
  for (const NodeReport* report : health_table_.list_live_nodes()) {
    const NodeInfo& node = report->node;
    inventory_[node.id] = {{.node = node, .is_ready = true, .boot_id = report->boot_id},
                           {changing, report->storage->team},
                           get_state().configuration.is_drained(node.id)};
    inventory_[node.id].has_quarantined_data = report->quarantined_directory_count > 0;
  }
  // The copy of a node that does not answer stays `changing`.
  static_cast<void>(co_await fetch_copy_descriptions(context_.transport, inventory_,
                                                     {.forced_version = forced_version},
                                                     std::exchange(nodes_to_strand_, {})));
  for (auto& [node, copy] : inventory_) {
    // A copy that has yet to pass the forced recovery may turn out to be stranded.
    CopyDescription& description = copy.description;
    if (description.state == following && description.point.timeline < forced_version)
      description = {changing, description.team};
  }
  const Metadata& metadata = context_.metadata.get_metadata();
  if (!metadata.is_salvage_pending(get_state().history)) co_return Status();
  CIRRUS_CO_RETURN_IF_ERROR(check_vanished_copies());
  if (may_need_former_copies(SalvageSources(metadata, get_state(), inventory_))) {
    const Status status = co_await fetch_former_copies(context_.transport, inventory_);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  StreamScanPlan plan =
      plan_stream_scans(SalvageSources(context_.metadata.get_metadata(), get_state(), inventory_));
  Result<StreamScans> scans =
      co_await scan_streams(context_.transport, context_.views, std::move(plan));
  CIRRUS_CO_RETURN_IF_ERROR(scans);
  stream_scans_ = *std::move(scans);
  const SalvageSources sources(context_.metadata.get_metadata(), get_state(), inventory_);
  // Reset metadata has only tenants that the salvage has added, with their newest records.
  if (is_metadata_outdated(sources) && !sources.get_metadata().is_reset()) {
    const Status status = co_await fetch_known_tenants(
        context_.transport, running_nodes, make_lost_metadata_request(sources), lost_tenants_);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return co_await fetch_known_tenants(context_.transport, running_nodes,
                                         make_tenant_request(context_.metadata.get_metadata()),
                                         known_tenants_);
}

// Returns the addresses of their nodes, or an empty string.
std::string Salvager::describe_changing_copies() const {
  std::string addresses;
  for (const auto& [node, copy] : inventory_) {
    if (copy.description.state != CopyDescription::State::changing) continue;
    addresses += (addresses.empty() ? "" : ", ") + copy.holder.node.address.to_string();
  }
  return addresses;
}

// Such a copy is writing its last versions to its disk, and may be the newest one.
bool Salvager::has_changing_copy_beyond_logs() const {
  return std::ranges::any_of(inventory_, [this](const auto& entry) {
    const CopyDescription& copy = entry.second.description;
    return copy.state == CopyDescription::State::changing && copy.point.version > 0 &&
           !get_state().history.contains(copy.point, copy.team);
  });
}

// A copy beyond the logs may have voided the plan, which a restart of its node must not undo.
Status Salvager::check_vanished_copies() {
  const Instant now = context_.runtime.get_time();
  for (const auto& [node, entry] : inventory_) {
    const CopyDescription& description = entry.description;
    const Address& address = entry.holder.node.address;
    if (description.point.version > 0 &&
        !get_state().history.contains(description.point, description.team)) {
      later_copy_times_[address] = now;
    } else if (description.state != CopyDescription::State::changing) {
      later_copy_times_.erase(address);
    }
  }
  for (const auto& [address, time] : later_copy_times_) {
    if (time == now || now - time >= timeout_) continue;
    return make_error(ErrorCode::unavailable,
                      "storage node {}, whose copy has commits that the logs lack",
                      address.to_string());
  }
  return {};
}

void Salvager::log_accepted_losses(const LossesByTeam& losses,
                                   const std::set<TeamId>& blocked_teams) {
  for (const auto& [team, loss] : losses) {
    if (blocked_teams.contains(team)) continue;
    const std::optional<StoredRecoveryPlan>& plan = get_state().recovery_plan;
    CIRRUS_ASSERT(plan.has_value() && std::ranges::count(plan->accepted_losses, loss.id) > 0,
                  "loss {:08x} is not accepted", loss.id);
    for (const auto& [range, source] : loss.ranges) {
      context_.runtime.log(
          Severity::error, "range_lost", "{} {}, as accepted with loss {:08x}", range.to_string(),
          source.node == 0 ? "becomes empty" : "continues from an older or abandoned copy",
          loss.id);
    }
  }
}

// Returns the addresses of the nodes that have rows to continue, or an empty string.
std::string Salvager::request_continuations(const RowContinuations& continuations,
                                            const std::set<NodeId>& deferred_nodes) {
  std::string addresses;
  for (const auto& [node, message] : continuations) {
    const InventoriedCopy& copy = inventory_.at(node);
    if (deferred_nodes.contains(node) || copy.description.state != CopyDescription::State::stranded)
      continue;
    const rpc::Endpoint endpoint = copy.holder.node.get_storage_endpoint();
    if (copy.former_copy_id.has_value()) {
      context_.transport.send(endpoint, ContinueFormerCopyMessage{*copy.former_copy_id, message});
    } else {
      context_.transport.send(endpoint, message);
    }
    addresses += (addresses.empty() ? "" : ", ") + copy.holder.node.address.to_string();
  }
  return addresses;
}

Changes Salvager::report_wait(std::string waiting_for) {
  progress_ = {std::move(waiting_for)};
  return {};
}

// If the logs are current, a blocked team resumes as soon as one of its copies follows them, so
// the others need not wait. Otherwise such a copy would be older than the rest, and the shard map
// may be wrong too, so all teams wait.
Changes Salvager::plan_changes(const Metadata& metadata) {
  const ClusterState& state = get_state();
  if (!metadata.is_salvage_pending(state.history)) return {};
  Runtime& runtime = context_.runtime;
  const RowContinuations continuations =
      predict_best_sources(metadata, state, stream_scans_, inventory_);
  const SalvageSources sources(metadata, state, inventory_);
  const LossesByTeam losses = find_losses(sources);
  // A register of disk format 2 has no plan, and so accepts no loss.
  const StoredRecoveryPlan plan = state.recovery_plan.value_or(StoredRecoveryPlan());
  const std::set<TeamId> blocked_teams = find_blocked_teams(sources, losses, plan.accepted_losses);

  const std::string changing_copies = describe_changing_copies();
  if (!changing_copies.empty() &&
      (runtime.get_time() < close_deadline_ || !sources.are_logs_current() ||
       has_changing_copy_beyond_logs())) {
    return report_wait(
        fmt::format("the copies on {} to read the logs or to close; stop a node that hangs, or "
                    "pass --without-logs if the logs of an earlier generation are lost",
                    changing_copies));
  }
  if (!blocked_teams.empty() && !sources.are_logs_current()) {
    CIRRUS_PROBE("a changed source voids an accepted recovery plan");
    progress_ = {"the storage nodes that the plan uses as sources", true};
    return {};
  }
  const auto is_unplanned = [&](const auto& entry) {
    return blocked_teams.contains(entry.first) &&
           std::ranges::count(plan.blocked_teams, entry.first) == 0;
  };
  if (runtime.get_time() < deadline_ && std::ranges::any_of(losses, is_unplanned)) {
    return report_wait("storage nodes that may be restarting");
  }
  std::set<NodeId> nodes = find_copies_to_strand(sources, blocked_teams);
  if (!nodes.empty()) {
    nodes_to_strand_ = std::move(nodes);
    close_deadline_ = runtime.get_time() + timeout_;
    return report_wait("copies to close");
  }
  const std::string continuing_nodes =
      request_continuations(continuations, sources.find_nodes_of_teams(blocked_teams));
  if (!continuing_nodes.empty()) {
    // A continuation may outlast both timeouts, and its node may restart at any time.
    deadline_ = close_deadline_ = runtime.get_time() + timeout_;
    return report_wait(
        fmt::format("the copies on {} to read the later commits of moved or quarantined rows",
                    continuing_nodes));
  }

  Changes tenant_changes =
      plan_tenant_step(metadata, select_tenants(sources, blocked_teams),
                       index_tenants(known_tenants_.tenants), sources.get_newest_version());
  if (tenant_changes.empty() && is_metadata_outdated(sources))
    tenant_changes = plan_record_step(sources, lost_tenants_);
  if (!tenant_changes.empty()) {
    progress_ = {"the restoration of tenants"};
    return tenant_changes;
  }
  std::optional<Changes> changes = plan_salvage(
      sources, blocked_teams, choose_first_seed_id(metadata, inventory_, runtime.get_random()));
  if (!changes.has_value()) return report_wait("a storage node that can own the emptied ranges");
  log_accepted_losses(losses, blocked_teams);
  const auto& salvage =
      std::get<Salvage>(*std::ranges::find_if(*changes, [](const MetadataChange& change) {
        return std::holds_alternative<Salvage>(change);
      }));
  runtime.log(Severity::warning, "salvage_planned",
              "{} teams are replaced, {} shards reassigned, {} teams deferred",
              salvage.abandoned_teams.size(), salvage.shards.size(), blocked_teams.size());
  return *std::move(changes);
}

}  // namespace cirrus::distributor
