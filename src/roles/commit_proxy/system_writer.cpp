#include "roles/commit_proxy/system_writer.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/outcome_record.h"

namespace cirrus::commit_proxy {
namespace {

Duration compute_write_duration(size_t byte_count, size_t bytes_per_second) {
  return from_seconds(static_cast<double>(byte_count) / static_cast<double>(bytes_per_second));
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
