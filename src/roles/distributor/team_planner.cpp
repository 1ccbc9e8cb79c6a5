#include "roles/distributor/team_planner.h"

#include <algorithm>
#include <functional>
#include <set>

#include "base/probe.h"
#include "cluster/spread_transfers.h"
#include "protocol/zone_label.h"
#include "roles/distributor/team_state.h"

namespace cirrus::distributor {
namespace {

using enum MemberState;
using SparePredicate = std::function<bool(const NodeInfo&)>;

// The fault may be with the sources, and their team must not take every spare.
constexpr ptrdiff_t kMaxStalledJoinerCount = 2;

// Such a member stays until the team is replicated. As a spare it would appear healthy, rejoin, and
// hold the logs again.
bool is_stalled_joiner(const TeamMember& member, const NodeHealthTable& health_table) {
  return !member.is_ready && health_table.get_stall(member.node.id) != StorageStall::none &&
         !health_table.get_configuration().is_drained(member.node.id);
}

void remove_zone(const std::string& zone, std::vector<NodeInfo>& nodes) {
  std::erase_if(nodes, [&](const NodeInfo& node) { return is_same_zone_label(node.zone, zone); });
}

class TeamPlanner {
 public:
  TeamPlanner(const Metadata& metadata, const NodeHealthTable& health_table, NextIds next_ids,
              Random& random)
      : metadata_(metadata),
        health_table_(health_table),
        next_ids_(next_ids),
        replica_count_(health_table.get_configuration().replica_count),
        spares_(health_table.get_spares(metadata)),
        space_(project_disk_space(metadata, health_table)) {
    // A stranded copy on a spare may be what a team without a source needs for its salvage.
    const auto lacks_source = [&](const auto& entry) {
      return health_table.count_sources(entry.second) == 0;
    };
    if (std::ranges::any_of(metadata.get_teams(), lacks_source)) {
      std::erase_if(spares_, [](const NodeReport* spare) {
        return spare->storage->is_stranded || spare->storage->is_damaged;
      });
    }
    random.shuffle(spares_);
    for (const auto& [id, team] : metadata.get_teams()) {
      has_joiner_ |= std::ranges::any_of(team.members, [&](const TeamMember& member) {
        return !member.is_ready && health_table.is_healthy(member.node.id);
      });
      const auto& zones = zones_by_team_.emplace_back(get_staying_zones(team, health_table));
      if (zones.size() >= replica_count_) continue;
      incomplete_team_zones_.insert(zones.begin(), zones.end());
      record_vacancy(team);
    }
  }

  Changes plan() {
    size_t reserved_spare_count =
        choose_spare_count(health_table_.get_configuration(), metadata_, list_live_nodes());
    std::vector<Team> teams;
    for (const auto& [id, current_team] : metadata_.get_teams()) {
      Team& team = teams.emplace_back(current_team);
      refresh_members(team);
      remove_replaced_members(team);
      add_replacements(team);
      add_larger_member(team);
      update_fullness(team);
      reserved_spare_count += health_table_.count_members(team, {down});
    }
    // The repairs of all teams have had the first choice of the spares.
    for (Team& team : teams) {
      add_releasing_member(team);
      add_spreading_member(team);
      if (team != *metadata_.find_team(team.id)) changes_.emplace_back(PutTeam{std::move(team)});
    }
    if (health_table_.have_registrations_settled()) form_teams(reserved_spare_count);
    return std::move(changes_);
  }

 private:
  // A missing member for which no spare has room.
  struct Vacancy {
    TeamId team = kNoTeam;
    std::vector<NodeInfo> staying_nodes;
    int64_t byte_count = 0;  // With a tolerance, so that no node is released in vain.
  };

  void record_vacancy(const Team& team) {
    if (health_table_.count_sources(team) == 0) return;
    std::vector<NodeInfo> staying_nodes = list_staying_members(team, health_table_);
    const std::vector<NodeInfo> members = list_nodes(team.members);
    const auto is_suitable = [&](const NodeReport* spare) {
      return !is_zone_used(staying_nodes, spare->node) &&
             space_.can_hold_copy(spare->node, members, TransferPurpose::repair);
    };
    if (std::ranges::any_of(spares_, is_suitable)) return;
    const int64_t byte_count = space_.estimate_member_bytes(members, TransferPurpose::repair);
    vacancies_.push_back({team.id, std::move(staying_nodes), byte_count + byte_count / 8});
  }

