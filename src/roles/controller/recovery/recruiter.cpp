#include "roles/controller/recovery/recruiter.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/probe.h"
#include "cluster/status/cluster_health.h"
#include "protocol/zone_label.h"
#include "roles/controller/failure_detection/link_check.h"
#include "roles/controller/placement/spread_guard.h"
#include "roles/controller/state_changes.h"
#include "runtime/combinators.h"

namespace cirrus::controller {
namespace {

constexpr size_t kMaxAbandonedGenerationCount = 32;

// A controller that lost its term while its node runs is probably cut off from some nodes.
void penalize_previous_controller(const ControllerContext& context) {
  const std::shared_ptr<const ClusterView>& view = context.views.get();
  if (view == nullptr || view->controller == context.node.address) return;
  for (const auto& [id, record] : context.registry.get_records()) {
    if (record.report.node.address != view->controller) continue;
    if (context.registry.get_penalty(record) == 0) context.registry.record_link_fault(id);
  }
}

bool has_nodes_of_last_view(const ControllerContext& context) {
  const std::shared_ptr<const ClusterView>& view = context.views.get();
  if (view == nullptr) return false;
  return std::ranges::all_of(list_role_assignments(*view), [&](const RoleAssignment& assignment) {
    const bool may_have_failed =
        assignment.node.address == view->controller ||
        (view->colocated_node.has_value() &&
         is_same_zone_label(assignment.node.zone, view->colocated_node->zone));
    return !assignment.is_current || may_have_failed ||
           context.registry.is_alive(assignment.node.id);
  });
}

// Returns the report of a node of `groups` on which a log recruitment waits for space, or null.
const NodeReport* find_full_log_node(const NodeRegistry& registry,
                                     const std::vector<LogGroup>& groups) {
  for (const LogGroup& group : groups) {
    for (const RoleInstance& log : group.replicas) {
      const NodeRecord* record = registry.find_node(log.node.id);
      if (record != nullptr && record->report.is_recruitment_awaiting_space) return &record->report;
    }
  }
  return nullptr;
}

// A node may restart with other labels between its placement and its recruitment.
bool has_changed_node(const NodeRegistry& registry, const GenerationRoles& roles) {
  return std::ranges::any_of(
      list_roles(roles.log_groups, roles.transaction_roles), [&](const PlacedRole& role) {
        const NodeRecord* record = registry.find_node(role.instance.node.id);
        return record == nullptr || record->report.node != role.instance.node;
      });
}

bool can_avoid_full_log_nodes(const ControllerContext& context) {
  const Result<GenerationRoles> roles =
      Placement(context.registry, context.store.get_state().configuration, context.node.id)
          .place_generation(context.runtime.get_random());
  return roles.is_ok() && find_full_log_node(context.registry, roles->log_groups) == nullptr;
}

std::string describe_space_wait(const NodeReport& report) {
  std::string text =
      fmt::format("disk space for the log on {}; free space there, or add a log node in zone {}",
                  report.node.address.to_string(), report.node.zone);
  if (report.unconfirmed_team != kNoTeam) {
    text += fmt::format(
        ". The node keeps a retired log that team {} may need, and deletes it once a member with "
        "a current disk runs in each team; do not delete that log",
        report.unconfirmed_team);
  }
  return text;
}

}  // namespace

Recruiter::Recruiter(const ControllerContext& context, ProgressCallback report_progress)
    : context_(context),
      report_progress_(std::move(report_progress)),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(monitor_log_links(context_));
}

Task<Result<GenerationRoles>> Recruiter::select_roles(ClusterConfiguration configuration) {
  Result<GenerationRoles> roles = co_await place_roles(configuration);
  CIRRUS_CO_RETURN_IF_ERROR(roles);
  report_progress_("the recruits to reach each other");
  const Duration timeout =
      apply_backoff(context_.options.link_check_timeout, link_failure_count_ / 3);
  std::optional<LinkCheck> check;
  std::optional<std::set<NodeId>> lost_nodes;
  co_await race(store_result(check_links(context_.transport, list_needed_links(*roles), timeout,
                                         /*is_padded=*/true),
                             check),
                store_result(wait_for_lost_nodes(*roles), lost_nodes),
                wait_for_fitter_nodes(*roles, configuration));
  if (!check.has_value() && !lost_nodes.has_value()) co_return co_await select_roles(configuration);
  const auto is_late = [&](NodeId node) {
    return context_.registry.is_in_late_availability_zone(node);
  };
  context_.registry.set_is_controller_cut_off(check && check->is_caller_cut_off &&
                                              !std::ranges::all_of(check->silent_nodes, is_late));
  const std::set<NodeId>& blamed_nodes = check ? check->blamed_nodes : *lost_nodes;
  if (blamed_nodes.empty() && has_changed_node(context_.registry, *roles)) {
    CIRRUS_PROBE("a recruit changes its labels during the link check");
    co_return co_await select_roles(configuration);
  }
  if (blamed_nodes.empty()) co_return roles;

  CIRRUS_PROBE("recruits cannot reach each other");
  ++link_failure_count_;
  context_.registry.record_link_faults(blamed_nodes);
  co_return make_error(ErrorCode::unavailable, "node {} is cut off from other recruits",
                       context_.registry.describe_node(*blamed_nodes.begin()));
}

