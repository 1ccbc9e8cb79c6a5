#include "roles/controller/recovery/recovery_version.h"

#include <algorithm>
#include <limits>

#include "cluster/disaster_recovery/log_verification.h"
#include "protocol/zone_label.h"

namespace cirrus::controller {
namespace {

constexpr Version kMaxVersion = std::numeric_limits<Version>::max();

bool has_answered(const FencedReplica& replica) { return replica.reply.has_value(); }

bool is_intact(const FencedReplica& replica) { return replica.reply && !replica.reply->is_damaged; }

bool is_continuous(const FencedReplica& replica) {
  return is_intact(replica) && !replica.reply->has_restarted && !replica.may_have_resumed;
}

bool has_enough_replies(const FencedGroup& group, const RecoveryConditions& conditions) {
  if (std::ranges::any_of(group, is_continuous)) return true;
  const size_t intact_count = std::ranges::count_if(group, is_intact);
  const size_t required_count = conditions.may_use_minority ? 1 : group.size() / 2 + 1;
  const bool may_omit_replicas = conditions.may_use_minority && conditions.has_restart_wait_ended;
  return intact_count >= required_count &&
         (may_omit_replicas || std::ranges::all_of(group, has_answered));
}

// Any replica may lack the last commit, so the group ends at its maximum. Beside a continuous
// replica, one that cannot supply its tail counts as absent.
Version get_group_version(const FencedGroup& group) {
  Version maximum = 0;
  Version working_maximum = 0;
  Version continuous_minimum = kMaxVersion;
  for (const FencedReplica& replica : group) {
    if (!is_intact(replica)) continue;
    const Version durable_version = replica.reply->durable_version;
    maximum = std::max(maximum, durable_version);
    if (!replica.has_hung_disk && !replica.has_failed_as_source) {
      working_maximum = std::max(working_maximum, replica.reply->durable_version);
    }
    if (is_continuous(replica)) continuous_minimum = std::min(continuous_minimum, durable_version);
  }
  return std::clamp(continuous_minimum, working_maximum, maximum);
}

// The last version that a replica may hold and that the group may have acknowledged. Restarted
// replicas that end before it prove nothing: their disks may be old, or their last frames damaged.
Version get_last_possible_commit(const FencedGroup& group) {
  Version version = get_group_version(group);
  if (std::ranges::any_of(group, is_continuous)) return version;
  for (const FencedReplica& replica : group) {
    if (!replica.reply || !replica.reply->is_damaged) continue;
    version = std::max(version, replica.reply->last_seen_version);
  }
  return version;
}

bool lacks_log(const FencedReplica& replica) {
  return replica.error && replica.error->code == ErrorCode::unknown_service;
}

std::string describe_replica(const FencedReplica& replica) {
  if (is_intact(replica)) {
    const Version version = replica.reply->durable_version;
    if (replica.reply->has_restarted) return fmt::format("restarted with version {}", version);
    return fmt::format("has version {}{}", version,
                       replica.may_have_resumed ? " but may have resumed from a snapshot" : "");
  }
  if (replica.reply && replica.reply->last_seen_version == kMaxVersion) return "is unreadable";
  if (replica.reply) {
    return fmt::format("is damaged and has seen version {}", replica.reply->last_seen_version);
  }
  if (replica.error && replica.error->code == ErrorCode::data_corrupt) return "is damaged";
  return lacks_log(replica) ? "does not have the log" : "does not answer";
}

// `missing_logs` completes the phrase "waiting for". `has_any_log` says whether a log of any group
// has answered, which makes a restore less likely.
Error make_wait_error(std::string_view missing_logs, const FencedGroup& group,
                      bool has_any_log = true) {
  std::string text;
  for (const FencedReplica& replica : group) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ",
                        replica.instance.node.address.to_string(), describe_replica(replica));
  }
  const std::string_view restore_advice =
      !has_any_log && std::ranges::all_of(group, lacks_log)
          ? "if only these nodes were restored from snapshots, stop every node, restore them all "
            "and run `cirruskv mark-restored`; if some marked snapshots are later than these, stop "
            "their nodes and run `cirruskv force-coordinators`; otherwise "
          : "";
  return make_error(ErrorCode::unavailable,
                    "{} ({}); {}start the nodes with their current disks, or if those are lost for "
                    "good, run `cirruskv recover --accept-data-loss{}`",
                    missing_logs, text, restore_advice,
                    std::ranges::any_of(group, is_intact) ? "" : " --without-logs");
}

