#pragma once

#include <map>
#include <set>

#include "base/hash_map.h"
#include "protocol/tenant_messages.h"
#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/node_health_table.h"
#include "roles/distributor/storage_queries.h"

namespace cirrus::distributor {

// Decides which tenants to measure, and which of them may no longer grow: those over their storage
// quota, and those that have taken more than their allowance of a team's margin. A tenant is due
// once its writes may have reached either limit, so one that is far from both costs nothing.
class GrowthPlanner {
 public:
  explicit GrowthPlanner(const NodeHealthTable& health_table) : health_table_(health_table) {}

  void record_writes(const TenantWritesMessage& message, const Metadata& metadata);

  // Makes the refused tenants due, so that they are released, and a few others with a quota, whose
  // writes may have gone unreported. Both rotate through the tenants.
  void schedule_periodic_checks(const Metadata& metadata);

  bool has_due_tenants() const { return !due_tenants_.empty(); }

  // Returns the tenants for one measurement. The heaviest writers go first.
  std::set<TenantId> take_due_tenants();

  // A sample is too coarse to refuse a tenant whose quota is below this size.
  static constexpr uint64_t kMaxExactBytes = 8 * kMebibyte;

  // Removes such tenants from `measurements` if those would refuse them or keep them refused, or
  // if the quota is below the sampling error, and returns the ones to count exactly now. The others
  // become due again.
  std::set<TenantId> take_unconfirmed_tenants(const Metadata& metadata,
                                              TenantMeasurements& measurements);

  // The tenants that may be nearest to their storage quota.
  std::vector<TenantId> list_fullest_tenants(const Metadata& metadata, size_t max_count) const;

  // Sets and ends refusals. It may run again with the same measurements.
  Changes plan(const Metadata& metadata, const TenantMeasurements& measurements);

 private:
  // Positions in the running total of the tenant's written bytes.
  struct Account {
    uint64_t written_bytes = 0;
    uint64_t last_measurement_position = 0;
    // Of the measurement before the last. Later writes may not have reached storage in time.
    uint64_t covered_position = 0;
    std::optional<uint64_t> stored_bytes;  // Unset from the start of a measurement to its success.
    uint64_t last_stored_bytes = 0;

    uint64_t get_uncovered_bytes() const { return written_bytes - covered_position; }
  };

  // A tenant's state when the team entered its margin.
  struct Baseline {
    uint64_t stored_bytes = 0;
    uint64_t written_bytes = 0;
  };

  // Of the team's tightest live member.
  struct TeamSpace {
    int64_t surplus_bytes = INT64_MAX;
    uint64_t allowance_bytes = 0;
    bool can_end_restrictions = true;
  };

  TeamSpace assess_space(const Team& team) const;
  uint64_t compute_max_unmeasured_bytes(const Metadata& metadata) const;
  void schedule_next_tenants(const Metadata& metadata, const PagedMap<TenantId>& names,
                             size_t max_count, Bytes& next_name);
  void update_restrictions(Team& team, const std::map<TenantId, uint64_t>& stored_bytes);

  const NodeHealthTable& health_table_;
  HashMap<TenantId, Account> accounts_;
  std::map<TeamId, HashMap<TenantId, Baseline>> baselines_;
  std::set<TenantId> due_tenants_;
  // The refused tenants with recent commits, and their remaining number of periodic checks.
  std::map<TenantId, int> remaining_check_counts_;
  Bytes next_refused_name_;
  Bytes next_checked_name_;
  uint64_t removed_tenant_count_ = 0;  // When `accounts_` was last pruned.
};

}  // namespace cirrus::distributor
