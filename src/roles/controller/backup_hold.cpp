#include "roles/controller/backup_hold.h"

#include "runtime/disk_space.h"

namespace cirrus::controller {
namespace {

// A log pauses growth once its disk has less than three times its size above the reserve, where a
// size counts up to kMaxCountedLogBytes. The hold ends before: at six times a small size, and when
// a large log has half of the space.
constexpr uint64_t kFreeSpaceFactor = 5;
constexpr uint64_t kMaxCountedLogBytes = 512 * kMebibyte;
constexpr size_t kMaxHeldGenerationCount = 32;

bool can_logs_grow(const NodeReport& report, uint64_t max_log_bytes) {
  uint64_t log_bytes = 0;
  for (const RoleHealth& role : report.roles) log_bytes += role.reclaimable_bytes;
  const DiskSpace& space = report.disk_space;
  const uint64_t needed_bytes = compute_disk_reserve(space.total_bytes) + log_bytes +
                                kFreeSpaceFactor * std::min(log_bytes, kMaxCountedLogBytes);
  return log_bytes == 0 || (log_bytes <= max_log_bytes && needed_bytes <= space.available_bytes);
}

}  // namespace

BackupHold::BackupHold(bool has_backup, const NodeRegistry& registry)
    : generation_hold_span_(registry.get_options().backup_generation_hold_timeout / 1s *
                            kVersionsPerSecond) {
  std::optional<Version> backup_version;
  Version copy_version = retained_version_;
  for (const auto& [id, record] : registry.get_records()) {
    if (!registry.is_alive(record)) continue;
    if (!can_logs_grow(record.report, registry.get_options().max_backup_hold_bytes)) return;
    for (const RoleHealth& role : record.report.roles) {
      if (role.kind == RoleKind::tenant_copy) {
        copy_version = std::min(copy_version, role.retained_version);
      } else if (role.kind == RoleKind::backup) {
        backup_version =
            std::min(role.retained_version, backup_version.value_or(retained_version_));
      }
    }
  }
  // Until a manager reports, nothing more is trimmed. During a move there may be two.
  retained_version_ =
      has_backup ? std::min(copy_version, backup_version.value_or(0)) : copy_version;
}

Version BackupHold::get_retirement_limit(const std::vector<Generation>& generations,
                                         Version position) const {
  const Generation& newest = generations.back();
  const bool is_expired = position - newest.start_version > generation_hold_span_ ||
                          generations.size() > kMaxHeldGenerationCount;
  return is_expired ? std::max(retained_version_, newest.begin_version) : retained_version_;
}

}  // namespace cirrus::controller
