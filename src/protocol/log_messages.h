#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/cluster_state.h"

namespace cirrus {

// What one version adds to one stream. A team's payload is an encoded MutationList with absolute
// keys; metadata.h describes the metadata streams.
struct StreamPayload {
  StreamId stream = 0;
  Bytes payload;
  CIRRUS_FIELDS((1, stream), (2, payload));
};

// One commit batch, as one log group stores it. Every group gets every version.
struct LogRecord {
  Version previous_version = 0;
  Version version = 0;
  Version known_committed_version = 0;
  std::vector<StreamPayload> payloads;  // In stream order; none is empty.
  CIRRUS_FIELDS((1, previous_version), (2, version), (3, known_committed_version), (4, payloads));
};

// One-way, from a commit proxy. Records of different proxies arrive in any order, and the log
// appends them in chain order. A fenced log discards them. A duplicate is ignored.
struct AppendMessage {
  static constexpr rpc::MessageSpec kSpec{"log.append"};

  LogRecord record;
  bool is_contended = false;  // Asks the receiver to poll; see Runtime::request_polling().
  CIRRUS_FIELDS((1, record), (2, is_contended));
};

// Replies once the log has made `version` durable, which may be never.
struct AwaitDurableRequest {
  static constexpr rpc::MessageSpec kSpec{"log.await_durable"};
  using Reply = rpc::Empty;

  Version version = 0;
  CIRRUS_FIELDS((1, version));
};

struct ConfirmOpenReply {
  Version durable_version = 0;
  CIRRUS_FIELDS((1, durable_version));
};

// Succeeds only while the log is not fenced; otherwise fails with generation_ended.
struct ConfirmOpenRequest {
  static constexpr rpc::MessageSpec kSpec{"log.confirm_open"};
  using Reply = ConfirmOpenReply;
};

struct FenceReply {
  // Everything that the log accepted, now synced.
  Version durable_version = 0;
  Version known_committed_version = 0;
  // False if the process has run since the generation began, which rules out an old disk.
  bool has_restarted = false;
  // If set, the log may lack any version, so the reply is only evidence against other logs.
  bool is_damaged = false;
  // The last and the known committed version, counting frames that are invalid or follow damage.
  Version last_seen_version = 0;
  Version seen_committed_version = 0;
  // Whether the log, even if damaged, serves all its untrimmed versions up to `durable_version`.
  bool is_prefix_readable = false;
  // The restarted log has verified its tail, but may yet find damage in earlier frames.
  bool is_verification_pending = false;
  CIRRUS_FIELDS((1, durable_version), (2, known_committed_version), (3, has_restarted),
                (4, is_damaged), (5, last_seen_version), (6, seen_committed_version),
                (11, is_prefix_readable), (12, is_verification_pending));
};

// Ends appends and confirmations for good.
struct FenceRequest {
  static constexpr rpc::MessageSpec kSpec{"log.fence"};
  using Reply = FenceReply;

  // Unless this is set, a damaged log fails with data_corrupt.
  bool accepts_damaged_log = false;
  CIRRUS_FIELDS((1, accepts_damaged_log));
};

// For one group of the previous generation: replicas whose durable version is at or above the
// recovery version. Each reported a known committed version at or below the new begin_version,
// and a log never discards versions above its own durable known committed version.
struct TailSource {
  std::vector<rpc::Endpoint> replicas;
  CIRRUS_FIELDS((1, replicas));
};

// The controller of a recovery that has passed its fence, and the register state that it recovers.
struct RecoveryOrigin {
  Address controller;
  ClusterState state;
  CIRRUS_FIELDS((1, controller), (2, state));
};

// To kNodeService. Starts a log, which copies (begin_version, recovery_version] of its streams
// from `tail_sources`, appends the empty start record, and replies once all that is durable.
struct RecruitLogRequest {
  static constexpr rpc::MessageSpec kSpec{"node.recruit_log"};
  using Reply = rpc::Empty;

