#pragma once

#include "cluster/role.h"
#include "roles/storage/persistence/disk_format.h"
#include "runtime/disk_space.h"

namespace cirrus::storage {

// The storage directory of a node. It holds at most one complete copy, which the manifest names.
// A write waits for disk space; any other failure ends the process. One operation may run at a
// time.
class ReplicaStore {
 public:
  ReplicaStore(const RoleContext& context, const StorageOptions& options, EngineOpener open_engine)
      : context_(context), options_(options), open_engine_(std::move(open_engine)) {}

  // Reads the manifest and removes the files that it does not name. Fails with unsupported_format.
  Task<Status> initialize();

  // The membership to which the copy belongs, if there is a copy.
  std::optional<Membership> get_membership() const {
    return manifest_ ? std::optional(manifest_->membership) : std::nullopt;
  }

  // Whether the manifest was lost and the copy was found by a search. The membership then has the
  // copy's own version, until confirm_membership() stores the true one.
  bool is_copy_salvaged() const { return is_copy_salvaged_; }
  Task<> confirm_membership(Membership membership);

  // Requires: there is a copy. Fails if it is damaged.
  Task<Result<StoredReplica>> open_copy(bool should_verify);

  // These three replace the copy, but only once the new one is complete and durable.
  // convert_copy() gives the same rows a new marker.
  Task<StoredReplica> create_empty_copy(Membership membership, VersionMarker marker);
  Task<Result<StoredReplica>> fetch_copy(Membership membership, NodeInfo source);
  Task<Result<StoredReplica>> convert_copy(Membership membership, VersionMarker marker);

  // Whether a replacement quarantines the copy instead of deleting it.
  void set_copy_preserved(bool is_preserved) { is_copy_preserved_ = is_preserved; }

  // Returns once the engine that was last returned has no other user and is closed.
  Task<> close_copy();
  Task<> delete_copy();
  // Leaves the store empty, and its files in a quarantine directory. `reason` is for the log.
  Task<> quarantine_copy(std::string reason);
  // Deletes the files with which fetch_copy() would resume.
  Task<> delete_partial_copy();

 private:
  // Runs `function(file_system)` after the store's earlier jobs.
  template <typename Function>
  auto run_job(Function function) {
    Runtime& runtime = context_.runtime;
    return run_when_space_permits(
        runtime, DiskLane::storage_background,
        [&file_system = runtime.get_disk().get_file_system(), function = std::move(function)] {
          return function(file_system);
        });
  }

  Task<Result<StoredReplica>> open_directory(uint64_t engine_id, TeamId team, bool should_verify);
  Task<Status> salvage_copy(bool is_manifest_damaged);
  Task<> switch_to(Manifest manifest);
  Task<> clean_directory();
  Task<> require_success(Task<Status> job);

  RoleContext context_;
  const StorageOptions& options_;
  EngineOpener open_engine_;
  std::optional<Manifest> manifest_;
  bool is_copy_salvaged_ = false;
  bool is_copy_preserved_ = false;
  std::shared_ptr<Engine> engine_;
};

}  // namespace cirrus::storage
