#pragma once

// The value of the coordinators' register, and the view of it that the controller publishes.

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/backup_configuration.h"
#include "protocol/clock_state.h"
#include "protocol/history.h"
#include "protocol/recovery_plan.h"
#include "protocol/team_suspension.h"
#include "protocol/zone_label.h"

namespace cirrus {

// Version spans on which all roles must agree. They are fixed when the cluster is created.
struct VersionLimits {
  // A read version may be this far behind, recovery jumps excluded.
  Version read_window = 5 * kVersionsPerSecond;
  // The sequencer grants no version further than this past the committed version.
  Version max_versions_in_flight = 5 * kVersionsPerSecond;
  // A proxy refuses a commit whose expiry is further than this past its batch's version.
  Version max_commit_expiry = 5 * kVersionsPerSecond;
  // Commit ids stay readable for this long, recovery jumps excluded.
  Version outcome_retention = 600 * kVersionsPerSecond;
  CIRRUS_STORED_FIELDS((1, read_window), (2, max_versions_in_flight), (3, max_commit_expiry),
                       (4, outcome_retention));

  friend bool operator==(const VersionLimits&, const VersionLimits&) = default;
};

// The highest version that an operator can request. It leaves versions for 146,000 years.
constexpr Version kMaxAdvancedVersion = Version{1} << 62;
// The highest ClusterConfiguration::min_version. A restore needs the versions of its source, which
// may have passed kMaxAdvancedVersion.
constexpr Version kMaxRestoredVersion = kMaxAdvancedVersion + kMaxAdvancedVersion / 2;

constexpr uint32_t kMaxProxyCount = 64;
constexpr uint32_t kMaxResolverCount = 32;
constexpr uint32_t kMaxLogGroupCount = 32;

// A planned outage: until `end_version`, no storage node of `zone`, or else of `availability_zone`,
// is replaced for being down.
struct Maintenance {
  std::string zone;
  Version end_version = 0;
  std::string availability_zone;
  CIRRUS_STORED_FIELDS((1, zone), (2, end_version), (3, availability_zone));

  friend bool operator==(const Maintenance&, const Maintenance&) = default;
};

// The nodes that an operator has named for a drain. Exactly one field is set.
struct DrainTarget {
  std::string address;  // HOST:PORT, or HOST for all its nodes.
  std::string zone;
  std::string availability_zone;
  CIRRUS_STORED_FIELDS((1, address), (2, zone), (3, availability_zone));

  bool contains(const NodeInfo& node) const {
    if (!zone.empty()) return is_same_zone_label(node.zone, zone);
    if (!availability_zone.empty()) {
      return is_same_zone_label(node.availability_zone, availability_zone);
    }
    return node.address.host == address || node.address.to_string() == address;
  }

  friend bool operator==(const DrainTarget&, const DrainTarget&) = default;
};

// The outcome of all requests for the configuration version `base_version`.
struct ConfigurationChange {
  uint64_t base_version = 0;
  uint64_t request_id = 0;  // Of the only one that applied; 0 if none did, or it had no id.
  CIRRUS_STORED_FIELDS((1, base_version), (2, request_id));

