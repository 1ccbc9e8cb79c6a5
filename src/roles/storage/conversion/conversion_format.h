#pragma once

// What a half-converted copy stores besides rows. docs/design/engine-conversion.md describes it.
// All functions that take an Engine or a FileSystem block.

#include "roles/storage/persistence/engine.h"

namespace cirrus::conversion {

// Both engines store their ConversionState here. It follows all rows and all other private keys.
inline constexpr BytesView kStateKey = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xfe";

inline constexpr std::string_view kBatchFileName = "conversion-batch";

struct ConversionState {
  // The number of the last batch that has changed the target.
  uint64_t batch_number = 0;
  // The next two are valid in the source only. The target holds the keys below `boundary`.
  Bytes boundary;
  uint64_t batch_checksum = 0;  // Of the target's part of that batch.
  CIRRUS_STORED_FIELDS((1, batch_number), (2, boundary), (3, batch_checksum));
};

Result<std::optional<ConversionState>> read_state(Engine& engine,
                                                  ReadMode mode = ReadMode::blocking);

// Applies `batch` and stores `state`, atomically.
Status write_with_state(Engine& engine, std::vector<MutationView> batch,
                        const ConversionState& state);

// Extends `checksum`, which covers the preceding mutations.
uint64_t add_to_checksum(uint64_t checksum, const MutationView& mutation);

// Makes `batch` the durable content of the batch file in `directory`, and returns its checksum.
Result<uint64_t> write_batch_file(FileSystem& file_system, const std::string& directory,
                                  MutationSpan batch);

// Applies the batch file to `target`, which lacks the last batch of `source_state`. Fails with
// data_corrupt unless the file has that batch. After disk_full, reopen `target` and repeat the
// call.
Status replay_batch_file(FileSystem& file_system, const std::string& directory,
                         const ConversionState& source_state, Engine& target);

Status remove_batch_file(FileSystem& file_system, const std::string& directory);

}  // namespace cirrus::conversion