// A machine that failed just before the recovery still counts as alive at the placement.
Task<std::set<NodeId>> Recruiter::wait_for_lost_nodes(const GenerationRoles& roles) {
  const std::vector<PlacedRole> placed_roles =
      list_roles(roles.log_groups, roles.transaction_roles);
  std::set<NodeId> lost_nodes;
  while (lost_nodes.empty()) {
    co_await context_.nodes_changed.wait();
    for (const PlacedRole& role : placed_roles) {
      const NodeId node = role.instance.node.id;
      if (!context_.registry.is_alive(node)) lost_nodes.insert(node);
    }
  }
  co_return lost_nodes;
}

// A node whose connection was reset returns at once, and a recovery over a slow link takes seconds.
Task<> Recruiter::wait_for_fitter_nodes(const GenerationRoles& roles,
                                        const ClusterConfiguration& configuration) {
  for (;;) {
    co_await context_.nodes_changed.wait();
    Placement current(context_.registry, configuration, context_.node.id);
    for (const PlacedRole& role : list_roles(roles.log_groups, roles.transaction_roles)) {
      current.add_role(role);
    }
    if (current.get_cost().unfitness == 0) continue;
    Placement proposed(context_.registry, configuration, context_.node.id);
    if (proposed.place_generation(context_.runtime.get_random()).is_ok() &&
        proposed.get_cost().unfitness < current.get_cost().unfitness) {
      co_return;
    }
  }
}

void Recruiter::abandon_generation(GenerationId generation) {
  if (abandoned_generations_.size() == kMaxAbandonedGenerationCount) {
    abandoned_generations_.erase(abandoned_generations_.begin());
  }
  abandoned_generations_.push_back(generation);
}

// A new controller would otherwise crowd every role onto the first nodes to register. All nodes
// learn of it together, so few are missing once those of the last view have registered.
Task<> Recruiter::wait_for_registrations() {
  constexpr int kStepsPerQuietPeriod = 8;
  const NodeRegistry& registry = context_.registry;
  const Duration quiet_period = context_.options.registration_quiet_period;
  while (registry.get_clock() < context_.options.max_registration_wait &&
         registry.get_clock() - registry.get_last_registration_time() < quiet_period) {
    report_progress_("nodes to register");
    const size_t node_count = registry.get_records().size();
    co_await sleep_for(quiet_period / kStepsPerQuietPeriod);
    if (registry.get_records().size() == node_count && has_nodes_of_last_view(context_)) co_return;
  }
}

Task<Result<GenerationRoles>> Recruiter::place_roles(const ClusterConfiguration& configuration) {
  const Instant deadline = context_.runtime.get_time() + context_.options.phase_timeout;
  for (;;) {
    co_await wait_for_registrations();
    penalize_previous_controller(context_);
    context_.registry.set_coordinators(context_.store.get_state().coordinators);
    Result<GenerationRoles> roles = Placement(context_.registry, configuration, context_.node.id)
                                        .place_generation(context_.runtime.get_random());
    if (roles.is_ok()) {
      const Status spread = co_await check_log_spread(context_, roles->log_groups);
      if (spread.is_ok()) {
        approved_log_groups_ = roles->log_groups;
        co_return roles;
      }
      roles = spread.get_error();
    }
    report_progress_(roles.get_error().message);
    // The next attempt begins with the request, which may undrain the missing nodes.
    if (context_.runtime.get_time() >= deadline || context_.store.has_request_for_recovery()) {
      co_return make_error(ErrorCode::timed_out, "waiting for {}", roles.get_error().message);
    }
    co_await context_.nodes_changed.wait();
  }
}

