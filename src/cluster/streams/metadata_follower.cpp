#include "cluster/streams/metadata_follower.h"

#include "base/probe.h"
#include "cluster/streams/stream_cursor.h"
#include "protocol/metadata_snapshot.h"
#include "protocol/salvage_messages.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace {

Task<> wait_until_reached(MonotonicValue& position, Version version) {
  co_await position.wait_until_at_least(version);
}

}  // namespace

struct MetadataFollower::FoundSnapshot {
  Snapshot snapshot;
  Version timeline = 0;
};

MetadataFollower::MetadataFollower(rpc::Transport& transport, ViewHolder& views)
    : transport_(transport), views_(views), tasks_(transport.get_runtime().get_scheduler()) {
  tasks_.spawn(follow_streams());
}

Task<> MetadataFollower::follow_streams() {
  while (true) {
    Result<FoundSnapshot> found = co_await follow_deltas();
    if (!found.is_ok()) {
      discard_metadata(found.get_error());
    } else if (found->snapshot.version > position_.get()) {
      adopt_snapshot(*std::move(found));
    }
  }
}

FormerMetadata MetadataFollower::get_last_known_metadata() const {
  if (metadata_.get_teams().empty()) return former_metadata_;
  FormerMetadata known{.position = position_.get()};
  for (const auto& [name, id] : metadata_.get_tenant_names()) {
    known.tenants.push_back(*metadata_.find_tenant(id));
  }
  return known;
}

KnownTenants MetadataFollower::list_known_tenants(const ListKnownTenantsRequest& request) const {
  KnownTenants known;
  const auto add_tenant = [&](const TenantInfo& tenant, Version position) {
    if (!request.includes_position(position) ||
        get_tenant_number(tenant.id) < request.min_tenant_number)
      return;
    known.position = std::max(known.position, position);
    if (!request.is_position_only) known.tenants.push_back(tenant);
  };
  if (!metadata_.get_teams().empty() &&
      metadata_.get_next_tenant_number() > request.min_tenant_number) {
    for (const auto& [name, id] : metadata_.get_tenant_names())
      add_tenant(*metadata_.find_tenant(id), position_.get());
  }
  // The current metadata has deleted any other tenant with a lower number than its own, and a later
  // lossy recovery has decided on all of them.
  const bool has_teams = !metadata_.get_teams().empty() &&
                         (!request.end_position || request.includes_position(position_.get()));
  if (has_teams && former_metadata_.position < metadata_.get_salvage_version()) return known;
  for (const TenantInfo& tenant : former_metadata_.tenants) {
    if (has_teams && get_tenant_number(tenant.id) < metadata_.get_next_tenant_number()) continue;
    add_tenant(tenant, former_metadata_.position);
  }
  return known;
}

// Returns the last generation up to `version` that replaces the current metadata, or null.
const Generation* MetadataFollower::find_due_reset(const ClusterView& view, Version version) const {
  const Generation* reset = nullptr;
  for (const Generation& generation : view.state.generations) {
    if (generation.resets_metadata && generation.recovery_version < version &&
        metadata_.get_version() < generation.start_version) {
      reset = &generation;
    }
  }
  return reset;
}

