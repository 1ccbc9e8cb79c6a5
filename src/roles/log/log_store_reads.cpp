// LogStore's reads from disk, and the indexing and verification of the frames that a restart has
// skipped. A read and any later disposal of its segments share a lane, so the read comes first.

#include <algorithm>

#include "base/probe.h"
#include "protocol/disk_format_2.h"
#include "roles/log/log_store.h"

namespace cirrus::log_role {
namespace {

// One job scans at most this many times the size of a batch: for a read, and for the index.
constexpr size_t kScanBytesPerBatchByte = 16;
constexpr size_t kIndexedBytesPerBatchByte = 4;

constexpr Duration kDescriptorRetryDelay = 1s;

}  // namespace

Task<std::vector<StreamId>> LogStore::list_streams() {
  std::vector<StreamId> streams = co_await spill_.list_streams();
  std::ranges::copy(index_.list_streams(), std::back_inserter(streams));
  std::ranges::sort(streams);
  streams.erase(std::ranges::unique(streams).begin(), streams.end());
  co_return streams;
}

Task<Result<EntryPage>> LogStore::read_from_disk(EntryQuery query) {
  const Status status = co_await index_through(query.position);
  if (status.has_error(ErrorCode::stream_trimmed) && query.streams.modulus == 0) {
    query.end_version = std::min(query.end_version, get_trimmed_version());
    std::optional<Result<EntryPage>> page = co_await spill_.read(query);
    if (page.has_value()) co_return *std::move(page);
  }
  CIRRUS_CO_RETURN_IF_ERROR(status);
  if (intact_prefix_.has_value() && query.position < intact_prefix_->last_version)
    query.end_version = std::min(query.end_version, intact_prefix_->last_version);
  const size_t max_bytes = options_.max_batch_bytes;
  ReadPlan plan = index_.plan_read(query, kScanBytesPerBatchByte * max_bytes);
  if (plan.extents.empty()) co_return EntryPage{.end_version = plan.end_version};

  const Future<Result<EntryPage>> read = runtime_.get_disk().run(
      DiskLane::log_background, [directory = directory_, plan = std::move(plan), query, max_bytes] {
        return directory.read_entries(plan, query, max_bytes);
      });
  Result<EntryPage>& page = co_await read;
  if (!page.is_ok()) co_return record_read_failure(page.get_error(), query.position);
  if (has_plain_values_) {
    for (LogEntry& entry : page->entries) add_value_headers(entry.stream, entry.payload);
  }
  co_return std::move(page);
}

// On success, `position` is untrimmed, and an indexed extent has the version after it, if any.
Task<Status> LogStore::index_through(Version position) {
  for (Mutex::Guard guard;;) {
    if (position < get_trimmed_version()) {
      co_return make_error(ErrorCode::stream_trimmed, "position {} is below trimmed_version {}",
                           position, get_trimmed_version());
    }
    if (position < index_.get_trimmed_version()) co_return damage_.value();
    const Extent* extent = index_.find_extent(position);
    if (extent == nullptr || extent->is_indexed) co_return Status();
    if (guard == nullptr) {
      guard = co_await indexing_mutex_.lock();
      continue;
    }
    CIRRUS_PROBE("a restarted log indexes frames for a reader");
    const FrameSequence sequence = co_await read_frames(*extent, /*should_verify_chunks=*/false);
    if (sequence.frames.empty())
      co_return record_read_failure(sequence.status.get_error(), position);
    guard.reset();
  }
}

// Also indexes the frames. Requires: the caller holds `indexing_mutex_`.
Task<FrameSequence> LogStore::read_frames(Extent extent, bool should_verify_chunks) {
  const Future<FrameSequence> read = runtime_.get_disk().run(
      DiskLane::log_background, [directory = directory_, extent, should_verify_chunks,
                                 max_bytes = kIndexedBytesPerBatchByte * options_.max_batch_bytes] {
        // An indexed extent cannot be continued in its middle.
        return directory.read_frames(extent, extent.is_indexed ? SIZE_MAX : max_bytes,
                                     should_verify_chunks);
      });
  FrameSequence& sequence = co_await read;
  const bool is_trimmed = extent.previous_version < index_.get_trimmed_version();
  if (!extent.is_indexed && !is_trimmed && !sequence.frames.empty())
    index_.index_frames(sequence.frames);
  co_return std::move(sequence);
}

Task<> LogStore::wait_for_verification(Duration timeout) {
  if (is_verification_pending_ && timeout > 0s) co_await verification_ended_.wait(timeout);
}

Task<> LogStore::verify_next_frames() {
  Mutex::Guard guard = co_await indexing_mutex_.lock();
  auto& [position, committed_version] = verified_prefix_;
  // A trim never exceeds the known committed version.
  position = std::max(position, index_.get_trimmed_version());
  committed_version = std::max(committed_version, index_.get_trimmed_version());
  if (position < unverified_version_) {
    const FrameSequence sequence =
        co_await read_frames(*index_.find_extent(position), /*should_verify_chunks=*/true);
    guard.reset();
    if (sequence.status.has_error(ErrorCode::unavailable)) {
      co_await sleep_for(kDescriptorRetryDelay);
      co_return;
    }
    for (const FrameInfo& frame : sequence.frames) {
      position = frame.directory.last_version;
      committed_version = std::max(committed_version, frame.directory.known_committed_version);
    }
    if (sequence.status.is_ok() || position < index_.get_trimmed_version()) co_return;
    CIRRUS_PROBE("a restarted log finds damage before its tail");
    record_read_failure(sequence.status.get_error(), position);
    intact_prefix_ = verified_prefix_;
    has_read_failed_ = false;
  }
  is_verification_pending_ = false;
  verification_ended_.notify_all();
}

// Returns the error for the reader of the versions after `position`.
Error LogStore::record_read_failure(const Error& error, Version position) {
  if (error.code == ErrorCode::unavailable) return error;
  CIRRUS_PROBE("log finds damage while it serves a reader");
  has_read_failed_ |= !intact_prefix_.has_value() || position < intact_prefix_->last_version;
  if (!damage_.has_value()) {
    damage_ = Error{ErrorCode::data_corrupt, error.message};
    runtime_.log(Severity::error, "log_damaged", "{}", damage_->message);
    close();
  }
  return *damage_;
}

}  // namespace cirrus::log_role