  friend bool operator==(const ConfigurationChange&, const ConfigurationChange&) = default;
};

// The settings that an operator can change on a live cluster. A count of 0 means automatic.
struct ClusterConfiguration {
  uint32_t replica_count = 3;
  uint32_t commit_proxy_count = 0;
  uint32_t read_version_proxy_count = 0;
  uint32_t resolver_count = 0;
  uint32_t log_group_count = 0;
  // Storage nodes, in distinct zones, that stay out of teams so that they can repair one.
  uint32_t spare_storage_count = 0;
  // Nodes that must give up all roles and data.
  std::vector<NodeId> drained_nodes;
  // The ids of credentials that nodes refuse. An entry is never removed.
  std::vector<uint64_t> revoked_credentials;
  // The count of applied and refused changes, including those that altered no other field.
  uint64_t version = 0;
  Maintenance maintenance;
  // The drained nodes whose drain has finished, sorted. They may be wiped at any time, so they get
  // no role even if no other node can take it.
  std::vector<NodeId> retired_nodes;
  // The unfinished drains. A node that appears in one is drained too.
  std::vector<DrainTarget> drain_targets;
  std::vector<ConfigurationChange> recent_changes;  // Oldest first.
  // Every later generation starts above this version, by a lossless jump. It never decreases.
  Version min_version = 0;
  std::optional<BackupConfiguration> backup;
  std::vector<StoppedBackup> stopped_backups;  // The last few, oldest first.
  CIRRUS_STORED_FIELDS((1, replica_count), (2, commit_proxy_count), (3, read_version_proxy_count),
                       (4, resolver_count), (5, log_group_count), (6, spare_storage_count),
                       (7, drained_nodes), (8, revoked_credentials), (9, version),
                       (12, maintenance), (13, retired_nodes), (14, drain_targets),
                       (15, recent_changes), (20, min_version), (40, backup),
                       (41, stopped_backups));

  bool is_drained(NodeId node) const {
    return std::ranges::find(drained_nodes, node) != drained_nodes.end();
  }

  bool is_retired(NodeId node) const {
    return std::ranges::binary_search(retired_nodes, node) && is_drained(node);
  }

  // Null if no request for `base_version` has been decided, or its outcome is not recorded.
  const ConfigurationChange* find_change(uint64_t base_version) const {
    const auto change =
        std::ranges::find(recent_changes, base_version, &ConfigurationChange::base_version);
    return change == recent_changes.end() ? nullptr : &*change;
  }

  friend bool operator==(const ClusterConfiguration&, const ClusterConfiguration&) = default;
};

// `replica_count` logs in distinct zones with identical contents.
struct LogGroup {
  std::vector<RoleInstance> replicas;
  // Set if the replicas lack committed versions after this one, and an operator has accepted that
  // loss. Readers skip from here to the end of the generation.
  std::optional<Version> last_surviving_version;
  // Set once an operator has forced the recovery of the generation: the version that the replicas
  // could supply to the last accepted plan. Ending below it needs the operator's consent again.
  std::optional<Version> forced_version;
  // Set if an operator has given up the logs with the later versions, or if a retired generation
  // was reinstated without them. To readers, these are trimmed.
  std::optional<Version> last_readable_version;
  // The replicas whose nodes the last `force-coordinators` did not reach. The operator has accepted
  // the loss of what only they hold.
  std::vector<rpc::ServiceId> abandoned_replicas;
  CIRRUS_STORED_FIELDS((1, replicas), (2, last_surviving_version), (3, forced_version),
                       (4, last_readable_version), (5, abandoned_replicas));

  friend bool operator==(const LogGroup&, const LogGroup&) = default;
};

// The logs of one generation. They serve the versions in (begin_version, end version], where the
// end version is the next generation's begin_version; the newest generation has no end. Versions
// up to recovery_version were copied from the previous generation, none exist between
// recovery_version and start_version, and start_version is an empty, committed record.
struct Generation {
  GenerationId id = 0;
  Version begin_version = 0;
  Version recovery_version = 0;
  Version start_version = 0;
  std::vector<LogGroup> log_groups;
  // False in disk format 1, where each metadata stream has the group of its own id.
  bool is_metadata_in_one_group = false;
  // Whether the metadata is empty at `start_version`, because its logs are lost.
  bool resets_metadata = false;
  // Set if a node has known this version to be committed while the logs of a group lacked it.
  std::optional<Version> witnessed_version;
  CIRRUS_STORED_FIELDS((1, id), (2, begin_version), (3, recovery_version), (4, start_version),
                       (5, log_groups), (6, is_metadata_in_one_group), (10, resets_metadata),
                       (11, witnessed_version));

