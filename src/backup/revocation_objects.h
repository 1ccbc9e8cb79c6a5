#pragma once

// A backup carries the cluster's revoked credentials, so that no restore makes one valid again.
// They are in the objects revocations/<random>, each with the ids that the store lacked. Retention
// deletes none, and a restore applies all of them, whatever its version.
//
// Invariant: a manifest's `revocation_count` is the number of distinct ids that the objects had
// shortly before it, so a reader notices their loss.

#include <map>
#include <set>

#include "backup/repository.h"

namespace cirrus::backup {

struct StoredRevocations {
  std::set<uint64_t> ids;
  size_t expected_count = 0;  // That of the newest readable manifest.
  std::vector<Error> errors;  // Of the damaged objects.

  // Fails with data_corrupt if there are fewer than `expected_count` ids.
  Status check_completeness() const;
};

Task<Result<StoredRevocations>> read_revocations(const Repository& repository);

// Adds ids to the objects of one store, and replaces the objects that the store loses.
class RevocationWriter {
 public:
  // Returns the number of ids in the store, once that has all `ids`, which must be sorted.
  Task<Result<size_t>> write_ids(const Repository& repository, const std::vector<uint64_t>& ids);

 private:
  Task<Status> check_objects(const Repository& repository);
  Task<Status> create_object(const Repository& repository, std::vector<uint64_t> ids);

  std::map<std::string, std::vector<uint64_t>> objects_;  // By name; only intact ones.
  std::set<uint64_t> stored_ids_;                         // The union of `objects_`.
  std::vector<std::string> damaged_names_;
  Instant next_check_time_ = Instant::min();
  size_t check_count_ = 0;
};

}  // namespace cirrus::backup
