#pragma once

// The messages between a commit proxy and the sequencer.

#include <variant>
#include <vector>

#include "protocol/metadata.h"
#include "protocol/resolver_messages.h"

namespace cirrus {

// One link of the version chain. No later version commits until a proxy has logged this one.
struct VersionGrant {
  Version previous_version = 0;
  Version version = 0;
  // A log is short of disk space, so the batch takes no transaction that can grow the database.
  bool is_growth_paused = false;
  bool is_contended = false;  // Asks the receiver to poll; see Runtime::request_polling().
  // The bytes of mutations that the fullest log can take in this batch, if it is short of space.
  std::optional<uint64_t> max_commit_bytes;
  CIRRUS_FIELDS((1, previous_version), (2, version), (4, is_growth_paused), (5, is_contended),
                (6, max_commit_bytes));
};

// Only the committed version has changed. The first event of each session is one.
struct CommitNotice {
  static constexpr uint32_t kVariantNumber = 1;
};

// Answers the proxy's oldest unanswered SubmitBatchMessage.
struct BatchGrant {
  static constexpr uint32_t kVariantNumber = 2;
  VersionGrant grant;
  std::vector<Rejection> rejections;
  CIRRUS_FIELDS((1, grant), (2, rejections));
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

// Follows each conflict of a BatchGrant, when that transaction should retry. The session then
// reports every commit through `min_read_version`.
struct RetryRelease {
  static constexpr uint32_t kVariantNumber = 5;
  Version batch_version = 0;
  uint32_t batch_index = 0;
  Version min_read_version = 0;
  bool can_resend = false;  // See AwaitRetryReply.
  CIRRUS_FIELDS((1, batch_version), (2, batch_index), (3, min_read_version), (4, can_resend));
};

using SessionEvent = std::variant<CommitNotice, BatchGrant, EmptyGrant, DeltaGrant, RetryRelease>;

struct SessionUpdate {
  Version committed_version = 0;
  SessionEvent event;
  // Sent periodically while a log awaits disk space and no version can be granted.
  bool is_granting_suspended = false;
  CIRRUS_FIELDS((1, committed_version), (5, event), (6, is_granting_suspended));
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

struct SubmittedTransaction {
  ConflictRanges ranges;
  Version expiry_version = 0;
  // Further written keys, each preceded by its size, as in set_versionstamped_key.
  BytesView versionstamped_keys;

  void encode(Writer& writer) const {
    ranges.encode(writer);
    writer.write(expiry_version);
    writer.write_bytes(versionstamped_keys);
  }
  static SubmittedTransaction decode(Reader& reader) {
    return {ConflictRanges::decode(reader), reader.read<Version>(), reader.read_bytes()};
  }
};

// One-way. The version and the verdicts arrive on the proxy's session.
struct SubmitBatchMessage {
  static constexpr rpc::MessageSpec kSpec{"sequencer.submit_batch"};

  uint32_t proxy_index = 0;
  PackedList<SubmittedTransaction> transactions;  // By batch index.
  bool is_contended = false;                      // Whether many transactions are waiting for keys.
  // Whether the proxy has the client resend a transaction without reads whose verdict is
  // `conflict`.
  bool can_defer_blind_writes = false;
  CIRRUS_FIELDS((1, proxy_index), (2, transactions), (3, is_contended),
                (4, can_defer_blind_writes));
};

}  // namespace cirrus
