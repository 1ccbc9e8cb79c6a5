#pragma once

// Invariant: one window never spans two histories of the cluster.

#include "backup/manifest.h"
#include "protocol/cluster_state.h"

namespace cirrus::backup {

// Whether the error says that the logs cannot continue the chain of manifests.
inline bool is_gap(const Error& error) {
  return error.code == ErrorCode::stream_trimmed || error.code == ErrorCode::history_diverged;
}

inline HistoryMark make_history_mark(const ClusterState& state) {
  return {state.history.lineage.get_id(), state.generations.back().start_version};
}

// Fails with history_diverged unless `state` continues the committed `version` that has `mark`, and
// with wrong_cluster if the mark is that of a copy of the cluster.
// Requires: `state` is not older than the one from which `mark` derives.
inline Status check_history(const ClusterState& state, const HistoryMark& mark, Version version) {
  const Lineage& lineage = state.history.lineage;
  if (!lineage.contains(mark.incarnation)) {
    return make_error(ErrorCode::wrong_cluster,
                      "the backup belongs to incarnation {:016x}, from which this cluster does not "
                      "descend; choose another URL",
                      mark.incarnation);
  }
  if (lineage.get_id() != mark.incarnation) {
    return make_error(ErrorCode::history_diverged, "incarnation {:016x} has begun",
                      lineage.get_id());
  }
  auto successor = std::ranges::find(state.generations, mark.generation_start_version,
                                     &Generation::start_version);
  successor = successor == state.generations.end() ? state.generations.begin() : successor + 1;
  if (successor == state.generations.end() || version <= successor->recovery_version) return {};
  return make_error(ErrorCode::history_diverged, "recovery version {} is below version {}",
                    successor->recovery_version, version);
}

}  // namespace cirrus::backup
