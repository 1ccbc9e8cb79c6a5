#pragma once

#include <memory>
#include <set>

#include "cluster/role.h"
#include "roles/storage/memory_budget.h"
#include "roles/storage/persistence/disk_format.h"
#include "roles/storage/reads/traffic_sampler.h"
#include "roles/storage/reads/watch_index.h"
#include "roles/storage/rows/row_table.h"
#include "roles/storage/versions/tenant_set.h"

namespace cirrus::storage {

struct ReplicaCounters {
  uint64_t read_count = 0;
  uint64_t engine_read_count = 0;
  uint64_t disk_read_count = 0;
  uint64_t rejected_read_count = 0;
  uint64_t mutation_count = 0;
  uint64_t persisted_row_count = 0;
  uint64_t fetched_bytes = 0;
};

// One node's copy of its team's data: the state that the parts of a Replica share. The versions
// satisfy durable <= rows.get_oldest_version() <= committed <= applied.
struct ReplicaState {
  ReplicaState(const RoleContext& role_context, const StorageOptions& storage_options,
               const StoredReplica& stored);

  Runtime& get_runtime() const { return context.runtime; }

  Version get_oldest_readable_version() const {
    return std::max(window_start, rows.get_oldest_version());
  }

  Version get_oldest_held_version() const {
    return held_versions.empty() ? kNever : *held_versions.begin();
  }

  // Checks that the node holds all of [begin, end) at `version`, and that it is still readable.
  // Requires: version <= applied.
  Status check_readable(BytesView begin, BytesView end, Version version) const;

  // Ends the replica. The first error counts.
  void fail(const Error& error) const {
    if (!failure.is_ready()) failure.set_value(error);
  }

  // Ends the replica once its committed versions are durable. The first reason counts.
  void strand(Error reason) {
    if (!strand_reason.has_value()) strand_reason = std::move(reason);
  }

  // Requires: durable <= version <= committed.
  HistoryPoint locate_version(Version version) const {
    if (followed_view == nullptr) return {stored_timeline, version};
    return followed_view->state.history.locate_version(version, team);
  }

  // Requests persistence through `version` as soon as it leaves the read window.
  void request_durability(Version version) {
    if (version <= durable.get()) return;
    requested_durable_versions.insert(version);
    persistence_needed.notify_all();
  }

  void notify_if_over_budget() {
    if (rows.get_memory_bytes() > budget.get_row_table_bytes()) eviction_needed.notify_all();
  }

  RoleContext context;
  const StorageOptions& options;
  MemoryBudget budget;
  TeamId team;
  std::shared_ptr<Engine> engine;
  Version stored_timeline;
  // The view under which the stream was last read. A newer one may have another history.
  std::shared_ptr<const ClusterView> followed_view;

  RowTable rows;
  ShardHistory shards;
  TenantSet tenants;
  WatchIndex watches;
  TrafficSampler traffic;

  // Every version up to this one is wholly applied. A rollback lowers it.
  MonotonicValue applied;
  // The version of the stream entry that is being applied, if that is above `applied`.
  Version applying_version = 0;
  MonotonicValue committed;
  MonotonicValue durable;
  // The version before which the read window has ended, or `committed` if that is lower.
  Version window_start;
  // Whether the logs have delivered a batch, and whether they are far ahead of `applied`.
  bool is_following_stream = false;
  bool is_lagging = false;

  // The read window and expiry stop at these versions, at which pages are being read for shard
  // moves.
  std::multiset<Version> held_versions;
  std::set<Version> requested_durable_versions;
  Condition persistence_needed;
  Condition memory_freed;
  Condition eviction_needed;
  Condition shards_changed;

  bool has_complete_durable_copy;
  uint64_t stored_bytes;
  // About what the stream has delivered in the last second.
  double recent_stream_bytes = 0;
  ReplicaCounters counters;
  std::optional<Error> strand_reason;
  Future<Error> failure;
};

}  // namespace cirrus::storage
