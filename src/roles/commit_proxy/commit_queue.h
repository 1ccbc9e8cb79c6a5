#pragma once

#include <optional>

#include "cluster/tenant_meter.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/commit_proxy/fair_queue.h"
#include "roles/commit_proxy/transaction.h"
#include "roles/commit_proxy/write_pacer.h"

namespace cirrus::commit_proxy {

// The commits that wait for a batch. Each has passed validation, its tenant's rate quota and the
// backpressure of its teams.
class CommitQueue {
 public:
  // Notifies `is_filled` when the queue ceases to be empty.
  CommitQueue(RoleContext context, const CommitProxyOptions& options, Condition& is_filled);

  void add_request(CommitRequest request, rpc::Responder<CommitReply> responder);

  // Removes the transactions of one batch, fairly by tenant.
  std::vector<TransactionPointer> take_batch();

  // Answers all queued and all later requests with `error`.
  void close(const Error& error);

  bool is_empty() const { return queue_.is_empty(); }
  size_t get_queued_bytes() const { return queue_.get_queued_bytes() + delayed_bytes_; }

 private:
  void pace_transaction(TransactionPointer transaction);
  Task<> push_after_delay(TransactionPointer transaction, Duration delay);
  void push_transaction(TransactionPointer transaction);

  RoleContext context_;
  CommitProxyOptions options_;
  Condition& is_filled_;
  TenantMeter meter_;
  WritePacer pacer_;
  FairQueue<TransactionPointer> queue_;
  size_t delayed_bytes_ = 0;
  std::optional<Error> close_error_;
  TaskGroup tasks_;
};

}  // namespace cirrus::commit_proxy