// A forced recovery ends where the intact frames end.
Version get_known_committed_version(const std::vector<FencedGroup>& groups,
                                    const RecoveryConditions& conditions) {
  Version version = conditions.known_committed_version;
  for (const FencedGroup& group : groups) {
    for (const FencedReplica& replica : group) {
      if (is_intact(replica)) version = std::max(version, replica.reply->known_committed_version);
      if (!replica.reply || conditions.may_use_minority) continue;
      version = std::max(version, replica.reply->seen_committed_version);
    }
  }
  return version;
}

// A log that lacks a committed version is old, even if its machine has resumed with its memory.
void mark_resumed_replicas(std::vector<FencedGroup>& groups, Version committed_version) {
  for (FencedGroup& group : groups) {
    for (FencedReplica& replica : group) {
      if (!replica.reply) continue;
      replica.may_have_resumed |= replica.reply->durable_version < committed_version;
    }
  }
}

// A replica whose prefix is used counts as intact afterwards, so this records the group's damage.
void use_readable_prefixes(FencedGroup& group, size_t index, const RecoveryConditions& conditions,
                           RecoveryPoint& point) {
  const size_t intact_count = std::ranges::count_if(group, is_intact);
  point.has_intact_replicas &= intact_count > 0;
  point.has_intact_majorities &= 2 * intact_count > group.size();
  if (intact_count == group.size()) point.complete_groups.push_back(index);
  const bool is_allowed = conditions.may_use_minority && conditions.has_restart_wait_ended &&
                          (intact_count > 0 || conditions.may_omit_groups ||
                           conditions.forced_versions.contains(index));
  if (!is_allowed || std::ranges::any_of(group, is_continuous)) return;
  const Version min_version =
      std::max(get_group_version(group) + 1, conditions.known_committed_version);
  for (FencedReplica& replica : group) {
    if (!replica.reply || !replica.reply->is_prefix_readable ||
        replica.reply->durable_version < min_version)
      continue;
    replica.reply->is_damaged = false;
    replica.reply->has_restarted = true;
    point.may_lack_commits = true;
  }
}

bool is_omitted(const FencedGroup& group, size_t index, const RecoveryConditions& conditions) {
  const auto forced = conditions.forced_versions.find(index);
  const bool is_allowed = conditions.may_omit_groups ||
                          (forced != conditions.forced_versions.end() && forced->second == 0);
  return is_allowed && conditions.has_restart_wait_ended && std::ranges::none_of(group, is_intact);
}

// Not even an operator may pass over such a log, because it is about to answer.
// An ordinary recovery needs only the tail, but a forced one must know all readable versions.
Status check_opening_replicas(const FencedGroup& group, const RecoveryConditions& conditions) {
  const auto replica = std::ranges::find_if(group, [&](const FencedReplica& log) {
    return log.is_opening ||
           (conditions.may_use_minority && log.reply && log.reply->is_verification_pending);
  });
  if (replica == group.end() || std::ranges::any_of(group, is_continuous)) return {};
  if (!replica->is_opening) return make_log_verification_wait(replica->instance.node.address);
  return make_error(ErrorCode::unavailable,
                    "node {} to open its logs; stop it only if its disk hangs",
                    replica->instance.node.address.to_string());
}

