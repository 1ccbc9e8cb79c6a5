#pragma once

#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "roles/commit_proxy/fair_queue.h"
#include "roles/commit_proxy/tenant_credits.h"

namespace cirrus::commit_proxy {

// Decides, without I/O, which commits enter each batch and which are shed.
//
// - Order: the tenants that have credit take fair turns. A tenant's commits with reads and its
//   blind writes share those turns, so neither waits behind a backlog of the other.
// - A tenant's sweeps of expired keys have a flow of their own in the fair queue. They use its
//   credit, but do not wait for that while its clients' commits do, so a bulk load yields to them.
// - One commit of a batch may have `is_first_in_batch`. A further one delays only its own tenant.
// - Shedding: a commit is shed only for the backlog of its own tenant, when that is too large or
//   too old. The first commit of each kind is never shed, because its retry would wait as long.
//
// A `Commit` points to an object with `request`, `work_bytes` and `queue_time`.
template <typename Commit>
class QueuePolicy {
 public:
  struct Selection {
    std::vector<Commit> admitted;
    std::vector<Commit> shed;
    std::vector<Commit> expired;
    std::vector<std::pair<size_t, Charge>> charges;  // With the index of the last admitted commit.
    size_t work_bytes = 0;
    bool has_first_commit = false;  // Whether an admitted commit has `is_first_in_batch`.
  };

  explicit QueuePolicy(const CommitProxyOptions& options)
      : options_(options),
        credits_(options),
        queue_(
            {options.max_batch_bytes / options.max_batch_transactions, options.max_batch_bytes}) {}

  // A flow may queue as much as remains free, and `min_bulk_bytes` however full the queue is.
  // Another queue takes `other_queued_bytes` of the same capacity.
  bool has_capacity(FlowId flow, size_t other_queued_bytes = 0) const {
    const size_t backlog_bytes = queue_.get_queued_bytes(flow);
    return backlog_bytes < options_.min_bulk_bytes ||
           backlog_bytes + queue_.get_queued_bytes() + other_queued_bytes <
               options_.max_queued_bytes;
  }

  // Requires: has_capacity(), and only a sweep has `is_internal`.
  void add_commit(Commit commit) {
    const TenantId tenant = commit->request.tenant;
    const size_t work_bytes = commit->work_bytes;
    const Instant now = commit->queue_time;
    credits_.record_arrival(tenant, work_bytes, now);
    const size_t subqueue_index = get_subqueue_index(commit);
    const FlowId flow{tenant, commit->request.is_internal};
    queue_.push(flow, subqueue_index, work_bytes, std::move(commit));
    schedule_tenant(tenant, now);
  }

  // Frees the commit's data now, and sheds it once the commits before it have left. A retry
  // transfers the data again, so it should not come earlier. Requires: !has_capacity().
  void shed_after_backlog(Commit commit) {
    const TenantId tenant = commit->request.tenant;
    const FlowId flow{tenant, commit->request.is_internal};
    size_t subqueue_index = get_subqueue_index(commit);
    if (queue_.find_first(flow, subqueue_index) == nullptr) subqueue_index = 1 - subqueue_index;
    std::ignore = std::exchange(commit->request, {tenant});
    commit->work_bytes = kFreedCommitWork;
    queue_.push(flow, subqueue_index, kFreedCommitWork, std::move(commit));
  }

  bool has_ready_commits() const { return queue_.has_turns(); }

  // The batch will have at least `min_version`. It extends the `selection` of another queue.
  Selection select_batch(Version min_version, Instant now, Selection selection = {}) {
    while (queue_.has_turns() && selection.work_bytes < options_.max_batch_bytes &&
           selection.admitted.size() < options_.max_batch_transactions) {
      if (selection.has_first_commit && queue_.get_next_item()->request.is_first_in_batch) {
        queue_.skip_turn();
        continue;
      }
      const auto [flow, subqueue_index] = queue_.take_turn();
      Commit commit = queue_.pop(flow, subqueue_index);
      CIRRUS_ASSERT(commit->work_bytes != kFreedCommitWork);
      if (commit->request.expiry_version < min_version) {
        selection.expired.push_back(std::move(commit));
      } else {
        admit_commit(std::move(commit), now, selection);
      }
      while (const Commit* next = queue_.find_first(flow, subqueue_index)) {
        if (!should_shed(*next, now)) break;
        selection.shed.push_back(queue_.pop(flow, subqueue_index));
      }
      if (queue_.get_queued_bytes(flow) > 0) schedule_tenant(flow.tenant, now);
    }
    queue_.restore_turns();
    return selection;
  }

  void refund_charge(const Charge& charge, Instant now) {
    credits_.refund_charge(charge);
    schedule_tenant(charge.tenant, now);
  }

  std::vector<Commit> take_all_commits() { return queue_.take_all_items(); }

  TenantCredits& get_credits() { return credits_; }
  const TenantCredits& get_credits() const { return credits_; }
  size_t get_queued_bytes() const { return queue_.get_queued_bytes(); }

 private:
  static constexpr size_t kFreedCommitWork = 0;

  static size_t get_subqueue_index(const Commit& commit) {
    return commit->request.read_ranges.empty() ? 1 : 0;
  }

  void schedule_tenant(TenantId tenant, Instant now) {
    const bool has_credit = credits_.has_credit(tenant, now);
    if (has_credit) queue_.schedule_turn({tenant});
    if (has_credit || queue_.get_queued_bytes({tenant}) > 0) {
      queue_.schedule_turn({tenant, /*is_sweep=*/true});
    }
  }

  void admit_commit(Commit commit, Instant now, Selection& selection) {
    const std::optional<Charge> charge =
        credits_.charge_work(commit->request.tenant, commit->work_bytes, now);
    if (charge.has_value()) selection.charges.emplace_back(selection.admitted.size(), *charge);
    selection.work_bytes += commit->work_bytes;
    selection.has_first_commit |= commit->request.is_first_in_batch;
    selection.admitted.push_back(std::move(commit));
  }

  // Waiting lengthens the conflict window only of a commit with reads.
  bool should_shed(const Commit& commit, Instant now) const {
    const int delay_factor = commit->request.read_ranges.empty() ? 3 : 1;
    return commit->work_bytes == kFreedCommitWork ||
           now - commit->queue_time > options_.max_queue_delay * delay_factor;
  }

  CommitProxyOptions options_;
  TenantCredits credits_;
  FairQueue<Commit> queue_;
};

}  // namespace cirrus::commit_proxy
