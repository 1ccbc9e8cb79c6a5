#include "cluster/status/spread_assessment.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "cluster/spread_transfers.h"
#include "protocol/zone_label.h"

namespace cirrus {
namespace {

// Lists the live nodes that may take work, and for which `is_selected` holds.
std::vector<NodeInfo> list_candidates(const ClusterStatus& status, const auto& is_selected) {
  std::vector<NodeInfo> nodes;
  for (const ObservedNode& node : status.nodes) {
    if (node.is_alive && !node.is_suspect && !node.report.is_stopping &&
        !status.view->state.configuration.is_drained(node.report.node.id) &&
        is_selected(node.report)) {
      nodes.push_back(node.report.node);
    }
  }
  return nodes;
}

std::vector<NodeInfo> list_spares(const ClusterStatus& status) {
  HashSet<NodeId> members;
  for (const TeamStatus& team : status.controller->teams) {
    for (const TeamMember& member : team.team.members) members.insert(member.node.id);
  }
  return list_candidates(status, [&](const NodeReport& report) {
    return report.storage.has_value() && !members.contains(report.node.id);
  });
}

class SpreadAssessment {
 public:
  explicit SpreadAssessment(ClusterStatus& status) : status_(status) {
    for (const ObservedNode& node : status.nodes) {
      if (!node.is_alive) continue;
      live_nodes_[node.report.node.id] = &node.report.node;
      space_.add_node(node.report);
    }
  }

  void assess_cluster() {
    for (const std::string& name : status_.controller->awaited_availability_zones) {
      report_outage(name);
    }
    for (const TeamStatus& team : status_.controller->teams) check_repair_space(team);
    if (!check_labels()) return;
    const ClusterState& state = status_.view->state;
    if (can_spread(state.coordinators,
                   list_candidates(status_, [](const auto&) { return true; }))) {
      report_skew("The coordinators are");
    }
    const std::vector<NodeInfo> log_nodes =
        list_candidates(status_, [](const NodeReport& report) { return report.capabilities.log; });
    for (const Generation& generation : state.generations) {
      if (std::ranges::any_of(generation.log_groups, [&](const LogGroup& group) {
            return can_spread(list_nodes(group.replicas), log_nodes);
          })) {
        report_skew(fmt::format("The logs of generation {} are", generation.id));
      }
    }
    check_teams();
  }

 private:
  void report_outage(const std::string& name) {
    const auto is_absent = [&](const ObservedNode& node) {
      return !node.is_alive && is_same_zone_label(node.report.node.availability_zone, name) &&
             (node.report.boot_id == 0 || node.report.capabilities.storage);
    };
    if (std::ranges::none_of(status_.nodes, is_absent)) return;
    status_.problems.push_back(fmt::format(
        "Availability zone {} has an outage, so its storage nodes are awaited for up to an hour; "
        "if their disks are lost for good, run `cirruskv drain` for them",
        escape_bytes(name)));
  }

  bool has_moving_shard() const {
    return std::ranges::any_of(status_.controller->teams, &TeamStatus::incoming_shard_count);
  }

  // Reports a team that lacks a member, if there are spares or other teams, but none with room.
  void check_repair_space(const TeamStatus& team) {
    const ClusterConfiguration& configuration = status_.view->state.configuration;
    const std::vector<NodeInfo> members = list_nodes(team.team.members);
    std::vector<NodeInfo> staying_nodes = members;
    std::erase_if(staying_nodes, [&](const NodeInfo& node) {
      return !live_nodes_.contains(node.id) || configuration.is_drained(node.id);
    });
    if (staying_nodes.size() >= configuration.replica_count || has_moving_shard()) return;
    const int64_t copy_bytes = space_.get_checkpoint_bytes(members);
    bool has_candidate = false;
    for (const NodeInfo& spare : list_spares(status_)) {
      if (is_zone_used(staying_nodes, spare)) continue;
      if (space_.can_hold_copy(spare, members, TransferPurpose::repair)) return;
      has_candidate = true;
    }
    int64_t room = 0;
    for (const TeamStatus& other : status_.controller->teams) {
      const std::vector<NodeInfo> nodes = list_nodes(other.team.members);
      if (&other == &team || space_.get_copy_bytes(nodes) == 0) continue;
      room += std::max<int64_t>(space_.compute_room(nodes, TransferPurpose::repair), 0);
      if (room >= copy_bytes) return;
      has_candidate = true;
    }
    if (!has_candidate || copy_bytes == 0) return;
    status_.problems.push_back(
        fmt::format("Team {} lacks a member, and neither a spare nor the other teams have room for "
                    "its {} MiB; add a storage node with a larger disk, or free space",
                    team.team.id, copy_bytes / kMebibyte + 1));
  }

  // Returns whether any live node has an availability zone.
  bool check_labels() {
    std::vector<std::string> unlabelled_addresses;
    ZoneMap<ZoneSet> labels_by_zone;
    for (const ObservedNode& observed : status_.nodes) {
      const NodeInfo& node = observed.report.node;
      if (!observed.is_alive) continue;
      if (node.availability_zone.empty()) {
        unlabelled_addresses.push_back(node.address.to_string());
      } else {
        labels_by_zone[node.zone].insert(escape_bytes(node.availability_zone));
      }
    }
    if (labels_by_zone.empty()) return false;
    if (!unlabelled_addresses.empty()) {
      status_.problems.push_back(
          fmt::format("{} nodes, such as {}, lack the --availability-zone that the others have",
                      unlabelled_addresses.size(), unlabelled_addresses.front()));
    }
    for (const auto& [zone, labels] : labels_by_zone) {
      if (labels.size() == 1) continue;
      status_.problems.push_back(fmt::format(
          "Zone {} is in the availability zones {}, and still holds only one replica of anything; "
          "give each of its parts a --zone of its own",
          escape_bytes(zone), fmt::join(labels, " and ")));
    }
    return true;
  }