Task<Status> Recruiter::start_roles(const GenerationLayout& layout,
                                    const std::vector<TailSource>& tail_sources) {
  CIRRUS_ASSERT(layout.generation.log_groups == approved_log_groups_,
                "the spread of the logs of generation {} is unchecked", layout.generation.id);
  NodeRegistry& registry = context_.registry;
  const auto has_hung_disk = [&](const Recruit& recruit) {
    return recruit.role.kind == RoleKind::log &&
           registry.has_hung_disk(recruit.role.instance.node.id);
  };
  const Duration timeout = apply_backoff(context_.options.recruit_timeout, timeout_count_ / 2);
  const Duration start_time = registry.get_clock();
  std::vector<Recruit> recruits = send_requests(layout, tail_sources);
  for (;;) {
    CIRRUS_CO_RETURN_IF_ERROR(remove_finished_recruits(recruits));
    if (recruits.empty()) co_return Status();
    const Duration elapsed = registry.get_clock() - start_time;
    if (elapsed >= timeout / 2 && std::ranges::any_of(recruits, has_hung_disk)) {
      std::erase_if(recruits, std::not_fn(has_hung_disk));
      break;
    }
    if (elapsed >= timeout) break;
    const NodeReport* full_node = find_full_log_node(registry, layout.generation.log_groups);
    if (full_node == nullptr) {
      report_progress_(fmt::format("{} recruits, such as {}", recruits.size(),
                                   describe_role(recruits.front().role)));
    } else if (can_avoid_full_log_nodes(context_)) {
      CIRRUS_PROBE("another node replaces a recruit that waits for disk space");
      registry.record_fault(full_node->node.id);
      co_return make_error(ErrorCode::disk_full, "waiting for {}", describe_space_wait(*full_node));
    } else {
      report_progress_(describe_space_wait(*full_node));
    }
    co_await context_.nodes_changed.wait();
  }
  CIRRUS_PROBE("a recruit does not answer before recruit_timeout");
  ++timeout_count_;
  for (const Recruit& recruit : recruits) registry.record_fault(recruit.role.instance.node.id);
  if (const NodeReport* full_node = find_full_log_node(registry, layout.generation.log_groups)) {
    co_return make_error(ErrorCode::timed_out, "waiting for {}", describe_space_wait(*full_node));
  }
  co_return make_error(ErrorCode::timed_out, "{} recruits do not answer, such as {}",
                       recruits.size(), describe_role(recruits.front().role));
}

std::vector<Recruiter::Recruit> Recruiter::send_requests(
    const GenerationLayout& layout, const std::vector<TailSource>& tail_sources) {
  std::vector<Recruit> recruits;
  const auto send_request = [&](const PlacedRole& role, const auto& request) {
    recruits.push_back(
        {role, context_.transport.call({role.instance.node.address, kNodeService}, request)});
    recruits.back().call.set_listener(context_.nodes_changed);
  };
  for (const PlacedRole& role : list_roles({}, layout.roles)) {
    send_request(role, RecruitRoleRequest{role.kind, role.instance, layout});
  }
  ClusterState state = context_.store.get_state();
  update_addresses(state, context_.registry);
  for (uint32_t index = 0; index < layout.generation.log_groups.size(); ++index) {
    for (const RoleInstance& log : layout.generation.log_groups[index].replicas) {
      const bool is_drained = state.configuration.is_drained(log.node.id);
      send_request({RoleKind::log, log},
                   RecruitLogRequest{.instance = log,
                                     .generation = layout.generation,
                                     .group_index = index,
                                     .sequencer = layout.roles.sequencer.get_endpoint(),
                                     .tail_sources = tail_sources,
                                     .abandoned_generations = abandoned_generations_,
                                     .is_node_undrained = !is_drained,
                                     .recovery = RecoveryOrigin{context_.node.address, state}});
    }
  }
  return recruits;
}

Status Recruiter::remove_finished_recruits(std::vector<Recruit>& recruits) {
  for (auto recruit = recruits.begin(); recruit != recruits.end();) {
    const NodeId node = recruit->role.instance.node.id;
    if (!recruit->call.is_ready() && context_.registry.is_alive(node)) {
      ++recruit;
      continue;
    }
    const Status status = recruit->call.is_ready()
                              ? recruit->call.take_result().to_status()
                              : make_error(ErrorCode::unavailable, "the node is not alive");
    if (!status.is_ok()) {
      CIRRUS_PROBE("a recruit fails");
      context_.registry.record_fault(node);
      return make_error(status.get_error().code, "cannot recruit {}: {}",
                        describe_role(recruit->role), status.get_error().message);
    }
    if (recruit->role.kind == RoleKind::log) context_.registry.record_recruited_log(node);
    recruit = recruits.erase(recruit);
  }
  return {};
}

}  // namespace cirrus::controller
