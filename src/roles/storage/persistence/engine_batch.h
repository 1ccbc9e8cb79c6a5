#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "roles/storage/persistence/engine.h"

namespace cirrus::storage {

// The net effect of a span of versions: first the range clears, then one mutation for each key.
// It refers to the bytes of its rows instead of copying them.
struct EngineBatch {
  void add_copied_row(MutationType type, Bytes key, Bytes value);

  // Returns disjoint range clears in key order, followed by the rows in key order. A merge in a
  // cleared range is replaced by its result.
  std::vector<MutationView> to_sorted_mutations() const;

  KeyRangeList cleared_ranges;     // In any order; they may overlap.
  std::vector<MutationView> rows;  // In any order; `set`, `clear` or `merge`.

  // These keep the bytes of `rows` alive.
  std::shared_ptr<const void> row_owner;
  std::unique_ptr<std::deque<Bytes>> copied_bytes = std::make_unique<std::deque<Bytes>>();
};

// Blocks until `batch` is durable.
Status write_batch(Engine& engine, const EngineBatch& batch);

}  // namespace cirrus::storage
