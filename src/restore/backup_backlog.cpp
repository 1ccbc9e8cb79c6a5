#include "restore/backup_backlog.h"

namespace cirrus::restore {

void BackupBacklog::record_status(const BackupStatus& status, uint64_t written_bytes, Instant now) {
  // A new manager has no version until it has read the store.
  if (status.progress.copied_version.has_value()) copied_version_ = status.progress.copied_version;
  if (written_bytes > (samples_.empty() ? copied_bytes_ : samples_.back().written_bytes)) {
    // That bounds the samples of a backup that has stalled.
    if (samples_.size() > 1 && now - samples_.front().time > kMaxLag) samples_.pop_back();
    samples_.push_back({now, status.committed_version, written_bytes});
  }
  const bool is_copying = status.configuration.has_value() && !status.progress.is_suspended &&
                          copied_version_.has_value();
  while (!samples_.empty() && (!is_copying || samples_.front().version <= *copied_version_)) {
    copied_bytes_ = samples_.front().written_bytes;
    samples_.pop_front();
  }
  const Duration age = samples_.empty() ? 0s : now - samples_.front().time;
  is_excessive_ =
      written_bytes - copied_bytes_ > allowed_bytes_ && age > kNormalLag && age <= kMaxLag;
}

}  // namespace cirrus::restore