  size_t get_group_index(StreamId stream) const {
    return is_metadata_in_one_group ? get_log_group_index(stream, log_groups.size())
                                    : stream % log_groups.size();
  }

  friend bool operator==(const Generation&, const Generation&) = default;
};

// The versions in (from_version, to_version] that a recovery skipped.
struct VersionJump {
  Version from_version = 0;
  Version to_version = 0;
  CIRRUS_STORED_FIELDS((1, from_version), (2, to_version));

  friend bool operator==(const VersionJump&, const VersionJump&) = default;
};

// Where a node runs after `count` moves of its data directory. A copy of that directory at another
// address is the node only if it has a higher count.
struct NodeMove {
  NodeId node = 0;
  Address address;
  uint32_t count = 0;
  CIRRUS_STORED_FIELDS((1, node), (2, address), (3, count));

  friend bool operator==(const NodeMove&, const NodeMove&) = default;
};

struct ClusterState {
  // Random at creation. A node that has joined one instance refuses every other.
  uint64_t instance_id = 0;
  std::vector<NodeInfo> coordinators;
  VersionLimits limits;
  ClusterConfiguration configuration;
  // Oldest first; empty until the first recovery.
  std::vector<Generation> generations;
  // Oldest first: the jumps within the outcome retention.
  std::vector<VersionJump> recent_jumps;
  History history;
  // The last move of each node that has moved, by node id.
  std::vector<NodeMove> node_moves;
  // The nodes whose last report, to any controller, named quarantined, stranded or unopened data.
  std::vector<NodeInfo> unused_data_holders;
  // The addresses and zones of the last drained nodes, oldest first, for an undo while they are
  // down.
  std::vector<NodeInfo> drained_node_locations;
  std::optional<TeamSuspension> team_suspension;
  std::optional<StoredRecoveryPlan> recovery_plan;  // The last one that an operator has accepted.
  // The start version of the last forced recovery that had a loss of ranges. Its salvage may have
  // lost any earlier commit.
  Version accepted_loss_version = 0;
  // Nodes of a forked history. No generation starts until a new incarnation clears the list.
  std::vector<Address> conflicting_coordinators;
  // Oldest first. A client compares them with its cluster file.
  std::vector<Address> former_coordinators;
  // The sum of all jumps since disk format 3.
  Version skipped_version_count = 0;
  ClockState clock;
  // The id of the last restore from disk snapshots. See TenantInfo::is_expiry_active().
  IncarnationId expiry_suspension_id = 0;
  // One node from each of a few zones. A dead spare zone stays until it is drained, so that no
  // controller takes a degraded cluster for one without a spare zone.
  std::vector<NodeInfo> zone_representatives;
  CIRRUS_STORED_FIELDS((1, instance_id), (2, coordinators), (3, limits), (4, configuration),
                       (5, generations), (6, recent_jumps), (7, history), (8, node_moves),
                       (13, unused_data_holders), (37, drained_node_locations),
                       (17, team_suspension), (61, recovery_plan), (31, accepted_loss_version),
                       (53, conflicting_coordinators), (71, former_coordinators),
                       (30, skipped_version_count), (80, clock), (81, expiry_suspension_id),
                       (82, zone_representatives));

  // A clock that runs while the cluster commits. Requires: `version` is of the last generation.
  int64_t get_service_seconds(Version version) const {
    return std::max<Version>(version - skipped_version_count, 0) / kVersionsPerSecond;
  }

  // Returns null unless a plan is accepted, and not known to be applied.
  const StoredRecoveryPlan* find_accepted_plan() const {
    return recovery_plan && recovery_plan->state == PlanState::accepted ? &*recovery_plan : nullptr;
  }

  // Returns null if every team takes commits. Requires: a generation.
  const TeamSuspension* find_team_suspension() const {
    const bool is_current = team_suspension && team_suspension->generation == generations.back().id;
    return is_current ? &*team_suspension : nullptr;
  }

