#pragma once

// Keeps a backup's secrets and rows from those who must not have them.

#include "protocol/cluster_state.h"

namespace cirrus {

// Each removes the S3 credentials, and replaces a backup's key with a placeholder. Call one for
// every reply that a credential other than a node's can get.
void redact_secrets(std::optional<BackupConfiguration>& backup);
inline void redact_secrets(ClusterConfiguration& configuration) {
  redact_secrets(configuration.backup);
}

// Fails with invalid_argument if the rows of a cluster with TLS would leave the machine in
// plaintext. The `running` backup may keep its destination, so that its other settings can change.
Status check_store_confidentiality(const ObjectStoreLocation& location, bool is_encrypted,
                                   const std::optional<BackupConfiguration>& running = {});

}  // namespace cirrus
