#include "cluster/status/cluster_health.h"

#include <algorithm>
#include <set>

#include "cluster/status/clock_comparison.h"
#include "cluster/status/spread_assessment.h"
#include "cluster/storage_opening.h"

namespace cirrus {
namespace {

// A member that trails the committed version by more than this does not count as a replica. The
// logs may stop retaining its stream, and it could then never catch up without a teammate.
constexpr Version kMaxReplicaLag = 4 * kVersionsPerSecond;
// No load explains such a long write of the register.
constexpr Duration kMaxCoordinatorDiskStall = 5s;
// No recovery that needs such a disk ends in time.
constexpr Duration kMaxUsableDiskStall = 2s;

using RequirementKind = ServiceRequirement::Kind;

void append_address(std::string& list, const NodeInfo& node, std::string_view state) {
  list += fmt::format("{}{} {}", list.empty() ? "" : ", ", node.address.to_string(), state);
}

std::string_view describe_suspicion(StorageStall stall) {
  switch (stall) {
    case StorageStall::restart_loop:
      return "restarts repeatedly without catching up; its log output has the cause";
    case StorageStall::flush:
      return "flushes nothing or falls behind its team; check its disk and its free space";
    case StorageStall::rebuild:
      return "fails to copy a teammate; check its free space and its connections to its team";
    case StorageStall::fetch:
      return "fails to fetch shards; check its free space and its connections to storage nodes";
    case StorageStall::none:
      break;
  }
  return "has a slow disk or cannot follow the logs";
}

class HealthAssessment {
 public:
  explicit HealthAssessment(ClusterStatus& status) : status_(status) {
    for (const ObservedNode& node : status.nodes) {
      if (node.is_alive) live_nodes_[node.report.node.id] = &node;
    }
  }

  void assess_cluster(const Status& probe_status) {
    status_.is_available = probe_status.is_ok();
    // Only a read version shows that the view is not that of a deposed controller.
    status_.is_fully_replicated = status_.controller && status_.view && probe_status.is_ok();
    if (status_.is_recovering()) {
      report_recovery(status_.controller->recovery);
    } else if (!probe_status.is_ok()) {
      add_problem("No read version can be obtained: {}", probe_status.get_error().to_string());
    }
    if (!status_.view) return;
    check_coordinators();
    if (status_.controller) check_coordinator_count(status_.controller->planned_coordinator_count);
    for (const Generation& generation : status_.view->state.generations) check_logs(generation);
    if (status_.controller) check_teams(status_.controller->teams);
    if (status_.controller) check_repair_wait(status_.controller->teams);
    if (status_.controller) check_held_moves(status_.controller->teams);
    if (status_.controller) check_metadata_position(status_.controller->metadata_position);
    // The controller of a forked history lists no node, although the other history serves.
    if (probe_status.is_ok() && !status_.is_available && !status_.is_recovering())
      check_earlier_logs();
    if (status_.controller) assess_spread(status_);
    check_disks();
    check_clocks();
    if (status_.controller) check_expiry(*status_.controller);
    check_maintenance();
    check_orphaned_data();
    require_recruits();
    if (!status_.controller || !status_.is_available) return;
    for (const ServiceRequirement& requirement : status_.requirements) {
      limit_tolerance(requirement.usable_nodes, requirement.required_zone_count,
                      status_.fault_tolerance);
    }
  }

 private:
  static constexpr std::string_view kRestartedLogDefect = "has restarted";

