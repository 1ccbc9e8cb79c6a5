// LogStore's trims. A segment with entries of held streams is freed only after they are durable in
// a spill file.

#include <algorithm>

#include "base/probe.h"
#include "roles/log/log_store.h"

namespace cirrus::log_role {

void LogStore::trim(const TrimMessage& message) {
  release_segments(message.version);
  if (message.held_streams.empty() && spill_.is_empty()) return;
  pending_trim_ = message;
  std::ranges::sort(pending_trim_->held_streams);
  if (!std::exchange(is_spilling_, true)) tasks_.spawn(run_pending_trims());
}

void LogStore::release_segments(Version version) {
  for (const uint64_t number : index_.trim(version)) {
    trim_point_ = index_.get_trimmed_version();
    segments_.release_segment(number, trim_point_);
  }
}

// The next message repeats a step that lacks space or a file descriptor, or that a trim overtakes.
Task<> LogStore::run_pending_trims() {
  while (pending_trim_.has_value()) {
    const TrimMessage message = *std::exchange(pending_trim_, std::nullopt);
    Status status = co_await spill_.trim(message.version);
    while (status.is_ok() && !pending_trim_.has_value() && !message.held_streams.empty() &&
           !damage_.has_value()) {
      const std::optional<Version> end_version =
          index_.find_trimmable_segment_end(message.spill_version);
      if (!end_version.has_value()) break;
      status = co_await spill_streams(message.held_streams, *end_version);
      if (status.is_ok()) release_segments(*end_version);
    }
    const bool is_temporary =
        status.has_error(ErrorCode::disk_full) || status.has_error(ErrorCode::unavailable) ||
        status.has_error(ErrorCode::stream_trimmed) || status.has_error(ErrorCode::data_corrupt);
    if (!status.is_ok() && !is_temporary) co_await runtime_.terminate_process(status.get_error());
  }
  is_spilling_ = false;
}

// Copies the untrimmed entries of `streams` through `end_version`.
Task<Status> LogStore::spill_streams(std::vector<StreamId> streams, Version end_version) {
  CIRRUS_PROBE("log spills the streams of absent teams");
  Version position = std::max(trim_point_, spill_.get_append_version(streams));
  while (position < end_version) {
    EntryPage frame{.end_version = position};
    for (size_t byte_count = 0;
         frame.end_version < end_version && byte_count < options_.max_batch_bytes;) {
      Result<EntryPage> page =
          co_await read_from_disk({{.modulus = 1}, frame.end_version, end_version});
      CIRRUS_CO_RETURN_IF_ERROR(page);
      frame.end_version = page->end_version;
      for (LogEntry& entry : page->entries) {
        if (!std::ranges::binary_search(streams, entry.stream)) continue;
        byte_count += sizeof(LogEntry) + entry.payload.size();
        frame.entries.push_back(std::move(entry));
      }
    }
    const Version previous_version = std::exchange(position, frame.end_version);
    const Status status = co_await spill_.append(streams, previous_version, std::move(frame));
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

}  // namespace cirrus::log_role
