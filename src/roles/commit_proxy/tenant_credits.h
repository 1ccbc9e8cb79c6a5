#pragma once

#include <optional>
#include <vector>

#include "base/hash_map.h"
#include "roles/commit_proxy/commit_proxy.h"

namespace cirrus::commit_proxy {

// Admitted work that uses its tenant's credit until it is refunded.
struct Charge {
  TenantId tenant = 0;
  size_t work_bytes = 0;
  Instant admission_time;
};

// Limits the work that each tenant has between the commit queue and storage. A fair queue alone
// would let a backlog form behind it, in the storage stream that all reads wait for.
//
//   credit = max(base, rate * horizon)
//
//   | Situation                     | Rate                          | Horizon                    |
//   |-------------------------------|-------------------------------|----------------------------|
//   | Beside others' small commits  | The work of those commits     | One cycle of a charge      |
//   | Beside only a few of them     | The tenant's own applied work | Up to two commits + 10 ms  |
//   | Alone                         | The tenant's own applied work | A commit, half the max lag |
//
// Beyond `max_storage_lag` only the base remains, and it shrinks as the lag grows. The credit
// depends on current measurements only, so a limit ends with its cause.
//
// The calls for each Charge are record_commit(), record_application() and refund_charge().
class TenantCredits {
 public:
  explicit TenantCredits(const CommitProxyOptions& options) : options_(options) {}

  void record_arrival(TenantId tenant, size_t work_bytes, Instant now);
  void record_commit_latency(Duration latency);

  // Any remaining credit admits a commit of any size. If false, a refund is still to come.
  bool has_credit(TenantId tenant, Instant now) const;

  // Whether the tenant's charges must wait for storage even if no team is known to lag.
  bool should_measure_lag(TenantId tenant, Instant now) const;

  // Whether the tenant has neighbors, causes more work than all their small commits, and does so
  // at a rate that could use up its credit.
  bool is_dominant(TenantId tenant, Instant now) const;

  // The work of small commits accumulates, so most of them return no Charge.
  std::optional<Charge> charge_work(TenantId tenant, size_t work_bytes, Instant now);

  void record_commit(const Charge& charge, Instant commit_time);

  // Returns the pause that must precede the refund. It ends early at get_sharing_end().
  Duration record_application(const Charge& charge, Instant commit_time, Instant now);

  void refund_charge(const Charge& charge);

  // The time from which the tenant counts as alone, unless another has a small commit before it.
  Instant get_sharing_end(TenantId tenant) const;

  size_t get_account_count() const { return accounts_.size(); }

 private:
  // The sums named `recent` are halved in each period.
  struct Account {
    size_t recent_arrived_bytes = 0;
    size_t recent_small_bytes = 0;  // The part that arrived in commits below `min_bulk_bytes`.
    size_t recent_applied_bytes = 0;
    size_t accumulated_bytes = 0;  // Admitted, and not yet part of a Charge.
    size_t charged_bytes = 0;
    std::vector<Instant> unapplied_commit_times;  // Oldest first.
    Duration last_lag{};
  };

  void decay_recent_work(Instant now);
  size_t compute_credit(TenantId tenant, const Account& account, Instant now) const;
  // From 0, if the tenant need not yield to its neighbors, to 1.
  double compute_restraint(const Account& account) const;
  bool has_majority(const Account& account) const;
  size_t get_other_small_bytes(const Account& account) const;

  CommitProxyOptions options_;
  HashMap<TenantId, Account> accounts_;  // Only of recently active tenants.
  size_t recent_small_bytes_ = 0;        // Of all accounts.
  Instant period_start_;
  Duration commit_latency_{};
  // The tenant of the last small commit does not count as its own neighbor.
  TenantId last_small_tenant_ = 0;
  Instant last_small_tenant_sharing_end_ = Instant::min();
  Instant sharing_end_ = Instant::min();
};

}  // namespace cirrus::commit_proxy
