#pragma once

#include <vector>

#include "base/key_range.h"
#include "protocol/mutation.h"

namespace cirrus::storage {

// The net effect of a span of versions: first the range clears, then one mutation for each key.
struct EngineBatch {
  std::vector<KeyRange> cleared_ranges;  // In any order; they may overlap.
  MutationList rows;                     // In any order; `set` or `clear`.

  // Returns disjoint range clears in key order, followed by the rows in key order.
  MutationList to_sorted_mutations() const;
};

}  // namespace cirrus::storage
