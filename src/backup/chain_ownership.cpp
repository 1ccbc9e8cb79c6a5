#include "backup/chain_ownership.h"

#include <ranges>

namespace cirrus::backup {

bool is_own_manifest(const Lineage& lineage, const Manifest& manifest) {
  IncarnationId id = lineage.get_id();
  for (const Incarnation& incarnation : lineage.incarnations | std::views::reverse) {
    if (id == manifest.history.incarnation || incarnation.cause == IncarnationCause::restore) break;
    id = incarnation.parent_id;
  }
  return id == manifest.history.incarnation;
}

bool has_other_history(const History& history, const Manifest& manifest) {
  const Version start_version = manifest.history.generation_start_version;
  if (history.lacks_timeline(start_version)) return true;
  const auto next =
      std::ranges::upper_bound(history.timelines, start_version, {}, &Timeline::start_version);
  return next != history.timelines.end() && manifest.end_version > next->fork_version;
}

Status check_chain_ownership(const Lineage& lineage, const BackupConfiguration& configuration,
                             const std::optional<Manifest>& newest) {
  if (configuration.restore_id.value_or(lineage.get_restore_id()) != lineage.get_restore_id()) {
    return make_error(ErrorCode::wrong_cluster,
                      "the cluster has been restored from disk snapshots; run `cirruskv backup "
                      "start` with the same URL if it replaces the original, and otherwise with "
                      "another URL, or run `cirruskv backup stop`");
  }
  if (!newest.has_value() || is_own_manifest(lineage, *newest)) return {};
  const std::optional<BackupTakeover>& takeover = configuration.takeover;
  if (takeover.has_value() && takeover->incarnation == newest->history.incarnation &&
      takeover->last_sequence >= newest->sequence) {
    return {};
  }
  return make_error(
      ErrorCode::wrong_cluster,
      "another copy of this cluster, with incarnation {:016x}, has written the newest "
      "manifest; run `cirruskv backup start` with the same URL once that backup has "
      "stopped, or with another URL",
      newest->history.incarnation);
}

}  // namespace cirrus::backup
