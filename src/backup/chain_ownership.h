#pragma once

// Which copy of a cluster may write to a store. Copies from disk snapshots share the instance id,
// the URL and the secrets, and differ only in their lineages.
//
// Invariant: after a restore of disk snapshots, a cluster writes and deletes nothing until an
// operator has started its backup again, and has found the store's previous writer silent.

#include "backup/manifest.h"

namespace cirrus::backup {

// Whether the cluster with `lineage` has written `manifest` since its last restore.
bool is_own_manifest(const Lineage& lineage, const Manifest& manifest);

// Whether `manifest` has versions that `history` lacks. Either a recovery has lost them, or one of
// the two clusters runs on disk snapshots without a mark.
bool has_other_history(const History& history, const Manifest& manifest);

// Fails with wrong_cluster, and names the remedy, unless the cluster may continue the chain that
// ends with `newest`.
Status check_chain_ownership(const Lineage& lineage, const BackupConfiguration& configuration,
                             const std::optional<Manifest>& newest);

}  // namespace cirrus::backup
