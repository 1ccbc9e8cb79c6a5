#include "roles/storage/persistence/disk_format.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "cluster/disaster_recovery/quarantine.h"
#include "protocol/disk_format_1.h"
#include "roles/storage/memory_budget.h"
#include "runtime/record_file.h"

template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::storage::Membership> = 2;
template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::storage::Manifest> = 2;
template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::storage::VersionMarker> = 2;
template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::storage::ShardState> = 2;
template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::storage::ShardRecord> = 2;
template <>
inline constexpr uint32_t cirrus::kFormat1FieldCount<cirrus::storage::StoredShardMap> = 1;

namespace cirrus::storage {
namespace {

// The manifest is stored twice, so that damage to one small file cannot cost the whole copy.
constexpr std::array<std::string_view, 2> kManifestNames{"manifest", "manifest.copy"};

constexpr std::string_view kEnginePrefix = "engine-";
constexpr std::string_view kCheckpointPrefix = "checkpoint-";
// With the name of an engine's directory, this is the name of an empty marker file.
constexpr std::string_view kDisposablePrefix = "disposable-";

std::string get_path(std::string_view name) {
  return fmt::format("{}/{}", kStorageDirectory, name);
}

std::string get_disposable_marker_path(uint64_t engine_id) {
  return get_path(fmt::format("{}{}{:016x}", kDisposablePrefix, kEnginePrefix, engine_id));
}

// `names` are all entries of the storage directory.
bool is_disposable(std::string_view name, const std::vector<std::string>& names) {
  return name.starts_with(kCheckpointPrefix) || name.ends_with(".tmp") ||
         std::ranges::count(names, concatenate(kDisposablePrefix, name)) > 0;
}

bool is_empty_directory(FileSystem& file_system, const std::string& path) {
  const Result<std::vector<std::string>> names = file_system.list_directory(path);
  return names.is_ok() && names->empty();
}

Bytes get_marker_key() { return concatenate(kAbsoluteKeyEnd, "marker"); }
Bytes get_shard_map_key() { return concatenate(kAbsoluteKeyEnd, "shards"); }
KeyRange get_tenant_keys() {
  return {concatenate(kAbsoluteKeyEnd, "tenant/"), concatenate(kAbsoluteKeyEnd, "tenant0")};
}

// The number 2 as an overlong varint. A private value of disk format 1 begins with a minimal one.
constexpr BytesView kPrivateValuePrefix("\x82\x00", 2);

void add_private_value(EngineBatch& batch, Bytes key, const auto& value) {
  batch.add_copied_row(MutationType::set, std::move(key),
                       concatenate(kPrivateValuePrefix, serialize(value)));
}

template <typename Value>
Result<Value> read_private_value(Engine& engine, const Bytes& key, std::string_view name,
                                 ReadMode mode = ReadMode::blocking) {
  const Result<std::optional<Bytes>> bytes = engine.get(key, mode);
  CIRRUS_RETURN_IF_ERROR(bytes);
  const BytesView encoded = bytes->has_value() ? BytesView(**bytes) : BytesView();
  Result<Value> value = encoded.starts_with(kPrivateValuePrefix)
                            ? deserialize<Value>(encoded.substr(kPrivateValuePrefix.size()))
                            : deserialize_format_1<Value>(encoded);
  if (value.is_ok()) return value;
  return make_error(ErrorCode::data_corrupt, "cannot decode the storage {}", name);
}

Result<VersionMarker> verify_engine(FileSystem& file_system, const EngineOptions& options,
                                    const EngineOpener& open_engine) {
  const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, options);
  CIRRUS_RETURN_IF_ERROR(engine);
  CIRRUS_RETURN_IF_ERROR((*engine)->verify());
  return read_private_value<VersionMarker>(**engine, get_marker_key(), "marker");
}

}  // namespace

std::string get_engine_directory(uint64_t engine_id) {
  return get_path(fmt::format("{}{:016x}", kEnginePrefix, engine_id));
}

