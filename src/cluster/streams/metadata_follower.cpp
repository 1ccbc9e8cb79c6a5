#include "cluster/streams/metadata_follower.h"

#include "base/probe.h"
#include "cluster/streams/stream_cursor.h"
#include "protocol/metadata_snapshot.h"
#include "protocol/salvage_messages.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace {

constexpr Version kFirstSearchSpan = 2 * kVersionsPerSecond;
constexpr Duration kSearchStallTimeout = 500ms;
constexpr Version kMaxLagVersions = kVersionsPerSecond;

Task<> wait_until_reached(MonotonicValue& position, Version version) {
  co_await position.wait_until_at_least(version);
}

}  // namespace

struct MetadataFollower::FoundSnapshot {
  Snapshot snapshot;
  Version timeline = 0;
};

MetadataFollower::MetadataFollower(rpc::Transport& transport, ViewHolder& views,
                                   std::optional<Version> known_version)
    : transport_(transport),
      views_(views),
      known_version_(known_version),
      tasks_(transport.get_runtime().get_scheduler()) {
  tasks_.spawn(follow_streams());
}

// The logs may retain hours of deltas, so a follower without metadata first searches their end for
// a snapshot. It reads from their beginning only if that search fails or stalls.
Task<> MetadataFollower::follow_streams() {
  co_await views_.wait_for_generation(0);
  while (true) {
    const Future<bool> search_end;
    std::optional<FoundSnapshot> found;
    std::optional<Error> error;
    co_await race(store_result(wait_for_recent_snapshot(search_end), found),
                  store_result(follow_after_search(search_end), error));
    if (!error.has_value()) {
      if (found->snapshot.version > position_.get()) adopt_snapshot(*std::move(found));
      error = co_await follow_until_diverged();
    }
    discard_metadata(*error);
  }
}

Task<Error> MetadataFollower::follow_until_diverged() {
  while (true) {
    Result<FoundSnapshot> found = co_await follow_deltas();
    CIRRUS_CO_RETURN_IF_ERROR(found);
    if (found->snapshot.version > position_.get()) adopt_snapshot(*std::move(found));
  }
}

Task<Error> MetadataFollower::follow_after_search(Future<bool> search_end) {
  for (std::optional<uint64_t> count; std::exchange(count, batch_count_) != batch_count_;) {
    if (co_await search_end.wait(kSearchStallTimeout)) break;
  }
  co_return co_await follow_until_diverged();
}

// Returns only with a snapshot after the position.
Task<MetadataFollower::FoundSnapshot> MetadataFollower::wait_for_recent_snapshot(
    Future<bool> search_end) {
  Result<FoundSnapshot> found = co_await find_recent_snapshot();
  if (found.is_ok() && found->snapshot.version > position_.get()) co_return *std::move(found);
  search_end.set_value(true);
  co_await sleep_forever();
  fail_assertion(__FILE__, __LINE__, "sleep_forever() does not return");
}

// Reads a suffix of the snapshot stream, and doubles it until it has a complete snapshot.
Task<Result<MetadataFollower::FoundSnapshot>> MetadataFollower::find_recent_snapshot() {
  const std::shared_ptr<const ClusterView> view = views_.get();
  const ClusterState& state = view->state;
  // The metadata from before a reset may be the only source of the tenants' names.
  if (std::ranges::any_of(state.generations, &Generation::resets_metadata))
    co_return make_error(ErrorCode::unavailable, "a listed generation resets the metadata");
  Version end_version = known_version_.value_or(0);
  if (!known_version_.has_value()) {
    StreamCursor cursor = open_snapshot_stream(view->get_generation().begin_version);
    const Result<CursorBatch> first = co_await read_batch(cursor);
    CIRRUS_CO_RETURN_IF_ERROR(first);
    end_version = first->batch.known_committed_version;
  }
  Result<FoundSnapshot> found = Error{ErrorCode::end_of_stream, {}};
  const Version min_position = state.generations.front().begin_version;
  for (Version span = kFirstSearchSpan, position = end_version;
       found.has_error(ErrorCode::end_of_stream) &&
       position > std::max(min_position, position_.get());) {
    // The logs of an earlier generation may be gone, so each step stays within one.
    const Version begin_version =
        std::prev(
            std::ranges::lower_bound(state.generations, position, {}, &Generation::begin_version))
            ->begin_version;
    position = std::max(begin_version, state.subtract_service_versions(end_version, span));
    if (position > begin_version) span *= 2;
    StreamCursor cursor = open_snapshot_stream(position);
    found = co_await read_snapshot(cursor, end_version);
  }
  co_return found;
}

StreamCursor MetadataFollower::open_snapshot_stream(Version position) {
  return {transport_,
          views_,
          kMetadataSnapshotStream,
          position,
          {.is_committed_only = true, .skips_trimmed_versions = true, .first_node = log_node_}};
}

Task<Result<CursorBatch>> MetadataFollower::read_batch(StreamCursor& cursor) {
  Result<CursorBatch> next = co_await cursor.read_next();
  log_node_ = cursor.get_last_node();
  if (next.is_ok()) ++batch_count_;
  co_return next;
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
                       .first_node = log_node_,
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
    const Result<CursorBatch> next = co_await read_batch(cursor);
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
    is_lagging_ = position_.get() < cursor.get_view()->state.subtract_service_versions(
                                        next->batch.known_committed_version, kMaxLagVersions);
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
  StreamCursor cursor = open_snapshot_stream(position);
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

// Fails with end_of_stream if no snapshot is complete at `end_version`.
Task<Result<MetadataFollower::FoundSnapshot>> MetadataFollower::read_snapshot(StreamCursor& cursor,
                                                                              Version end_version) {
  SnapshotAssembler assembler;
  std::optional<Snapshot> newest;
  while (!newest.has_value()) {
    const Result<CursorBatch> next = co_await read_batch(cursor);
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
    if (!newest.has_value() && next->batch.end_version >= end_version)
      co_return Error{ErrorCode::end_of_stream, {}};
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
