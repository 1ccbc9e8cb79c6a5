#pragma once

#include <list>
#include <map>

#include "cluster/quotas/tenant_meter.h"
#include "cluster/quotas/tenant_slots.h"
#include "protocol/claim_messages.h"
#include "roles/storage/reads/row_reader.h"
#include "rpc/service.h"

namespace cirrus::storage {

// Gives each consumer of a queue other rows.
//
// A row belongs to at most one claim. The requests that wait for rows from one bound form a queue.
// A change or a release wakes only its first request, which wakes the next when it leaves. The work
// for an item therefore does not depend on the number of idle consumers. A request includes a few
// scans, and each further one is a read of its tenant.
class ClaimService {
 public:
  ClaimService(ReplicaState& state, RowReader& reader, TenantMeter& meter)
      : state_(state), reader_(reader), meter_(meter), slots_(state.options.max_watch_count) {}

  void add_handlers(rpc::Service& service);

 private:
  using Writer = rpc::StreamWriter<ClaimResult>;
  using ClaimKey = std::pair<uint64_t, uint64_t>;  // The connection's id and the claim's.

  class Claim;
  class QueueEntry;

  struct WaitQueue {
    std::list<QueueEntry*> entries;
    // The last row that any of its requests has seen.
    Bytes last_row_key;
    Instant last_row_time;
    uint64_t lapse_count = 0;  // Of claims from the same bound.
  };

  Instant get_time() const { return state_.get_runtime().get_time(); }

  Task<> handle_claim_rows(ClaimRowsRequest request, Writer writer);
  void handle_claim_committed(const ClaimCommittedMessage& message, rpc::ReplyHandle caller);

  Task<Result<ClaimResult>> acquire_rows(Claim& claim, Writer& writer);
  static Instant find_wait_end(const Claim& claim, const ClaimResult& result,
                               const QueueEntry* entry, Instant deadline);
  bool admit_rescan(const Claim& claim);
  Task<Result<ClaimResult>> scan_rows(Claim& claim, const Writer& writer);
  Task<bool> wait_for_change(WatchIndex::Watch& watch, Duration timeout);
  void wake_queue(const Bytes& bound);

  ReplicaState& state_;
  RowReader& reader_;
  TenantMeter& meter_;
  TenantSlots slots_;
  // Hashes bound the memory of a claim. A collision only delays a row until the other's release.
  HashSet<uint64_t> claimed_key_hashes_;
  std::map<ClaimKey, Claim*> claims_;
  std::map<Bytes, WaitQueue> queues_;  // By the absolute bound at which their scans begin.
};

}  // namespace cirrus::storage