  // A node may have restarted with another label.
  std::vector<NodeInfo> update_labels(std::vector<NodeInfo> nodes) const {
    for (NodeInfo& node : nodes) {
      if (const auto entry = live_nodes_.find(node.id); entry != live_nodes_.end()) {
        node = *entry->second;
      }
    }
    return nodes;
  }

  bool can_spread(std::vector<NodeInfo> members, NodeSpan candidates) const {
    members = update_labels(std::move(members));
    return compute_skew(members) > 0 && std::ranges::any_of(candidates, [&](const NodeInfo& node) {
             return find_member_to_replace(members, node) != nullptr;
           });
  }

  void check_teams() {
    const std::vector<NodeInfo> spares = list_spares(status_);
    TeamNodes teams;
    for (const TeamStatus& team : status_.controller->teams) {
      teams[team.team.id] = update_labels(list_nodes(team.team.members));
    }
    const size_t replica_count = status_.view->state.configuration.replica_count;
    const DonorSearch search(teams, spares, replica_count);
    std::vector<TeamId> skewed_teams;
    bool has_fitting_transfer = false;
    for (const auto& [id, members] : teams) {
      if (compute_skew(members) == 0) continue;
      const bool has_joiner = members.size() > replica_count;
      if (!has_joiner && !can_spread(members, spares) && search.list_donors(id).empty()) continue;
      skewed_teams.push_back(id);
      has_fitting_transfer |= has_joiner || std::ranges::any_of(spares, [&](const NodeInfo& spare) {
                                return can_spread_team(space_, members, spare);
                              });
    }
    if (skewed_teams.empty()) return;
    const std::string subject =
        fmt::format("{} teams, such as team {}, are", skewed_teams.size(), skewed_teams[0]);
    // The sizes of the nodes count the rows of a running dissolution twice.
    const auto is_possible = [&](const Dissolution& dissolution) {
      const bool is_donor_empty =
          std::ranges::any_of(status_.controller->teams, [&](const TeamStatus& team) {
            return team.team.id == dissolution.donor && team.shard_count == 0;
          });
      return is_donor_empty || has_moving_shard() ||
             can_absorb_donor(teams, dissolution,
                              space_.get_copy_bytes(teams.at(dissolution.donor)), space_);
    };
    if (has_fitting_transfer ||
        std::ranges::any_of(list_dissolutions(teams, search, space_), is_possible)) {
      return report_skew(subject);
    }
    // The replicas are spread as well as the disks permit.
    status_.problems.push_back(
        fmt::format("{} not spread over the availability zones; that needs a spare storage node "
                    "with room for a copy, or free space for the data of one team on the others",
                    subject));
  }

  void report_skew(std::string_view subject) {
    status_.is_fully_replicated = false;
    status_.problems.push_back(
        fmt::format("{} not yet spread over the availability zones", subject));
  }

  ClusterStatus& status_;
  HashMap<NodeId, const NodeInfo*> live_nodes_;
  DiskSpaceTable space_;
};

}  // namespace

void assess_spread(ClusterStatus& status) { SpreadAssessment(status).assess_cluster(); }

TeamShortage compute_team_shortage(const ClusterStatus& status) {
  const ClusterConfiguration& configuration = status.view->state.configuration;
  std::vector<NodeInfo> storage_nodes;
  ZoneMap<size_t> zone_sizes;
  size_t nodes_per_machine = 1;
  for (const ObservedNode& node : status.nodes) {
    const NodeReport& report = node.report;
    if (!report.storage.has_value() || configuration.is_drained(report.node.id)) continue;
    storage_nodes.push_back(report.node);
    nodes_per_machine = std::max(nodes_per_machine, ++zone_sizes[report.node.zone]);
  }
  const size_t limit = compute_availability_zone_limit(configuration.replica_count, storage_nodes);
  const std::vector<NodeInfo> spares = list_spares(status);
  std::vector<NodeInfo> members;
  for (const NodeInfo& spare : spares) {
    if (members.size() < configuration.replica_count && !is_zone_used(members, spare) &&
        count_colocated_members(members, spare) < limit) {
      members.push_back(spare);
    }
  }
  TeamShortage shortage{.machine_count = configuration.replica_count - members.size()};
  for (const std::string& name : list_availability_zones(storage_nodes)) {
    if (shortage.machine_count > 0 &&
        count_colocated_members(members, {.availability_zone = name}) < limit) {
      shortage.availability_zones.push_back(name);
    }
  }
  const size_t required_count =
      configuration.replica_count +
      (status.controller->teams.empty() ? 0 : status.controller->spare_storage_count);
  const size_t missing_count = required_count - std::min(spares.size(), required_count);
  shortage.machine_count =
      std::max(shortage.machine_count, (missing_count + nodes_per_machine - 1) / nodes_per_machine);
  return shortage;
}

}  // namespace cirrus
