#pragma once

#include <memory>

#include "cluster/batch_pacer.h"
#include "cluster/role.h"

namespace cirrus {

// The sizes of batches, queues and windows count work; see compute_commit_work().
struct CommitProxyOptions {
  PacingOptions pacing = {250us, 3ms, 40'000};
  // No batch starts while either limit is reached. A recovery copies the bytes in flight.
  size_t max_batches_in_flight = 8;
  size_t max_bytes_in_flight = 4 * kMebibyte;
  // The proxy fails if its session delivers no requested grant for this long.
  Duration grant_timeout = 2500ms;
  // A batch ends with the transaction that reaches either limit.
  size_t max_batch_transactions = 4096;
  size_t max_batch_bytes = 1 * kMebibyte;

  // A transaction with more read conflict ranges, or more write conflict ranges, is checked with
  // this many wider ones. That bounds its time at a resolver.
  size_t max_conflict_range_count = 25'000;
  // The mutations and conflict ranges that the proxy rewrites in one event-loop turn.
  size_t reduction_slice_step_count = 4096;

  // A tenant may queue as much of this as remains free. ClientLimits bounds the memory beyond it.
  size_t max_queued_bytes = 64 * kMebibyte;
  // A commit that has waited this long behind others of its tenant gets server_overloaded. Commits
  // without reads get three times as long.
  Duration max_queue_delay = 300ms;

  // See TenantCredits. They protect the latency of the commits below `min_bulk_bytes`.
  size_t min_bulk_bytes = 16 * kKibibyte;
  size_t base_credit_bytes = 128 * kKibibyte;
  size_t max_credit_bytes = 16 * kMebibyte;
  Duration max_storage_lag = 250ms;

  // Beyond this count, not_committed is sent at once and not when the retry can succeed.
  size_t max_held_replies = 100'000;
  // Whether retries precede first attempts within a batch.
  bool do_retries_go_first = true;

  // The first proxy writes a metadata snapshot this often, or less often if the snapshots would
  // otherwise exceed the byte rate.
  Duration snapshot_interval = 10s;
  size_t snapshot_bytes_per_second = 256 * kKibibyte;
  // A batch carries at most one part of a snapshot, and the parts follow each other at this rate.
  size_t snapshot_part_bytes = 32 * kKibibyte;
  size_t peak_snapshot_bytes_per_second = 16 * kMebibyte;
};

// Batches commits through the sequencer and the logs, once its generation is
// published.
std::unique_ptr<Role> start_commit_proxy(RoleContext context, const CommitProxyOptions& options,
                                         rpc::ServiceId service, const GenerationLayout& layout);

}  // namespace cirrus