  std::vector<Address> get_coordinator_addresses() const {
    std::vector<Address> addresses(coordinators.size());
    std::ranges::transform(coordinators, addresses.begin(), &NodeInfo::address);
    return addresses;
  }

  // Adds the addresses that `new_coordinators` lacks to `former_coordinators`.
  void replace_coordinators(std::vector<NodeInfo> new_coordinators);

  // The least number of a tenant that is created in the timeline with `start_version`, or later. No
  // start version is used twice, and a cluster has far more versions than tenants. The instance id
  // separates the tenants of a recreated cluster.
  uint64_t get_min_tenant_number(Version start_version) const {
    return instance_id / 4 + static_cast<uint64_t>(start_version);
  }

  // Returns the version `span` before `version`, not counting recovery jumps; at least 0.
  Version subtract_service_versions(Version version, Version span) const;

  friend bool operator==(const ClusterState&, const ClusterState&) = default;
};

// Returns 0 before the first recovery.
inline GenerationId get_last_generation(const ClusterState& state) {
  return state.generations.empty() ? 0 : state.generations.back().id;
}

// The nodes that are the likeliest to know a successor of `state`. It may repeat an address.
std::vector<Address> list_coordinators_and_logs(const ClusterState& state);

// Orders the values of the register.
struct WriteStamp {
  uint64_t ballot = 0;
  uint64_t sequence = 0;
  CIRRUS_FIELDS((1, ballot), (2, sequence));

  friend auto operator<=>(const WriteStamp&, const WriteStamp&) = default;
};

// The roles whose loss ends the generation, apart from the logs.
struct TransactionRoles {
  RoleInstance sequencer;
  std::vector<RoleInstance> commit_proxies;
  std::vector<RoleInstance> resolvers;
  CIRRUS_FIELDS((1, sequencer), (2, commit_proxies), (3, resolvers));
};

// Orders views: by the publishing controller's ballot, then by its count of changes.
struct ViewId {
  uint64_t ballot = 0;
  uint64_t sequence = 0;
  CIRRUS_FIELDS((1, ballot), (2, sequence));

  friend auto operator<=>(const ViewId&, const ViewId&) = default;
};

// What the controller tells every node. `state` has always been written to a quorum, has at least
// one generation, and carries the current address of each log.
struct ClusterView {
  ViewId id;
  ClusterState state;
  Address controller;
  TransactionRoles transaction_roles;

  // A node runs these roles exactly while its newest view lists them, and starts them afresh for
  // each generation. The controller replaces a lost one without a recovery.
  std::vector<RoleInstance> read_version_proxies;
  std::optional<RoleInstance> distributor;
  std::optional<RoleInstance> rate_limiter;

  // Commit proxies refuse growth with disk_full while this is set.
  bool is_log_space_low = false;
  // Roughly how long a node on the transaction path may be silent; zero if it is unknown.
  Duration failure_timeout{};
  // Such a node in the controller's zone, preferably its own. If the zone fails, only an election
  // replaces that node's roles, so the controller's lease then follows `failure_timeout`.
  std::optional<NodeInfo> colocated_node;
  // See ClockComparison. The election of the controller avoids them.
  std::vector<NodeId> wrong_clock_nodes;
  // Whether the controller was already recovering from the last generation when it sent this copy.
  bool has_generation_ended = false;
  CIRRUS_FIELDS((1, id), (2, state), (3, controller), (4, transaction_roles),
                (5, read_version_proxies), (6, distributor), (7, rate_limiter),
                (8, is_log_space_low), (9, register_stamp), (10, membership_number),
                (14, failure_timeout), (15, colocated_node), (16, wrong_clock_nodes),
                (30, has_generation_ended));

  // Of the register value that holds `state`.
  WriteStamp register_stamp;
  uint64_t membership_number = 0;

  const Generation& get_generation() const { return state.generations.back(); }
};

}  // namespace cirrus
