#pragma once

#include <memory>

#include "protocol/proxy_session_messages.h"
#include "roles/sequencer/read_reservations.h"
#include "roles/sequencer/resolver_partition.h"

namespace cirrus::sequencer {

// A transaction with a conflict. It is released after each of its waits, in turn.
struct Retry {
  uint32_t batch_index = 0;
  std::vector<RetryWait> waits;
  ReservationWait reservation_wait;  // Follows those at the resolvers.
};

struct BatchVerdicts {
  std::vector<Rejection> rejections;  // With batch indexes.
  std::vector<Retry> retries;
};

// Whether a commit or a delta with `expiry_version` must not apply at `version`.
inline bool is_expired(Version expiry_version, Version version, Version max_commit_expiry) {
  return expiry_version < version || expiry_version > version + max_commit_expiry;
}

// The conflict check of one batch, from the requests to the resolvers to the merged verdicts.
class Resolution {
 public:
  Resolution(SubmitBatchMessage submission, std::shared_ptr<const ResolverPartition> partition,
             Instant now)
      : transactions_(std::move(submission.transactions)),
        can_defer_blind_writes_(submission.can_defer_blind_writes),
        partition_(std::move(partition)),
        start_time_(now) {}

  // Returns one request for each resolver. It rejects the transactions that cannot commit at the
  // granted version or that write reserved keys, and fills in the versionstamps of the others'
  // keys. Call it once.
  std::vector<ResolveRequest> make_requests(const VersionGrant& grant, Version max_commit_expiry,
                                            ReadReservations& reservations);

  // `replies` answer the requests, in the same order.
  BatchVerdicts merge_replies(const std::vector<ResolveReply>& replies) const;

  Instant get_start_time() const { return start_time_; }

 private:
  PackedList<SubmittedTransaction> transactions_;
  bool can_defer_blind_writes_;
  std::shared_ptr<const ResolverPartition> partition_;
  Instant start_time_;
  Version version_ = 0;
  std::map<uint32_t, WaiterId> blockers_;  // By batch index: the reservation that rejects it.
  std::vector<Rejection> version_rejections_;
  // For each resolver, the batch index of each transaction of its request.
  std::vector<std::vector<uint32_t>> batch_indexes_;
};

}  // namespace cirrus::sequencer
