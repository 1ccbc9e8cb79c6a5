#pragma once

#include <vector>

#include "protocol/key_space.h"

namespace cirrus::sequencer {

// Returns resolver_count + 1 boundaries that split the tenant prefixes evenly.
std::vector<Bytes> make_even_boundaries(size_t resolver_count);

}  // namespace cirrus::sequencer
