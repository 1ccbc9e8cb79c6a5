#pragma once

// Copies rows from one engine to another, and verifies the copy. Both functions block.

#include "roles/storage/persistence/engine.h"

namespace cirrus::conversion {

struct CopiedRows {
  KeyRange range;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;
  // The position of Engine::verify_file() after the target's newest file before the copy.
  uint64_t old_file_position = kFirstFilePosition;
};

// Makes about `max_bytes` of the first rows of `range` durable in `target`. The result covers at
// least one row, or all of `range`.
// Requires: `target` has no rows in `range`, and no running load.
Result<CopiedRows> copy_rows(Engine& source, Engine& target, const KeyRange& range,
                             uint64_t max_bytes);

// Reads the new files of `target` from the disk, and compares its rows with those of the source.
// Requires: a pass of verify_file() in `target` has decreasing positions, from the newest file on.
Status verify_copied_rows(Engine& target, const CopiedRows& rows);

}  // namespace cirrus::conversion
