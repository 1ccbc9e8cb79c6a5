#pragma once

#include <functional>

#include "base/hash_map.h"
#include "cluster/role.h"
#include "roles/commit_proxy/growth_bound.h"

namespace cirrus::commit_proxy {

// Measures what the commits of tenants over their storage quota would add, by reading the rows that
// they remove or replace. Those rows become read and write conflict ranges, so that no two commits
// count the same row. Every other commit passes at once.
class GrowthChecker {
 public:
  using Consumer = std::function<void(TransactionPointer)>;

  // `metadata` must outlive this object.
  GrowthChecker(RoleContext context, const Metadata& metadata, Consumer consume);

  void add_transaction(TransactionPointer transaction);

 private:
  Task<> run_check(TransactionPointer transaction);
  Task<Status> measure_growth(Transaction& transaction);
  // Returns whether it has read anything.
  Task<Result<bool>> read_next_rows(GrowthBound& bound, ReadContext context);

  RoleContext context_;
  const Metadata& metadata_;
  Consumer consume_;
  HashMap<TenantId, size_t> running_check_counts_;
  TaskGroup tasks_;
};

}  // namespace cirrus::commit_proxy
