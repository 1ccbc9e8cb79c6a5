#pragma once

#include "protocol/node_messages.h"
#include "roles/resolver/conflict_set.h"
#include "roles/resolver/load_sampler.h"
#include "roles/resolver/retry_scheduler.h"

namespace cirrus::resolver {

// Computes the verdicts of the batches, which it must be given in chain order.
class BatchResolver {
 public:
  BatchResolver(const ResolverOptions& options, Version start_version, Version read_window,
                Instant now, uint64_t hash_seed = 0);

  ResolveReply resolve_batch(const ResolveRequest& request);
  LastWrites find_last_writes(const FindLastWritesRequest& request);
  bool are_reads_current(const ConflictRanges& transaction) {
    return !conflicts_.is_too_old(transaction) &&
           !conflicts_.find_conflict(transaction).has_value();
  }

  Version get_version() const { return version_; }
  RetryScheduler& get_retries() { return retries_; }
  LoadSampler& get_sampler() { return sampler_; }
  std::vector<Metric> get_metrics() const;

 private:
  Verdict check_transaction(const ConflictRanges& transaction, bool is_contended);

  Version version_;
  ConflictSet conflicts_;
  RetryScheduler retries_;
  LoadSampler sampler_;
  uint64_t transaction_count_ = 0;
  uint64_t rejection_count_ = 0;
};

}  // namespace cirrus::resolver
