#pragma once

#include "roles/storage/reads/row_reader.h"

namespace cirrus::storage {

// Scans rows for the DeadlineIndex: those that have no entries yet, as after an upgrade, and those
// of a tenant with many outdated entries. No sweep waits for it.
class DeadlineScanner {
 public:
  DeadlineScanner(ReplicaState& state, RowReader& reader);

 private:
  Task<> wait_until_expiry_is_used();
  Task<> track_tenants();
  void track_local_tenants(const PagedMap<TenantId>& tenants);

  Task<> scan_tenants();
  // Returns the bytes that it has read, with an allowance for each row.
  Task<Result<size_t>> scan_next_rows(TenantId tenant);
  Task<Version> wait_for_scan_version();

  Task<> start_rebuilds();
  Task<> start_due_rebuilds(std::vector<DeadlineQueueId> queues);
  uint64_t get_min_rebuilt_bytes() const;

  ReplicaState& state_;
  RowReader& reader_;
  // What scans must read at least, and the DeadlineIndex::get_scan_start_count() that it covers.
  Version min_scan_version_ = 0;
  uint64_t scan_start_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace cirrus::storage
