#pragma once

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/time.h"
#include "roles/storage/transfer/file_fingerprint.h"

namespace cirrus::storage {

// Measures StorageProgress::rebuild_stall for one rebuild, over all of its attempts. A transient
// fault can discard a partial copy, so repeated work counts as progress, but only until
// kMaxPassCount attempts have passed the same offset.
class RebuildProgress {
 public:
  explicit RebuildProgress(Instant now) : progress_time_(now) {}

  // Continues `earlier`, whose copy has opened but could not read the logs.
  void inherit_failures(const RebuildProgress& earlier) {
    failed_attempts_ = earlier.failed_attempts_;
  }

  void record_held_files(const std::vector<FileFingerprint>& files) {
    has_partial_copy_ = !files.empty();
    is_resuming_ = has_partial_copy_ && !has_failed_;
    held_bytes_ = 0;
    for (const FileFingerprint& file : files) held_bytes_ += file.byte_count;
  }

  // Requires: the attempt has written no bytes yet.
  void record_reused_bytes(uint64_t byte_count) {
    attempt_.begin_offset += byte_count;
    attempt_.end_offset += byte_count;
  }

  void record_written_bytes(uint64_t byte_count, Instant now) {
    attempt_.end_offset += byte_count;
    has_partial_copy_ |= byte_count > 0;
    if (byte_count > 0 && try_to_count_progress()) progress_time_ = now;
  }

  // A verification is one disk job, whose duration grows with the data. Its failure discards a copy
  // of any size.
  void begin_verification() {
    attempt_.begin_offset = 0;
    attempt_.end_offset = UINT64_MAX;
    if (try_to_count_progress()) progress_time_.reset();
  }

  void record_failure(Instant now) {
    has_failed_ = true;
    Attempt attempt = std::exchange(attempt_, {});
    // Otherwise, attempts that each fail slightly later would all count as progress.
    if (attempt.has_stalled && attempt.end_offset != UINT64_MAX) {
      attempt.end_offset += attempt.end_offset - attempt.begin_offset;
    }
    if (attempt.has_progressed) failed_attempts_.push_back(attempt);
    if (!progress_time_.has_value()) progress_time_ = now;
  }

  Duration get_stall(Instant now) const { return now - progress_time_.value_or(now); }

  // Whether the latest attempt was the first one, and found the files of an earlier rebuild.
  bool is_resuming() const { return is_resuming_; }
  // The size of the files that the latest attempt has found.
  uint64_t get_held_bytes() const { return held_bytes_; }

  // Whether the latest attempt has found or written any part of a checkpoint.
  bool has_partial_copy() const { return has_partial_copy_; }

 private:
  static constexpr ptrdiff_t kMaxPassCount = 3;

  // The offsets count the bytes of a checkpoint, its reused files first.
  struct Attempt {
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
    bool has_progressed = false;
    bool has_stalled = false;
  };

  bool try_to_count_progress() {
    const uint64_t offset = attempt_.end_offset;
    const auto pass_count = std::ranges::count_if(failed_attempts_, [&](const Attempt& attempt) {
      return attempt.begin_offset < offset && offset <= attempt.end_offset;
    });
    const bool is_progress = pass_count < kMaxPassCount;
    attempt_.has_progressed |= is_progress;
    attempt_.has_stalled |= !is_progress;
    return is_progress;
  }

  Attempt attempt_;
  std::vector<Attempt> failed_attempts_;  // Only those that have progressed.
  std::optional<Instant> progress_time_;
  bool has_failed_ = false;
  uint64_t held_bytes_ = 0;
  bool is_resuming_ = false;
  bool has_partial_copy_ = false;
};

}  // namespace cirrus::storage