std::string get_checkpoint_directory(uint64_t checkpoint_id) {
  return get_path(fmt::format("{}{:016x}", kCheckpointPrefix, checkpoint_id));
}

Result<Manifest> read_manifest(FileSystem& file_system) {
  Result<Manifest> manifest = read_record_file<Manifest>(file_system, get_path(kManifestNames[0]));
  if (!is_missing_or_unreadable(manifest)) return manifest;
  Result<Manifest> copy = read_record_file<Manifest>(file_system, get_path(kManifestNames[1]));
  // An I/O error may be transient, so it never counts as the loss of both files.
  if (!copy.is_ok() && manifest.has_error(ErrorCode::io_error)) return manifest;
  return copy.has_error(ErrorCode::file_not_found) ? manifest : copy;
}

Status write_manifest(FileSystem& file_system, const Manifest& manifest) {
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(kStorageDirectory));
  for (const std::string_view name : kManifestNames) {
    CIRRUS_RETURN_IF_ERROR(update_record_file(file_system, get_path(name), manifest));
  }
  return {};
}

Result<std::optional<Manifest>> find_intact_engine(FileSystem& file_system,
                                                   const StorageOptions& options,
                                                   const EngineOpener& open_engine) {
  const Result<std::vector<std::string>> names = file_system.list_directory(kStorageDirectory);
  CIRRUS_RETURN_IF_ERROR(names);
  std::optional<Manifest> newest;
  for (const std::string_view name : *names) {
    if (!name.starts_with(kEnginePrefix)) continue;
    uint64_t engine_id = 0;
    std::from_chars(name.begin() + kEnginePrefix.size(), name.end(), engine_id, 16);
    if (get_path(name) != get_engine_directory(engine_id)) continue;
    const Result<VersionMarker> marker =
        verify_engine(file_system, make_engine_options(options, engine_id), open_engine);
    if (marker.has_error(ErrorCode::data_corrupt)) continue;
    CIRRUS_RETURN_IF_ERROR(marker);
    if (newest.has_value() && newest->membership.joined_version >= marker->version) continue;
    newest = {{marker->team, marker->version}, engine_id};
  }
  return newest;
}

Status mark_engine_disposable(FileSystem& file_system, uint64_t engine_id) {
  CIRRUS_RETURN_IF_ERROR(
      file_system.open_file(get_disposable_marker_path(engine_id), OpenMode::truncate));
  return file_system.sync_directory(kStorageDirectory);
}

Status mark_current_engine_disposable(FileSystem& file_system, uint64_t engine_id) {
  const Status status =
      file_system.rename(get_path(kManifestNames[1]), get_disposable_marker_path(engine_id));
  if (status.has_error(ErrorCode::file_not_found)) {
    return mark_engine_disposable(file_system, engine_id);
  }
  CIRRUS_RETURN_IF_ERROR(status);
  return file_system.sync_directory(kStorageDirectory);
}

Result<std::vector<std::string>> remove_unused_files(FileSystem& file_system,
                                                     const std::optional<Manifest>& manifest) {
  CIRRUS_RETURN_IF_ERROR(file_system.create_directory(kStorageDirectory));
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(""));
  for (const std::string_view name : kManifestNames) {
    if (!manifest) CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(get_path(name)));
  }
  // A previous process may have replaced the manifest without syncing the directory.
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(kStorageDirectory));
  const Result<std::vector<std::string>> names = file_system.list_directory(kStorageDirectory);
  CIRRUS_RETURN_IF_ERROR(names);
  std::vector<std::string> unexplained_paths;
  std::vector<std::string> marker_paths;
  for (const std::string& name : *names) {
    const std::string path = get_path(name);
    const bool is_used = manifest && (std::ranges::count(kManifestNames, name) > 0 ||
                                      path == get_engine_directory(manifest->engine_id));
    if (is_used || path == kTransferDirectory) continue;
    const auto preserved_id = manifest ? manifest->preserved_engine_id : std::nullopt;
    if (preserved_id.has_value() && path == get_engine_directory(*preserved_id)) {
      CIRRUS_RETURN_IF_ERROR(quarantine_directory(file_system, path, *preserved_id));
    } else if (name.starts_with(kDisposablePrefix)) {
      marker_paths.push_back(path);
    } else if (is_disposable(name, *names) || is_empty_directory(file_system, path)) {
      CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(path));
    } else {
      unexplained_paths.push_back(path);
    }
  }
  if (marker_paths.empty()) return unexplained_paths;
  // A marker must outlast its engine, and must not return for the manifest's engine.
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(kStorageDirectory));
  for (const std::string& path : marker_paths) {
    CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(path));
  }
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(kStorageDirectory));
  return unexplained_paths;
}

