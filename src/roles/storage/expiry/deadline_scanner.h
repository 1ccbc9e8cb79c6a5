#pragma once

#include "roles/storage/reads/row_reader.h"

namespace cirrus::storage {

// Whether the memory may take an entry that is due after `delay`. While a full disk refuses a batch
// of entries, it takes only those that are due soon, and ever fewer as it fills.
bool can_hold_deadline(const ReplicaState& state, Duration delay);

// Scans rows for the DeadlineIndex: those that have no entries yet, as after an upgrade, and those
// of a tenant with many outdated entries. No sweep waits for it.
class DeadlineScanner {
 public:
  DeadlineScanner(ReplicaState& state, RowReader& reader);

 private:
  using DeadlineVisitor = absl::FunctionRef<void(BytesView key, UnixTime deadline)>;

  struct ScanStep {
    size_t byte_count = 0;
    std::optional<Bytes> next_key;  // Empty at the end of the range.
  };

  Task<> wait_until_expiry_is_used();
  Task<> track_tenants();
  void track_local_tenants(const PagedMap<TenantId>& tenants);

  Task<> scan_tenants();
  // Returns the bytes that it has read, with an allowance for each row.
  Task<Result<size_t>> scan_next_rows(TenantId tenant);
  Task<Result<size_t>> scan_for_near_deadlines(TenantId tenant);
  Task<Result<ScanStep>> read_deadlines(KeyRange range, DeadlineVisitor visit);
  Task<Version> wait_for_scan_version();

  Task<> start_rebuilds();
  Task<> start_due_rebuilds(std::vector<DeadlineQueueId> queues);
  uint64_t get_min_rebuilt_bytes() const;

  ReplicaState& state_;
  RowReader& reader_;
  // What scans must read at least, and the DeadlineIndex::get_scan_start_count() that it covers.
  Version min_scan_version_ = 0;
  uint64_t scan_start_count_ = 0;
  // The positions of scan_for_near_deadlines(), which repeats while the disk is full.
  std::map<TenantId, Bytes> near_scan_keys_;
  TaskGroup tasks_;
};

}  // namespace cirrus::storage
