#include "roles/controller/recovery/team_wait.h"

#include <algorithm>

#include "roles/controller/state_changes.h"

namespace cirrus::controller {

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
  if (registry.get_clock() >= deadline_) return {};
  const auto make_wait_error = [this](std::string_view subject) {
    return make_error(ErrorCode::unavailable,
                      "{}, for at most {:.0f} s, because all logs of a group have restarted",
                      subject, to_seconds(context_.options.absent_team_wait));
  };
  if (follower_.get_position() < recovery_version_) return make_wait_error("the list of teams");
  // A node registers only after it has opened its copy.
  const auto has_registered = [&](const TeamMember& member) {
    const NodeRecord* record = registry.find_node(member.node.id);
    return member.is_ready && record != nullptr &&
           (registry.is_alive(*record) || registry.is_relayed(*record));
  };
  for (const auto& [id, team] : follower_.get_metadata().get_teams()) {
    if (std::ranges::any_of(team.members, has_registered)) continue;
    return make_wait_error(fmt::format("a member of team {}", id));
  }
  return {};
}

}  // namespace cirrus::controller
