#include "roles/log/log_store.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus::log_role {
namespace {

// Refused commits still cause empty records. Without a pause between frames, their padding would
// use up the last space before the read window has passed and permits a trim.
constexpr Duration kFullDiskFrameInterval = 100ms;

}  // namespace

LogStore::LogStore(Runtime& runtime, const LogOptions& options, const LogDirectory& directory,
                   Version begin_version, std::shared_ptr<File> first_segment)
    : runtime_(runtime),
      options_(options),
      directory_(directory),
      index_(begin_version, options.extent_bytes),
      trim_point_(begin_version),
      last_version_(begin_version),
      known_committed_version_(begin_version),
      durable_version_(begin_version),
      cache_(begin_version),
      active_segment_{.file = std::move(first_segment)},
      segments_(runtime, directory, options),
      spill_(runtime, options, directory),
      tasks_(runtime.get_scheduler()) {
  tasks_.spawn(write_groups());
}

LogStore::LogStore(Runtime& runtime, const LogOptions& options, const LogDirectory& directory,
                   ScannedLog scanned)
    : runtime_(runtime),
      options_(options),
      directory_(directory),
      index_(std::move(scanned.index)),
      damage_(std::move(scanned.damage)),
      is_closed_(true),
      has_plain_values_(scanned.has_plain_values),
      is_sealed_(scanned.is_sealed),
      is_verification_pending_(scanned.unverified_version > 0),
      unverified_version_(scanned.unverified_version),
      trim_point_(scanned.trim_point),
      last_seen_version_(scanned.last_seen_version),
      seen_committed_version_(scanned.seen_committed_version),
      last_version_(index_.get_last_version()),
      known_committed_version_(index_.get_known_committed_version()),
      durable_version_(last_version_),
      cache_(last_version_),
      segments_(runtime, directory, options),
      spill_(runtime, options, directory, std::move(scanned.spill_numbers)),
      tasks_(runtime.get_scheduler()) {
  segments_.close();
  for (const uint64_t number : scanned.unused_segments) segments_.release_segment(number);
}

void LogStore::append(LogRecord record) {
  CIRRUS_ASSERT(!is_closed_);
  CIRRUS_ASSERT(record.previous_version == last_version_ && record.version > last_version_,
                "record ({}, {}] does not follow version {}", record.previous_version,
                record.version, last_version_);
  last_version_ = record.version;
  known_committed_version_ =
      std::clamp(record.known_committed_version, known_committed_version_, record.version);
  record.known_committed_version = known_committed_version_;

  if (unwritten_groups_.empty() ||
      unwritten_groups_.back().frame.get_byte_count() >= options_.max_group_bytes) {
    unwritten_groups_.push_back({.append_time = runtime_.get_time()});
  }
  unwritten_groups_.back().frame.add_record(record);
  cache_.append(std::move(record));
  appended_.notify_all();
}

void LogStore::close() {
  is_closed_ = true;
  appended_.notify_all();
  cache_.wake_waiters();
  if (space_waiter_.has_value()) space_waiter_->cancel_waiting();
}

Task<> LogStore::wait_for_last_write() {
  if (durable_version_.get() < last_version_) co_await writes_ended_.wait();
}

void LogStore::write_seal() {
  CIRRUS_ASSERT(is_closed_);
  if (!std::exchange(is_sealed_, true)) tasks_.spawn(run_seal_write());
}

Task<> LogStore::run_seal_write() {
  co_await wait_for_last_write();
  if (damage_.has_value() || index_.is_empty()) co_return;
  const Version last_version = index_.get_last_version();
  const Extent& last_extent = *index_.find_extent(last_version - 1);
  const LogSeal seal{last_extent.segment_number,
                     last_version,
                     index_.get_known_committed_version(),
                     get_last_seen_version(),
                     std::max(index_.get_known_committed_version(), seen_committed_version_),
                     last_extent.end_offset};
  const Status status = co_await runtime_.get_disk().run(
      DiskLane::log_background,
      [directory = directory_, seal] { return directory.write_seal(seal); });
  // Without a seal, a restart scans the tail.
  if (status.has_error(ErrorCode::disk_full) || status.has_error(ErrorCode::unavailable)) co_return;
  if (!status.is_ok()) co_await runtime_.terminate_process(status.get_error());
}

void LogStore::append_histograms(std::vector<Metric>& metrics) const {
  queue_durations_.append_metrics("queue", metrics);
  sync_durations_.append_metrics("sync", metrics);
}