  // Whether `node` has room for the copy of `vacancy` once it has deleted its own.
  static bool has_room_for(const Vacancy& vacancy, const NodeInfo& node,
                           const DiskSpaceTable& space) {
    return space.has_room({&node, 1}, vacancy.byte_count - space.get_copy_bytes({&node, 1}),
                          TransferPurpose::repair);
  }

  // Whether `node` could fill the vacancy of another team, for which a teammate is too small.
  bool is_needed_elsewhere(const Team& team, const NodeInfo& node,
                           const DiskSpaceTable& space) const {
    return std::ranges::any_of(vacancies_, [&](const Vacancy& vacancy) {
      const auto has_room = [&](const TeamMember& member) {
        return has_room_for(vacancy, member.node, space);
      };
      return vacancy.team != team.id && !is_zone_used(vacancy.staying_nodes, node) &&
             has_room_for(vacancy, node, space) && !std::ranges::all_of(team.members, has_room);
    });
  }

  // Starts to replace a member that another team needs by a spare that is too small for that team.
  // One such exchange runs at a time.
  void add_releasing_member(Team& team) {
    if (vacancies_.empty() || has_joiner_ || !is_settled(team, health_table_)) return;
    const std::vector<NodeInfo> members = list_nodes(team.members);
    for (const NodeInfo& member : members) {
      std::vector<NodeInfo> nodes = members;
      remove_zone(member.zone, nodes);
      const auto is_suitable = [&](const NodeInfo& node) {
        if (is_zone_used(nodes, node) || health_table_.was_recently_suspect(node.id) ||
            !space_.can_hold_copy(node, members, TransferPurpose::repair)) {
          return false;
        }
        // The two nodes may share a disk.
        DiskSpaceTable space = space_;
        space.add_incoming_bytes({&node, 1}, space_.get_copy_bytes(members));
        Team extended_team = team;
        extended_team.members.push_back({.node = node});
        return is_needed_elsewhere(extended_team, member, space) &&
               !is_needed_elsewhere(extended_team, node, space);
      };
      if (const NodeReport* spare = take_spare(nodes, is_suitable)) {
        CIRRUS_PROBE("a small spare replaces a member that a larger team needs");
        return add_joiner(team, *spare);
      }
    }
  }

  std::vector<NodeInfo> list_live_nodes() const {
    std::vector<NodeInfo> nodes;
    for (const NodeReport* report : health_table_.list_live_nodes()) nodes.push_back(report->node);
    return nodes;
  }

  void refresh_members(Team& team) const {
    for (TeamMember& member : team.members) {
      if (const NodeReport* report = health_table_.find_live_node(member.node.id)) {
        member.node = report->node;
      }
      member.is_ready |= health_table_.get_member_state(team.id, member) == serving;
    }
  }

  // Returns up to `replica_count` serving members in distinct zones. It prefers those with space,
  // then those that no other team needs, then the best spread, and then the older ones.
  std::vector<NodeInfo> select_kept_members(const Team& team) const {
    std::vector<NodeInfo> kept_nodes;
    const auto get_rank = [&](const TeamMember& member) {
      return std::tuple(lacks_space(team, member), is_needed_elsewhere(team, member.node, space_),
                        count_colocated_members(kept_nodes, member.node));
    };
    while (kept_nodes.size() < replica_count_) {
      const TeamMember* best = nullptr;
      for (const TeamMember& member : team.members) {
        if (health_table_.get_member_state(team.id, member) != serving ||
            is_zone_used(kept_nodes, member.node)) {
          continue;
        }
        if (best == nullptr || get_rank(member) < get_rank(*best)) best = &member;
      }
      if (best == nullptr) break;
      kept_nodes.push_back(best->node);
    }
    // A joiner may lower the skew in place of the older member of its own zone.
    for (const TeamMember& member : team.members) {
      if (health_table_.get_member_state(team.id, member) != serving || lacks_space(team, member) ||
          !is_zone_used(kept_nodes, member.node) ||
          is_needed_elsewhere(team, member.node, space_)) {
        continue;
      }
      if (const NodeInfo* replaced = find_member_to_replace(kept_nodes, member.node))
        kept_nodes[replaced - kept_nodes.data()] = member.node;
    }
    return kept_nodes;
  }

