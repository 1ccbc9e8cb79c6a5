#pragma once

#include <memory>

#include "protocol/proxy_messages.h"
#include "rpc/responder.h"

namespace cirrus::commit_proxy {

// The result of a GrowthChecker.
struct CheckedGrowth {
  int64_t max_bytes = 0;   // Of the tenant's own rows. Negative if the transaction frees space.
  int64_t feed_bytes = 0;  // See FeedGrowth::written_byte_count.
  bool changes_stored_row = false;
  bool removes_stored_row = false;
  TeamId sole_team = kNoTeam;  // Set if one team has all the written and counted rows.

  bool is_move() const { return removes_stored_row && max_bytes <= 0; }
};

// Upper bounds on the changes that a transaction adds to feeds.
struct FeedGrowth {
  size_t row_count = 0;
  size_t byte_count = 0;          // Of their keys and values.
  size_t written_byte_count = 0;  // The part for mutations that can grow.
};

// What validation learns about a request.
struct RequestSummary {
  uint32_t range_clear_count = 0;
  uint32_t versionstamped_key_count = 0;
  bool has_versionstamps = false;
  bool can_grow = false;  // False if every mutation only removes data.
  bool can_remove = false;
  // Whether the reduction has covered the versionstamped keys with write conflict ranges.
  bool are_versionstamped_keys_listed = false;
  // Whether it has so covered every mutation, although `do_mutations_conflict` is now false.
  bool are_all_writes_listed = false;
  // Whether the client sent no read conflict range, so that any is the GrowthChecker's.
  bool has_only_added_reads = false;
  // Whether the value of some set may differ from its stored form.
  bool has_value_headers = false;
  // Whether the submission has the write conflicts of protocol/expiry_conflicts.h.
  bool has_sweep_conflicts = false;
  // Only a restore may send either, so both need a staging tenant.
  bool has_reserved_writes = false;
  bool has_absolute_deadlines = false;
  std::optional<CheckedGrowth> growth;  // Set if a GrowthChecker has measured it.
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
  FeedGrowth feed_growth;
  size_t work_bytes = 0;  // The result of compute_commit_work().
  Instant queue_time;
  bool has_lagging_team = false;  // Whether it writes to one that lagged at `queue_time`.
};

using TransactionPointer = std::unique_ptr<Transaction>;

// Turns each versionstamped mutation into a `set`.
void substitute_versionstamps(MutationList& mutations, BytesView versionstamp);

// Returns the mutations of `request` with their values in the stored form.
// Requires: the versionstamps have been substituted.
MutationList encode_stored_values(const CommitRequest& request, UnixTime commit_timestamp);

// Clients of every release resend a commit on `tenant_locked`, and do not count it as a proxy
// failure.
inline Error make_resend_error(std::string reason) {
  return {ErrorCode::tenant_locked, std::move(reason)};
}

Error make_expiry_error(const CommitRequest& request, Version version);

}  // namespace cirrus::commit_proxy
