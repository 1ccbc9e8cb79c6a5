#pragma once

#include <functional>

#include "base/hash_map.h"
#include "cluster/role.h"
#include "roles/commit_proxy/growth_bound.h"
#include "roles/commit_proxy/quota_tolerance.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {

// Measures what a commit would add, if its tenant is over its storage quota, or if it may move rows
// on a team that refuses growth. It asks storage for the sizes of the rows that the commit removes
// or replaces. Those become read and write conflict ranges, so that no two commits count the same
// row. Every other commit passes at once.
class GrowthChecker {
 public:
  using Consumer = std::function<void(TransactionPointer)>;

  // `metadata` and `tolerance` must outlive this object.
  GrowthChecker(RoleContext context, const Metadata& metadata, const QuotaTolerance& tolerance,
                Consumer consume);

  void add_transaction(TransactionPointer transaction);

 private:
  struct Measurement {
    ReadContext context;
    uint64_t checksum_seed = 0;
    GrowthBound bound{checksum_seed};
    int64_t target_bytes = 0;   // A bound at or below it needs no further read.
    std::vector<TeamId> teams;  // Of the written keys and the reads. Sorted.
  };

  // The reads of one request, with ranges on one team.
  struct ReadGroup {
    TeamId team = kNoTeam;
    std::vector<GrowthBound::Read> reads;
  };

  bool needs_check(const Transaction& transaction);
  Task<> run_check(TransactionPointer transaction);
  Task<Status> measure_growth(Transaction& transaction);
  Task<Status> compute_bound(const Transaction& transaction, Measurement& measurement);
  ReadGroup take_read_group(Measurement& measurement) const;
  // Returns whether it has read anything.
  Task<Result<bool>> read_next_sizes(Measurement& measurement);

  RoleContext context_;
  const Metadata& metadata_;
  const QuotaTolerance& tolerance_;
  Consumer consume_;
  MetadataVersion metadata_version_ = 0;  // Of `has_full_team_`.
  bool has_full_team_ = false;
  HashMap<TenantId, size_t> running_check_counts_;
  TaskGroup tasks_;
};

}  // namespace cirrus::commit_proxy
