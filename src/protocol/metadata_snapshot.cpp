#include "protocol/metadata_snapshot.h"

namespace cirrus {
namespace {

// About the encoded size of a shard, without its key.
constexpr size_t kShardOverheadBytes = 48;

}  // namespace

SnapshotPart SnapshotSplitter::take_part(Version version, size_t max_bytes) {
  SnapshotPart part{.previous_part_version = std::exchange(previous_part_version_, version)};
  if (part.previous_part_version == 0) {
    part.version = metadata_.version_;
    part.has_been_reset = metadata_.has_been_reset_;
    part.next_tenant_number = metadata_.next_tenant_number_;
    part.next_team_id = metadata_.next_team_id_;
    part.skipped_tenant_count = metadata_.skipped_tenant_count_;
    part.fork_tenant_numbers = metadata_.fork_tenant_numbers_;
    part.salvage_version = metadata_.salvage_version_;
    part.abandoned_teams = metadata_.abandoned_teams_;
    part.replacement_version = metadata_.replacement_version_;
    part.replaced_team_count = part.abandoned_teams.size();
    part.default_quota = metadata_.default_quota_;
    part.request_outcomes = *metadata_.request_outcomes_;
    part.unknown_fields = metadata_.unknown_fields_;
    for (const auto& [id, team] : metadata_.teams_) part.teams.push_back(team);
  }
  size_t byte_count = 0;
  for (; byte_count < max_bytes && next_tenant_ != metadata_.tenant_names_.end(); ++next_tenant_) {
    part.tenants.push_back(*metadata_.find_tenant(next_tenant_->second));
    byte_count += serialize(part.tenants.back()).size();
  }
  for (; byte_count < max_bytes && next_shard_ != metadata_.shards_.end(); ++next_shard_) {
    part.shards.push_back({(*next_shard_).begin, (*next_shard_).value});
    byte_count += kShardOverheadBytes + part.shards.back().begin.size();
  }
  part.is_last = next_shard_ == metadata_.shards_.end();
  return part;
}

Result<std::optional<Snapshot>> SnapshotAssembler::add_entry(Version version, BytesView payload) {
  const Result<SnapshotPart> part = deserialize<SnapshotPart>(payload);
  CIRRUS_RETURN_IF_ERROR(part);
  Metadata& metadata = snapshot_.metadata;
  if (part->previous_part_version == 0) {
    snapshot_ = {.version = version};
    metadata.version_ = part->version;
    // Disk formats 1 and 2 record a reset only in the size of the version.
    metadata.has_been_reset_ = part->has_been_reset.value_or(part->version >= kUnprovenJump);
    metadata.next_tenant_number_ = part->next_tenant_number;
    metadata.next_team_id_ = part->next_team_id;
    metadata.skipped_tenant_count_ = part->skipped_tenant_count;
    metadata.fork_tenant_numbers_ = part->fork_tenant_numbers;
    metadata.salvage_version_ = part->salvage_version;
    metadata.abandoned_teams_ = part->abandoned_teams;
    metadata.replacement_version_ = part->replaced_team_count == part->abandoned_teams.size()
                                        ? part->replacement_version
                                        : part->salvage_version;
    metadata.default_quota_ = part->default_quota;
    metadata.tenant_map_history_ = TenantMapHistory(version);
    RequestOutcomes& outcomes = metadata.request_outcomes_.get_mutable();
    outcomes = part->request_outcomes;
    // A writer that does not know the field omits it, or repeats that of an earlier snapshot.
    if (outcomes.end_version != part->version) outcomes.begin_version = part->version;
    outcomes.end_version = part->version;
    metadata.unknown_fields_ = part->unknown_fields;
    for (const Team& team : part->teams) metadata.teams_.emplace(team.id, team);
  } else if (part->previous_part_version != previous_part_version_) {
    return std::nullopt;
  }
  for (const TenantInfo& tenant : part->tenants) {
    if (metadata.tenant_names_.contains(tenant.name) || !metadata.put_tenant(tenant)) {
      return make_error(ErrorCode::malformed_message, "the snapshot lists tenant {:x} twice",
                        tenant.id);
    }
  }
  for (const auto& [begin, shard] : part->shards) {
    metadata.shards_.assign({begin, Bytes(kAbsoluteKeyEnd)}, shard);
  }
  previous_part_version_ = version;
  if (!part->is_last) return std::nullopt;
  return std::exchange(snapshot_, {});
}

Snapshot make_reset_snapshot(Version recovery_version, Version start_version) {
  const SnapshotPart part{.version = start_version,
                          .next_tenant_number = kOutcomeBucketCount,
                          .next_team_id = kFirstTeamId,
                          .salvage_version = recovery_version,
                          .has_been_reset = true};
  return **SnapshotAssembler().add_entry(start_version, serialize(part));
}

}  // namespace cirrus
