#pragma once

// The decisions of the backup manager and of an export, as functions of manifests.
//
// Invariant: a window contains only versions at or above every page of a complete pass, and its
// manifests have no gap since the first one of that pass.

#include "backup/manifest.h"
#include "protocol/cluster_state.h"

namespace cirrus::backup {

// Returns the successor of `previous`, still without versions and objects.
Manifest continue_chain(const Manifest& previous);

// The same after a gap, which closes the last window and abandons the running pass. The chain
// resumes at `version`. Requires: sample.version <= version.
Manifest restart_chain(const std::optional<Manifest>& previous, Version version, TimeSample sample,
                       StreamLayout layout);

// Limits a span to `max_length` versions, without those that recoveries have skipped.
Version choose_end_version(Version begin_version, Version max_length, Version committed_version,
                           const ClusterState& state);

// Keeps the times and the versions in order, whatever the clocks do. Here and in restart_chain(),
// `sample` has the cluster's time.
void add_time_sample(Manifest& manifest, TimeSample sample);

// A pass is due after `max_interval`, or after `min_interval` once the mutations exceed its size.
// After a gap or the loss of an object, it is due at once.
bool is_pass_due(const Manifest& manifest, Duration min_interval, Duration max_interval);

// Returns the first range of each task of a pass.
std::vector<KeyRange> divide_shards(const Metadata& metadata, size_t max_task_count);

// `ranges` partition the absolute keys, and `catalog` has the tenants at `version`.
void begin_pass(Manifest& manifest, std::vector<KeyRange> ranges, DataObject catalog,
                Version version);

// Requires: `pages` lies within one of the pass's remaining ranges.
void add_pages(Manifest& manifest, PageObject pages);

// Completes the running pass if possible, and extends or opens the last window.
void finish_manifest(Manifest& manifest);

// Removes the versions before the end of `first_pass` from the windows.
void shorten_windows(ChainState& state, const CompletedPass& first_pass);

// Neither a window nor the running pass needs an earlier manifest, or its objects. `state` is that
// of manifest `sequence`.
SequenceNumber find_first_needed_sequence(SequenceNumber sequence, const ChainState& state);

}  // namespace cirrus::backup
