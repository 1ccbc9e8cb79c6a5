#pragma once

// Messages to the sequencer from roles outside the commit path.

#include "protocol/metadata.h"

namespace cirrus {

// One-way, from a log after each sync.
struct DurableVersionMessage {
  static constexpr rpc::MessageSpec kSpec{"sequencer.report_durable_version"};

  rpc::ServiceId log = 0;
  Version durable_version = 0;
};

struct ProposeDeltaReply {
  Version commit_version = 0;
};

// Replies once the delta is committed. Fails with stale_metadata if another delta came first.
struct ProposeDeltaRequest {
  static constexpr rpc::MessageSpec kSpec{"sequencer.propose_delta"};
  using Reply = ProposeDeltaReply;

  MetadataDelta delta;
};

struct CommittedVersionReply {
  Version committed_version = 0;
  // Metadata at or after this commit version includes every committed delta. It is the
  // generation's start version until a delta commits.
  Version last_delta_version = 0;
};

// The answer is current only if the generation is confirmed open after the request was sent.
struct CommittedVersionRequest {
  static constexpr rpc::MessageSpec kSpec{"sequencer.get_committed_version"};
  using Reply = CommittedVersionReply;
};

}  // namespace cirrus
