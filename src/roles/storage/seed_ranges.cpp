#include "roles/storage/seed_ranges.h"

#include "cluster/streams/stream_cursor.h"
#include "protocol/mutation.h"

namespace cirrus::storage {
namespace {

Result<std::vector<KeyRange>> decode_restored_ranges(BytesView payload) {
  std::vector<KeyRange> ranges;
  for (MutationList::Iterator position(payload); position != std::default_sentinel; ++position) {
    if (position->type != MutationType::control) continue;
    const Result<TeamControl> control = deserialize<TeamControl>(position->value);
    CIRRUS_RETURN_IF_ERROR(control);
    if (control->kind == TeamControl::Kind::restore_range) ranges.push_back(control->range);
  }
  return ranges;
}

}  // namespace

Task<Result<std::vector<KeyRange>>> read_seed_ranges(RoleContext context, TeamId team,
                                                     HistoryPoint point) {
  StreamCursor cursor(context.transport, context.views, team, point.version,
                      {.local_node = context.node.id, .timeline = point.timeline});
  while (true) {
    const Result<CursorBatch> next = co_await cursor.read_next();
    CIRRUS_CO_RETURN_IF_ERROR(next);
    if (next->batch.end_version <= point.version) continue;
    for (const StreamEntry& entry : next->batch.entries) {
      if (entry.version == point.version + 1) co_return decode_restored_ranges(entry.payload);
    }
    co_return make_error(ErrorCode::unavailable, "the stream of team {} has no entry at version {}",
                         team, point.version + 1);
  }
}

}  // namespace cirrus::storage
