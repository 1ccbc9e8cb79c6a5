#pragma once

#include <optional>

#include "roles/storage/reads/fair_semaphore.h"
#include "roles/storage/replica_state.h"

namespace cirrus::storage {

// What a read requires of its version.
struct ReadPoint {
  Version version = 0;
  // If false, the read waits until the version is known to be committed.
  bool is_known_committed = false;
};

// When a scan ends: after `row_count` rows, or after the row that reaches `byte_count`.
struct ScanLimits {
  size_t row_count = std::numeric_limits<size_t>::max();
  size_t byte_count = std::numeric_limits<size_t>::max();

  // Deducts one row, and returns whether the scan continues.
  bool deduct_row(BytesView key, BytesView value) {
    byte_count -= std::min(byte_count, key.size() + value.size());
    return --row_count > 0 && byte_count > 0;
  }
};

// A range read in progress. `range` and `limits` describe what remains.
struct RangeScan {
  KeyRange range;
  ReadPoint point;
  ScanLimits limits;
  bool is_reverse = false;
  // Set when a limit or the visitor has ended the scan.
  bool is_stopped = false;

  bool is_finished() const { return is_stopped || range.is_empty(); }
};

// Reads absolute keys at a version, from the row table and, where that has no answer, the engine.
class RowReader {
 public:
  explicit RowReader(ReplicaState& state)
      : state_(state), load_permits_(state.options.max_concurrent_load_count) {}

  bool has_version(ReadPoint point) const { return point.version <= get_frontier(point).get(); }

  // Fails with future_version or process_behind.
  Task<Status> wait_for_version(ReadPoint point);

  // These two never wait for the disk. They require has_version() and a successful
  // ReplicaState::check_readable(). The first returns null, and the second leaves `scan`
  // unfinished, if the data is not in memory.
  const Revision* find_in_memory(BytesView key, Version version);
  void scan_in_memory(RangeScan& scan, RowVisitor visit);

  Task<Result<std::optional<Bytes>>> get(Bytes key, ReadPoint point);
  Task<Status> scan(RangeScan& scan, RowVisitor visit);

  // On success the row table has the key's value until the caller next suspends.
  Task<Status> load_key(Bytes key);

  // Runs `function` on a disk thread, in the tenant's turn.
  template <typename Function>
  Task<std::invoke_result_t<Function&>> run_engine_job(TenantId tenant, Function function) {
    FairSemaphore::Permit permit(load_permits_, tenant);
    co_await permit.wait_until_granted();
    ++state_.counters.disk_read_count;
    const auto job =
        state_.get_runtime().get_disk().run(DiskLane::storage_read, std::move(function));
    co_return std::move(co_await job);
  }

 private:
  MonotonicValue& get_frontier(ReadPoint point) const {
    return point.is_known_committed ? state_.applied : state_.committed;
  }
  Task<Status> wait_until_readable(const KeyRange& range, ReadPoint point);
  static ScanLimits get_load_limits(const RangeScan& scan);
  void scan_table(RangeScan& scan, RowVisitor visit);
  void consume_loaded_rows(const LoadedRows& loaded, RangeScan& scan, RowVisitor visit);
  template <typename Function>
  Task<std::invoke_result_t<Function&>> run_load(TenantId tenant, Function function);

  ReplicaState& state_;
  FairSemaphore load_permits_;
};

}  // namespace cirrus::storage
