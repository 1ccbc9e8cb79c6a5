#pragma once

#include "roles/storage/lifecycle/replica_host.h"
#include "roles/storage/transfer/copy_confirmation.h"

namespace cirrus::storage {

// Removes copies that the node no longer needs.
//
// Invariant: an intact copy is deleted only after the current owners of its ranges have confirmed
// theirs, and never if it may hold lost commits or a lossy recovery may choose it. A copy that must
// make way without that confirmation is quarantined.
class CopyDisposer {
 public:
  explicit CopyDisposer(ReplicaHost& host) : host_(host) {}

  // Makes one attempt to delete or quarantine the copy of a node without a team.
  Task<> dispose_unused_copy();
  // Makes space for a rebuild if two copies do not fit. Returns whether it has deleted the copy.
  Task<bool> try_to_delete_trimmed_copy();

  // Whether teammates that are a majority confirm recoverable copies at or after `version`.
  Task<bool> check_majority_of_copies(Version version);
  Task<> wait_until_redundant(CopyDescription copy);
  // Returns whether a copy for the current membership may replace the stored one, which has the
  // ranges of `copy`.
  Task<bool> check_replaceability(CopyDescription copy);
  // See ReplicaStore::ReplacementGate.
  Task<bool> wait_until_replaceable(const StoredReplica& replacement);
  // Whether a replacement must quarantine the stored copy instead of deleting it.
  bool must_preserve_copy() const;

 private:
  Task<bool> wait_for_other_copies(const StoredReplica& replacement);
  Task<bool> check_redundancy(CopyDescription copy, DeletionPurpose purpose);
  Task<bool> check_drained_copy();
  bool has_majority_of_teammates() const;
  Task<> delete_copy();

  ReplicaHost& host_;
  const RoleContext& context_ = host_.get_context();
  ReplicaStore& store_ = host_.get_store();
  ReplicaLifecycle& lifecycle_ = host_.get_lifecycle();
};

}  // namespace cirrus::storage
