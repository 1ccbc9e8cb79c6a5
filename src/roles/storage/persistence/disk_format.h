#pragma once

// What a storage node keeps on disk besides rows. docs/design/storage.md describes the format.
// All functions that take an Engine or a FileSystem block.

#include <memory>
#include <string>
#include <vector>

#include "protocol/history.h"
#include "roles/storage/expiry/deadline_format.h"
#include "roles/storage/persistence/engine.h"
#include "roles/storage/persistence/engine_batch.h"
#include "roles/storage/storage_options.h"
#include "roles/storage/versions/shard_history.h"

namespace cirrus::storage {

class StreamSpool;

inline constexpr const char* kStorageDirectory = "storage";
// The files of a checkpoint that is being received.
inline constexpr const char* kTransferDirectory = "storage/transfer";

// One node's membership of one team.
struct Membership {
  TeamId team = kNoTeam;
  Version joined_version = 0;
  CIRRUS_FIELDS((1, team), (2, joined_version));

  friend bool operator==(const Membership&, const Membership&) = default;
};

// Names the one engine directory that is complete. Replacing it switches to a new copy atomically.
struct Manifest {
  Membership membership;
  uint64_t engine_id = 0;
  // The replaced engine, if it must be quarantined instead of removed.
  std::optional<uint64_t> preserved_engine_id;
  // Of a History that contains all versions of the engine. It stays readable if the engine is not.
  Version branch_version = 0;
  // If not 0, the engine has only the readable rows of a damaged copy, and this is the start
  // version of the lossy recovery whose plan has accepted that.
  Version extraction_version = 0;
  CIRRUS_STORED_FIELDS((1, membership), (2, engine_id), (3, preserved_engine_id),
                       (4, branch_version), (5, extraction_version));
};

// Written atomically with each batch: the engine holds the team's stream through `version`.
struct VersionMarker {
  TeamId team = kNoTeam;
  Version version = 0;
  Version timeline = 0;  // See HistoryPoint.
  std::optional<UncorrectedSeed> uncorrected_seed;
  std::optional<UnsalvagedFork> unsalvaged_fork;
  CIRRUS_FIELDS((1, team), (2, version), (3, timeline), (4, uncorrected_seed),
                (5, unsalvaged_fork));
};

// An open engine, and the state that it stores under private keys.
struct StoredReplica {
  std::shared_ptr<Engine> engine;
  VersionMarker marker;
  std::vector<ShardRecord> shards;
  std::vector<TenantId> tenants;
  uint64_t stored_bytes = 0;
  uint64_t file_bytes = 0;
  std::shared_ptr<StreamSpool> spool;  // Set for a checkpoint that the node has just copied.
  StoredDeadlines deadlines;
};

std::string get_engine_directory(uint64_t engine_id);
std::string get_checkpoint_directory(uint64_t checkpoint_id);

Result<Manifest> read_manifest(FileSystem& file_system);
Status write_manifest(FileSystem& file_system, const Manifest& manifest);

// For a lost manifest: finds the newest engine that passes verification. Its membership has the
// engine's own version in place of the unknown `joined_version`.
Result<std::optional<Manifest>> find_intact_engine(FileSystem& file_system,
                                                   const StorageOptions& options,
                                                   const EngineOpener& open_engine);

// Durably permits the next remove_unused_files() to delete the engine, unless the manifest names
// it.
Status mark_engine_disposable(FileSystem& file_system, uint64_t engine_id);
// The same for the manifest's engine. It renames a manifest file, and so needs no free space.
Status mark_current_engine_disposable(FileSystem& file_system, uint64_t engine_id);

// Quarantines the preserved engine, and removes checkpoints, temporary files, and the disposable
// engines that `manifest` does not name. Without a manifest, removes the manifest file first.
// Returns the paths that no interrupted operation explains, and leaves them unchanged.
Result<std::vector<std::string>> remove_unused_files(FileSystem& file_system,
                                                     const std::optional<Manifest>& manifest);

// Leaves a checkpoint of `engine` in the quarantine directory with `id`.
Status quarantine_checkpoint(FileSystem& file_system, Engine& engine, uint64_t id);

void add_version_marker(EngineBatch& batch, const VersionMarker& marker);
void add_shard_map(EngineBatch& batch, const ShardMap& shards);
void add_tenant_change(EngineBatch& batch, TenantId tenant, bool is_removal);

// The version of the marker. May fail with would_block, depending on `mode`.
Result<Version> read_stored_version(Engine& engine, ReadMode mode);

uint64_t estimate_stored_bytes(Engine& engine);

EngineOptions make_engine_options(const StorageOptions& options, uint64_t engine_id);

// Fails with data_corrupt unless `engine` holds a valid copy of `team`.
Result<StoredReplica> load_replica(std::shared_ptr<Engine> engine, TeamId team);

}  // namespace cirrus::storage
