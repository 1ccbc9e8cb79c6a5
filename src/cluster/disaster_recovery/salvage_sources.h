#pragma once

// Compares the storage nodes' copies with each other and with the logs, after a forced recovery.

#include <map>
#include <set>

#include "protocol/cluster_state.h"
#include "protocol/metadata.h"
#include "protocol/salvage_messages.h"

namespace cirrus {

struct InventoriedCopy {
  TeamMember holder;
  CopyDescription description;
  bool is_drained = false;
  std::vector<FormerCopy> former_copies;
  // Set if choose_former_copies() has replaced `description` by that of this former copy.
  std::optional<uint64_t> former_copy_id;
  bool has_quarantined_data = false;  // By the node's last report.
};

// The running storage nodes.
using CopyInventory = std::map<NodeId, InventoriedCopy>;

// The best copy of a range; `node` is 0 if there is none.
struct RangeSource {
  RowVersion version;
  NodeId node = 0;

  friend auto operator<=>(const RangeSource&, const RangeSource&) = default;
};

// Refers to its arguments. Requires: metadata.is_salvage_pending(history).
class SalvageSources {
 public:
  // A copy that ends below `committed_version` is not the newest, even if no log or copy is newer.
  // Nor is one that ends below the `forecast_version` of a timeline that awaits the salvage.
  SalvageSources(const Metadata& metadata, const ClusterState& state,
                 const CopyInventory& inventory, Version committed_version = 0);

  const Metadata& get_metadata() const { return metadata_; }
  const ClusterState& get_state() const { return state_; }
  const CopyInventory& get_inventory() const { return inventory_; }
  Version get_newest_version() const { return newest_version_; }

  RowVersion get_row_version(const CopyDescription& copy) const;
  RowVersion get_range_version(const HeldRange& held, const RowVersion& copy_version) const;

  // Of the first forced recovery that awaits the salvage. Its forks are the ends of the streams.
  const Timeline& get_forced_timeline() const { return forced_timeline_; }

  // Whether `version` is in the history, and no earlier plan has kept commits that its logs lacked.
  bool are_later_commits_in_streams(Version version) const;

  // Whether an earlier salvage may have abandoned `copy`, even if its row version is exact.
  bool may_be_abandoned(const CopyDescription& copy) const;

  // Whether an earlier forced recovery than the last one awaits its salvage too.
  bool follows_unapplied_plan() const {
    return forced_timeline_.start_version < history_.forced_timeline.start_version;
  }

  // Whether no log and no copy has a later commit.
  bool is_newest(const RowVersion& version) const {
    return version.is_exact && version.shared_version == newest_version_;
  }

  // Whether the metadata is reset, and each team with a copy of the newest version lacks a replica,
  // which may be newer.
  bool is_newest_version_unproven() const;

  // Whether a log group ends before the newest version. No transaction commits until the salvage.
  bool is_log_group_outdated() const;

  // Whether every log group has the newest version, and so has each copy that follows its stream.
  bool are_logs_current() const;

  // Returns the last generation in which `team` could take commits. That is generation 0 if the
  // team is not suspended.
  LastWritableGeneration find_last_writable_generation(TeamId team) const;
  // Whether `team` has been suspended since its creation.
  bool was_never_writable(const Team& team) const;

  // Whether teams may have existed although the metadata has none. Their members are then unknown.
  bool is_shard_map_lost() const { return metadata_.get_teams().empty() && !are_logs_current(); }

  // Whether the metadata may lack deltas that rows of `version` reflect.
  bool is_ahead_of_metadata(const RowVersion& version) const;

  // The distance from `version` to the newest one, without recovery jumps.
  Version count_missing_versions(Version version) const;

  // Chooses among the stranded copies, and also among the following ones if `includes_following`.
  RangeMap<RangeSource> find_sources(bool includes_following) const;

  // The inventoried nodes that are members of `teams`, or hold a copy of one.
  std::set<NodeId> find_nodes_of_teams(const std::set<TeamId>& teams) const;

  // Returns a bound of the tenant numbers that the current history has in common with the abandoned
  // `copy`: it has used lower ones only before their fork. Returns 0 if the fork is unknown.
  uint64_t find_fork_tenant_number(const CopyDescription& copy) const;

  // Returns the start version of the listed timeline whose range of tenant numbers has `number`.
  std::optional<Version> find_timeline_of_tenant(uint64_t number) const;

 private:
  void include_unsalvaged_forks();
  Version find_last_version_before(const Timeline& timeline) const;
  RowVersion get_position_version(const CopyDescription& copy) const;
  bool extends_logs(const CopyDescription& copy) const;

  const Metadata& metadata_;
  const ClusterState& state_;
  const History& history_;
  const CopyInventory& inventory_;
  Timeline forced_timeline_;  // No transaction has committed since.
  // A recovery with a lower start version has abandoned the copies that it cut off.
  Version first_unsalvaged_version_;
  Version newest_version_;
};

}  // namespace cirrus
