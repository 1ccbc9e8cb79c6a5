#pragma once

#include "roles/storage/lifecycle/replica_lifecycle.h"
#include "roles/storage/persistence/replica_store.h"
#include "roles/storage/reads/refusing_service.h"

namespace cirrus::storage {

class Replica;

// Opens and closes the node's stored copy, and describes it to other nodes.
//
// Invariant: a Replica serves the node's storage endpoint exactly while the phase is `open`, and a
// RefusingService at all other times.
class ReplicaHost {
 public:
  ReplicaHost(const RoleContext& context, const StorageOptions& options, ReplicaStore& store,
              ReplicaLifecycle& lifecycle);
  ~ReplicaHost();

  const RoleContext& get_context() const { return context_; }
  ReplicaStore& get_store() const { return store_; }
  ReplicaLifecycle& get_lifecycle() const { return lifecycle_; }
  FormerCopyService& get_former_copies() { return former_copies_; }

  bool is_open() const { return replica_ != nullptr; }
  // Requires: `stored` has the store's current engine.
  void open_replica(const StoredReplica& stored);
  // The same, for a copy that has replaced a lost or failed one.
  void open_rebuilt_replica(const StoredReplica& stored);
  // In both, an error changes the phase or ends the process.
  Task<> finish_opening(Result<StoredReplica> stored);
  Task<> open_stored_copy();
  // Returns once the replica has failed, and is closed. Requires: is_open().
  Task<> serve_until_failure();
  // Makes the committed versions durable, and closes the copy as a stale one. It may wait for disk
  // space without limit. Requires: is_open().
  Task<> stop_following();
  // See StorageRole. The replica stays open, but no longer serves the endpoint.
  Task<> persist_before_exit();
  void close_replica();
  // The distributor counts the copy once the member's retention version is durable.
  void request_recoverable_copy();

  // Returns the progress of the current rebuild, which starts now if there is none.
  RebuildProgress& track_rebuild();
  void end_rebuild() { rebuild_ = last_rebuild_ = std::nullopt; }

  // These functions require a view.
  bool is_lossy_recovery_pending() const;
  // Whether the stored copy must be kept, whatever other nodes confirm.
  bool must_quarantine_copy() const;
  // Whether the closed copy is the initial content of the node's team.
  bool is_bootstrap_copy() const;
  // Whether a FormerCopy is that content, and has yet to be converted.
  bool must_bootstrap_from_former_copy() const;
  // Whether the metadata agrees with the membership that the node follows.
  bool is_membership_current() const;

  // Whether the closed copy may follow its stream again after a lossy recovery.
  bool may_retry_logs() const;
  // Whether an accepted plan uses the damaged copy with the ranges of its last scan.
  bool is_extraction_accepted() const;
  // Whether an accepted plan has requested that the stale copy reads other streams.
  bool has_continuation() const;
  // Requires: has_continuation().
  ContinueRowsMessage take_continuation() { return std::exchange(continuation_, {}); }

  // Requires: is_open().
  CopyDescription describe_open_copy() const;
  StorageProgress get_progress() const;
  bool is_awaiting_space() const;
  std::vector<Metric> get_metrics() const;
  // Sets the ranges of the damaged copy that teammates may count on.
  void set_readable_ranges(std::vector<KeyRange> ranges) { readable_ranges_ = std::move(ranges); }

 private:
  const Metadata& get_metadata() const { return context_.metadata.get_metadata(); }
  const History& get_history() const { return context_.views.get()->state.history; }

  Task<> handle_next_failure();
  Task<> record_failure(Error error);
  Task<> record_followed_branches();
  void start_refusing_service();
  CopyDescription describe_closed_copy(const DescribeCopyRequest& request) const;
  Result<ReadableRangesReply> list_readable_ranges(const ReadableRangesRequest& request) const;

  RoleContext context_;
  const StorageOptions& options_;
  ReplicaStore& store_;
  ReplicaLifecycle& lifecycle_;
  FormerCopyService former_copies_{context_.runtime.get_disk()};
  std::optional<RebuildProgress> rebuild_;
  std::optional<RebuildProgress> last_rebuild_;  // The one that has produced the open copy.
  Version opened_version_ = 0;
  uint64_t rebuild_count_ = 0;
  std::vector<KeyRange> readable_ranges_;
  ContinueRowsMessage continuation_;
  std::optional<RefusingService> refusing_service_;
  std::unique_ptr<Replica> replica_;
};

}  // namespace cirrus::storage
