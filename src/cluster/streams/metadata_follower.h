#pragma once

#include "cluster/view_holder.h"
#include "protocol/log_messages.h"
#include "protocol/metadata.h"
#include "rpc/transport.h"
#include "runtime/future.h"
#include "runtime/monotonic_value.h"

namespace cirrus {

class StreamCursor;
struct CursorBatch;
struct KnownTenants;
struct ListKnownTenantsRequest;

// The tenants of metadata that a recovery has lost.
struct FormerMetadata {
  Version position = 0;
  std::vector<TenantInfo> tenants;
};

// Keeps the committed metadata in memory, by following the metadata streams. Every node runs one,
// so a new role has the shard map at once, whatever its size.
class MetadataFollower {
 public:
  // A `known_version` is one that the logs of `views` serve as committed, and near their end. It is
  // required if the last generation of `views` has no logs of its own.
  MetadataFollower(rpc::Transport& transport, ViewHolder& views,
                   std::optional<Version> known_version = std::nullopt);

  // The metadata at get_position(). It changes at any suspension of the caller.
  const Metadata& get_metadata() const { return metadata_; }

  // A committed version; 0 until the follower has read the stream or a snapshot. It includes each
  // delta and each generation's start version as soon as the logs know them to be committed.
  // It returns to 0, with empty metadata, if a recovery loses that version.
  Version get_position() const { return position_.get(); }

  MonotonicValue::Awaiter wait_for_position(Version version, Duration timeout = kNoTimeout) {
    return position_.wait_until_at_least(version, timeout);
  }

  // Whether the position is 0, or the logs have reported a much later committed version.
  bool is_lagging() const { return position_.get() == 0 || is_lagging_; }

  // Grows with each batch of either stream, so it shows progress before there is a position.
  uint64_t get_batch_count() const { return batch_count_; }

  // Resumes when the metadata version changes.
  Suspension wait_for_change(Duration timeout = kNoTimeout) { return changed_.wait(timeout); }

  // The version of the first part of the newest complete snapshot, or 0. The logs must keep both
  // metadata streams from this version on.
  Version get_snapshot_version() const { return snapshot_version_; }

  // Of the last metadata with teams that the follower has discarded. A salvage restores the names.
  const FormerMetadata& get_former_metadata() const { return former_metadata_; }
  // The same, but of the current metadata if that has teams.
  FormerMetadata get_last_known_metadata() const;
  // Merges the tenants of the current and the former metadata.
  KnownTenants list_known_tenants(const ListKnownTenantsRequest& request) const;

 private:
  struct FoundSnapshot;

  Task<> follow_streams();
  Task<Error> follow_until_diverged();
  Task<Error> follow_after_search(Future<bool> search_end);
  Task<FoundSnapshot> wait_for_recent_snapshot(Future<bool> search_end);
  Task<Result<FoundSnapshot>> find_recent_snapshot();
  Task<Result<CursorBatch>> read_batch(StreamCursor& cursor);
  StreamCursor open_snapshot_stream(Version position);
  Task<Result<FoundSnapshot>> follow_deltas();
  Task<Error> apply_deltas(StreamCursor& cursor);
  Task<Result<FoundSnapshot>> find_snapshot(Version position);
  Task<Result<FoundSnapshot>> find_snapshot_after_gap(StreamCursor& cursor);
  Task<Result<FoundSnapshot>> read_snapshot(
      StreamCursor& cursor, Version end_version = std::numeric_limits<Version>::max());
  void adopt_snapshot(FoundSnapshot found);
  const Generation* find_due_reset(const ClusterView& view, Version version) const;
  void discard_metadata(const Error& reason);
  void log_undecodable_entry(Version version, const Error& error);
  Status apply_entry(const StreamEntry& entry);

  rpc::Transport& transport_;
  ViewHolder& views_;
  std::optional<Version> known_version_;
  NodeId log_node_ = 0;  // Each new cursor first asks the log that has last answered.
  uint64_t batch_count_ = 0;
  bool is_lagging_ = false;
  Metadata metadata_;
  FormerMetadata former_metadata_;
  MonotonicValue position_;
  Version snapshot_version_ = 0;
  // Of a snapshot that has just been loaded. The view may have changed during its decoding.
  std::optional<Version> loaded_timeline_;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace cirrus
