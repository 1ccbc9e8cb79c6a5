#include "roles/controller/recovery/team_wait.h"

#include <algorithm>

#include "cluster/storage_opening.h"
#include "roles/controller/state_changes.h"

namespace cirrus::controller {
namespace {

// Omits the members that are still copying.
std::vector<const NodeReport*> list_running_members(const Team& team,
                                                    const NodeRegistry& registry) {
  std::vector<const NodeReport*> reports;
  for (const TeamMember& member : team.members) {
    const NodeRecord* record = registry.find_node(member.node.id);
    if (!member.is_ready || record == nullptr) continue;
    if (registry.is_alive(*record) || registry.is_relayed(*record))
      reports.push_back(&record->report);
  }
  return reports;
}

}  // namespace

TeamWait::TeamWait(const ControllerContext& context, Version recovery_version)
    : context_(context),
      recovery_version_(recovery_version),
      deadline_(context.registry.get_clock() + context.options.absent_team_wait),
      follower_(context.transport, views_) {
  ClusterView view{.state = context.store.get_state()};
  update_addresses(view.state, context.registry);
  // Only a successor makes the logs serve the versions that they do not know to be committed.
  Generation successor = view.get_generation();
  successor.begin_version = recovery_version;
  view.state.generations.push_back(std::move(successor));
  views_.update(std::move(view));
}

Status TeamWait::check_registrations() const {
  const NodeRegistry& registry = context_.registry;
  const auto wait_until_deadline = [&](std::string_view subject) -> Status {
    if (registry.get_clock() >= deadline_) return {};
    return make_error(ErrorCode::unavailable,
                      "{}, for at most {:.0f} s, because all logs of a group have restarted",
                      subject, to_seconds(context_.options.absent_team_wait));
  };
  if (follower_.get_position() < recovery_version_) return wait_until_deadline("the list of teams");
  for (const auto& [id, team] : follower_.get_metadata().get_teams()) {
    const std::vector<const NodeReport*> reports = list_running_members(team, registry);
    if (reports.empty()) {
      CIRRUS_RETURN_IF_ERROR(wait_until_deadline(fmt::format("a member of team {}", id)));
    } else if (std::ranges::all_of(reports,
                                   [](auto report) { return is_opening_storage(*report); })) {
      return make_error(ErrorCode::unavailable,
                        "a member of team {}, because all logs of a group have restarted: {}", id,
                        describe_opening_wait(reports.front()->node.address));
    }
  }
  return {};
}

}  // namespace cirrus::controller
