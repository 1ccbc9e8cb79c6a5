#pragma once

// What a node reports about itself, and the requests to kNodeService.

#include <optional>
#include <string>
#include <vector>

#include "protocol/cluster_state.h"
#include "runtime/file_system.h"

namespace cirrus {

// `name` is snake_case with its unit; the name of a counter ends in "_total".
struct Metric {
  std::string name;
  double value = 0;
  CIRRUS_FIELDS((1, name), (2, value));
};

Metric make_metric(std::string name, auto value) {
  return {std::move(name), static_cast<double>(value)};
}

// What the controller needs to judge a role. It travels in every heartbeat.
struct RoleHealth {
  RoleKind kind = RoleKind::storage;
  rpc::ServiceId service = 0;
  // Set if the role cannot continue, for example after losing a message of the commit chain.
  std::optional<Error> failure;
  // Peers that this role currently fails to reach or waits too long for.
  std::vector<NodeId> suspected_nodes;
  // Set for a log that was found at a restart, and so may be on an older disk.
  bool has_restarted = false;
  // Of a log: the disk space that trimming or retirement can free.
  uint64_t reclaimable_bytes = 0;
  // Of an open log: whether trimming has failed to free enough.
  bool is_space_low = false;
  // Since the role started: the packets from clients, or the batches that a log has sent.
  uint64_t packet_count = 0;
  bool is_awaiting_space = false;  // An open log cannot write until its disk has free space.
  // Of a backup or a tenant copy: the logs should keep all streams after this version; 0 until it
  // is known.
  Version retained_version = 0;
  uint64_t appended_bytes = 0;  // Of an open log, since it started.
  CIRRUS_FIELDS((1, kind), (2, service), (3, failure), (4, suspected_nodes), (5, has_restarted),
                (6, reclaimable_bytes), (7, is_space_low), (12, packet_count),
                (13, is_awaiting_space), (20, retained_version), (35, appended_bytes));
};

struct StorageProgress {
  // The team whose data the node holds or is copying; kNoTeam for a spare.
  TeamId team = kNoTeam;
  Version joined_version = 0;
  // Whether the node has a durable copy of all that the team owns at durable_version.
  bool has_complete_copy = false;
  Version applied_version = 0;
  // No recovery may choose a lower version.
  Version committed_version = 0;
  Version durable_version = 0;
  // The logs must keep the team's stream after this version.
  Version retained_version = 0;
  uint64_t stored_bytes = 0;
  // Memory held by mutations that have not reached the engine.
  uint64_t queued_bytes = 0;
  // Disk space that the node needs beyond what it uses: for the changes in its memory and those
  // that arrive before a refusal of growth could take effect, and for the output of one compaction.
  uint64_t unpersisted_bytes = 0;
  uint64_t compaction_bytes = 0;
  // Whether the node holds an intact copy that the logs cannot continue.
  bool is_stranded = false;
  // Whether the node has found damage in its copy, and has no other yet.
  bool is_damaged = false;
  Version timeline = 0;  // Of `committed_version`; see HistoryPoint.
  // For how long the member's rebuild has not advanced, and all of its shard fetches have failed.
  Duration rebuild_stall{};
  Duration fetch_stall{};
  bool may_hold_lost_commits = false;  // In the stranded or damaged copy.
  // Set until the copy is converted to the native engine: the bytes of rows that remain in RocksDB.
  std::optional<uint64_t> unconverted_bytes;
  bool is_converting = false;  // False while the conversion waits, for example for a teammate.
  // The size of the engine's tables, after compression. If absent, `stored_bytes` applies.
  std::optional<uint64_t> file_bytes;
  // `compaction_bytes` grows with the tables up to this size. A spare reports it too.
  uint64_t max_compaction_bytes = 0;
  CIRRUS_FIELDS((1, team), (2, joined_version), (3, has_complete_copy), (4, applied_version),
                (5, committed_version), (6, durable_version), (7, retained_version),
                (8, stored_bytes), (9, queued_bytes), (10, unpersisted_bytes),
                (11, compaction_bytes), (12, is_stranded), (13, is_damaged), (14, timeline),
                (20, rebuild_stall), (21, fetch_stall), (22, may_hold_lost_commits),
                (30, unconverted_bytes), (31, is_converting), (32, file_bytes),
                (33, max_compaction_bytes));
};

// The recent median durations of operations that are the same on every node; zero if not measured.
struct ProbeTimes {
  Duration computation{};
  Duration round_trip{};  // To the coordinators of other zones.
  Duration durable_write{};
  CIRRUS_FIELDS((1, computation), (2, round_trip), (3, durable_write));
};

// A recovery that was still running when its controller's term ended.
struct UnfinishedRecovery {
  GenerationId published_generation = 0;  // The newest one that the controller knew.
  Duration duration{};                    // From the recovery's start until the report.
  std::string reason;
  CIRRUS_FIELDS((1, published_generation), (2, duration), (3, reason));
};

struct NodeReport {
  NodeInfo node;
  BootId boot_id = 0;
  NodeCapabilities capabilities;
  uint32_t process_id = 0;
  std::string data_directory;
  // Credential::serial_id of what the node presents on new connections; 0 without TLS.
  uint64_t credential_id = 0;
  // Its Credential::id; also 0 if the node, or the controller that lists it, is older than 0.3.0.
  uint64_t unique_credential_id = 0;
  // The node exits within seconds, or as soon as the view gives it no role.
  bool is_stopping = false;
  // The node's network link has recently been much slower than those of other zones.
  bool is_link_slow = false;

