#pragma once

// The messages between a commit proxy and the sequencer.

#include <variant>
#include <vector>

#include "protocol/metadata.h"

namespace cirrus {

// One link of the version chain. No later version commits until a proxy has logged this one.
struct VersionGrant {
  Version previous_version = 0;
  Version version = 0;
  // A log is short of disk space, so the batch takes no transaction that can grow the database.
  bool is_growth_paused = false;
  bool is_contended = false;  // Asks the receiver to poll; see Runtime::request_polling().
  CIRRUS_FIELDS((1, previous_version), (2, version), (4, is_growth_paused), (5, is_contended));
};

// Only the committed version has changed. The first event of each session is one.
struct CommitNotice {
  static constexpr uint32_t kVariantNumber = 1;
};

// Answers the proxy's oldest unanswered RequestGrantMessage.
struct BatchGrant {
  static constexpr uint32_t kVariantNumber = 2;
  VersionGrant grant;
  CIRRUS_FIELDS((1, grant));
};

// A version without transactions, which the sequencer has started by itself.
struct EmptyGrant {
  static constexpr uint32_t kVariantNumber = 3;
  VersionGrant grant;
  CIRRUS_FIELDS((1, grant));
};

// Every proxy applies the delta, and the one at `writer_index` logs its version.
struct DeltaGrant {
  static constexpr uint32_t kVariantNumber = 4;
  VersionGrant grant;
  MetadataDelta delta;
  uint32_t writer_index = 0;
  CIRRUS_FIELDS((1, grant), (2, delta), (3, writer_index));
};

// From the next grant on, resolver i owns the absolute keys in [boundaries[i], boundaries[i + 1]).
struct BoundaryChange {
  static constexpr uint32_t kVariantNumber = 5;
  std::vector<Bytes> boundaries;
  CIRRUS_FIELDS((1, boundaries));
};

using SessionEvent = std::variant<CommitNotice, BatchGrant, EmptyGrant, DeltaGrant, BoundaryChange>;

struct SessionUpdate {
  Version committed_version = 0;
  SessionEvent event;
  CIRRUS_FIELDS((1, committed_version), (5, event));
};

// The session delivers the grants in version order. The sequencer grants no version before every
// proxy has opened one, and the end of a session ends the generation.
struct OpenProxySessionRequest {
  static constexpr rpc::MessageSpec kSpec{"sequencer.open_proxy_session"};
  using Item = SessionUpdate;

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

}  // namespace cirrus
