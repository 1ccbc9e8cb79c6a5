#pragma once

// The payloads of a batch for one log group, before its version and its verdicts are known.

#include <span>
#include <vector>

#include "base/packed_list.h"
#include "protocol/log_messages.h"
#include "protocol/resolver_messages.h"

namespace cirrus {

// The mutations of one transaction in a payload. They end where the next span begins.
struct TransactionSpan {
  uint16_t batch_index = 0;
  uint32_t begin_offset = 0;

  void encode(Writer& writer) const {
    writer.write_fixed(batch_index);
    writer.write_fixed(begin_offset);
  }
  static TransactionSpan decode(Reader& reader) {
    return {reader.read_fixed<uint16_t>(), reader.read_fixed<uint32_t>()};
  }
};

struct PayloadDraft {
  StreamId stream = 0;
  Bytes payload;
  PackedList<TransactionSpan> spans;
  std::vector<uint32_t> versionstamp_offsets;  // The stamps lack only the version.
  Bytes outcomes;  // The value of the outcome record, if the stream holds its bucket.
  CIRRUS_FIELDS((1, stream), (2, payload), (3, spans), (4, versionstamp_offsets), (5, outcomes));
};

struct RecordDraft {
  std::vector<PayloadDraft> payloads;  // In stream order.
  TenantId outcome_bucket = 0;
  CIRRUS_FIELDS((1, payloads), (2, outcome_bucket));
};

// Fails with malformed_message if an offset lies outside its payload.
Status check_draft(const RecordDraft& draft);

// Fills in the versionstamps, removes the rejected transactions and adds the outcome record.
// Requires: check_draft(draft) succeeds.
std::vector<StreamPayload> complete_draft(RecordDraft draft, Version version,
                                          std::span<const Rejection> rejections);

// From a commit proxy, while the resolvers check the batch. The log holds the draft until it gets
// its DraftOrder or an AppendMessage that replaces it, and replies once that record is durable.
struct StageDraftRequest {
  static constexpr rpc::MessageSpec kSpec{"log.stage_draft"};
  using Reply = DurableReply;

  DraftId id = kNoDraft;
  Version known_committed_version = 0;
  RecordDraft draft;
  CIRRUS_FIELDS((1, id), (2, known_committed_version), (3, draft));
};

// Gives a draft its position in the version chain, and its verdicts.
struct DraftOrder {
  DraftId id = kNoDraft;
  Version previous_version = 0;
  Version version = 0;
  Version known_committed_version = 0;
  std::vector<Rejection> rejections;
  bool is_contended = false;  // Asks the receiver to poll; see Runtime::request_polling().
  CIRRUS_FIELDS((1, id), (2, previous_version), (3, version), (4, known_committed_version),
                (5, rejections), (6, is_contended));
};

// One-way, from the sequencer to every log. An order may arrive before its draft.
struct OrderDraftsMessage {
  static constexpr rpc::MessageSpec kSpec{"log.order_drafts"};

  std::vector<DraftOrder> orders;
  CIRRUS_FIELDS((1, orders));
};

}  // namespace cirrus
