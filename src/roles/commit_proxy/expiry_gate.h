#pragma once

#include <deque>
#include <functional>
#include <set>

#include "cluster/cluster_clock.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {

// Holds a commit with deadlines until the metadata says that its tenant uses expiry, and the proxy
// has measured the cluster's time since its arrival. Every other commit passes at once.
class ExpiryGate {
 public:
  using Consumer = std::function<void(TransactionPointer)>;

  // `metadata` is that of the proxy's session.
  ExpiryGate(const RoleContext& context, const Metadata& metadata, Consumer consume);

  void add_transaction(TransactionPointer transaction);

  // The commit timestamp of a version that is granted now. It is not before the true time. It is 0
  // until a commit with a time to live has passed.
  UnixTime get_timestamp() const { return clock_.extrapolate_latest_time().value_or(UnixTime()); }

 private:
  struct HeldCommit {
    TransactionPointer transaction;
    uint64_t comparison_number = 0;  // 0 if it needs no time.
  };

  // Starts what `commit` lacks.
  bool prepare_commit(const HeldCommit& commit);
  Task<> enable_expiry(TenantId tenant);
  Task<> release_held_transactions();

  RoleContext context_;
  const Metadata& metadata_;
  Consumer consume_;
  ClusterClock clock_;
  std::deque<HeldCommit> held_;
  std::set<TenantId> enabling_tenants_;
  TaskGroup tasks_;
};

}  // namespace cirrus::commit_proxy
