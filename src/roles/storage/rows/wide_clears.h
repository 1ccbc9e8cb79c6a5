#pragma once

#include <deque>

#include "roles/storage/rows/row.h"
#include "roles/storage/rows/span_map.h"

namespace cirrus::storage {

// The range clears that have taken effect, but that the rows in memory do not show. Readers consult
// it for each row, so the cost of a clear does not depend on the number of rows in its range.
class WideClears {
 public:
  bool is_empty() const { return latest_.empty(); }

  // Versions never decrease, except by a rollback.
  void add(const Span& clear);
  void roll_back(Version version);

  // Returns the version of the last clear of `key` at or before `read_version`, or kBaseVersion.
  // Adds the number of versions that it had to search to `step_count`.
  Version find_version(BytesView key, Version read_version, uint64_t& step_count) const;

  // Expires one clear at or before `version`. Returns false if none is left.
  bool expire_next(Version version);

  // The last expired clear of each key.
  const SpanMap& get_expired() const { return expired_; }

  // Requires: exactly the clears through `version` have expired, and the rows show them.
  void discard_expired(Version version);

 private:
  struct VersionClears {
    Version version = 0;
    SpanMap spans;
  };

  // The last clear of each key, which answers all reads that are not older than it.
  SpanMap latest_;
  std::deque<VersionClears> unexpired_;
  SpanMap expired_;
};

}  // namespace cirrus::storage
