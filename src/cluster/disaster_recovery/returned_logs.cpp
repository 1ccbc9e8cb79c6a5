#include "cluster/disaster_recovery/returned_logs.h"

#include <algorithm>

#include "cluster/disaster_recovery/retired_generations.h"

namespace cirrus {

std::optional<UnappliedFork> find_unapplied_fork(const ClusterState& state, StreamId stream) {
  const StoredRecoveryPlan* plan = state.find_accepted_plan();
  if (plan == nullptr) return std::nullopt;
  const Timeline& forced = state.history.find_forced_timeline_after(plan->base_version);
  const auto generation = std::ranges::find_if(state.generations, [&](const Generation& candidate) {
    const Timeline* next = find_next_timeline(state.history, candidate);
    return next != nullptr && next->start_version == forced.start_version;
  });
  if (forced.start_version <= plan->base_version || generation == state.generations.end())
    return std::nullopt;
  const LogGroup& group = generation->log_groups[generation->get_group_index(stream)];
  // No plan ends below the newest version of an earlier one, so the last plan has the maximum.
  return UnappliedFork{&*generation, forced.get_fork_version(stream),
                       group.forced_version.value_or(0),
                       state.history.forced_timeline.forecast_version.value_or(0)};
}

ClusterView make_view_of_returned_logs(const ClusterState& state, const UnappliedFork& fork) {
  Generation generation = *fork.generation;
  for (LogGroup& group : generation.log_groups) group = {group.replicas};
  // The successor makes a cursor end at its `begin_version`, and treat all versions as committed.
  Generation successor = generation;
  ++successor.id;
  successor.begin_version = successor.recovery_version = fork.get_end_version();
  successor.start_version = fork.get_end_version() + 1;

  ClusterView view;
  History& history = view.state.history;
  for (const Timeline& timeline : state.history.timelines) {
    if (timeline.start_version > generation.start_version) break;
    history.timelines.push_back(timeline);
    if (!timeline.group_fork_versions.empty()) history.forced_timeline = timeline;
  }
  view.state.generations = {std::move(generation), std::move(successor)};
  return view;
}

}  // namespace cirrus