  // A copy is deleted only while `replica_count` other members in distinct zones have theirs.
  void remove_replaced_members(Team& team) const {
    const std::vector<NodeInfo> kept_nodes = select_kept_members(team);
    const bool is_replicated = kept_nodes.size() == replica_count_;
    const bool has_full_member =
        std::ranges::any_of(team.members, [&](const auto& m) { return lacks_space(team, m); });
    std::set<NodeId> needed_nodes;
    for (const TeamMember& member : team.members) {
      if (is_needed_elsewhere(team, member.node, space_)) needed_nodes.insert(member.node.id);
    }
    std::erase_if(team.members, [&](const TeamMember& member) {
      const MemberState state = health_table_.get_member_state(team.id, member);
      const bool is_failed_joiner = !member.is_ready && (state == leaving || state == lost) &&
                                    !is_stalled_joiner(member, health_table_);
      const bool is_joining = !member.is_ready && state == copying;
      if (!is_replicated) return is_failed_joiner && !kept_nodes.empty();
      const bool is_needed_joiner =
          is_joining &&
          (has_full_member || find_member_to_replace(kept_nodes, member.node) != nullptr ||
           (!needed_nodes.empty() && !needed_nodes.contains(member.node.id)));
      return std::ranges::count(kept_nodes, member.node.id, &NodeInfo::id) == 0 &&
             !is_needed_joiner;
    });
    CIRRUS_ASSERT(!team.members.empty(), "team {} would lose its last member", team.id);
  }

  // Otherwise, a stalled joiner may have the team's best copy.
  bool has_ready_copy(const Team& team) const {
    return std::ranges::any_of(team.members, [&](const TeamMember& member) {
      return member.is_ready && health_table_.is_healthy(member.node.id) &&
             health_table_.has_copy(team.id, member);
    });
  }

  void add_replacements(Team& team) {
    if (health_table_.count_sources(team) == 0) return;
    const auto is_stalled = [&](const auto& member) {
      return is_stalled_joiner(member, health_table_);
    };
    const auto is_at_joiner_limit = [&] {
      return std::ranges::count_if(team.members, is_stalled) >= kMaxStalledJoinerCount;
    };
    // Each joiner holds the logs, so a series of them must leave time for trims.
    const auto delays_next_joiner = [&](const TeamMember& member) {
      return is_stalled(member) && !health_table_.has_outlasted_trim_hold(member.node.id);
    };
    if (is_at_joiner_limit() &&
        (std::ranges::any_of(team.members, delays_next_joiner) || !has_ready_copy(team))) {
      return;
    }
    std::vector<NodeInfo> nodes = list_staying_members(team, health_table_);
    for (const TeamMember& member : team.members) {
      const auto is_successor = [&](const TeamMember& other) {
        return is_same_zone_label(other.node.zone, member.node.zone) && !is_full(team, other) &&
               health_table_.get_member_state(team.id, other) == copying;
      };
      if (is_full(team, member) && std::ranges::none_of(team.members, is_successor)) {
        remove_zone(member.node.zone, nodes);
      }
    }
    while (list_zones(nodes).size() < replica_count_) {
      const NodeReport* spare = take_replacement(team, nodes, TransferPurpose::repair);
      const bool lacks_copy =
          get_staying_zones(team, health_table_).size() < replica_count_ &&
          health_table_.count_members(team, {serving, copying, leaving}) < replica_count_;
      if (spare == nullptr && lacks_copy) {
        const std::vector<NodeInfo> members = list_nodes(team.members);
        spare = take_spare(nodes, [&](const NodeInfo& node) {
          return !is_zone_used(nodes, node) && space_.can_match_members(node, members);
        });
      }
      if (spare == nullptr) return;
      if (is_at_joiner_limit()) team.members.erase(std::ranges::find_if(team.members, is_stalled));
      CIRRUS_PROBE("a spare joins a team");
      nodes.push_back(spare->node);
      add_joiner(team, *spare);
    }
  }

  // Takes a spare that may join the `staying_nodes` of `team`.
  const NodeReport* take_replacement(const Team& team, NodeSpan staying_nodes,
                                     TransferPurpose purpose) {
    const std::vector<NodeInfo> members = list_nodes(team.members);
    return take_spare(staying_nodes, [&](const NodeInfo& node) {
      return !is_zone_used(staying_nodes, node) && space_.can_hold_copy(node, members, purpose);
    });
  }

