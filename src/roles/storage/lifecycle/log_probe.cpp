#include "roles/storage/lifecycle/log_probe.h"

#include "cluster/disaster_recovery/returned_logs.h"
#include "cluster/streams/stream_cursor.h"
#include "runtime/combinators.h"

namespace cirrus::storage {
namespace {

Task<bool> read_beyond_point(RoleContext context, TeamId team, HistoryPoint point) {
  StreamCursor cursor(context.transport, context.views, team, point.version,
                      {.local_node = context.node.id, .timeline = point.timeline});
  while (true) {
    const Result<CursorBatch> next = co_await cursor.read_next();
    if (!next.is_ok() || next->batch.end_version > point.version) co_return next.is_ok();
  }
}

}  // namespace

Task<bool> probe_logs(RoleContext context, TeamId team, HistoryPoint point) {
  const std::optional<UnappliedFork> fork = find_unapplied_fork(context.views.get()->state, team);
  if (fork.has_value() && fork->continues_copy(point)) co_return true;
  const std::optional<bool> can_continue =
      co_await run_with_timeout(read_beyond_point(context, team, point), kLogProbeTimeout);
  co_return can_continue.value_or(false);
}

}  // namespace cirrus::storage