void MetadataFollower::discard_metadata(const Error& reason) {
  transport_.get_runtime().log(Severity::warning, "metadata_discarded", "{}", reason.message);
  former_metadata_ = get_last_known_metadata();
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

// Applies deltas while they are readable, and then returns a snapshot to continue from.
Task<Result<MetadataFollower::FoundSnapshot>> MetadataFollower::follow_deltas() {
  StreamCursor cursor(transport_, views_, kMetadataDeltaStream, position_.get(),
                      {.is_committed_only = true,
                       .fails_at_first_trim = true,
                       .timeline = std::exchange(loaded_timeline_, std::nullopt)});
  std::optional<Error> error;
  std::optional<Result<FoundSnapshot>> found;
  co_await race(store_result(apply_deltas(cursor), error),
                store_result(find_snapshot_after_gap(cursor), found));
  if (!error.has_value()) co_return *std::move(found);
  if (error->code != ErrorCode::stream_trimmed && error->code != ErrorCode::malformed_message) {
    co_return *error;
  }
  co_return co_await find_snapshot(position_.get());
}

// Returns the error that ends the cursor, or that of an undecodable entry.
Task<Error> MetadataFollower::apply_deltas(StreamCursor& cursor) {
  while (true) {
    const Result<CursorBatch> next = co_await cursor.read_next();
    CIRRUS_CO_RETURN_IF_ERROR(next);
    if (find_due_reset(*cursor.get_view(), next->batch.end_version) != nullptr) {
      co_return make_error(ErrorCode::stream_trimmed, "a recovery has reset the metadata");
    }
    for (const StreamEntry& entry : next->batch.entries) {
      const Status status = apply_entry(entry);
      if (status.is_ok()) continue;
      log_undecodable_entry(entry.version, status.get_error());
      position_.advance_to(entry.version - 1);
      co_return status.get_error();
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

// Returns a retained snapshot after `position`, and waits for one if there is none yet.
Task<Result<MetadataFollower::FoundSnapshot>> MetadataFollower::find_snapshot(Version position) {
  CIRRUS_PROBE("metadata follower bootstraps from a snapshot");
  StreamCursor cursor(transport_, views_, kMetadataSnapshotStream, position,
                      {.is_committed_only = true, .skips_trimmed_versions = true});
  std::optional<Result<FoundSnapshot>> found;
  std::optional<Result<FoundSnapshot>> found_after_gap;
  co_await race(store_result(read_snapshot(cursor), found),
                store_result(find_snapshot_after_gap(cursor), found_after_gap));
  co_return *std::move(found.has_value() ? found : found_after_gap);
}

// Searches the later generations while no log of an ended one serves `cursor`. That generation
// cannot retire before the controller has the metadata. The cursor must keep reading meanwhile,
// because a proxy needs the metadata to write a later snapshot.
Task<Result<MetadataFollower::FoundSnapshot>> MetadataFollower::find_snapshot_after_gap(
    StreamCursor& cursor) {
  std::optional<Result<FoundSnapshot>> found;
  while (!found.has_value()) {
    const Version end_version = co_await cursor.wait_for_unavailable_generation();
    CIRRUS_PROBE("metadata follower searches beyond an unavailable generation");
    co_await race(store_result(find_snapshot(end_version), found),
                  wait_until_reached(position_, end_version));
  }
  co_return *std::move(found);
}

Task<Result<MetadataFollower::FoundSnapshot>> MetadataFollower::read_snapshot(
    StreamCursor& cursor) {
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
    const Generation* reset = find_due_reset(*cursor.get_view(), next->batch.end_version);
    if (reset != nullptr && !newest.has_value()) {
      newest = make_reset_snapshot(reset->recovery_version, reset->start_version);
    }
  }
  const HistoryPoint point =
      cursor.get_view()->state.history.locate_version(newest->version, kMetadataDeltaStream);
  co_return FoundSnapshot{*std::move(newest), point.timeline};
}

void MetadataFollower::adopt_snapshot(FoundSnapshot found) {
  Snapshot& snapshot = found.snapshot;
  if (snapshot.metadata.get_version() != metadata_.get_version()) {
    if (snapshot.metadata.is_reset()) former_metadata_ = get_last_known_metadata();
    metadata_ = std::move(snapshot.metadata);
    changed_.notify_all();
  }
  snapshot_version_ = snapshot.version;
  position_.advance_to(snapshot.version);
  loaded_timeline_ = found.timeline;
  transport_.get_runtime().log(Severity::info, "metadata_snapshot_loaded",
                               "version {}, metadata version {}", snapshot.version,
                               metadata_.get_version());
}

}  // namespace cirrus
