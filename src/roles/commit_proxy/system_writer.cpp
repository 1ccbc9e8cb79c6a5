#include "roles/commit_proxy/system_writer.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/outcome_record.h"
#include "roles/commit_proxy/feed_writer.h"

namespace cirrus::commit_proxy {
namespace {

Duration compute_write_duration(size_t byte_count, size_t bytes_per_second) {
  return from_seconds(static_cast<double>(byte_count) / static_cast<double>(bytes_per_second));
}

// Requires: `metadata` precedes `delta`.
std::vector<std::pair<TenantId, std::string>> list_deleted_feeds(const MetadataDelta& delta,
                                                                 const Metadata& metadata) {
  std::vector<std::pair<TenantId, std::string>> feeds;
  for (const MetadataChange& change : delta.changes) {
    const auto* put = std::get_if<PutTenant>(&change);
    if (put == nullptr) continue;
    for (const FeedInfo& feed : find_feeds(metadata, put->tenant.id)) {
      if (put->tenant.find_feed(feed.name) == nullptr)
        feeds.emplace_back(put->tenant.id, feed.name);
    }
  }
  return feeds;
}

// Requires: `metadata` includes the delta of `event`.
void start_feeds(const DeltaGrant& event, const Metadata& metadata, FeedWriter& writer) {
  const auto start_feeds_of = [&](TenantId tenant) {
    for (const FeedInfo& feed : find_feeds(metadata, tenant)) {
      if (feed.start_version == event.grant.version) writer.start_feed(tenant, feed);
    }
  };
  for (const MetadataChange& change : event.delta.changes) {
    if (const auto* put = std::get_if<PutTenant>(&change)) start_feeds_of(put->tenant.id);
    if (!std::holds_alternative<Salvage>(change)) continue;
    for (const auto& [name, tenant] : metadata.get_tenants_with_feeds()) start_feeds_of(tenant);
  }
}

}  // namespace

void apply_and_write_delta(const DeltaGrant& event, Metadata& metadata, RecordBuilder& record) {
  record.add_payload(kMetadataDeltaStream, serialize(MetadataStreamEntry{event.delta}));
  // An empty tenant may still have reserved keys, such as its metadata version.
  std::vector<std::pair<TenantId, BytesView>> first_cleared_keys;
  for (const MetadataChange& change : event.delta.changes) {
    if (const auto* removal = std::get_if<RemoveTenant>(&change)) {
      first_cleared_keys.emplace_back(removal->tenant,
                                      removal->clears_rows ? BytesView() : kUserKeyEnd);
    }
  }
  const auto deleted_feeds = list_deleted_feeds(event.delta, metadata);
  std::vector<AddressedControl> controls;
  metadata.apply(event.delta, event.grant.version, &controls);
  for (const AddressedControl& entry : controls) {
    record.add_mutation({.owner = entry.team},
                        {MutationType::control, {}, serialize(entry.control)});
  }
  for (const auto& [tenant, first_key] : first_cleared_keys) {
    MutationList clear;
    clear.push_back({MutationType::clear_range, first_key, kRelativeKeyEnd});
    record.add_transaction(metadata.get_shards(), tenant, clear);
  }
  FeedWriter feeds(metadata, event.grant.version, record);
  for (const auto& [tenant, name] : deleted_feeds) feeds.clear_feed(tenant, name);
  start_feeds(event, metadata, feeds);
}

void Maintenance::write(const Metadata& metadata, const ClusterState& state, Version version,
                        Instant now, RecordBuilder& record) {
  if (!snapshot_.has_value()) snapshot_.emplace(SnapshotSplitter(metadata), version);
  const SnapshotPart part = snapshot_->splitter.take_part(version, options_.snapshot_part_bytes);
  const Bytes payload = serialize(part);
  record.add_payload(kMetadataSnapshotStream, payload);
  snapshot_->byte_count += payload.size();
  due_time_ = now + compute_write_duration(payload.size(), options_.peak_snapshot_bytes_per_second);
  if (part.is_last) {
    const MetadataStreamEntry entry{.has_snapshot = true,
                                    .snapshot_span = version - snapshot_->version};
    record.add_payload(kMetadataDeltaStream, serialize(entry));
    due_time_ = now + std::max(options_.snapshot_interval,
                               compute_write_duration(snapshot_->byte_count,
                                                      options_.snapshot_bytes_per_second));
    snapshot_.reset();
  }

  const Version retention = state.limits.outcome_retention;
  const Version horizon = state.subtract_service_versions(version, retention);
  if (horizon > outcome_horizon_ + retention / 8) trim_outcomes(metadata, horizon, record);
}

// Earlier generations may have had more proxies, so every bucket is trimmed.
void Maintenance::trim_outcomes(const Metadata& metadata, Version horizon, RecordBuilder& record) {
  CIRRUS_PROBE("outcome records are trimmed");
  outcome_horizon_ = horizon;
  for (uint32_t index = 0; index < kOutcomeBucketCount; ++index) {
    const TenantId bucket = get_outcome_bucket(index);
    const Bytes horizon_key = make_outcome_horizon_key(bucket);
    const Shard& shard = metadata.get_shards().find(horizon_key).value;
    record.add_mutation(shard, {MutationType::byte_max, horizon_key,
                                encode_big_endian(static_cast<uint64_t>(horizon))});
    record.add_mutation(shard, {MutationType::clear_range, make_outcome_key(bucket, 0),
                                make_outcome_key(bucket, horizon)});
  }
}

}  // namespace cirrus::commit_proxy
