#pragma once

// A backup carries the cluster's revoked credentials, so that no restore makes one valid again.
// They are in the objects revocations/<random>, each with the ids that the store lacked. Retention
// deletes none, and a restore applies all of them, whatever its version.

#include <set>

#include "backup/repository.h"

namespace cirrus::backup {

// Fails with data_corrupt, and then names the object.
Task<Result<std::vector<uint64_t>>> read_revocations(const Repository& repository);

// Adds ids to the objects of one store.
class RevocationWriter {
 public:
  // Returns once the store has all `ids`.
  Task<Status> write_ids(const Repository& repository, std::vector<uint64_t> ids);

 private:
  std::optional<std::set<uint64_t>> stored_ids_;  // Empty until the store has been read.
};

}  // namespace cirrus::backup
