#pragma once

#include "base/key_range.h"
#include "roles/storage/rows/row.h"

namespace cirrus::storage {

inline constexpr Revision kAbsentRevision;

// The part of a range clear that has taken effect, but that the rows do not show yet. Reads look at
// rows through it. Both bounds have a row in memory, so a gap is wholly inside or wholly outside.
// A revision in the range whose version is at least `version` was written after the clear.
struct DeferredClear {
  KeyRange range;
  Version version = kNever;  // kNever if no clear is deferred.

  bool is_pending() const { return version != kNever; }

  bool covers(BytesView key, Version read_version) const {
    return read_version >= version && range.contains(key);
  }

  bool intersects(BytesView begin, BytesView end) const {
    return begin < range.end && range.begin < end;
  }

  bool is_bound(BytesView key) const {
    return is_pending() && (key == range.begin || key == range.end);
  }

  // Returns null if the value at `read_version` is not in memory.
  const Revision* find_revision(const Row& row, Version read_version) const {
    const Revision* revision = row.find_revision(read_version);
    if (!covers(row.get_key(), read_version)) return revision;
    return revision != nullptr && revision->version >= version ? revision : &kAbsentRevision;
  }

  // Whether the gap between `row` and the next row in memory is known to have no key.
  bool is_gap_empty(const Row& row, Version read_version) const {
    return row.gap_empty_since <= read_version || covers(row.get_key(), read_version);
  }
};

}  // namespace cirrus::storage
