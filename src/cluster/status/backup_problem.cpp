#include "cluster/status/backup_problem.h"

namespace cirrus {

std::optional<std::string> describe_backup_problem(const BackupStatus& status) {
  constexpr Duration kMaxLag = 30s;
  const BackupProgress& progress = status.progress;
  if (progress.error.has_value()) {
    if (progress.error->code == ErrorCode::unavailable && progress.windows.empty()) {
      return "The state of the backup is unknown: " + progress.error->message;
    }
    return fmt::format("The backup is {}: {}", progress.is_suspended ? "suspended" : "failing",
                       progress.error->message);
  }
  // A new manager reports no open window until its first manifest, even if the window continues.
  const bool has_window_at_chain_end =
      !progress.windows.empty() &&
      progress.windows.back().latest_version == progress.copied_version;
  if (!progress.is_window_open && !has_window_at_chain_end && progress.snapshot_bytes.has_value()) {
    return "The backup cannot restore new commits until its snapshot pass is complete";
  }
  const Duration lag = progress.lag.value_or(0s);
  if (lag <= kMaxLag) return std::nullopt;
  return fmt::format("The backup lags by {:.0f} s; check the speed of its store", to_seconds(lag));
}

}  // namespace cirrus
