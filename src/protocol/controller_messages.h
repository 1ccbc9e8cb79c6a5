#pragma once

// Requests to kControllerService. A node that is not the controller answers unknown_service.

#include <optional>
#include <string>
#include <vector>

#include "protocol/metadata.h"
#include "protocol/node_messages.h"

namespace cirrus {

// A node's session with the controller: the stream carries each new view, and the controller
// treats the loss of its connection as the failure of the node.
struct RegisterNodeRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.register_node"};
  using Item = ClusterView;

  NodeReport report;
  CIRRUS_FIELDS((1, report));
};

// One-way, periodically and at once when a role's health changes.
struct HeartbeatMessage {
  static constexpr rpc::MessageSpec kSpec{"controller.heartbeat"};

  NodeReport report;
  CIRRUS_FIELDS((1, report));
};

// Why a storage member makes no durable progress, although a teammate does.
enum class StorageStall : uint8_t { none, restart_loop, flush, rebuild, fetch };

struct NodeStatus {
  NodeReport report;  // The last one received.
  bool is_alive = false;
  // Alive, but with a stalled disk, unreachable for its peers, or with a `storage_stall`.
  bool is_suspect = false;
  Duration silence{};
  Duration unhealthy_duration{};  // For how long it has been dead or suspect.
  StorageStall storage_stall = StorageStall::none;
  bool is_cut_off = false;       // It lacks a link to or from the controller, so it gets no role.
  bool lacks_log_space = false;  // A log on its disk would refuse growth, or not start.
  CIRRUS_FIELDS((1, report), (2, is_alive), (3, is_suspect), (4, silence), (5, unhealthy_duration),
                (6, storage_stall), (10, is_cut_off), (11, lacks_log_space));
};

inline bool has_complete_copy(TeamId team, const NodeReport& report) {
  return report.storage && report.storage->team == team && report.storage->has_complete_copy;
}

// Whether the member's disk and the logs together hold all data of `team`. A trim before its
// retention version may have passed its disk, even if it has the versions between in memory. Until
// it has applied that version, it may also be unaware of a shard that the team has received.
inline bool has_recoverable_copy(TeamId team, const TeamMember& member, const NodeReport& report) {
  const std::optional<StorageProgress>& progress = report.storage;
  return has_complete_copy(team, report) && progress->joined_version == member.joined_version &&
         report.boot_id == member.boot_id &&
         progress->applied_version >= member.retention_version &&
         progress->durable_version >= member.retention_version - 1;
}

struct ListNodesReply {
  std::vector<NodeStatus> nodes;
  // The availability zones that are down or have just returned. Their storage nodes are not
  // replaced.
  std::vector<std::string> awaited_availability_zones;
  CIRRUS_FIELDS((1, nodes), (2, awaited_availability_zones));
};

// Lists the nodes that have registered with this controller.
struct ListNodesRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.list_nodes", rpc::Access::administrator};
  using Reply = ListNodesReply;
};

enum class RecoveryPhase : uint8_t { claim, fence, recruit, publish, complete };

inline std::string_view get_phase_name(RecoveryPhase phase) {
  switch (phase) {
    case RecoveryPhase::claim:
      return "claim";
    case RecoveryPhase::fence:
      return "fence";
    case RecoveryPhase::recruit:
      return "recruit";
    case RecoveryPhase::publish:
      return "publish";
    case RecoveryPhase::complete:
      return "complete";
  }
  return "unknown";
}

// The running recovery, or the last one if `phase` is complete.
struct RecoveryStatus {
  RecoveryPhase phase = RecoveryPhase::claim;
  std::string reason;
  std::string waiting_for;
  std::string last_error;  // Why the previous attempt failed.
  uint32_t attempt_count = 0;
  Duration duration{};
  // The generation that is being replaced; 0 until the register has been read.
  GenerationId previous_generation = 0;
  bool is_plan_void = false;  // Whether the recovery lacks a source of its accepted plan.
  CIRRUS_FIELDS((1, phase), (2, reason), (3, waiting_for), (4, last_error), (5, attempt_count),
                (6, duration), (7, previous_generation), (11, is_plan_void));
};

struct TeamStatus {
  Team team;
  uint32_t shard_count = 0;
  uint32_t incoming_shard_count = 0;
  CIRRUS_FIELDS((1, team), (2, shard_count), (3, incoming_shard_count));
};

// A reading of one controller's monotonic clock, which also advances while versions do not.
struct ControllerTime {
  uint64_t term_id = 0;  // Random for each term of a controller.
  Duration elapsed{};    // Since the term began.
  CIRRUS_FIELDS((1, term_id), (2, elapsed));

  friend bool operator==(const ControllerTime&, const ControllerTime&) = default;
};

