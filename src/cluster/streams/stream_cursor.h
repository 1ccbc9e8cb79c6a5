#pragma once

#include "cluster/view_holder.h"
#include "protocol/log_messages.h"
#include "rpc/transport.h"

namespace cirrus {

// Streams that a reader needs through `end_version`.
struct GroupSpan {
  std::vector<StreamId> streams;
  Version end_version = 0;
};

struct StreamCursorOptions {
  // Whether to deliver only committed versions. Such a cursor never rolls back, and is told of
  // progress without entries only a few times a second.
  bool is_committed_only = false;
  // Whether to continue at the oldest retained version instead of failing with stream_trimmed.
  // This suits a stream in which each entry replaces the earlier ones.
  bool skips_trimmed_versions = false;
  // Whether to fail with stream_trimmed at the first such answer, instead of waiting for replicas
  // that may not have trimmed yet. This suits a reader that can start again at little cost.
  bool fails_at_first_trim = false;
  // Whether the reader calls set_demand(), so that a busy log may pause the stream otherwise.
  bool reports_demand = false;
  // The reader's own node. A replica on it is tried first.
  NodeId local_node = 0;
  // A replica on this node gets the first subscription, and has no precedence afterwards.
  NodeId first_node = 0;
  // The timeline of the initial position, if it was not read under the current view.
  std::optional<Version> timeline;
  // If the log group of the cursor's stream has all of these, the cursor requests all its streams.
  // StreamBatch::has_all_streams tells whether a batch has them.
  std::optional<GroupSpan> group;
};

struct CursorBatch {
  // If set, first discard all that was delivered above this version, which is at or above every
  // delivered min(end_version, known_committed_version).
  std::optional<Version> rollback_version;
  StreamBatch batch;
};

// Reads one stream from the logs, across replicas and generations, without ever skipping.
class StreamCursor {
 public:
  // Reads the versions after `position`, which must be committed.
  StreamCursor(rpc::Transport& transport, ViewHolder& views, StreamId stream, Version position,
               StreamCursorOptions options);
  ~StreamCursor();

  // Waits through any outage. Fails with stream_trimmed when the logs no longer retain the
  // position, and with history_diverged when a recovery has lost a version that was delivered as
  // committed. Cancelling the task loses no batch.
  Task<Result<CursorBatch>> read_next();

  // Returns the last version of an ended generation once all its replicas have failed to serve a
  // concurrent read_next(), which keeps asking them. They may be gone for good.
  Task<Version> wait_for_unavailable_generation();

  // Treats the delivered versions up to `point` as committed. Returns false, and changes nothing,
  // unless the cursor reads under a view whose last timeline is that of `point`.
  bool mark_committed(const HistoryPoint& point);

  // Tells the log what it does not know yet of `demand`, if it has paused the stream. Call it after
  // each batch has been applied, and whenever the demand grows. Requires: `reports_demand`.
  void set_demand(StreamDemand demand);

  // The node that has sent the last batch; initially `first_node`.
  NodeId get_last_node() const;

  // The view under which the last batch was read.
  const std::shared_ptr<const ClusterView>& get_view() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace cirrus