  void add_joiner(Team& team, const NodeReport& spare) {
    space_.add_incoming_bytes({&spare.node, 1}, health_table_.get_disk_space().get_checkpoint_bytes(
                                                    list_nodes(team.members)));
    team.members.push_back({.node = spare.node, .boot_id = spare.boot_id});
    has_joiner_ = true;
  }

  // Starts to replace one member that keeps a tenant restricted, if a spare would end that.
  void add_larger_member(Team& team) {
    const auto member =
        std::ranges::find_if(team.members, [&](const auto& m) { return lacks_space(team, m); });
    if (member == team.members.end() || !is_settled(team, health_table_)) return;
    std::vector<NodeInfo> nodes = list_staying_members(team, health_table_);
    remove_zone(member->node.zone, nodes);
    if (const NodeReport* spare = take_replacement(team, nodes, TransferPurpose::improvement))
      add_joiner(team, *spare);
  }

  // Starts to replace one member if a spare would lower the team's skew. A spare that would itself
  // have to be replaced, as a suspect or for its lack of space, does not qualify.
  void add_spreading_member(Team& team) {
    const std::vector<NodeInfo> nodes = list_nodes(team.members);
    if (compute_skew(nodes) == 0 || !is_settled(team, health_table_)) return;
    const auto is_suitable = [&](const NodeInfo& node) {
      return can_spread_team(space_, nodes, node) && !health_table_.was_recently_suspect(node.id);
    };
    if (const NodeReport* spare = take_spare(nodes, is_suitable)) {
      CIRRUS_PROBE("a spare joins a team from another availability zone");
      add_joiner(team, *spare);
    }
  }

  // Whether the member is a reason that the team refuses growth, of all tenants or of some.
  bool lacks_space(const Team& team, const TeamMember& member) const {
    if (team.is_full || team.restrictions.empty()) return is_full(team, member);
    const NodeReport* report = health_table_.find_live_node(member.node.id);
    return report != nullptr && !health_table_.can_end_restrictions(*report);
  }

  bool is_full(const Team& team, const TeamMember& member) const {
    const NodeReport* report = health_table_.find_live_node(member.node.id);
    return report != nullptr && health_table_.is_disk_full(*report, team.is_full);
  }

  void update_fullness(Team& team) const {
    team.is_full = std::ranges::any_of(
        team.members, [&](const TeamMember& member) { return is_full(team, member); });
  }

  // Lists the zones of each team that has a member in one of `zones`.
  std::multiset<std::string, ZoneLabelOrder> list_partner_zones(const ZoneSet& zones) const {
    std::multiset<std::string, ZoneLabelOrder> partner_zones;
    for (const ZoneSet& team_zones : zones_by_team_) {
      if (std::ranges::any_of(zones, [&](const auto& zone) { return team_zones.contains(zone); })) {
        partner_zones.insert(team_zones.begin(), team_zones.end());
      }
    }
    return partner_zones;
  }

  // Takes the spare that satisfies `is_suitable` and spreads `members` best. Then
  // it prefers one that other incomplete teams cannot use. It also avoids a second team on the same
  // two machines: after the loss of one, the survivor on the other could not repair that team. A
  // spare that has stalled comes last, unless a new team would then leave other nodes unused.
  const NodeReport* take_spare(NodeSpan members, const SparePredicate& is_suitable,
                               bool is_team_new = false) {
    const ZoneSet used_zones = list_zones(members);
    ZoneMap<size_t> zone_sizes;
    ZoneMap<size_t> availability_zone_sizes;
    for (const NodeReport* spare : spares_) {
      ++zone_sizes[spare->node.zone];
      ++availability_zone_sizes[spare->node.availability_zone];
    }
    // A zone this large must be in each further team, or nodes would be left over.
    const bool has_large_zone = std::ranges::any_of(zone_sizes, [&](const auto& entry) {
      return entry.second >= (spares_.size() + used_zones.size()) / replica_count_;
    });
    const std::multiset<std::string, ZoneLabelOrder> partner_zones = list_partner_zones(used_zones);
    const auto get_rank = [&](const NodeReport* spare) {
      const std::string& zone = spare->node.zone;
      const Duration time_since_stall = health_table_.get_time_since_stall(spare->node.id);
      return std::tuple(is_team_new ? Duration() : time_since_stall,
                        -static_cast<int64_t>(count_colocated_members(members, spare->node)),
                        is_team_new ? availability_zone_sizes[spare->node.availability_zone] : 0,
                        incomplete_team_zones_.count(zone), has_large_zone ? zone_sizes[zone] : 0,
                        time_since_stall, -static_cast<int64_t>(partner_zones.count(zone)),
                        zone_sizes[zone]);
    };
    const NodeReport* best = nullptr;
    for (const NodeReport* spare : spares_) {
      if (!is_suitable(spare->node)) continue;
      if (best == nullptr || get_rank(spare) > get_rank(best)) {
        best = spare;
      }
    }
    std::erase(spares_, best);
    return best;
  }