Status check_replies(const std::vector<FencedGroup>& groups, size_t index,
                     const RecoveryConditions& conditions) {
  const FencedGroup& group = groups[index];
  if (!has_enough_replies(group, conditions)) {
    const bool has_any_log = std::ranges::any_of(
        groups, [](const FencedGroup& other) { return std::ranges::any_of(other, has_answered); });
    return make_wait_error(
        fmt::format("one log of group {} that has not restarted, or else all of them with an "
                    "undamaged majority",
                    index),
        group, has_any_log);
  }
  const auto forced = conditions.forced_versions.find(index);
  if (forced == conditions.forced_versions.end() || std::ranges::any_of(group, is_continuous) ||
      get_group_version(group) >= forced->second) {
    return {};
  }
  return make_wait_error(
      fmt::format("a log of group {} that had version {} when the recovery was forced", index,
                  forced->second),
      group);
}

// Reports first the groups that decide the remedy: those that only need time, and then those that
// need `--without-logs`.
Status check_unreadable_groups(const std::vector<FencedGroup>& groups,
                               const RecoveryConditions& conditions) {
  for (const FencedGroup& group : groups)
    CIRRUS_RETURN_IF_ERROR(check_opening_replicas(group, conditions));
  for (size_t index = 0; index < groups.size(); ++index) {
    const FencedGroup& group = groups[index];
    if (std::ranges::any_of(group, is_intact) || is_omitted(group, index, conditions)) continue;
    CIRRUS_RETURN_IF_ERROR(check_replies(groups, index, conditions));
  }
  return {};
}

// A version that any group cannot have acknowledged was not committed.
Status check_damaged_replicas(const std::vector<FencedGroup>& groups, Version recovery_version) {
  const auto may_have_later_commit = [&](const FencedGroup& group) {
    return get_last_possible_commit(group) > recovery_version;
  };
  if (!std::ranges::all_of(groups, may_have_later_commit)) return {};
  const auto group = std::ranges::min_element(groups, {}, get_group_version);
  return make_wait_error(
      fmt::format("an undamaged log of group {} that has all versions of the damaged one",
                  group - groups.begin()),
      *group);
}

// A replica with a hung disk is the last resort.
TailSource select_tail_source(const FencedGroup& group, Version recovery_version,
                              bool may_use_hung_disk) {
  TailSource source;
  TailSource hung_source;
  for (const FencedReplica& replica : group) {
    if (!is_intact(replica) || replica.reply->durable_version < recovery_version) continue;
    (replica.has_hung_disk ? hung_source : source)
        .replicas.push_back(replica.instance.get_endpoint());
  }
  return source.replicas.empty() && may_use_hung_disk ? hung_source : source;
}

// One continuous replica of any group proves that no version after its own was acknowledged.
std::vector<rpc::ServiceId> list_unproven_logs(const std::vector<FencedGroup>& groups,
                                               Version recovery_version) {
  std::vector<rpc::ServiceId> logs;
  for (const FencedGroup& group : groups) {
    if (std::ranges::any_of(group, is_continuous)) {
      if (get_group_version(group) <= recovery_version) return {};
      continue;
    }
    for (const FencedReplica& replica : group) {
      const FenceReply reply = replica.reply.value_or(FenceReply());
      if (std::max(reply.durable_version, reply.last_seen_version) <= recovery_version) {
        logs.push_back(replica.instance.service);
      }
    }
  }
  return logs;
}

bool has_missing_replica_delivered_more(const FencedGroup& group, size_t index,
                                        const RecoveryConditions& conditions) {
  const auto applied = conditions.applied_versions.find(index);
  return applied != conditions.applied_versions.end() &&
         applied->second > get_group_version(group) && !std::ranges::all_of(group, is_intact);
}

// Returns the last version that may have been acknowledged although some groups are lost or old.
// If all are, no log bounds that version, and the salvage takes it from the storage copies.
Version find_last_common_version(const RecoveryPoint& point, const RecoveryConditions& conditions) {
  if (std::ranges::max(point.group_versions) < point.begin_version) return point.begin_version;
  Version common_version = kMaxVersion;
  for (size_t index = 0; index < point.group_versions.size(); ++index) {
    Version version = point.group_versions[index];
    if (version < point.begin_version && conditions.applied_versions.contains(index)) {
      version = conditions.applied_versions.at(index);
    }
    if (version >= point.begin_version) common_version = std::min(common_version, version);
  }
  return common_version;
}

}  // namespace

