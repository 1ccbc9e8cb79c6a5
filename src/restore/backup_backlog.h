#pragma once

#include <deque>

#include "protocol/backup_messages.h"

namespace cirrus::restore {

// The writes of a restore that the cluster's running backup has yet to copy. The logs hold them
// only up to a limit, and then end the backup's window, so the restore waits for the backup.
class BackupBacklog {
 public:
  // The lag of a backup that keeps up.
  static constexpr Duration kNormalLag = 3s;
  // A backup that lags further has another problem, and must not block the restore.
  static constexpr Duration kMaxLag = 60s;

  explicit BackupBacklog(size_t allowed_bytes) : allowed_bytes_(allowed_bytes) {}

  // `written_bytes` is the restore's total before it requested `status`.
  void record_status(const BackupStatus& status, uint64_t written_bytes, Instant now);

  // Whether it exceeds `allowed_bytes`, and its age is between kNormalLag and kMaxLag.
  bool is_excessive() const { return is_excessive_; }

 private:
  struct Sample {
    Instant time;
    Version version = 0;
    uint64_t written_bytes = 0;  // All of them have committed by `version`.
  };

  size_t allowed_bytes_;
  std::deque<Sample> samples_;  // Those above `copied_version_`, oldest first.
  uint64_t copied_bytes_ = 0;
  std::optional<Version> copied_version_;
  bool is_excessive_ = false;
};

}  // namespace cirrus::restore
