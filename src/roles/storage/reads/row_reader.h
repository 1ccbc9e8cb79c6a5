#pragma once

#include <optional>

#include "roles/storage/persistence/missed_blocks.h"
#include "roles/storage/reads/engine_loads.h"
#include "roles/storage/reads/fair_semaphore.h"
#include "roles/storage/reads/turn_scheduler.h"
#include "roles/storage/replica_state.h"

namespace cirrus::storage {

// The node's own disk reads queue under this id, so that they wait behind no tenant's backlog.
inline constexpr TenantId kNodeTenant = std::numeric_limits<TenantId>::max();
// Those of expiry have another, so that the stream does not wait behind a mass expiry.
inline constexpr TenantId kExpiryTenant = kNodeTenant - 1;

// What a read requires of its version.
struct ReadPoint {
  Version version = 0;
  // If false, the read waits until the version is known to be committed.
  bool is_known_committed = false;
};

// A range read in progress. `range` and `limits` describe what remains.
struct RangeScan {
  KeyRange range;
  ReadPoint point;
  ScanLimits limits;
  bool is_reverse = false;
  // Reads every persisted row from the engine, and caches none.
  bool bypasses_cache = false;
  // As in RowReader::load_key(). It applies to the first load only, which discards no disk read.
  Duration max_queue_delay = kNoTimeout;
  // Set when a limit or the visitor has ended the scan.
  bool is_stopped = false;

  bool is_finished() const { return is_stopped || range.is_empty(); }
};

// Reads absolute keys at a version, from the row table and, where that has no answer, the engine.
// It charges its work on the event loop, except for the returned rows, to the tenant of the keys.
class RowReader {
 public:
  explicit RowReader(ReplicaState& state)
      : state_(state),
        load_permits_(state.options.max_concurrent_load_count),
        direct_load_permits_(kDirectLoadFactor * state.options.max_concurrent_load_count),
        turns_(state.get_runtime().get_scheduler(), state.options.tenant_turn_budget) {}

  TurnScheduler& get_turns() { return turns_; }
  uint64_t get_engine_read_count() const { return engine_read_count_; }
  uint64_t get_disk_read_count() const { return disk_read_count_; }

  bool has_version(ReadPoint point) const { return point.version <= get_frontier(point); }

  // Fails with future_version or process_behind.
  Task<Status> wait_for_version(ReadPoint point);

  // These two read only the row table. They require has_version() and a successful
  // ReplicaState::check_readable(). The second leaves `scan` unfinished if rows are missing, or
  // take more than one turn to read; it returns true in the latter case.
  KnownValue find_in_memory(BytesView key, Version version);
  bool scan_in_memory(RangeScan& scan, RowVisitor visit);

  // `max_queue_delay` is that of load_key().
  Task<Result<std::optional<Bytes>>> get(Bytes key, ReadPoint point,
                                         Duration max_queue_delay = kNoTimeout);
  Task<Status> scan(RangeScan& scan, RowVisitor visit);

  // Waits behind the other disk reads of `tenant`. On success the row table has the key's value
  // until the caller next suspends. Fails with server_overloaded if the wait is expected to exceed
  // `max_queue_delay`, or has lasted twice as long.
  Task<Status> load_key(TenantId tenant, Bytes key, Duration max_queue_delay = kNoTimeout);

  // Runs `function` on a disk thread, in the tenant's turn.
  template <typename Function>
  Task<std::invoke_result_t<Function&>> run_engine_job(TenantId tenant, Function function) {
    FairSemaphore::Permit permit(load_permits_, tenant, state_.get_runtime().get_time());
    co_await permit.wait_until_granted();
    const auto job = start_engine_job(std::move(function));
    co_return std::move(co_await job);
  }

 private:
  // Requires: a permit of load_permits_.
  auto start_engine_job(auto function) {
    ++disk_read_count_;
    return state_.get_runtime().get_disk().run(DiskLane::storage_read, std::move(function));
  }
  Version get_frontier(ReadPoint point) const {
    return point.is_known_committed ? state_.versions.get_applied()
                                    : state_.versions.get_committed();
  }
  Task<Status> wait_until_readable(const KeyRange& range, ReadPoint point);
  auto charge_steps_on_return(BytesView key);
  bool consume_loaded_rows(const LoadedRows& loaded, RangeScan& scan, RowVisitor visit);
  template <typename Load>
  Task<Result<typename Load::Output>> load_from_engine(TenantId tenant, const RowTable::Pin& pin,
                                                       const Load& load, bool is_inline,
                                                       Duration max_queue_delay);
  template <typename Load>
  Task<std::optional<Result<typename Load::Output>>> load_from_disk(TenantId tenant,
                                                                    const Load& load,
                                                                    std::optional<Version> version,
                                                                    MissedBlocks& blocks,
                                                                    Duration max_queue_delay);

  // A load by direct reads needs no thread, so this many times more of them may run.
  static constexpr size_t kDirectLoadFactor = 4;

  ReplicaState& state_;
  FairSemaphore load_permits_;
  FairSemaphore direct_load_permits_;
  TurnScheduler turns_;
  uint64_t engine_read_count_ = 0;
  uint64_t missed_load_count_ = 0;
  uint64_t disk_read_count_ = 0;
};

}  // namespace cirrus::storage
