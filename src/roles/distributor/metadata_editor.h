#pragma once

#include <functional>
#include <vector>

#include "cluster/role.h"
#include "protocol/sequencer_messages.h"
#include "runtime/mutex.h"

namespace cirrus::distributor {

using Changes = std::vector<MetadataChange>;

// Computes changes from the newest committed metadata. It may run several times, and its changes
// may already have been applied, so it must derive them from `metadata` alone.
using Edit = std::function<Result<Changes>(const Metadata& metadata)>;

// Commits deltas through the sequencer, one at a time. A deposed distributor may still be running,
// so safety rests on each delta's base version, not on being the only editor.
class MetadataEditor {
 public:
  explicit MetadataEditor(RoleContext context);

  // Runs `edit` and commits its changes, until it succeeds or returns an error. On return the
  // follower includes the changes.
  //
  // `request` supplies all fields but the delta's base version and changes. With an expiry, the
  // commit may fail with commit_expired. With a request outcome or key reads, even a delta without
  // changes is committed, and only stale_metadata is retried: after an unknown outcome, an error
  // from another run of `edit` would hide that the delta may still apply.
  Task<Status> commit(Edit edit, ProposeDeltaRequest request = {});

  // Like commit(), for the requests of clients. They wait in a queue of their own, so that however
  // many there are, a repair or a quota's verdict waits for at most one of them.
  Task<Status> commit_client_edit(Edit edit, ProposeDeltaRequest request = {});

  // Returns a read version, once the follower has every delta acknowledged before the call.
  Task<Version> synchronize();

  // Counts the deltas that this editor does not know to be its own. If two edits see the same
  // count, nobody else changed the metadata between them. Call it only inside an Edit.
  int64_t get_foreign_delta_count() const;

 private:
  Task<Result<Version>> try_to_synchronize();

  RoleContext context_;
  rpc::Endpoint sequencer_;
  GenerationId generation_;
  int64_t own_delta_count_ = 0;
  Mutex mutex_;
  Mutex client_mutex_;
};

}  // namespace cirrus::distributor
