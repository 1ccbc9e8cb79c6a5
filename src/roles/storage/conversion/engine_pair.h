#pragma once

#include "roles/storage/conversion/conversion_format.h"

namespace cirrus::conversion {

// The two engines of a copy, and the keys that each one holds. It has no I/O.
//
// Invariant: `target` holds the keys below `boundary`, and `source` all others below kStateKey.
// Rows on the wrong side of the boundary mean nothing.
struct EnginePair {
  // The part of a range that one engine holds.
  struct Part {
    std::shared_ptr<Engine> engine;
    KeyRange range;
  };

  // A valid batch for each engine. Its views point into the original batch and into `boundary`.
  struct SplitBatch {
    std::vector<MutationView> target_part;
    std::vector<MutationView> source_part;
  };

  // Returns the parts that are not empty, in key order.
  std::vector<Part> split_range(KeyRangeView range) const;

  // Fails with invalid_argument, like Engine::write().
  Result<SplitBatch> split_batch(MutationSpan batch) const;

  // Returns those that are not null.
  std::vector<std::shared_ptr<Engine>> list_engines() const;

  std::shared_ptr<Engine> source;  // Null after the conversion; `boundary` is then kStateKey.
  std::shared_ptr<Engine> target;  // Null before the conversion; `boundary` is then empty.
  Bytes boundary;
};

}  // namespace cirrus::conversion
