#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "cluster/status/duration_histogram.h"
#include "roles/log/log_scan.h"
#include "roles/log/segment_pool.h"
#include "roles/log/space_gauge.h"
#include "roles/log/stream_cache.h"
#include "roles/log/stream_spill.h"
#include "runtime/disk_space.h"
#include "runtime/monotonic_value.h"
#include "runtime/mutex.h"

namespace cirrus::log_role {

// The frames that precede the first damage.
struct IntactPrefix {
  Version last_version = 0;
  Version known_committed_version = 0;
};

// The records of one log, in memory and on disk. A write waits for disk space; any other
// failure ends the process.
class LogStore {
 public:
  // An empty store that appends after `begin_version` to `first_segment`, which is segment 0.
  LogStore(Runtime& runtime, const LogOptions& options, const LogDirectory& directory,
           Version begin_version, std::shared_ptr<File> first_segment);

  // A store found at a restart. It is closed.
  LogStore(Runtime& runtime, const LogOptions& options, const LogDirectory& directory,
           ScannedLog scanned);

  // Makes the record readable now, and durable soon.
  // Requires: !is_closed(), and the record follows get_last_version().
  void append(LogRecord record);

  // Ends appends. The accepted records still become durable, except those that would have to wait
  // for disk space. Nobody has acknowledged these, and the store drops them.
  void close();
  bool is_closed() const { return is_closed_; }

  // Returns once the durable version is final. Requires: is_closed().
  Task<> wait_for_last_write();

  // Writes a LogSeal once the last write has ended, unless the log is damaged or the disk is full.
  // Requires: is_closed().
  void write_seal();

  bool is_awaiting_space() const { return space_waiter_ && space_waiter_->is_blocked(); }

  void trim(const TrimMessage& message);

  // Reads durable versions; the page ends after query.position if the store does. Fails with
  // stream_trimmed, with data_corrupt, or with unavailable at the limit of open files. A query for
  // one stream may begin below get_trimmed_version() if that stream is spilled.
  Task<Result<EntryPage>> read_from_disk(EntryQuery query);

  // Whether the frames that the restart has skipped may have unknown damage. A read checks the
  // frames that it returns in either case.
  bool is_verification_pending() const { return is_verification_pending_; }
  Task<> wait_for_verification(Duration timeout = kNoTimeout);
  // Requires: is_verification_pending().
  Task<> verify_next_frames();

  // The whole log, unless the verification has found damage.
  IntactPrefix get_intact_prefix() const {
    return intact_prefix_.value_or(IntactPrefix{get_durable_version(), known_committed_version_});
  }

  // Set once the files have failed a check. A damaged store is closed.
  const std::optional<Error>& get_damage() const { return damage_; }

  // Whether no untrimmed version of get_intact_prefix() has failed a check.
  bool is_prefix_readable() const {
    return !has_read_failed_ && index_.get_trimmed_version() <= trim_point_;
  }

  // Never includes versions that are missing because of damage.
  Version get_trimmed_version() const { return trim_point_; }
  Version get_last_version() const { return last_version_; }
  Version get_durable_version() const { return durable_version_.get(); }
  Version get_known_committed_version() const { return known_committed_version_; }
  // The last and the known committed version, counting frames that are torn or follow damage.
  Version get_last_seen_version() const { return std::max(last_version_, last_seen_version_); }
  Version get_seen_committed_version() const {
    return std::max(known_committed_version_, seen_committed_version_);
  }
  uint64_t get_disk_byte_count() const { return index_.get_byte_count() + spill_.get_byte_count(); }
  // Returns the sorted streams of the indexed frames and of the spill files.
  Task<std::vector<StreamId>> list_streams();
  uint64_t get_spare_byte_count() const { return segments_.get_spare_byte_count(); }
  const SpaceGauge& get_space_gauge() const { return space_gauge_; }
  uint64_t get_sync_count() const { return sync_count_; }
  void append_histograms(std::vector<Metric>& metrics) const;
  StreamCache& get_cache() { return cache_; }
  const StreamCache& get_cache() const { return cache_; }

  MonotonicValue::Awaiter wait_until_durable(Version version, Duration timeout = kNoTimeout) {
    return durable_version_.wait_until_at_least(version, timeout);
  }

  // Resumes after the next append, or at close().
  Suspension wait_for_append(Duration timeout) { return appended_.wait(timeout); }

 private:
  struct UnwrittenGroup {
    FrameBuilder frame;
    Instant append_time;  // Of the first record.
  };

  struct WrittenFrame {
    FrameInfo info;
    std::optional<DiskSpace> space;  // If it was measured after the write.
    uint64_t ballast_bytes = 0;
  };

  // Only the start record is known to be committed before it is durable.
  bool is_recruitment_running() const { return durable_version_.get() < known_committed_version_; }

  Task<> write_groups();
  Task<Result<WrittenFrame>> write_next_group();
  void record_frame(const WrittenFrame& frame);
  void select_segment();
  Task<> run_seal_write();

  void release_segments(Version version);
  Task<> run_pending_trims();
  Task<Status> spill_streams(std::vector<StreamId> streams, Version end_version);

  Task<Status> index_through(Version position);
  Task<FrameSequence> read_frames(Extent extent, bool should_verify_chunks);
  Error record_read_failure(const Error& error, Version position);

  Runtime& runtime_;
  const LogOptions& options_;
  LogDirectory directory_;
  SegmentIndex index_;
  std::optional<Error> damage_;
  bool has_read_failed_ = false;
  bool is_closed_ = false;
  bool has_plain_values_ = false;  // See ScannedLog.
  bool is_sealed_ = false;

  // The verification covers the versions up to `unverified_version_`, in order.
  bool is_verification_pending_ = false;
  Version unverified_version_ = 0;
  IntactPrefix verified_prefix_;
  std::optional<IntactPrefix> intact_prefix_;  // Set if it has ended at damage.
  Condition verification_ended_;
  Mutex indexing_mutex_;

  Version trim_point_;
  Version last_seen_version_ = 0;
  Version seen_committed_version_ = 0;
  Version last_version_;
  Version known_committed_version_;
  MonotonicValue durable_version_;
  StreamCache cache_;
  std::deque<UnwrittenGroup> unwritten_groups_;
  Condition appended_;
  Condition writes_ended_;
  std::optional<SpaceWaiter> space_waiter_;  // Of the write in flight.

  Segment active_segment_;
  uint64_t write_offset_ = 0;
  uint64_t sync_count_ = 0;
  DurationHistogram queue_durations_;
  DurationHistogram sync_durations_;
  SpaceGauge space_gauge_;
  SegmentPool segments_;
  StreamSpill spill_;
  std::optional<TrimMessage> pending_trim_;
  bool is_spilling_ = false;
  TaskGroup tasks_;
};

}  // namespace cirrus::log_role
