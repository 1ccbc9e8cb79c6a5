#pragma once

#include <memory>

#include "protocol/proxy_messages.h"
#include "rpc/responder.h"

namespace cirrus::commit_proxy {

// The storage work for a mutation, apart from its bytes.
inline constexpr size_t kMutationOverheadBytes = 128;

// What validation learns about a request.
struct RequestSummary {
  size_t byte_count = 0;  // In memory, plus kMutationOverheadBytes for each mutation.
  bool has_versionstamps = false;
  bool can_grow = false;  // False if every mutation only removes data.
};

// Checks all that does not depend on the commit version or the metadata.
Result<RequestSummary> validate_request(const CommitRequest& request,
                                        const rpc::Principal& principal);

// Turns each versionstamped mutation into a `set`. Requires: the request is valid.
void substitute_versionstamps(CommitRequest& request, BytesView versionstamp);

// Whether the mutation can add data.
inline bool can_grow(MutationType type) {
  return type != MutationType::clear && type != MutationType::clear_range &&
         type != MutationType::compare_and_clear;
}

struct Transaction {
  CommitRequest request;
  RequestSummary summary;
  rpc::Responder<CommitReply> responder;
  Instant queue_time;
  // The time spent queued behind commits of the same tenant.
  Duration backlog_delay{};
  bool is_large = false;  // Whether it has at least min_bulk_bytes.
  bool is_bulk = false;   // Whether it counts against its tenant's window.
};

using TransactionPointer = std::unique_ptr<Transaction>;

}  // namespace cirrus::commit_proxy
