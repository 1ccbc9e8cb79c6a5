#pragma once

#include <map>
#include <string>

#include "runtime/file_system.h"

namespace cirrus::rocksdb_engine {

// Returns the size of the valid records at the start of a MANIFEST's `content`.
size_t measure_valid_records(BytesView content);

struct ValidatedManifests {
  std::map<std::string, Bytes> content_by_name;
  std::vector<std::string> original_names;  // Of the copies that any truncation has left.
};

// A power loss may garble the unsynced records at the end of a MANIFEST, and RocksDB then refuses
// the whole database. This truncates the file at its first invalid record. Each prefix describes a
// state that the database once had; if that state's tables are gone, opening it still fails. The
// record may be a synced one with damage instead, so a copy of the original file is kept.
// Fails with data_corrupt, and leaves the file as it is, unless a second read has the same bytes.
Result<ValidatedManifests> truncate_torn_manifests(FileSystem& file_system,
                                                   const std::string& directory);

}  // namespace cirrus::rocksdb_engine
