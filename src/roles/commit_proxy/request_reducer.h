#pragma once

#include <deque>
#include <functional>
#include <map>

#include "roles/commit_proxy/commit_proxy.h"
#include "roles/commit_proxy/transaction.h"
#include "runtime/mutex.h"

namespace cirrus::commit_proxy {

// Rewrites the requests whose work would grow faster than their size: it makes their range clears
// disjoint, and covers their conflict ranges with a bounded number. The mutations have the same
// result, and every conflict remains one.
//
// Each tenant has one request in progress. Those requests take turns in slices, with other work of
// the event loop between any two slices.
class RequestReducer {
 public:
  using Consumer = std::function<void(TransactionPointer)>;

  RequestReducer(Scheduler& scheduler, const CommitProxyOptions& options, Consumer consume)
      : options_(options), consume_(std::move(consume)), tasks_(scheduler) {}

  // Passes the transaction to the consumer, within the call if it needs no rewriting. Fails it with
  // server_overloaded if its tenant has too many bytes waiting.
  void add_transaction(TransactionPointer transaction);

 private:
  struct TenantQueue {
    std::deque<TransactionPointer> transactions;
    size_t byte_count = 0;
  };

  bool has_too_many_reads(const CommitRequest& request) const;
  bool has_too_many_writes(const Transaction& transaction) const;
  Task<> reduce_tenant_queue(TenantId tenant);
  Task<> coalesce_clears(CommitRequest& request);
  Task<KeyRangeList> coarsen_ranges(const KeyRangeList& ranges);
  Task<> list_write_ranges(CommitRequest& request);
  // Returns whether the step ends a slice.
  bool count_step() { return ++step_count_ % options_.reduction_slice_step_count == 0; }
  Task<> wait_for_next_slice();

  CommitProxyOptions options_;
  Consumer consume_;
  std::map<TenantId, TenantQueue> queues_;
  uint64_t step_count_ = 0;
  Mutex slice_mutex_;
  TaskGroup tasks_;
};

}  // namespace cirrus::commit_proxy