// One write is in flight at a time; the records that arrive meanwhile form the next group.
Task<> LogStore::write_groups() {
  while (!is_closed_ || !unwritten_groups_.empty()) {
    if (unwritten_groups_.empty()) {
      co_await appended_.wait();
      continue;
    }
    select_segment();
    const Instant start_time = runtime_.get_time();
    queue_durations_.record_duration(start_time - unwritten_groups_.front().append_time);
    const Result<WrittenFrame> frame = co_await write_next_group();
    if (space_waiter_->has_lacked_space()) space_gauge_.record_failed_write();
    space_waiter_.reset();
    if (frame.has_error(ErrorCode::disk_full)) {
      CIRRUS_PROBE("a closed log drops the records that await disk space");
      last_version_ = durable_version_.get();
      unwritten_groups_.clear();
      break;
    }
    if (!frame.is_ok()) co_await runtime_.terminate_process(frame.get_error());
    sync_durations_.record_duration(runtime_.get_time() - start_time);
    record_frame(*frame);
    if (space_gauge_.get_max_commit_bytes() == 0 && !is_closed_ && !is_recruitment_running()) {
      CIRRUS_PROBE("a full log pauses between frames");
      co_await sleep_for(kFullDiskFrameInterval);
    }
  }
  writes_ended_.notify_all();
  active_segment_ = {};
  segments_.close();
  co_await sleep_for(options_.fenced_cache_lifetime);
  cache_.evict(0, durable_version_.get());
}

void LogStore::record_frame(const WrittenFrame& frame) {
  ++sync_count_;
  write_offset_ = frame.info.end_offset;
  index_.add_frame(active_segment_.number, frame.info);
  if (frame.space.has_value()) {
    space_gauge_.record_space(*frame.space, index_.get_byte_count(), runtime_.get_time(),
                              frame.ballast_bytes);
    segments_.set_space_shortage(space_gauge_.has_shortage());
  }
  durable_version_.advance_to(frame.info.directory.last_version);
  cache_.evict(options_.cache_bytes, durable_version_.get());
}

void LogStore::select_segment() {
  const uint64_t capacity_bytes = segments_.get_capacity_bytes(active_segment_);
  const uint64_t end_offset = write_offset_ + unwritten_groups_.front().frame.get_byte_count();
  if (write_offset_ > 0 && end_offset > capacity_bytes) {
    if (std::optional<Segment> segment = segments_.take_segment()) {
      active_segment_ = *std::move(segment);
      write_offset_ = 0;
      return;
    }
  }
  if (write_offset_ >= capacity_bytes / 2) segments_.request_segment();
}

Task<Result<LogStore::WrittenFrame>> LogStore::write_next_group() {
  const uint64_t byte_count = unwritten_groups_.front().frame.get_byte_count();
  const bool should_measure_space = space_gauge_.count_frame(byte_count, runtime_.get_time());
  // A restart must detect the loss of this frame. The manifest's start_version shows that for the
  // frames of the recruitment, and the file's size for the later frames within `allocated_bytes`.
  // All others need the end marker.
  const bool is_first_frame = write_offset_ == 0;
  if (is_first_frame)
    unwritten_groups_.front().frame.set_allocated_bytes(active_segment_.allocated_bytes);
  uint64_t max_unmarked_offset = is_first_frame ? 0 : active_segment_.allocated_bytes;
  if (is_recruitment_running() || (is_first_frame && active_segment_.number == 0))
    max_unmarked_offset = UINT64_MAX;
  auto write_frame =
      [group = std::move(unwritten_groups_.front().frame), file = active_segment_.file,
       segment_key = directory_.get_segment_key(active_segment_.number), offset = write_offset_,
       block_bytes = options_.block_bytes, should_measure_space, directory = directory_,
       max_unmarked_offset, frame = EncodedFrame(),
       &file_system = runtime_.get_disk().get_file_system()]() mutable -> Result<WrittenFrame> {
    // A large record must not stay in memory twice. A repeated write reuses the frame.
    if (frame.bytes.empty())
      frame = std::exchange(group, {}).encode(segment_key, offset, block_bytes);
    CIRRUS_RETURN_IF_ERROR(file->write_durably(offset, frame.bytes));
    if (frame.info.end_offset > max_unmarked_offset) {
      CIRRUS_RETURN_IF_ERROR(directory.write_reached_version(frame.info.directory.last_version));
    }
    WrittenFrame written{std::move(frame.info)};
    if (!should_measure_space) return written;
    if (const Result<DiskSpace> space = file_system.get_space(); space.is_ok())
      written.space = *space;
    written.ballast_bytes = read_ballast_size(file_system);
    return written;
  };
  unwritten_groups_.pop_front();
  space_waiter_.emplace(runtime_,
                        is_recruitment_running() ? BallastShare::whole : BallastShare::for_commits,
                        byte_count);
  if (is_closed_) space_waiter_->cancel_waiting();
  return run_when_space_permits(runtime_, DiskLane::log_write, std::move(write_frame),
                                &*space_waiter_);
}

}  // namespace cirrus::log_role