  // The cluster instance that the disk has joined, or 0, and the newest published generation that
  // it has recorded. Recovery stops if they contradict the register.
  uint64_t instance_id = 0;
  GenerationId newest_generation = 0;
  ViewId view_id;

  std::vector<RoleHealth> roles;
  std::optional<StorageProgress> storage;

  DiskSpace disk_space;
  // How long the oldest running job of the control or log_write lane has taken.
  Duration disk_stall{};
  // The same for a single read, write or sync call of the storage engine.
  Duration engine_call_stall{};
  Duration cpu_time{};
  Duration background_cpu_time{};  // The part of `cpu_time` outside the event loop.
  // If set, `cpu_time` grows without work; see Runtime::request_polling().
  bool is_polling = false;
  uint64_t resident_bytes = 0;
  uint32_t quarantined_directory_count = 0;
  // Set unless the node is drained, and has since found no log, copy or quarantine on its disk.
  bool may_hold_data = false;
  // Whether the disk has a log or a copy of a role that `capabilities` excludes.
  bool has_unopened_data = false;
  // Set while a log or copy may hold lost commits, or no view lets the node rule that out, and then
  // until `quarantined_directory_count` includes any resulting quarantine.
  bool may_hold_lost_commits = false;
  // A log recruitment has used up the ballast, and cannot finish until the disk has free space.
  bool is_recruitment_awaiting_space = false;
  // A team that may still need a retired log on this disk, or kNoTeam if none is known.
  TeamId unconfirmed_team = kNoTeam;

  // Of the register value on the disk; zero until the node has caught up after its start.
  WriteStamp register_stamp;
  uint32_t move_count = 0;  // See NodeMove.

  std::string software_version;
  bool lacks_metadata = false;  // The node's follower has not loaded the metadata yet.
  std::optional<ProbeTimes> probe_times;
  HistoryPoint metadata_position;  // No recovery may choose a lower version of its timeline.
  uint64_t epoch = 0;              // Of the node's register value; see Membership.
  // Of the history of `newest_generation`; empty if the node is older than 0.3.0.
  std::optional<Version> branch_version;
  std::optional<int64_t> wall_time_seconds;  // Set with TLS, which alone uses the wall clock.
  HistoryPosition history_position;

  // The highest version that a transaction role of this process has known to be committed.
  HistoryPoint committed_point;
  // Whether all logs of a group have confirmed to this process that they were open. A process that
  // started during an outage has no such confirmation, and so is no witness of the commits before
  // it.
  bool has_seen_running_generation = false;
  GenerationId boot_generation = 0;  // `newest_generation` when the process started.
  std::optional<UnfinishedRecovery> unfinished_recovery;  // Of this process's last term.
  std::optional<HistoryEvidence> history_evidence;        // As on the node's disk.
  // What the disk had at the start of the process; see CommitMark.
  std::optional<HistoryPoint> commit_mark;
  CIRRUS_FIELDS((1, node), (2, boot_id), (3, capabilities), (4, process_id), (5, data_directory),
                (6, credential_id), (7, is_stopping), (25, is_link_slow), (8, instance_id),
                (9, newest_generation), (10, view_id), (11, roles), (12, storage), (13, disk_space),
                (14, disk_stall), (15, cpu_time), (16, resident_bytes),
                (20, quarantined_directory_count), (17, register_stamp), (18, move_count),
                (21, engine_call_stall), (22, software_version), (23, lacks_metadata),
                (30, probe_times), (35, is_polling), (31, background_cpu_time), (41, may_hold_data),
                (42, unique_credential_id), (50, metadata_position), (51, epoch),
                (57, branch_version), (60, wall_time_seconds), (83, has_unopened_data),
                (87, may_hold_lost_commits), (94, is_recruitment_awaiting_space),
                (95, unconfirmed_team), (110, committed_point), (111, has_seen_running_generation),
                (112, boot_generation), (120, unfinished_recovery), (58, history_position),
                (59, history_evidence), (130, commit_mark));
};

// Returns a report that is newer than the request, which no heartbeat is known to be.
struct ReadNodeReportRequest {
  static constexpr rpc::MessageSpec kSpec{"node.read_report"};
  using Reply = NodeReport;
};

struct RoleMetrics {
  RoleKind kind = RoleKind::storage;
  std::vector<Metric> metrics;
  CIRRUS_FIELDS((1, kind), (2, metrics));
};

struct DescribeNodeReply {
  NodeReport report;
  std::vector<RoleMetrics> metrics;
  std::optional<ClusterView> view;  // The newest that the node has seen.
  CIRRUS_FIELDS((1, report), (2, metrics), (3, view));
};

// Answered from local state, so it works in an outage.
struct DescribeNodeRequest {
  static constexpr rpc::MessageSpec kSpec{"node.describe", rpc::Access::administrator};
  using Reply = DescribeNodeReply;
};

// All that a sequencer, commit proxy or resolver knows of its generation before it is published.
struct GenerationLayout {
  Generation generation;
  TransactionRoles roles;
  VersionLimits limits;
  CIRRUS_FIELDS((1, generation), (2, roles), (3, limits));
};

// Starts the sequencer, commit proxy or resolver `instance`, which is listed in `layout`. The node
// ends it when it learns of a later generation, by a view or by another recruitment.
struct RecruitRoleRequest {
  static constexpr rpc::MessageSpec kSpec{"node.recruit_role"};
  using Reply = rpc::Empty;

  RoleKind kind = RoleKind::sequencer;
  RoleInstance instance;
  GenerationLayout layout;
  CIRRUS_FIELDS((1, kind), (2, instance), (3, layout));
};

}  // namespace cirrus
