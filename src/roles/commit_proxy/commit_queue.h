#pragma once

#include <optional>

#include "cluster/tenant_meter.h"
#include "roles/commit_proxy/bulk_window.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/commit_proxy/dominant_tenant.h"
#include "roles/commit_proxy/fair_queue.h"
#include "roles/commit_proxy/sharing_detector.h"
#include "roles/commit_proxy/transaction.h"
#include "roles/commit_proxy/write_pacer.h"
#include "runtime/monotonic_value.h"

namespace cirrus::commit_proxy {

// What a bulk transaction holds of its tenant's window.
struct WindowCharge {
  TenantId tenant = 0;
  size_t byte_count = 0;
  TeamId team = kNoTeam;  // The team that must apply the transaction before the release.
};

struct BatchCharges {
  Instant start_time;
  size_t byte_count = 0;
  std::vector<WindowCharge> charges;
};

// The commits that wait for a batch. Each has passed validation, its tenant's rate quota and the
// backpressure of its teams.
class CommitQueue {
 public:
  // Notifies `is_filled` when has_ready_transactions() may have become true.
  CommitQueue(RoleContext context, const CommitProxyOptions& options, Condition& is_filled);

  void add_transaction(TransactionPointer transaction);

  // Removes the transactions of one batch, fairly by tenant. Refuses those that expire before
  // `version`.
  std::vector<TransactionPointer> take_batch(Version version, BatchCharges& charges);

  // Requires: `version` is the batch's, and is committed.
  void release_batch(const BatchCharges& charges, Version version);

  // Answers all queued and all later requests with `error`.
  void close(const Error& error);

  // Whether the tenant commits more than all the other active tenants together.
  bool is_dominant(TenantId tenant) const;

  bool has_ready_transactions() const { return queue_.can_pop(); }
  size_t get_queued_bytes() const { return queue_.get_queued_bytes() + delayed_bytes_; }

 private:
  void pace_transaction(TransactionPointer transaction);
  Task<> push_after_delay(TransactionPointer transaction, Duration delay);
  void push_transaction(TransactionPointer transaction);
  bool is_large(size_t byte_count) const { return byte_count >= options_.min_bulk_bytes; }
  bool is_shared() const { return sharing_.is_shared(context_.runtime.get_time()); }
  void record_arrival(const Transaction& transaction);
  Status check_capacity(const Transaction& transaction) const;
  bool is_within_allowance(const Transaction& transaction) const;
  Duration get_max_delay(const CommitRequest& request) const;
  void release_window(const Transaction& transaction);
  void refuse_transaction(Transaction& transaction, const Error& error);
  Task<> refuse_after_dequeue(rpc::Responder<CommitReply> responder, Error error,
                              int64_t dequeued_bytes);
  WindowCharge make_charge(const Transaction& transaction) const;
  Task<> release_when_applied(BatchCharges charges, Version version);
  void release_charges(const std::vector<WindowCharge>& charges);

  RoleContext context_;
  CommitProxyOptions options_;
  Condition& is_filled_;
  TenantMeter meter_;
  WritePacer pacer_;
  FairQueue<TransactionPointer> queue_;
  SharingDetector sharing_;
  BulkWindow window_;
  DominantTenant dominant_{options_.min_bulk_window_bytes / 2};
  size_t delayed_bytes_ = 0;
  size_t queued_large_count_ = 0;
  // The running total of bulk bytes that have left the queue, and the total that the last held
  // refusal waits for.
  MonotonicValue dequeued_bytes_{0};
  int64_t awaited_dequeued_bytes_ = 0;
  std::optional<Error> close_error_;
  TaskGroup tasks_;
};

}  // namespace cirrus::commit_proxy
