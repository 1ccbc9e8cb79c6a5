#pragma once

// The files of the two engines, which share one directory. All functions that take a FileSystem
// block.

#include "roles/storage/persistence/engine.h"

namespace cirrus::conversion {

// RocksDB opens only a directory with this file.
inline constexpr std::string_view kSourceManifestName = "CURRENT";

// Exists from before a conversion creates its target until the source has a state.
inline constexpr std::string_view kStartMarkerName = "conversion-start";

// Whether `name` is that of a file of RocksDB, of the batch file or of the start marker.
bool is_source_file(std::string_view name);

// Sums the sizes of both engines' tables, obsolete ones included. It skips any that it cannot open.
uint64_t count_table_bytes(FileSystem& file_system, const std::string& directory);

// Durably creates the start marker, and removes what an interrupted start has left of the target.
Status prepare_target_files(FileSystem& file_system, const std::string& directory);
// A marker that remains after a failure goes with the source's files.
void remove_start_marker(FileSystem& file_system, const std::string& directory);

// Removes the source's files after a conversion, one in each call.
//
// Invariant: the removal of kSourceManifestName is durable before any other file goes.
class SourceFileRemover {
 public:
  SourceFileRemover(FileSystem& file_system, std::string directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  // Returns whether it has removed a file. Requires: the source is closed.
  Result<bool> remove_next_file();

 private:
  FileSystem& file_system_;
  std::string directory_;
  std::optional<std::vector<std::string>> remaining_names_;  // Set once the manifest is gone.
};

// Adds the files of a checkpoint of `target` to the existing `directory`.
Status add_target_checkpoint(FileSystem& file_system, Engine& target, const std::string& directory);

}  // namespace cirrus::conversion
