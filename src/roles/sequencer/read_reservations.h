#pragma once

#include <set>

#include "roles/sequencer/tenant_reservations.h"

namespace cirrus::sequencer {

// What a transaction with a conflict waits for at the sequencer.
struct ReservationWait {
  TenantId tenant = 0;
  Instant rejection_time;
  std::optional<WaiterId> blocker;  // The reservation that has rejected it.
  std::optional<ReservationRequest> request;
};

// Guarantees progress: a transaction with repeated conflicts reserves its reads for its next
// attempt, and other writers of those keys are rejected before any resolver records their writes.
// It only adds rejections, so the conflict check alone decides what may commit.
//
// This class keeps the TenantReservations of all tenants, and their timers.
class ReadReservations {
 public:
  // Ends the reservation of `transaction`. Returns another one that forbids its writes.
  std::optional<WaiterId> admit_transaction(const ConflictRanges& transaction, Instant now);

  // Returns nothing if the transaction need not wait, or if its tenant has too many waiters.
  std::optional<WaiterId> add_waiter(ReservationWait wait, Instant now);

  // Returns the waiters that may retry, each once. They must read at or above `granted_version`.
  std::vector<WaiterId> release_waiters(Version granted_version, Instant now);

  // When release_waiters() is due.
  Instant get_deadline() const {
    return deadlines_.empty() ? Instant::max() : deadlines_.begin()->first;
  }

 private:
  struct TenantState {
    TenantReservations reservations;
    std::map<WaiterId, Instant> waiter_deadlines;
    std::set<std::pair<Instant, WaiterId>> waiters_by_deadline;
    Instant deadline;  // Its entry in deadlines_.
  };

  // Also erases a tenant without state.
  void update_deadline(TenantId tenant, Instant now);

  WaiterId last_waiter_id_ = 0;
  size_t waiter_count_ = 0;
  RecentRetries<CoveringRanges> last_reads_;  // The exact reads of each last request.
  std::map<TenantId, TenantState> tenants_;
  std::set<std::pair<Instant, TenantId>> deadlines_;
};

}  // namespace cirrus::sequencer
