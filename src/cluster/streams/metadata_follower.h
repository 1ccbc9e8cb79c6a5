#pragma once

#include "cluster/view_holder.h"
#include "protocol/log_messages.h"
#include "protocol/metadata.h"
#include "rpc/transport.h"
#include "runtime/monotonic_value.h"

namespace cirrus {

class StreamCursor;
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
  MetadataFollower(rpc::Transport& transport, ViewHolder& views);

  // The metadata at get_position(). It changes at any suspension of the caller.
  const Metadata& get_metadata() const { return metadata_; }

  // A committed version; 0 until the follower has read the stream or a snapshot. It includes each
  // delta and each generation's start version as soon as the logs know them to be committed.
  // It returns to 0, with empty metadata, if a recovery loses that version.
  Version get_position() const { return position_.get(); }

  MonotonicValue::Awaiter wait_for_position(Version version, Duration timeout = kNoTimeout) {
    return position_.wait_until_at_least(version, timeout);
  }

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
  Task<Result<FoundSnapshot>> follow_deltas();
  Task<Error> apply_deltas(StreamCursor& cursor);
  Task<Result<FoundSnapshot>> find_snapshot(Version position);
  Task<Result<FoundSnapshot>> find_snapshot_after_gap(StreamCursor& cursor);
  Task<Result<FoundSnapshot>> read_snapshot(StreamCursor& cursor);
  void adopt_snapshot(FoundSnapshot found);
  const Generation* find_due_reset(const ClusterView& view, Version version) const;
  void discard_metadata(const Error& reason);
  void log_undecodable_entry(Version version, const Error& error);
  Status apply_entry(const StreamEntry& entry);

  rpc::Transport& transport_;
  ViewHolder& views_;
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
