#pragma once

#include <memory>

#include "protocol/proxy_messages.h"
#include "rpc/responder.h"

namespace cirrus::commit_proxy {

// What validation learns about a request.
struct RequestSummary {
  uint32_t range_clear_count = 0;
  uint32_t versionstamped_key_count = 0;
  bool has_versionstamps = false;
  bool can_grow = false;  // False if every mutation only removes data.
  // Whether the reduction has covered the versionstamped keys with write conflict ranges.
  bool are_versionstamped_keys_listed = false;
};

// Checks all that does not depend on the commit version or the metadata.
Result<RequestSummary> validate_request(const CommitRequest& request,
                                        const rpc::Principal& principal);

// Whether the mutation can add data.
inline bool can_grow(MutationType type) {
  return type != MutationType::clear && type != MutationType::clear_range &&
         type != MutationType::compare_and_clear;
}

struct Transaction {
  CommitRequest request;
  RequestSummary summary;
  rpc::Responder<CommitReply> responder;
  size_t work_bytes = 0;  // The result of compute_commit_work().
  Instant queue_time;
  TeamId lagging_team = kNoTeam;  // One that it writes to, and that lagged at `queue_time`.
};

using TransactionPointer = std::unique_ptr<Transaction>;

// Turns each versionstamped mutation into a `set`.
void substitute_versionstamps(MutationList& mutations, BytesView versionstamp);

Error make_expiry_error(const CommitRequest& request, Version version);

}  // namespace cirrus::commit_proxy
