#include "roles/storage/engine_selection.h"

#include <algorithm>

#include "roles/storage/native/native_engine.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/rocksdb_engine.h"

namespace cirrus {
namespace {

// Returns nothing if `directory` is absent or has no manifest.
Result<std::optional<EngineFormat>> detect_format(FileSystem& file_system,
                                                  const std::string& directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  if (names.has_error(ErrorCode::file_not_found)) return std::optional<EngineFormat>();
  CIRRUS_RETURN_IF_ERROR(names);
  const Result<bool> is_native = native_engine::has_manifest(file_system, directory);
  CIRRUS_RETURN_IF_ERROR(is_native);
  const bool is_rocksdb = std::ranges::binary_search(*names, "CURRENT");
  if (*is_native && is_rocksdb) {
    return make_error(ErrorCode::data_corrupt,
                      "directory {}/{} has the manifests of both the rocksdb and the native engine",
                      file_system.get_root_path(), directory);
  }
  if (*is_native) return std::optional(EngineFormat::native);
  return is_rocksdb ? std::optional(EngineFormat::rocksdb) : std::nullopt;
}

}  // namespace

EngineOpener make_selecting_opener(EngineOpeners openers, EngineFormat new_format) {
  return [openers = std::move(openers), new_format](
             FileSystem& file_system,
             const EngineOptions& options) -> Result<std::shared_ptr<Engine>> {
    const Result<std::optional<EngineFormat>> format =
        detect_format(file_system, options.directory);
    CIRRUS_RETURN_IF_ERROR(format);
    if (!format->has_value() && !options.create_if_missing) {
      return make_error(ErrorCode::data_corrupt, "directory {}/{} holds no storage engine",
                        file_system.get_root_path(), options.directory);
    }
    const bool is_native = format->value_or(new_format) == EngineFormat::native;
    return (is_native ? openers.native : openers.rocksdb)(file_system, options);
  };
}

EngineOpener make_production_opener(EngineFormat new_format) {
  return make_selecting_opener({.rocksdb = open_rocksdb_engine, .native = open_native_engine},
                               new_format);
}

bool is_engine_table_path(std::string_view path) {
  return rocksdb_engine::is_table_path(path) || path.ends_with(".table");
}

}  // namespace cirrus
