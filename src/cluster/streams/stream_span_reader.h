#pragma once

#include "cluster/role.h"
#include "cluster/streams/stream_cursor.h"
#include "runtime/combinators.h"

namespace cirrus {

// Above the time that a cursor needs to try every replica several times.
inline constexpr Duration kStreamTimeout = 5s;

// Reads the committed entries of one stream, for a task that fails instead of waiting for an
// outage.
class StreamSpanReader {
 public:
  StreamSpanReader(RoleContext context, StreamId stream, Version position,
                   std::optional<GroupSpan> group = {})
      : cursor_(
            context.transport, context.views, stream, position,
            {.is_committed_only = true, .local_node = context.node.id, .group = std::move(group)}),
        stream_(stream),
        position_(position) {}

  // All entries through this version have been read.
  Version get_position() const { return position_; }

  // Fails with unavailable, or as StreamCursor::read_next() does.
  Task<Result<StreamBatch>> read_batch() {
    std::optional<Result<CursorBatch>> next =
        co_await run_with_timeout(cursor_.read_next(), kStreamTimeout);
    if (!next.has_value()) {
      co_return make_error(ErrorCode::unavailable, "no log serves stream {} after version {}",
                           stream_, position_);
    }
    CIRRUS_CO_RETURN_IF_ERROR(*next);
    position_ = (*next)->batch.end_version;
    // Other roles share the event loop.
    co_await wait_for_phase(TurnPhase::next_turn);
    co_return std::move((*next)->batch);
  }

  // Returns the entries of the next batch, without those above `end_version`.
  Task<Result<std::vector<StreamEntry>>> read_entries(Version end_version) {
    Result<StreamBatch> batch = co_await read_batch();
    CIRRUS_CO_RETURN_IF_ERROR(batch);
    std::erase_if(batch->entries,
                  [end_version](const StreamEntry& entry) { return entry.version > end_version; });
    co_return std::move(batch->entries);
  }

 private:
  StreamCursor cursor_;
  StreamId stream_;
  Version position_;
};

}  // namespace cirrus
