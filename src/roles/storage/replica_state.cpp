#include "roles/storage/replica_state.h"

#include "base/probe.h"
#include "protocol/traffic_messages.h"

namespace cirrus::storage {
namespace {

void report_surge(const RoleContext& context, std::vector<Bytes> keys) {
  const ClusterView* view = context.views.get().get();
  if (view == nullptr || !view->distributor.has_value()) return;
  context.transport.send(view->distributor->get_endpoint(), TrafficSurgeMessage{std::move(keys)});
}

}  // namespace

ReplicaState::ReplicaState(const RoleContext& role_context, const StorageOptions& storage_options,
                           const StoredReplica& stored)
    : context(role_context),
      options(storage_options),
      team(stored.marker.team),
      engine(stored.engine),
      versions(stored.marker, options.max_lag_versions),
      shards(stored.marker.version, ShardMap(stored.shards)),
      tenants(stored.tenants),
      rows(stored.marker.version, context.runtime.get_random().draw_bits(),
           MemoryBudget(options.memory_bytes).get_max_value_cache_bytes(),
           MemoryBudget(options.memory_bytes).get_empty_span_bytes()),
      deadlines(stored.deadlines),
      traffic(options.traffic_sample_interval, context.runtime.get_random().draw_bits(),
              context.runtime.get_time(), std::bind_front(report_surge, context)) {}

Status ReplicaState::check_readable(BytesView begin, BytesView end, Version version) const {
  if (version < get_oldest_readable_version()) {
    return make_error(ErrorCode::transaction_too_old,
                      "read version {} is below the oldest readable version {}; retry with a new "
                      "read version",
                      version, get_oldest_readable_version());
  }
  // A recovery's jump does not age a read version, but the rows of a skipped one are gone.
  if (const ClusterView* view = context.views.get().get();
      view != nullptr && version < view->state.history.branch_version &&
      view->state.history.is_lost(version)) {
    return make_error(ErrorCode::transaction_too_old,
                      "a recovery has lost read version {}; retry with a new read version",
                      version);
  }
  if (shards.get_at(version).has_copy_state(begin, end, CopyState::complete)) return {};
  if (shards.get_latest().has_copy_state(begin, end, CopyState::complete)) {
    CIRRUS_PROBE("storage refuses a version before the completion of a fetched range");
    return make_error(ErrorCode::transaction_too_old,
                      "the range moved to team {} after read version {}", team, version);
  }
  return make_error(ErrorCode::wrong_shard,
                    "this member of team {} does not hold the range at version {}", team, version);
}

}  // namespace cirrus::storage
