#include "cluster/metadata_follower.h"

#include "base/probe.h"
#include "cluster/stream_cursor.h"
#include "protocol/metadata_snapshot.h"

namespace cirrus {

MetadataFollower::MetadataFollower(rpc::Transport& transport, ViewHolder& views)
    : transport_(transport), views_(views), tasks_(transport.get_runtime().get_scheduler()) {
  tasks_.spawn(follow_streams());
}

Task<> MetadataFollower::follow_streams() {
  while (true) {
    Status status = co_await follow_deltas();
    if (status.has_error(ErrorCode::stream_trimmed) ||
        status.has_error(ErrorCode::malformed_message)) {
      status = co_await load_snapshot();
    }
    if (!status.is_ok()) discard_metadata(status.get_error());
  }
}

void MetadataFollower::discard_metadata(const Error& reason) {
  transport_.get_runtime().log(Severity::warning, "metadata_discarded", "{}", reason.message);
  metadata_ = {};
  snapshot_version_ = 0;
  position_.roll_back_to(0);
  changed_.notify_all();
}

void MetadataFollower::log_undecodable_entry(Version version, const Error& error) {
  transport_.get_runtime().log(Severity::error, "metadata_undecodable",
                               "version {}: {}; waiting for the next snapshot. Upgrade this node "
                               "if a later software version wrote the entry",
                               version, error.message);
}

// Returns the error that ends the cursor, or that of an undecodable entry.
Task<Status> MetadataFollower::follow_deltas() {
  StreamCursor cursor(transport_, views_, kMetadataDeltaStream, position_.get(),
                      {.is_committed_only = true,
                       .fails_at_first_trim = true,
                       .timeline = std::exchange(loaded_timeline_, std::nullopt)});
  while (true) {
    const Result<CursorBatch> next = co_await cursor.read_next();
    CIRRUS_CO_RETURN_IF_ERROR(next);
    for (const StreamEntry& entry : next->batch.entries) {
      const Status status = apply_entry(entry);
      if (status.is_ok()) continue;
      log_undecodable_entry(entry.version, status.get_error());
      position_.advance_to(entry.version - 1);
      co_return status;
    }
    position_.advance_to(next->batch.end_version);
  }
}

Status MetadataFollower::apply_entry(const StreamEntry& entry) {
  const Result<MetadataStreamEntry> decoded = deserialize<MetadataStreamEntry>(entry.payload);
  CIRRUS_RETURN_IF_ERROR(decoded);
  if (decoded->has_snapshot) snapshot_version_ = entry.version - decoded->snapshot_span;
  if (!decoded->delta.has_value()) return {};
  CIRRUS_ASSERT(decoded->delta->base_version == metadata_.get_version(),
                "the delta at version {} has base_version {}, but the metadata version is {}",
                entry.version, decoded->delta->base_version, metadata_.get_version());
  metadata_.apply(*decoded->delta, entry.version);
  changed_.notify_all();
  return {};
}

// Adopts a retained snapshot after the position, and waits for one if there is none yet.
Task<Status> MetadataFollower::load_snapshot() {
  CIRRUS_PROBE("metadata follower bootstraps from a snapshot");
  Runtime& runtime = transport_.get_runtime();
  StreamCursor cursor(transport_, views_, kMetadataSnapshotStream, position_.get(),
                      {.is_committed_only = true, .skips_trimmed_versions = true});
  SnapshotAssembler assembler;
  std::optional<Snapshot> newest;
  while (!newest.has_value()) {
    const Result<CursorBatch> next = co_await cursor.read_next();
    CIRRUS_CO_RETURN_IF_ERROR(next);
    for (const StreamEntry& entry : next->batch.entries) {
      Result<std::optional<Snapshot>> snapshot = assembler.add_entry(entry.version, entry.payload);
      if (!snapshot.is_ok()) {
        log_undecodable_entry(entry.version, snapshot.get_error());
      } else if (snapshot->has_value()) {
        newest = *std::move(snapshot);
      } else {
        CIRRUS_PROBE("metadata follower reads a snapshot of several parts");
      }
      co_await wait_for_phase(TurnPhase::next_turn);
    }
  }

  if (newest->metadata.get_version() != metadata_.get_version()) {
    metadata_ = std::move(newest->metadata);
    changed_.notify_all();
  }
  snapshot_version_ = newest->version;
  position_.advance_to(newest->version);
  loaded_timeline_ = cursor.get_view()
                         ->state.history.locate_version(newest->version, kMetadataDeltaStream)
                         .timeline;
  runtime.log(Severity::info, "metadata_snapshot_loaded", "version {}, metadata version {}",
              newest->version, metadata_.get_version());
  co_return Status();
}

}  // namespace cirrus
