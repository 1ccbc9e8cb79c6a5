#pragma once

// A snapshot of the metadata is a sequence of entries of kMetadataSnapshotStream. Each has a
// bounded size and a version of its own, so no commit waits for the whole snapshot.

#include <optional>
#include <vector>

#include "protocol/metadata.h"

namespace cirrus {

// A shard extends to the next boundary.
struct ShardBoundary {
  Bytes begin;
  Shard shard;
  CIRRUS_FIELDS((1, begin), (2, shard));
};

// The parts divide `tenants` and `shards` among them. The other metadata is in the first one.
struct SnapshotPart {
  MetadataVersion version = 0;
  uint64_t next_tenant_number = 0;
  TeamId next_team_id = kNoTeam;
  std::vector<TenantInfo> tenants;
  std::vector<Team> teams;
  std::vector<ShardBoundary> shards;
  uint64_t skipped_tenant_count = 0;
  Version salvage_version = 0;
  std::vector<TeamId> abandoned_teams;
  TenantQuota default_quota;

  // The commit version of the preceding part, or 0 in the first part.
  Version previous_part_version = 0;
  bool is_last = true;
  RequestOutcomes request_outcomes;
  // Release 0.2.0 does not update these two fields, so `replacement_version` is valid only if
  // `abandoned_teams` has `replaced_team_count` entries.
  Version replacement_version = 0;
  uint64_t replaced_team_count = 0;
  std::vector<uint64_t> fork_tenant_numbers;
  std::optional<bool> has_been_reset;  // Empty in disk formats 1 and 2.
  CIRRUS_STORED_FIELDS((1, version), (2, next_tenant_number), (3, next_team_id), (4, tenants),
                       (5, teams), (6, shards), (7, skipped_tenant_count), (8, salvage_version),
                       (9, abandoned_teams), (14, default_quota), (10, previous_part_version),
                       (11, is_last), (20, request_outcomes), (25, replacement_version),
                       (26, replaced_team_count), (27, fork_tenant_numbers), (28, has_been_reset));
};

class SnapshotSplitter {
 public:
  explicit SnapshotSplitter(Metadata metadata) : metadata_(std::move(metadata)) {}

  // Returns the next part, to be committed at `version`. It ends with the tenant or shard that
  // reaches about `max_bytes`. Requires: no earlier part was the last.
  SnapshotPart take_part(Version version, size_t max_bytes);

 private:
  const Metadata metadata_;
  PagedMap<TenantId>::const_iterator next_tenant_ = metadata_.get_tenant_names().begin();
  RangeMap<Shard>::Iterator next_shard_ = metadata_.get_shards().begin();
  Version previous_part_version_ = 0;
};

// The metadata at `version`, which is that of the snapshot's first part.
struct Snapshot {
  Metadata metadata;
  Version version = 0;
};

// Returns the metadata of a generation that has `resets_metadata`. Its metadata version is
// `start_version`, and so above all earlier ones.
Snapshot make_reset_snapshot(Version recovery_version, Version start_version);

class SnapshotAssembler {
 public:
  // Returns the snapshot that the entry at `version` completes, if any. A snapshot that lacks
  // parts, because of a trim or the end of a generation, is skipped. Fails with malformed_message.
  Result<std::optional<Snapshot>> add_entry(Version version, BytesView payload);

 private:
  Snapshot snapshot_;
  Version previous_part_version_ = 0;
};

}  // namespace cirrus
