#pragma once

#include <memory>

#include "cluster/cluster_clock.h"
#include "roles/storage/expiry/deadline_index.h"
#include "roles/storage/reads/traffic_sampler.h"
#include "roles/storage/reads/watch_index.h"
#include "roles/storage/replica_termination.h"
#include "roles/storage/rows/memory_manager.h"
#include "roles/storage/transfer/transfer_pacer.h"
#include "roles/storage/versions/tenant_set.h"
#include "roles/storage/versions/version_tracker.h"

namespace cirrus::storage {

// One node's copy of its team's data: the components that the tasks of a Replica share. Each keeps
// its own invariants, and together they satisfy durable <= rows.get_oldest_version() <= committed.
struct ReplicaState {
  ReplicaState(const RoleContext& role_context, const StorageOptions& storage_options,
               const StoredReplica& stored);

  Runtime& get_runtime() const { return context.runtime; }

  Version get_oldest_readable_version() const {
    return std::max(versions.get_window_start(), rows.get_oldest_version());
  }

  // Checks that the node holds all of [begin, end) at `version`, and that it is still readable.
  // Requires: `version` is applied.
  Status check_readable(BytesView begin, BytesView end, Version version) const;

  // See DeadlineIndex::record_read_version().
  void record_deadline_read(Version version) {
    deadlines.record_read_version(context.views.get()->state.history, team, version);
  }

  const RoleContext context;
  const StorageOptions& options;
  const TeamId team;
  const std::shared_ptr<Engine> engine;

  VersionTracker versions;
  ShardHistory shards;
  TenantSet tenants;
  RowTable rows;
  DeadlineIndex deadlines;
  MemoryManager memory{rows, deadlines, options};
  WatchIndex watches;
  ClusterClock clock{context};
  TrafficSampler traffic;
  TransferPacer transfers{context, options, team};
  ReplicaTermination termination;
};

}  // namespace cirrus::storage