struct ControllerStatus {
  Address address;
  RecoveryStatus recovery;
  std::optional<ClusterView> view;  // The last one that this controller published.
  std::vector<NodeStatus> nodes;
  std::vector<std::string> awaited_availability_zones;  // See ListNodesReply.
  uint32_t spare_storage_count = 0;                     // The configured or the automatic one.
  Version committed_version = 0;
  uint32_t planned_coordinator_count = 0;  // Above that of `view` until more zones have one.

  // From the committed metadata at `metadata_position`.
  Version metadata_position = 0;
  std::vector<TeamStatus> teams;
  uint64_t tenant_count = 0;

  std::optional<ControllerTime> time;  // Absent from version 0.2.0.

  // How far the coordinators' median wall clock is ahead of the elapsed time, if they disagree.
  std::optional<Duration> clock_disagreement;
  uint64_t suspended_tenant_count = 0;        // Of those in ExpiryState::suspended.
  std::vector<Bytes> suspended_tenant_names;  // The first few.
  CIRRUS_FIELDS((1, address), (2, recovery), (3, view), (4, nodes),
                (40, awaited_availability_zones), (41, spare_storage_count), (5, committed_version),
                (6, planned_coordinator_count), (7, metadata_position), (8, teams),
                (9, tenant_count), (13, time), (80, clock_disagreement),
                (81, suspended_tenant_count), (82, suspended_tenant_names));
};

struct ControllerStatusRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.get_status", rpc::Access::administrator};
  using Reply = ControllerStatus;
};

struct StopApproval {
  bool pauses_transactions = false;  // The cluster has no more zones than replicas.
  CIRRUS_FIELDS((1, pauses_transactions));
};

// Succeeds if, at some time after the arrival of the request, the zone of `node` could stop. Fails
// with operation_failed otherwise.
struct CheckStopRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.check_stop"};
  using Reply = StopApproval;

  NodeInfo node;
  CIRRUS_FIELDS((1, node));
};

struct ShardReplicas {
  KeyRange range;  // Absolute.
  TeamId team = kNoTeam;
  std::vector<NodeInfo> replicas;  // The ready members of `team`.
  CIRRUS_FIELDS((1, range), (2, team), (3, replicas));
};

struct ListShardsReply {
  std::vector<ShardReplicas> shards;  // Adjacent; the first one contains `begin_key`.
  CIRRUS_FIELDS((1, shards));
};

// Returns a bounded number of shards from the controller's committed metadata, which may be stale.
struct ListShardsRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.list_shards", rpc::Access::administrator};
  using Reply = ListShardsReply;

  Bytes begin_key;
  CIRRUS_FIELDS((1, begin_key));
};

// Changes the fields that are set, and replies with the configuration once it is in the register.
// An empty request only reads it. Any other applies only to `configuration_version`, so a delayed
// duplicate undoes no later request. It fails with not_committed if it has expired, or if another
// request has used that version; ClusterConfiguration::find_change() has the outcome.
struct ConfigureRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.configure", rpc::Access::administrator};
  using Reply = ClusterConfiguration;

  std::optional<uint32_t> commit_proxy_count;
  std::optional<uint32_t> read_version_proxy_count;
  std::optional<uint32_t> resolver_count;
  std::optional<uint32_t> log_group_count;
  std::optional<uint32_t> spare_storage_count;
  std::vector<NodeId> nodes_to_drain;
  std::vector<NodeId> nodes_to_undrain;
  std::vector<uint64_t> credentials_to_revoke;
  uint64_t configuration_version = 0;
  // One with a zone fails with invalid_argument or operation_failed unless that zone may stop.
  std::optional<Maintenance> maintenance;
  // If not 0, `maintenance` ends this many versions after the change, whatever its end_version.
  Version maintenance_span = 0;
  std::vector<DrainTarget> targets_to_drain;
  std::vector<DrainTarget> targets_to_undrain;
  // Without an id, a duplicate succeeds exactly while its change is in effect.
  uint64_t request_id = 0;
  std::optional<ControllerTime> expiry;  // The request also expires with that term.
  Version min_version = 0;               // A value below the configured one has no effect.
  std::optional<BackupChange> backup_change;
  CIRRUS_FIELDS((1, commit_proxy_count), (2, read_version_proxy_count), (3, resolver_count),
                (4, log_group_count), (5, spare_storage_count), (6, nodes_to_drain),
                (7, nodes_to_undrain), (8, credentials_to_revoke), (9, configuration_version),
                (12, maintenance), (13, maintenance_span), (14, targets_to_drain),
                (15, targets_to_undrain), (16, request_id), (17, expiry), (20, min_version),
                (40, backup_change));

  friend bool operator==(const ConfigureRequest&, const ConfigureRequest&) = default;
};

}  // namespace cirrus
