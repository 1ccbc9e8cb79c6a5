#include "cluster/metadata_follower.h"

#include "base/probe.h"
#include "cluster/stream_cursor.h"

namespace cirrus {

MetadataFollower::MetadataFollower(rpc::Transport& transport, ViewHolder& views)
    : transport_(transport), views_(views), tasks_(transport.get_runtime().get_scheduler()) {
  tasks_.spawn(follow_streams());
}

Task<> MetadataFollower::follow_streams() {
  while (true) {
    co_await follow_deltas();
    CIRRUS_PROBE("metadata follower bootstraps from a snapshot");
    co_await load_snapshot();
  }
}

// Returns when the logs no longer retain the position.
Task<> MetadataFollower::follow_deltas() {
  StreamCursor cursor(transport_, views_, kMetadataDeltaStream, position_.get(),
                      {.is_committed_only = true, .fails_at_first_trim = true});
  while (true) {
    const Result<CursorBatch> next = co_await cursor.read_next();
    if (!next.is_ok()) co_return;
    for (const StreamEntry& entry : next->batch.entries) {
      const Status status = apply_entry(entry);
      if (!status.is_ok()) co_await transport_.get_runtime().terminate_process(status.get_error());
    }
    position_.advance_to(next->batch.end_version);
  }
}

Status MetadataFollower::apply_entry(const StreamEntry& entry) {
  const Result<MetadataStreamEntry> decoded = deserialize<MetadataStreamEntry>(entry.payload);
  CIRRUS_RETURN_IF_ERROR(decoded);
  if (decoded->has_snapshot) snapshot_version_ = entry.version;
  if (!decoded->delta.has_value()) return {};
  CIRRUS_ASSERT(decoded->delta->base_version == metadata_.get_version(),
                "the delta at version {} has base_version {}, but the metadata version is {}",
                entry.version, decoded->delta->base_version, metadata_.get_version());
  metadata_.apply(*decoded->delta, entry.version);
  changed_.notify_all();
  return {};
}

// Adopts a retained snapshot after the position, and waits for one if there is none yet.
Task<> MetadataFollower::load_snapshot() {
  Runtime& runtime = transport_.get_runtime();
  StreamCursor cursor(transport_, views_, kMetadataSnapshotStream, position_.get(),
                      {.is_committed_only = true, .skips_trimmed_versions = true});
  std::vector<StreamEntry> entries;
  while (entries.empty()) {
    Result<CursorBatch> next = co_await cursor.read_next();
    entries = std::move(next->batch.entries);
  }
  const StreamEntry& newest = entries.back();
  Result<Metadata> snapshot = deserialize<Metadata>(newest.payload);
  if (!snapshot.is_ok()) co_await runtime.terminate_process(snapshot.get_error());

  if (snapshot->get_version() != metadata_.get_version()) {
    metadata_ = *std::move(snapshot);
    changed_.notify_all();
  }
  snapshot_version_ = newest.version;
  position_.advance_to(newest.version);
  runtime.log(Severity::info, "metadata_snapshot_loaded", "version {}, metadata version {}",
              newest.version, metadata_.get_version());
}

}  // namespace cirrus