  // An availability zone that is down still counts, so that its outage forms no team without it.
  size_t compute_new_team_limit() const {
    std::vector<NodeInfo> nodes = list_live_nodes();
    for (const auto& [id, team] : metadata_.get_teams()) {
      std::ranges::copy(list_staying_members(team, health_table_), std::back_inserter(nodes));
    }
    std::erase_if(nodes, [&](const NodeInfo& node) {
      return health_table_.get_configuration().is_drained(node.id);
    });
    return compute_availability_zone_limit(replica_count_, nodes);
  }

  void form_teams(size_t reserved_spare_count) {
    const bool is_new_cluster = metadata_.get_teams().empty();
    std::vector<TeamId> new_teams;
    while (spares_.size() >= replica_count_ + reserved_spare_count ||
           (is_new_cluster && new_teams.empty())) {
      Team team{.id = static_cast<TeamId>(next_ids_.team_id + new_teams.size())};
      const size_t limit =
          is_new_cluster && new_teams.empty() ? replica_count_ : compute_new_team_limit();
      std::vector<NodeInfo> nodes;
      const auto is_suitable = [&](const NodeInfo& node) {
        return !is_zone_used(nodes, node) && count_colocated_members(nodes, node) < limit &&
               space_.has_room({&node, 1}, 0, TransferPurpose::repair);
      };
      while (nodes.size() < replica_count_) {
        const NodeReport* spare = take_spare(nodes, is_suitable, /*is_team_new=*/true);
        if (spare == nullptr) break;
        nodes.push_back(spare->node);
        team.members.push_back({.node = spare->node, .is_ready = true, .boot_id = spare->boot_id});
      }
      if (nodes.size() < replica_count_) break;
      if (!is_new_cluster) team.unannounced_name = Bytes();
      new_teams.push_back(team.id);
      zones_by_team_.push_back(list_zones(nodes));
      changes_.emplace_back(PutTeam{std::move(team)});
    }
    if (is_new_cluster && !new_teams.empty()) initialize_key_space(new_teams);
  }

  void initialize_key_space(const std::vector<TeamId>& teams) {
    Bytes begin;
    for (size_t index = 0; index < teams.size(); ++index) {
      const Bytes end = index + 1 == teams.size()
                            ? Bytes(kAbsoluteKeyEnd)
                            : encode_big_endian(UINT64_MAX / teams.size() * (index + 1));
      changes_.emplace_back(AssignShard{{std::exchange(begin, end), end}, {teams[index]}});
    }
    changes_.emplace_back(PutTenant{
        {.id = make_tenant_id(next_ids_.tenant_number), .name = Bytes(kDefaultTenantName)}});
  }

  const Metadata& metadata_;
  const NodeHealthTable& health_table_;
  NextIds next_ids_;
  size_t replica_count_;
  std::vector<const NodeReport*> spares_;
  DiskSpaceTable space_;
  std::vector<Vacancy> vacancies_;
  bool has_joiner_ = false;
  std::vector<ZoneSet> zones_by_team_;
  std::multiset<std::string, ZoneLabelOrder> incomplete_team_zones_;
  Changes changes_;
};

}  // namespace

Changes plan_team_changes(const Metadata& metadata, const NodeHealthTable& health_table,
                          NextIds next_ids, Random& random) {
  return TeamPlanner(metadata, health_table, next_ids, random).plan();
}

}  // namespace cirrus::distributor
