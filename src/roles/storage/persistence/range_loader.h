#pragma once

#include "base/error.h"
#include "base/packed_list.h"

namespace cirrus {

// Adds the rows of a key range to an engine that has none there. Unlike a batch, they need not be
// in memory together, and cause little compaction. All members block, and calls must not overlap.
// After an error, only begin() and discard() are valid.
class RangeLoader {
 public:
  virtual ~RangeLoader() = default;

  // Discards any unfinished load. This load and the next ones fill the keys below `end_key`.
  virtual Status begin(BytesView end_key) = 0;

  // Requires: the keys of one load increase strictly.
  virtual Status add_rows(const KeyValueList& rows) = 0;

  // Makes the rows visible and durable, like Engine::write() and in order with its calls. Unlike a
  // batch, a load may leave only its first rows after a crash, or after any error but disk_full.
  virtual Status commit() = 0;

  virtual Status discard() = 0;
};

}  // namespace cirrus
