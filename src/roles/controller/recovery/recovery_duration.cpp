#include "roles/controller/recovery/recovery_duration.h"

#include <algorithm>

namespace cirrus::controller {

UnfinishedRecovery include_earlier_terms(const NodeRegistry& registry, Duration duration,
                                         std::string reason) {
  UnfinishedRecovery recovery{.duration = duration, .reason = std::move(reason)};
  for (const auto& [id, record] : registry.get_records()) {
    recovery.published_generation =
        std::max(recovery.published_generation, record.report.newest_generation);
  }
  for (const auto& [id, record] : registry.get_records()) {
    std::optional<UnfinishedRecovery> earlier = record.report.unfinished_recovery;
    if (!earlier || earlier->published_generation != recovery.published_generation) continue;
    earlier->duration += registry.get_clock() - record.last_report_time;
    if (earlier->duration > recovery.duration) recovery = *std::move(earlier);
  }
  return recovery;
}

}  // namespace cirrus::controller