  RoleInstance instance;
  Generation generation;
  uint32_t group_index = 0;
  rpc::Endpoint sequencer;
  std::vector<TailSource> tail_sources;  // Empty for the first generation.
  // Generations that the controller never tried to write to the register. The node deletes their
  // logs, so that failing recoveries do not fill its disk.
  std::vector<GenerationId> abandoned_generations;
  // Set if the register does not list the node as drained. A blocked recovery publishes no view, so
  // only this tells a retired node of an undo. Release 0.2.0 never sets it.
  bool is_node_undrained = false;
  // Lets a node without space confirm its retired logs, although a blocked recovery publishes no
  // view. Earlier builds omit it.
  std::optional<RecoveryOrigin> recovery;
  CIRRUS_FIELDS((1, instance), (2, generation), (3, group_index), (4, sequencer), (5, tail_sources),
                (6, abandoned_generations), (7, is_node_undrained), (8, recovery));
};

// One-way, from the controller: no reader of this log's streams needs versions up to `version`.
struct TrimMessage {
  static constexpr rpc::MessageSpec kSpec{"log.trim"};

  Version version = 0;
  // Only the readers of `held_streams` need versions up to `spill_version`.
  std::vector<StreamId> held_streams;
  Version spill_version = 0;
  CIRRUS_FIELDS((1, version), (2, held_streams), (3, spill_version));

  // The version up to which the log may drop the entries of `stream`.
  Version get_trim_version(StreamId stream) const {
    const bool is_held = std::ranges::count(held_streams, stream) > 0;
    return is_held ? version : std::max(version, spill_version);
  }
};

struct StreamEntry {
  Version version = 0;
  Bytes payload;
  CIRRUS_FIELDS((1, version), (2, payload));
};

// All of a stream's entries after the previous batch, through `end_version`.
struct StreamBatch {
  std::vector<StreamEntry> entries;
  Version end_version = 0;
  // May exceed end_version when the reader lags. Later entries may yet be discarded.
  Version known_committed_version = 0;
  bool is_contended = false;  // Asks the receiver to poll; see Runtime::request_polling().
  // If set, the log may defer the next batch until it gets a StreamDemandMessage.
  bool is_paused = false;
  // The versions that had not committed when the log's last record was made. They advance with
  // time, so this measures the latency of a commit. It is 0 in an idle cluster.
  Version commit_lag = 0;
  // Set if the log has applied SubscribeRequest::group_end_version. Each entry then has its stream.
  bool has_all_streams = false;
  std::vector<StreamId> entry_streams;
  CIRRUS_FIELDS((1, entries), (2, end_version), (3, known_committed_version), (4, is_contended),
                (5, is_paused), (6, commit_lag), (14, has_all_streams), (15, entry_streams));
};

// Streams the entries of `stream` after `position`. Use it through StreamCursor. The stream ends
// with end_of_stream when the log has no more to send, which may be short of `end_version`, or with
// stream_trimmed or data_corrupt. Heartbeats replace the transport's monitoring.
struct SubscribeRequest {
  static constexpr rpc::MessageSpec kSpec{"log.subscribe", rpc::Access::node, false};
  using Item = StreamBatch;

  StreamId stream = 0;
  Version position = 0;
  // The end of an old generation's range, all of which is committed.
  std::optional<Version> end_version;
  bool is_committed_only = false;
  bool skips_trimmed_versions = false;
  // The longest pause between batches while the subscriber is up to date.
  Duration heartbeat_interval{};
  // Names the subscription in a StreamDemandMessage. The log never pauses one with id 0.
  uint64_t subscription_id = 0;
  // Requests the entries of all the log's streams, in one scan that ends at this version.
  std::optional<Version> group_end_version;
  CIRRUS_FIELDS((1, stream), (2, position), (3, end_version), (4, is_committed_only),
                (5, skips_trimmed_versions), (6, heartbeat_interval), (7, subscription_id),
                (15, group_end_version));
};

// What a subscriber needs sooner than a paused stream delivers it.
struct StreamDemand {
  bool has_waiter = false;   // Requests the next batch as soon as the log has any progress.
  bool has_watches = false;  // Requests each later entry as soon as it is known to be committed.
  CIRRUS_FIELDS((1, has_waiter), (2, has_watches));
};

// One-way, from a subscriber. It changes only when batches are sent, never what they state.
struct StreamDemandMessage {
  static constexpr rpc::MessageSpec kSpec{"log.demand"};

  uint64_t subscription_id = 0;
  StreamDemand demand;
  CIRRUS_FIELDS((1, subscription_id), (2, demand));
};

}  // namespace cirrus
