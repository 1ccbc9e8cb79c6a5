#pragma once

// The decisions of the backup manager, as functions of manifests.
//
// Invariant: a window contains only versions at or above every page of a complete pass, and its
// manifests have no gap since the first one of that pass.

#include "backup/manifest.h"
#include "protocol/cluster_state.h"
#include "roles/backup/backup_options.h"

namespace cirrus::backup {

// Returns the successor of `previous`, still without versions and objects.
Manifest continue_chain(const Manifest& previous);

// The same after a gap, which closes the last window and abandons the running pass. The chain
// resumes at `version`. Requires: sample.version <= version.
Manifest restart_chain(const std::optional<Manifest>& previous, Version version, TimeSample sample,
                       StreamLayout layout);

// Limits the versions of one manifest, so that a lagging backup makes durable progress.
Version choose_end_version(Version begin_version, Version committed_version,
                           const ClusterState& state);

// Keeps the times and the versions in order, whatever the clocks do.
void add_time_sample(Manifest& manifest, TimeSample sample);

bool is_pass_due(const Manifest& manifest, const BackupOptions& options, Duration retention);

// Divides the shards among the tasks of a new pass. `catalog` has the tenants at `version`.
void begin_pass(Manifest& manifest, const Metadata& metadata, DataObject catalog, Version version,
                size_t max_task_count);

// Requires: `pages` begins one of the pass's remaining ranges.
void add_pages(Manifest& manifest, PageObject pages);

// Completes the running pass if possible, and extends or opens the last window.
void finish_manifest(Manifest& manifest);

// Removes the versions before the end of `first_pass` from the windows.
void shorten_windows(ChainState& state, const CompletedPass& first_pass);

// Neither a window nor the running pass needs an earlier manifest, or its objects.
SequenceNumber find_first_needed_sequence(const Manifest& manifest);

}  // namespace cirrus::backup
