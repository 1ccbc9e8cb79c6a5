#pragma once

#include <functional>

#include "cluster/role.h"
#include "protocol/salvage_messages.h"
#include "roles/storage/persistence/disk_format.h"
#include "roles/storage/persistence/former_copies.h"
#include "roles/storage/persistence/row_extraction.h"
#include "roles/storage/transfer/rebuild_progress.h"
#include "runtime/disk_space.h"

namespace cirrus::storage {

// The size of a stored copy, and the free space of its disk.
struct ConversionSpace {
  uint64_t copy_bytes = 0;
  uint64_t free_bytes = 0;
};

// The storage directory of a node. It holds at most one complete copy, which the manifest names.
// A write waits for disk space; any other failure ends the process. One operation may run at a
// time.
class ReplicaStore {
 public:
  // Returns once the stored copy may make way for the given one. The
  // result tells whether the stored copy may be the last one, and so must be quarantined.
  using ReplacementGate = std::function<Task<bool>(const StoredReplica&)>;

  // `must_preserve_copy` tells a replacement whether to quarantine the copy instead of deleting it.
  ReplicaStore(const RoleContext& context, const StorageOptions& options, EngineOpener open_engine,
               std::function<bool()> must_preserve_copy, ReplacementGate wait_until_replaceable)
      : context_(context),
        options_(options),
        open_engine_(std::move(open_engine)),
        must_preserve_copy_(std::move(must_preserve_copy)),
        wait_until_replaceable_(std::move(wait_until_replaceable)) {}

  // Reads the manifest, and removes or quarantines the files that it does not name. Fails with
  // unsupported_format.
  Task<Status> initialize();

  // The membership to which the copy belongs, if there is a copy.
  std::optional<Membership> get_membership() const {
    return manifest_ ? std::optional(manifest_->membership) : std::nullopt;
  }

  std::optional<uint64_t> get_engine_id() const {
    return manifest_ ? std::optional(manifest_->engine_id) : std::nullopt;
  }

  // Whether the manifest was lost and the copy was found by a search. The membership then has the
  // copy's own version, until confirm_membership() stores the true one.
  bool is_manifest_lost() const { return is_manifest_lost_; }
  Task<> confirm_membership(Membership membership);

  // Requires: there is a copy. Fails if it is damaged.
  Task<Result<StoredReplica>> open_copy(bool should_verify);

  // These three replace the copy, but only once the new one is complete and durable.
  // convert_copy() gives the same rows a new marker.
  Task<StoredReplica> create_empty_copy(Membership membership, VersionMarker marker);
  Task<Result<StoredReplica>> fetch_copy(Membership membership, NodeInfo source,
                                         RebuildProgress& progress);
  Task<Result<StoredReplica>> convert_copy(Membership membership, VersionMarker marker);

  // Makes the copy a FormerCopy if a replacement quarantines it before it is opened again.
  // Requires: the copy is closed, and `description` is that of its stranded state.
  Task<> record_former_copy(CopyDescription description);
  // Like convert_copy(), but takes the rows of the FormerCopy with `id` and `version`. Its files
  // stay in quarantine, without their description.
  Task<Result<StoredReplica>> convert_former_copy(uint64_t id, Version version,
                                                  Membership membership, VersionMarker marker);

  // These four do not use the stored copy, and may run beside any other operation.
  Task<Result<OpenedFormerCopy>> open_former_copy(uint64_t id, Version version);
  Task<Status> update_former_copy(std::string directory, FormerCopy copy);
  Task<Status> extract_former_copy(uint64_t id, Version version);  // See extract_former_rows().
  // Returns once `engine` has no other user and is closed.
  Task<> close_engine(std::shared_ptr<Engine> engine);

  // Both require a closed, damaged copy. The first returns its shards, with the unreadable ranges
  // as incomplete. The second replaces it by a copy of its readable rows and quarantines it, but
  // only if the other owned rows are complete in `fetchable_shards`.
  Task<Result<std::vector<ShardRecord>>> find_readable_shards();
  Task<Result<StoredReplica>> copy_readable_rows(ShardMap fetchable_shards);

  // Like find_readable_shards(), but the unreadable ranges extend to valid shard boundaries.
  Task<Result<std::vector<ShardRecord>>> scan_for_salvage();
  // Returns what the last scan_for_salvage() has found. Returns null if that has failed, or if the
  // copy has since been opened or replaced.
  const CopyDescription* find_scanned_copy() const;
  // Whether the free space was below the size of the copy at the last scan_for_salvage(), or the
  // last extract_readable_rows() of that copy could not write its rows.
  bool lacks_conversion_space() const {
    return is_free_space_low_ || unconverted_engine_id_ == scanned_engine_id_;
  }
  // Clears lacks_conversion_space() if enough space has been freed.
  Task<> recheck_conversion_space();
  // Replaces the scanned copy by one of its readable rows, and quarantines it. Changes nothing
  // unless all ranges of find_scanned_copy() are still readable.
  Task<Result<StoredReplica>> extract_readable_rows();

  // See Manifest. All three require a copy, which may be open.
  Version get_extraction_version() const { return manifest_->extraction_version; }
  Version get_branch_version() const { return manifest_->branch_version; }
  Task<> record_branch_version(Version branch_version);

  // Returns once the engine that was last returned has no other user and is closed. It also
  // closes the engines of a cancelled scan.
  Task<> close_copy();
  Task<> delete_copy();
  // Leaves the store empty, and its files in a quarantine directory. `reason` is for the log.
  Task<> quarantine_copy(std::string reason);
  // Deletes the files with which fetch_copy() would resume.
  Task<> delete_partial_copy();
  // Removes or quarantines all other files that the manifest does not name.
  Task<> clean_directory();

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
  Task<Result<StoredReplica>> convert_engine(EngineOptions old_options, Membership membership,
                                             VersionMarker marker);
  Task<Status> find_copy_without_manifest();
  Task<Status> recover_from_lost_manifest(bool is_manifest_damaged);
  Task<Result<ConversionSpace>> measure_conversion_space();
  Task<Manifest> prepare_engine(Membership membership);
  Task<> mark_disposable(uint64_t engine_id);
  Task<Result<StoredReplica>> scan_damaged_copy(std::optional<uint64_t> destination_id,
                                                bool should_align_ranges = false);
  Task<Result<StoredReplica>> switch_to_readable_rows(Manifest manifest,
                                                      Result<StoredReplica> stored,
                                                      bool has_required_rows);
  Task<> replace_copy(Manifest manifest, const StoredReplica& replacement);
  Task<> switch_to(Manifest manifest, std::string_view quarantine_reason = {});
  Task<> store_manifest(Manifest manifest);
  Task<> quarantine_path(std::string path, std::string reason);
  Task<> require_success(Task<Status> job);

  RoleContext context_;
  const StorageOptions& options_;
  EngineOpener open_engine_;
  std::function<bool()> must_preserve_copy_;
  ReplacementGate wait_until_replaceable_;
  std::optional<Manifest> manifest_;
  bool is_manifest_lost_ = false;
  std::shared_ptr<Engine> engine_;
  SharedRowScan scan_;
  uint64_t scanned_engine_id_ = 0;
  std::optional<CopyDescription> scanned_copy_;
  bool is_free_space_low_ = false;
  std::optional<uint64_t> unconverted_engine_id_;
  uint64_t retry_free_bytes_ = 0;  // The free space that resets `unconverted_engine_id_`.
};

}  // namespace cirrus::storage