const FencedReplica* find_sole_continuous_replica(const FencedGroup& group) {
  if (group.size() == 1 || std::ranges::count_if(group, is_continuous) != 1) return nullptr;
  return &*std::ranges::find_if(group, is_continuous);
}

bool lacks_witness(const FencedGroup& group, const ZoneEvidence& evidence) {
  const FencedReplica* replica = find_sole_continuous_replica(group);
  return replica != nullptr &&
         evidence.witness_zones.size() == evidence.witness_zones.count(replica->instance.node.zone);
}

void mark_unconfirmed_replica(FencedGroup& group, const ZoneEvidence& evidence) {
  if (!lacks_witness(group, evidence)) return;
  const auto is_peer_zone = [&](const std::string& zone) {
    return std::ranges::any_of(group, [&](const FencedReplica& peer) {
      return !is_continuous(peer) && is_same_zone_label(peer.instance.node.zone, zone);
    });
  };
  const bool are_peers_abandoned = std::ranges::all_of(
      group, [](const FencedReplica& peer) { return is_continuous(peer) || peer.is_abandoned; });
  const bool is_confirmed = (are_peers_abandoned || std::ranges::count_if(group, is_intact) > 1) &&
                            std::ranges::all_of(evidence.restarted_zones, is_peer_zone);
  std::ranges::find_if(group, is_continuous)->may_have_resumed = !is_confirmed;
}

Result<RecoveryPoint> choose_recovery_point(std::vector<FencedGroup> groups,
                                            const RecoveryConditions& conditions) {
  RecoveryPoint point{.recovery_version = kMaxVersion};
  for (size_t index = 0; index < groups.size(); ++index)
    use_readable_prefixes(groups[index], index, conditions, point);
  point.begin_version = get_known_committed_version(groups, conditions);
  mark_resumed_replicas(groups, point.begin_version);
  CIRRUS_RETURN_IF_ERROR(check_unreadable_groups(groups, conditions));
  for (size_t index = 0; index < groups.size(); ++index) {
    const FencedGroup& group = groups[index];
    if (is_omitted(group, index, conditions)) {
      point.omitted_groups.push_back(index);
      point.group_versions.push_back(0);
      point.recovery_version = point.begin_version;
      point.is_continuous = false;
      point.may_lack_commits = true;
      continue;
    }
    CIRRUS_RETURN_IF_ERROR(check_replies(groups, index, conditions));
    point.is_continuous &= std::ranges::any_of(group, is_continuous);
    const Version group_version = get_group_version(group);
    point.group_versions.push_back(group_version);
    if (std::ranges::any_of(group, is_continuous)) {
      point.max_acknowledged_version = std::min(point.max_acknowledged_version, group_version);
    } else if (group_version < point.begin_version ||
               has_missing_replica_delivered_more(group, index, conditions)) {
      point.may_lack_commits = true;
    }
    if (group_version < point.begin_version) {
      if (!conditions.may_use_minority || !conditions.has_restart_wait_ended) {
        return make_wait_error(fmt::format("a log of group {} that has the committed version {}",
                                           index, point.begin_version),
                               group);
      }
      point.last_surviving_versions[index] = group_version;
    }
    point.recovery_version = std::clamp(group_version, point.begin_version, point.recovery_version);
  }
  if (!point.last_surviving_versions.empty() || !point.omitted_groups.empty()) {
    point.begin_version = point.recovery_version = find_last_common_version(point, conditions);
    return point;
  }
  point.unproven_logs = list_unproven_logs(groups, point.recovery_version);
  if (!conditions.may_use_minority) {
    CIRRUS_RETURN_IF_ERROR(check_damaged_replicas(groups, point.recovery_version));
  }
  for (size_t index = 0; index < groups.size(); ++index) {
    point.tail_sources.push_back(select_tail_source(groups[index], point.recovery_version,
                                                    conditions.has_restart_wait_ended));
    if (!point.tail_sources.back().replicas.empty()) continue;
    return make_error(ErrorCode::unavailable, "a log of group {} whose disk does not hang", index);
  }
  return point;
}

}  // namespace cirrus::controller
