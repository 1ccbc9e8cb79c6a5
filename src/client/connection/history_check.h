#pragma once

// Whether a view belongs to the history of a client's cluster file. A restored node can run another
// history at an address of that file.

#include "protocol/cluster_file.h"
#include "protocol/view_messages.h"
#include "rpc/transport.h"

namespace cirrus::client {

// Fails unless `view` has the incarnation of `cluster_file` or a descendant: with unavailable if
// that incarnation is pending, and with history_diverged otherwise.
Status check_lineage(const ClientView& view, const ClusterFile& cluster_file);

// Covers a file without an incarnation, and a fork within one. Returns whether a majority of the
// file's addresses, in any spelling, are or were coordinators in the history of `view`, or answer
// as its nodes. Otherwise they may be the majority of a later history, so silence counts only if
// the file may be older than the list of former coordinators. Also true if that history cannot be a
// restore.
Task<bool> is_cluster_file_accounted(rpc::Transport& transport, const ClientView& view,
                                     const ClusterFile& cluster_file);

enum class ViewConflict : uint8_t {
  none,
  // No majority of the view's own coordinators confirms their set, so they may just have changed.
  unconfirmed,
  confirmed,  // Both sets run.
};

// There is a conflict if a majority of the file's addresses answer as the coordinators of a current
// set other than that of `view`. A later history can reuse addresses that `view` accounts for.
Task<ViewConflict> find_view_conflict(rpc::Transport& transport, const ClientView& view,
                                      const ClusterFile& cluster_file);

}  // namespace cirrus::client