Status quarantine_checkpoint(FileSystem& file_system, Engine& engine, uint64_t id) {
  // An earlier attempt may have lacked space only for its last sync.
  if (file_system.list_directory(get_quarantine_name(id)).is_ok()) {
    return file_system.sync_directory("");
  }
  const std::string directory = get_checkpoint_directory(id);
  CIRRUS_RETURN_IF_ERROR(file_system.remove_recursively(directory));
  CIRRUS_RETURN_IF_ERROR(engine.create_checkpoint(directory));
  return quarantine_directory(file_system, directory, id);
}

void add_version_marker(EngineBatch& batch, const VersionMarker& marker) {
  add_private_value(batch, get_marker_key(), marker);
}

void add_shard_map(EngineBatch& batch, const ShardMap& shards) {
  add_private_value(batch, get_shard_map_key(), StoredShardMap{shards.list_records()});
}

void add_tenant_change(EngineBatch& batch, TenantId tenant, bool is_removal) {
  batch.add_copied_row(is_removal ? MutationType::clear : MutationType::set,
                       get_tenant_keys().begin + encode_big_endian(tenant), {});
}

Result<Version> read_stored_version(Engine& engine, ReadMode mode) {
  const auto marker = read_private_value<VersionMarker>(engine, get_marker_key(), "marker", mode);
  CIRRUS_RETURN_IF_ERROR(marker);
  return marker->version;
}

uint64_t estimate_stored_bytes(Engine& engine) {
  return engine.estimate_bytes({{}, Bytes(kAbsoluteKeyEnd)});
}

EngineOptions make_engine_options(const StorageOptions& options, uint64_t engine_id) {
  const MemoryBudget budget(options.memory_bytes);
  return {.directory = get_engine_directory(engine_id),
          .block_cache_bytes = budget.get_block_cache_bytes(),
          .write_buffer_bytes = budget.get_batch_bytes()};
}

Result<StoredReplica> load_replica(std::shared_ptr<Engine> engine, TeamId team) {
  const auto marker = read_private_value<VersionMarker>(*engine, get_marker_key(), "marker");
  CIRRUS_RETURN_IF_ERROR(marker);
  if (marker->team != team) {
    return make_error(ErrorCode::data_corrupt, "the engine holds team {}, expected team {}",
                      marker->team, team);
  }
  auto shards = read_private_value<StoredShardMap>(*engine, get_shard_map_key(), "shard map");
  CIRRUS_RETURN_IF_ERROR(shards);

  StoredReplica replica{engine,
                        *marker,
                        std::move(shards->records),
                        {},
                        estimate_stored_bytes(*engine),
                        engine->count_file_bytes()};
  const KeyRange keys = get_tenant_keys();
  CIRRUS_RETURN_IF_ERROR(engine->scan(
      keys.begin, keys.end, false, ReadMode::blocking, [&](BytesView key, BytesView /*value*/) {
        replica.tenants.push_back(decode_big_endian(key.substr(keys.begin.size())));
        return true;
      }));
  Result<StoredDeadlines> deadlines = load_deadlines(*engine, marker->version);
  CIRRUS_RETURN_IF_ERROR(deadlines);
  replica.deadlines = *std::move(deadlines);
  return replica;
}

}  // namespace cirrus::storage
