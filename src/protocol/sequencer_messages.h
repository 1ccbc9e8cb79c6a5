#pragma once

// Messages to the sequencer.

#include <optional>
#include <vector>

#include "protocol/metadata.h"

namespace cirrus {

// One link of the version chain. No later version commits until the proxy has logged this one.
struct VersionGrant {
  Version previous_version = 0;
  Version version = 0;
  // False for a batch that the sequencer starts by itself, which takes no transactions.
  bool is_requested = false;
  // A log is short of disk space, so the batch takes no transaction that can grow the database.
  bool is_growth_paused = false;
  bool is_contended = false;  // Asks the receiver to poll; see Runtime::request_polling().
  CIRRUS_FIELDS((1, previous_version), (2, version), (3, is_requested), (4, is_growth_paused),
                (5, is_contended));
};

struct BoundDelta {
  MetadataDelta delta;
  Version commit_version = 0;
  CIRRUS_FIELDS((1, delta), (2, commit_version));
};

// Updates arrive in order, so `delta` and `resolver_boundaries` apply to this grant and to every
// later one. The proxy whose update has both a delta and a grant writes that delta to the logs.
struct ProxyUpdate {
  Version committed_version = 0;
  std::optional<BoundDelta> delta;
  // If not empty: resolver i owns the absolute keys in [boundaries[i], boundaries[i + 1]).
  std::vector<Bytes> resolver_boundaries;
  std::optional<VersionGrant> grant;
  CIRRUS_FIELDS((1, committed_version), (2, delta), (3, resolver_boundaries), (4, grant));
};

// A commit proxy's session. The sequencer grants no version before every proxy has opened one, and
// the end of a session ends the generation.
struct OpenProxySessionRequest {
  static constexpr rpc::MessageSpec kSpec{"sequencer.open_proxy_session"};
  using Item = ProxyUpdate;

  uint32_t proxy_index = 0;
  MetadataVersion metadata_version = 0;  // Of the metadata at the generation's start version.
  CIRRUS_FIELDS((1, proxy_index), (2, metadata_version));
};

// One-way. The grant arrives on the proxy's session.
struct RequestGrantMessage {
  static constexpr rpc::MessageSpec kSpec{"sequencer.request_grant"};

  uint32_t proxy_index = 0;
  bool is_contended = false;  // Whether many transactions are waiting for keys.
  CIRRUS_FIELDS((1, proxy_index), (2, is_contended));
};

// One-way. A proxy is told when its own batches commit; this asks for all commits through
// `version`.
struct WatchCommitMessage {
  static constexpr rpc::MessageSpec kSpec{"sequencer.watch_commit"};

  uint32_t proxy_index = 0;
  Version version = 0;
  CIRRUS_FIELDS((1, proxy_index), (2, version));
};

// One-way, from a log after each sync, and periodically while nothing commits.
struct DurableVersionMessage {
  static constexpr rpc::MessageSpec kSpec{"sequencer.report_durable_version"};

  rpc::ServiceId log = 0;
  Version durable_version = 0;
  bool is_writing = false;  // Whether later versions wait for the disk.
  bool has_space_shortage = false;
  CIRRUS_FIELDS((1, log), (2, durable_version), (3, is_writing), (4, has_space_shortage));
};

struct ProposeDeltaReply {
  Version commit_version = 0;
  CIRRUS_FIELDS((1, commit_version));
};

// Replies once the delta is committed. Fails with stale_metadata if another delta came first.
struct ProposeDeltaRequest {
  static constexpr rpc::MessageSpec kSpec{"sequencer.propose_delta"};
  using Reply = ProposeDeltaReply;

  MetadataDelta delta;
  CIRRUS_FIELDS((1, delta));
};

struct CommittedVersionReply {
  Version committed_version = 0;
  // Metadata at or after this commit version includes every committed delta. It is the
  // generation's start version until a delta commits.
  Version last_delta_version = 0;
  bool is_contended = false;  // Whether a commit proxy has recently reported contention.
  CIRRUS_FIELDS((1, committed_version), (2, last_delta_version), (3, is_contended));
};

// The answer is current only if the generation is confirmed open after the request was sent.
struct CommittedVersionRequest {
  static constexpr rpc::MessageSpec kSpec{"sequencer.get_committed_version"};
  using Reply = CommittedVersionReply;
};

}  // namespace cirrus
