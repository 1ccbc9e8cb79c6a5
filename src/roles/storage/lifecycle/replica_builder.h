#pragma once

#include "roles/storage/lifecycle/copy_disposer.h"

namespace cirrus::storage {

// Builds a new copy for the node's membership: from the copy that a lossy recovery has chosen, from
// a teammate's checkpoint, or from the team's whole stream.
class ReplicaBuilder {
 public:
  ReplicaBuilder(ReplicaHost& host, const StorageOptions& options, CopyDisposer& disposer)
      : host_(host), options_(options), disposer_(disposer) {}

  // Tries each source once, and opens the new copy. Requires: the metadata is current.
  Task<> try_to_rebuild();

  // Deletes the files of interrupted transfers that will not resume. It runs for the life of the
  // node.
  Task<> delete_aborted_transfers();

 private:
  bool is_bootstrap_due() const;
  Task<> bootstrap_from_stored_copy(Team team, VersionMarker marker);
  Task<> bootstrap_from_former_copy(Team team, VersionMarker marker);
  Task<> try_to_replay_stream(Team team);
  Task<> copy_from_teammate(std::vector<TeamMember> members);
  Task<> copy_from_source(NodeInfo source);
  Task<> release_logs_through(Version version);
  const History& get_history() const { return context_.views.get()->state.history; }

  ReplicaHost& host_;
  const StorageOptions& options_;
  CopyDisposer& disposer_;
  const RoleContext& context_ = host_.get_context();
  ReplicaStore& store_ = host_.get_store();
  ReplicaLifecycle& lifecycle_ = host_.get_lifecycle();
};

}  // namespace cirrus::storage
