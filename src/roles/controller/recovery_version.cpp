#include "roles/controller/recovery_version.h"

#include <algorithm>
#include <limits>

namespace cirrus::controller {
namespace {

constexpr Version kMaxVersion = std::numeric_limits<Version>::max();

bool is_continuous(const FencedReplica& replica) {
  return replica.reply && !replica.reply->has_restarted;
}

bool has_enough_replies(const FencedGroup& group, const RecoveryConditions& conditions) {
  if (std::ranges::any_of(group, is_continuous)) return true;
  const size_t reply_count =
      std::ranges::count_if(group, [](const FencedReplica& replica) { return !!replica.reply; });
  const size_t damaged_count = std::ranges::count_if(group, &FencedReplica::is_damaged);
  const size_t required_count = conditions.may_use_minority ? 1 : group.size() / 2 + 1;
  const bool is_complete = reply_count + damaged_count == group.size();
  const bool may_return = std::ranges::any_of(group, [](const FencedReplica& replica) {
    return !replica.reply && !replica.is_damaged() && !replica.is_gone;
  });
  const bool has_wait_ended = may_return && !conditions.may_use_minority
                                  ? conditions.has_absence_wait_ended
                                  : conditions.has_restart_wait_ended;
  return reply_count >= required_count && (is_complete || has_wait_ended);
}

// Each continuous replica has every committed version, and at their minimum each can supply the
// tail.
Version get_group_version(const FencedGroup& group) {
  Version maximum = 0;
  Version continuous_minimum = kMaxVersion;
  for (const FencedReplica& replica : group) {
    if (!replica.reply) continue;
    const Version durable_version = replica.reply->durable_version;
    maximum = std::max(maximum, durable_version);
    if (is_continuous(replica)) continuous_minimum = std::min(continuous_minimum, durable_version);
  }
  return std::min(maximum, continuous_minimum);
}

std::string describe_group(const FencedGroup& group) {
  std::string text;
  for (const FencedReplica& replica : group) {
    text +=
        fmt::format("{}{} ", text.empty() ? "" : ", ", replica.instance.node.address.to_string());
    if (replica.reply) {
      text += fmt::format("{} version {}", is_continuous(replica) ? "has" : "restarted with",
                          replica.reply->durable_version);
    } else if (replica.is_damaged()) {
      text += "is damaged";
    } else if (replica.error && replica.error->code == ErrorCode::unknown_service) {
      text += "does not have the log";
    } else {
      text += "does not answer";
    }
  }
  return text;
}

Version get_known_committed_version(const std::vector<FencedGroup>& groups) {
  Version version = 0;
  for (const FencedGroup& group : groups) {
    for (const FencedReplica& replica : group) {
      if (replica.reply) version = std::max(version, replica.reply->known_committed_version);
    }
  }
  return version;
}

TailSource select_tail_source(const FencedGroup& group, Version recovery_version) {
  TailSource source;
  for (const FencedReplica& replica : group) {
    if (replica.reply && replica.reply->durable_version >= recovery_version) {
      source.replicas.push_back(replica.instance.get_endpoint());
    }
  }
  return source;
}

}  // namespace

Result<RecoveryPoint> choose_recovery_point(const std::vector<FencedGroup>& groups,
                                            const RecoveryConditions& conditions) {
  RecoveryPoint point{.begin_version = std::max(conditions.known_committed_version,
                                                get_known_committed_version(groups)),
                      .recovery_version = kMaxVersion};
  for (size_t index = 0; index < groups.size(); ++index) {
    const FencedGroup& group = groups[index];
    if (!has_enough_replies(group, conditions)) {
      return make_error(ErrorCode::unavailable,
                        "one log of group {} that has not restarted, or else a majority ({})",
                        index, describe_group(group));
    }
    point.is_continuous &= std::ranges::any_of(group, is_continuous);
    const Version group_version = get_group_version(group);
    if (group_version < point.begin_version) {
      if (!conditions.may_use_minority || !conditions.has_restart_wait_ended) {
        return make_error(ErrorCode::unavailable,
                          "a log of group {} that has the committed version {} ({})", index,
                          point.begin_version, describe_group(group));
      }
      point.last_surviving_versions[index] = group_version;
    }
    point.recovery_version = std::clamp(group_version, point.begin_version, point.recovery_version);
  }
  if (!point.last_surviving_versions.empty()) return point;
  for (const FencedGroup& group : groups) {
    point.tail_sources.push_back(select_tail_source(group, point.recovery_version));
  }
  return point;
}

}  // namespace cirrus::controller
