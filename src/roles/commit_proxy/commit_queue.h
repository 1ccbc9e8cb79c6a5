#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/quotas/tenant_meter.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/commit_proxy/queue_policy.h"
#include "roles/commit_proxy/team_progress.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {

struct BatchCharges {
  Instant start_time;
  size_t byte_count = 0;
  // By the teams that their last commits write to, and by Transaction::has_lagging_team.
  std::map<std::pair<std::vector<TeamId>, bool>, std::vector<Charge>> groups;
};

// The valid commits that wait for a batch. Checks their quotas, and does the I/O of a QueuePolicy:
// it sends the refusals, and asks storage when a charge can be refunded.
//
// The commits that write to a lagging team have a second QueuePolicy. A tenant's other commits thus
// neither wait behind them nor share their credit, and it has two credits for any number of teams.
class CommitQueue {
 public:
  // Notifies `is_filled` when has_ready_transactions() has become true.
  CommitQueue(RoleContext context, const CommitProxyOptions& options, Condition& is_filled);

  // Also sets the transaction's `feed_growth`.
  Status charge_quotas(Transaction& transaction);

  // Requires: charge_quotas() has succeeded.
  void add_transaction(TransactionPointer transaction);

  // Removes the transactions of one batch. Refuses those that expire before `version`.
  std::vector<TransactionPointer> take_batch(Version version, BatchCharges& charges);

  // Requires: `version` is the batch's, and is committed.
  void release_batch(const BatchCharges& charges, Version version);

  // Answers all queued and all later requests with `error`.
  void close(const Error& error);

  bool is_dominant(TenantId tenant) const {
    return policy_.get_credits().is_dominant(tenant, get_time()) ||
           lagging_policy_.get_credits().is_dominant(tenant, get_time());
  }
  TenantMeter& get_meter() { return meter_; }
  bool has_ready_transactions() const {
    return policy_.has_ready_commits() || lagging_policy_.has_ready_commits();
  }
  size_t get_queued_bytes() const {
    return policy_.get_queued_bytes() + lagging_policy_.get_queued_bytes();
  }

 private:
  using Policy = QueuePolicy<TransactionPointer>;

  Instant get_time() const { return context_.runtime.get_time(); }
  void shed_transaction(Transaction& transaction);
  bool writes_to_lagging_team(const CommitRequest& request) const;
  Task<> refund_when_applied(Policy& policy, std::vector<TeamId> teams, std::vector<Charge> charges,
                             Version version);
  Task<> refund_after_pause(Policy& policy, std::vector<TeamId> teams, Charge charge,
                            Instant team_time, Instant pause_time);

  RoleContext context_;
  CommitProxyOptions options_;
  Condition& is_filled_;
  TenantMeter meter_;
  TeamProgress progress_;
  Policy policy_;
  Policy lagging_policy_;
  bool is_lagging_policy_first_ = false;
  std::optional<Error> close_error_;
  TaskGroup tasks_;
};

}  // namespace cirrus::commit_proxy