  template <typename... Arguments>
  void add_problem(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    status_.problems.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const NodeReport* find_live_report(NodeId node) const {
    const auto entry = live_nodes_.find(node);
    return entry == live_nodes_.end() ? nullptr : &entry->second->report;
  }

  // `sound_members` are those of `members` without a defect.
  void require_members(ServiceRequirement requirement, NodeSpan members, NodeSpan sound_members) {
    for (const NodeInfo& member : members) {
      const NodeReport* report = find_live_report(member.id);
      const bool is_usable = std::ranges::count(sound_members, member.id, &NodeInfo::id) > 0 &&
                             report->disk_stall < kMaxUsableDiskStall &&
                             (requirement.kind != RequirementKind::team ||
                              report->engine_call_stall < kMaxUsableDiskStall);
      (is_usable ? requirement.usable_nodes : requirement.unusable_members)
          .push_back(report == nullptr ? member : report->node);
    }
    status_.requirements.push_back(std::move(requirement));
  }

  // A read version shows only that the sequencer and one log group run.
  bool are_transaction_roles_running() const {
    const auto is_running = [this](const RoleInstance& instance) {
      const NodeReport* report = find_live_report(instance.node.id);
      return report != nullptr && std::ranges::any_of(report->roles, [&](const RoleHealth& role) {
               return role.service == instance.service && !role.failure && !role.has_restarted;
             });
    };
    const TransactionRoles& roles = status_.view->transaction_roles;
    return std::ranges::all_of(roles.commit_proxies, is_running) &&
           std::ranges::all_of(roles.resolvers, is_running) &&
           std::ranges::all_of(status_.view->get_generation().log_groups,
                               [&](const LogGroup& group) {
                                 return std::ranges::all_of(group.replicas, is_running);
                               });
  }

  // The generation commits until the recovery has claimed the register and fences the logs.
  void report_recovery(const RecoveryStatus& recovery) {
    status_.is_available &=
        recovery.phase == RecoveryPhase::claim && status_.view && are_transaction_roles_running();
    status_.is_fully_replicated = false;
    add_problem("Recovering for {:.1f} s because {}. Phase {} of attempt {} is waiting for {}",
                to_seconds(recovery.duration), recovery.reason, get_phase_name(recovery.phase),
                recovery.attempt_count, recovery.waiting_for);
    if (!recovery.last_error.empty())
      add_problem("The last attempt failed: {}", recovery.last_error);
  }

  // This and the other find_*_defect() functions return an empty string for a sound replica.
  std::string_view find_node_defect(NodeId node) const {
    const NodeReport* report = find_live_report(node);
    if (report == nullptr) return "is down";
    return report->is_stopping ? "is stopping" : "";
  }

  std::string_view find_coordinator_defect(const NodeInfo& coordinator) const {
    const NodeId node = coordinator.id;
    if (const std::string_view defect = find_node_defect(node); !defect.empty()) return defect;
    if (find_live_report(node)->node.address != coordinator.address) return "has moved";
    if (find_live_report(node)->disk_stall >= kMaxCoordinatorDiskStall) return "has a hung disk";
    const bool is_current = find_live_report(node)->register_stamp >= status_.view->register_stamp;
    return is_current ? "" : "has not stored the current cluster state";
  }

  void check_coordinators() {
    const bool must_survive_zone_loss = status_.view->state.configuration.replica_count > 1;
    std::vector<NodeInfo> voters;
    std::string missing;
    for (const NodeInfo& node : status_.view->state.coordinators) {
      std::string defect(find_coordinator_defect(node));
      if (defect.empty() && must_survive_zone_loss) defect = claim_zone(node.id, voters);
      if (!defect.empty()) append_address(missing, node, defect);
    }
    const size_t count = status_.view->state.coordinators.size();
    require_members({RequirementKind::votes, "a coordinator's vote", count / 2 + 1, count},
                    status_.view->state.coordinators, voters);
    if (missing.empty()) return;
    status_.is_fully_replicated = false;
    add_problem("Of {} coordinators, {}", count, missing);
    // A claim proves that a majority votes, and the view may predate a forced change.
    const RecoveryPhase phase =
        status_.controller ? status_.controller->recovery.phase : RecoveryPhase::claim;
    if (phase != RecoveryPhase::claim && phase != RecoveryPhase::complete) return;
    check_coordinator_majority(status_.view->state.coordinators);
  }

  // The generation may still commit, so that no recovery reports this wait.
  void check_coordinator_majority(const std::vector<NodeInfo>& coordinators) {
    size_t live_count = 0;
    size_t voter_count = 0;
    for (const NodeInfo& node : coordinators) {
      const NodeReport* report = find_live_report(node.id);
      if (report == nullptr || report->node.address != node.address) continue;
      ++live_count;
      if (report->register_stamp != WriteStamp{}) ++voter_count;
    }
    if (2 * live_count <= coordinators.size()) {
      return add_problem(
          "Only {} of {} coordinators run at their addresses, and a recovery needs a majority; "
          "start the others there, or if they are lost for good or have moved, run `cirruskv "
          "force-coordinators`",
          live_count, coordinators.size());
    }
    const bool is_waiting = voter_count < live_count && live_count < coordinators.size();
    if (!is_waiting || 2 * voter_count > coordinators.size()) return;
    add_problem(
        "The restarted coordinators cannot vote without those that are down; start them with their "
        "disks, or if those are lost for good, run `cirruskv recover --accept-data-loss`, or "
        "choose the new coordinators with `cirruskv force-coordinators`");
  }

  void check_coordinator_count(uint32_t planned_count) {
    const size_t count = status_.view->state.coordinators.size();
    if (count >= planned_count) return;
    status_.is_fully_replicated = false;
    add_problem("The number of coordinators is being raised from {} to {}", count, planned_count);
  }

  // Adds the live `node` to `members`, or describes the defect if its current zone is taken.
  std::string claim_zone(NodeId node, std::vector<NodeInfo>& members) const {
    const NodeInfo& info = find_live_report(node)->node;
    if (is_zone_used(members, info)) return fmt::format("shares zone {}", escape_bytes(info.zone));
    members.push_back(info);
    return {};
  }

  // The recovery from a failure needs nodes for the next generation.
  void require_recruits() {
    const ClusterConfiguration& configuration = status_.view->state.configuration;
    ServiceRequirement logs{.subject = "a node that can take a log",
                            .required_zone_count = configuration.replica_count,
                            .full_zone_count = configuration.replica_count};
    ServiceRequirement stateless_roles{.subject = "a node that can take stateless roles"};
    for (const ObservedNode& node : status_.nodes) {
      const NodeReport& report = node.report;
      if (!node.is_alive || node.is_cut_off || report.is_stopping ||
          report.disk_stall >= kMaxUsableDiskStall || configuration.is_retired(report.node.id)) {
        continue;
      }
      if (report.capabilities.log && !node.is_suspect && !node.lacks_log_space)
        logs.usable_nodes.push_back(report.node);
      if (report.capabilities.stateless) stateless_roles.usable_nodes.push_back(report.node);
    }
    status_.requirements.push_back(std::move(logs));
    status_.requirements.push_back(std::move(stateless_roles));
  }

  std::string_view find_log_defect(const RoleInstance& log) const {
    if (const std::string_view defect = find_node_defect(log.node.id); !defect.empty())
      return defect;
    const NodeReport* report = find_live_report(log.node.id);
    const auto role = std::ranges::find(report->roles, log.service, &RoleHealth::service);
    if (role == report->roles.end()) return "does not report the log";
    if (role->failure && role->failure->code == ErrorCode::data_corrupt) return "is damaged";
    return role->has_restarted ? kRestartedLogDefect : "";
  }

  void check_logs(const Generation& generation) {
    std::string missing;
    for (const LogGroup& group : generation.log_groups) {
      std::vector<NodeInfo> replicas;
      for (const RoleInstance& log : group.replicas) {
        std::string defect(find_log_defect(log));
        if (defect.empty()) defect = claim_zone(log.node.id, replicas);
        if (!defect.empty()) append_address(missing, log.node, defect);
      }
      require_members(
          {RequirementKind::log_group, fmt::format("a log of generation {}", generation.id), 1,
           group.replicas.size()},
          list_nodes(group.replicas), replicas);
    }
    if (missing.empty()) return;
    status_.is_fully_replicated = false;
    add_problem("The logs of generation {} are still needed and under-replicated: {}",
                generation.id, missing);
  }

  // A team that is unavailable may be waiting for these logs, although no recovery does.
  void check_earlier_logs() {
    const auto is_readable = [this](const RoleInstance& log) {
      const std::string_view defect = find_log_defect(log);
      return defect.empty() || defect == kRestartedLogDefect;
    };
    const auto has_readable_log = [&](const LogGroup& group) {
      return std::ranges::any_of(group.replicas, is_readable);
    };
    for (const Generation& generation : status_.view->state.generations) {
      if (generation.id == status_.view->get_generation().id ||
          std::ranges::all_of(generation.log_groups, has_readable_log))
        continue;
      add_problem(
          "Storage copies may be waiting for a log group of generation {}, which has no readable "
          "log; start its nodes, or if their disks are lost for good, run `cirruskv recover "
          "--accept-data-loss --without-logs`",
          generation.id);
    }
  }

  void check_teams(const std::vector<TeamStatus>& teams) {
    if (std::ranges::none_of(teams, [](const TeamStatus& team) { return team.shard_count > 0; })) {
      status_.is_available = false;
      status_.is_fully_replicated = false;
      add_problem("No storage team is known; a team needs storage nodes in {} zones",
                  status_.view->state.configuration.replica_count);
    }
    for (const TeamStatus& team : teams) {
      if (team.shard_count > 0) check_team(team);
      const TeamSuspension* suspension = status_.view->state.find_team_suspension();
      if (team.shard_count > 0 && suspension != nullptr &&
          suspension->includes_team(team.team.id)) {
        status_.is_available = false;
        status_.is_fully_replicated = false;
        add_problem("Team {} refuses commits until a member with a complete copy follows the logs",
                    team.team.id);
      }
      if (team.team.refuses_any_growth()) {
        add_problem("Team {} is low on space and refuses growth{}", team.team.id,
                    team.team.is_full ? "" : " of the tenants that have filled it");
      }
      if (team.team.is_blocking_trim) {
        add_problem(
            "Team {} has too few copies for a trim of the logs, which are low on space, so it "
            "refuses growth; start its members, or add a machine",
            team.team.id);
      }
    }
  }

  bool is_awaited(const TeamMember& member) const {
    return find_live_report(member.node.id) == nullptr && !member.is_released() &&
           !status_.view->state.configuration.is_drained(member.node.id);
  }

  // Reports moves while every team lacks a live member and a joiner.
  void check_held_moves(const std::vector<TeamStatus>& teams) {
    bool has_degraded_destination = false;
    bool has_awaited_member = false;
    for (const TeamStatus& team : teams) {
      const auto is_alive = [&](const TeamMember& member) {
        return live_nodes_.contains(member.node.id);
      };
      if (std::ranges::count_if(team.team.members, is_alive) >=
          status_.view->state.configuration.replica_count)
        return;
      has_degraded_destination |= team.incoming_shard_count > 0;
      has_awaited_member |= std::ranges::any_of(
          team.team.members, [&](const TeamMember& member) { return is_awaited(member); });
    }
    if (!has_degraded_destination || !has_awaited_member) return;
    add_problem(
        "Shard moves keep the copies of the storage nodes that are down for up to an hour, or "
        "until a team is complete; start those nodes, add storage nodes, or if their disks are "
        "lost for good, run `cirruskv drain` for them");
  }

  // Reports that no team has enough live members to receive an evacuation, although the teams'
  // survivors are in different zones and could repair each other.
  void check_repair_wait(const std::vector<TeamStatus>& teams) {
    const ClusterConfiguration& configuration = status_.view->state.configuration;
    const size_t required_count = (configuration.replica_count + 1) / 2;
    std::set<std::set<std::string>> live_zone_sets;
    bool has_awaited_member = false;
    for (const TeamStatus& team : teams) {
      std::set<std::string> live_zones;
      for (const TeamMember& member : team.team.members) {
        if (find_live_report(member.node.id) != nullptr) {
          live_zones.insert(member.node.zone);
        }
        has_awaited_member |= is_awaited(member);
      }
      if (live_zones.size() >= required_count) return;
      if (!live_zones.empty()) live_zone_sets.insert(std::move(live_zones));
    }
    if (!has_awaited_member || live_zone_sets.size() < 2) return;
    add_problem(
        "The repair waits up to an hour for the storage nodes that are down, because no team has "
        "{} live members; start them, add storage nodes, or if their disks are lost for good, run "
        "`cirruskv drain` for them",
        required_count);
  }

  void check_metadata_position(Version position) {
    if (position >= status_.view->get_generation().start_version) return;
    status_.is_fully_replicated = false;
    add_problem("The controller is still reading the teams and shards from the logs");
  }

  std::string find_member_defect(TeamId team, const TeamMember& member) const {
    const NodeReport* report = find_live_report(member.node.id);
    if (report == nullptr) return "is down";
    if (is_opening_storage(*report)) return "is opening its copy";
    if (report->storage && report->storage->is_damaged) return "has a damaged copy";
    if (!member.is_ready || !has_complete_copy(team, *report)) return "is copying";
    const Version committed_version = status_.controller->committed_version;
    const Version applied_version = report->storage->applied_version;
    if (applied_version <
        status_.view->state.subtract_service_versions(committed_version, kMaxReplicaLag)) {
      return fmt::format("is {} versions behind", committed_version - applied_version);
    }
    return {};
  }

  void check_team(const TeamStatus& team) {
    bool is_readable = false;
    std::vector<NodeInfo> copies;
    std::string missing;
    for (const TeamMember& member : team.team.members) {
      std::string defect = find_member_defect(team.team.id, member);
      is_readable |= defect.empty();
      if (defect.empty()) defect = find_node_defect(member.node.id);
      // A suspect node serves from memory, but the logs are not retained until it has flushed.
      if (defect.empty() && live_nodes_.at(member.node.id)->is_suspect) defect = "is suspect";
      if (defect.empty() &&
          !has_recoverable_copy(team.team.id, member, *find_live_report(member.node.id))) {
        defect = "awaits its next flush";
      }
      if (defect.empty()) defect = claim_zone(member.node.id, copies);
      if (!defect.empty()) append_address(missing, member.node, defect);
    }
    const size_t copy_count = copies.size();
    const uint32_t replica_count = status_.view->state.configuration.replica_count;
    require_members(
        {RequirementKind::team, fmt::format("a copy of team {}", team.team.id), 1, replica_count},
        list_nodes(team.team.members), copies);
    if (copy_count >= replica_count) return;
    status_.is_fully_replicated = false;
    status_.is_available &= is_readable;
    add_problem("Team {} ({} shards) has {} of {} replicas: {}", team.team.id, team.shard_count,
                copy_count, replica_count, missing);
    const auto is_replaced = [this](const TeamMember& member) {
      return has_successor(member.node);
    };
    if (!std::ranges::all_of(team.team.members, is_replaced)) return;
    add_problem(
        "Other data directories run at the addresses of all members of team {}; restart one with "
        "its own, or if those are lost for good, run `cirruskv recover`",
        team.team.id);
  }

  // Whether `node` is down, and a node with another id runs at its address.
  bool has_successor(const NodeInfo& node) const {
    return find_live_report(node.id) == nullptr &&
           std::ranges::any_of(live_nodes_, [&](const auto& entry) {
             return entry.second->report.node.address == node.address;
           });
  }

  // A node that joins a team keeps the copy of its former team until its rebuild ends.
  bool is_replacing_copy(NodeId node) const {
    return status_.is_available && status_.controller &&
           std::ranges::any_of(status_.controller->teams, [&](const TeamStatus& team) {
             const TeamMember* member = team.team.find_member(node);
             return member != nullptr && !member->is_ready;
           });
  }

  // A former member keeps its copy until the owners of its ranges have persisted their moves.
  bool is_deleting_copy(const StorageProgress& copy) const {
    return status_.is_available && copy.team == kNoTeam && !copy.may_hold_lost_commits;
  }

  void check_orphaned_data() {
    for (const ObservedNode& node : status_.nodes) {
      if (!node.is_alive) continue;
      const NodeReport& report = node.report;
      if (report.storage && report.storage->is_stranded && !is_replacing_copy(report.node.id) &&
          !is_deleting_copy(*report.storage)) {
        add_problem(
            "Node {} holds a stranded copy, which the logs cannot continue; if a team stays "
            "without a replica, run `cirruskv recover --accept-data-loss`",
            report.node.address.to_string());
      }
      if (report.has_unopened_data) {
        add_problem(
            "Node {} has unopened data in {}/{{logs,storage}}, of a role that it does not run; "
            "restart it with that role and drain it before you change its roles",
            report.node.address.to_string(), escape_bytes(report.data_directory));
      }
      if (report.quarantined_directory_count > 0) {
        add_problem("Node {} keeps quarantined data in {}/quarantine-*",
                    report.node.address.to_string(), escape_bytes(report.data_directory));
      }
    }
  }

  void check_maintenance() {
    if (const int64_t seconds = status_.get_maintenance_seconds()) {
      const Maintenance& maintenance = status_.view->state.configuration.maintenance;
      add_problem("{} {} is in maintenance, so its storage nodes are not replaced for {} s",
                  maintenance.zone.empty() ? "Availability zone" : "Zone",
                  escape_bytes(maintenance.zone + maintenance.availability_zone), seconds);
    }
  }

  void check_clocks() {
    std::vector<const NodeReport*> reports;
    for (const ObservedNode& node : status_.nodes) {
      if (node.is_alive) reports.push_back(&node.report);
    }
    const ClockComparison clocks(reports);
    if (const std::optional<int64_t> seconds = clocks.find_split_seconds()) {
      add_problem(
          "Half of the clocks are {} s or more ahead of the others, so some nodes misjudge the "
          "validity of credentials; correct them",
          *seconds);
    }
    for (const NodeReport* report : reports) {
      if (!clocks.has_wrong_clock(*report)) continue;
      add_problem(
          "The clock of node {} is {:+} s from the median, so it misjudges the validity of "
          "credentials; correct it",
          report->node.address.to_string(), clocks.get_offset_seconds(*report));
    }
  }

  void check_expiry(const ControllerStatus& controller) {
    if (controller.clock_disagreement.has_value()) {
      add_problem(
          "The coordinators' median wall clock is {:+.1f} s from the elapsed time; expiry and "
          "backups follow the earlier of the two, and accept the step if it lasts for a minute",
          to_seconds(*controller.clock_disagreement));
    }
    for (const Bytes& name : controller.suspended_tenant_names) {
      add_problem(
          "No key of the restored tenant '{}' expires until you run `cirruskv tenant "
          "resume-expiry` for it",
          escape_bytes(name));
    }
    if (controller.suspended_tenant_count > controller.suspended_tenant_names.size()) {
      add_problem("Expiry is suspended in {} more tenants; `cirruskv tenant list --json` has them",
                  controller.suspended_tenant_count - controller.suspended_tenant_names.size());
    }
  }

  void check_disks() {
    if (status_.view->is_log_space_low) {
      add_problem("A log is low on space, so growth is refused; add log nodes or free space");
    }
    for (const ObservedNode& node : status_.nodes) {
      if (node.is_alive && std::ranges::any_of(node.report.roles, &RoleHealth::is_awaiting_space)) {
        status_.is_available = false;
        add_problem(
            "Commits wait because the log disk of node {} is full; start the storage nodes that "
            "are down, add log nodes or free space",
            node.report.node.address.to_string());
      }
      if (node.is_suspect || node.storage_stall != StorageStall::none) {
        add_problem("Node {} {}", node.report.node.address.to_string(),
                    describe_suspicion(node.storage_stall));
      }
    }
  }

  ClusterStatus& status_;
  HashMap<NodeId, const ObservedNode*> live_nodes_;
};

}  // namespace

std::vector<RoleAssignment> list_role_assignments(const ClusterView& view) {
  std::vector<RoleAssignment> assignments;
  const auto add_role_assignments = [&](RoleKind kind, const std::vector<RoleInstance>& instances,
                                        bool is_current = true) {
    for (const RoleInstance& instance : instances)
      assignments.push_back({instance.node, kind, is_current});
  };
  for (const NodeInfo& node : view.state.coordinators)
    assignments.push_back({node, RoleKind::coordinator});
  for (const Generation& generation : view.state.generations) {
    for (const LogGroup& group : generation.log_groups) {
      add_role_assignments(RoleKind::log, group.replicas,
                           generation.id == view.get_generation().id);
    }
  }
  add_role_assignments(RoleKind::sequencer, {view.transaction_roles.sequencer});
  add_role_assignments(RoleKind::commit_proxy, view.transaction_roles.commit_proxies);
  add_role_assignments(RoleKind::resolver, view.transaction_roles.resolvers);
  add_role_assignments(RoleKind::read_version_proxy, view.read_version_proxies);
  if (view.distributor) add_role_assignments(RoleKind::distributor, {*view.distributor});
  if (view.rate_limiter) add_role_assignments(RoleKind::rate_limiter, {*view.rate_limiter});
  return assignments;
}

void assess_health(ClusterStatus& status, const Status& probe_status) {
  HealthAssessment(status).assess_cluster(probe_status);
}

}  // namespace cirrus
