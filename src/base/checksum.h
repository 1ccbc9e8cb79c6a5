#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace cirrus {

// XXH3 of `bytes`. The result is part of the wire and disk formats.
uint64_t compute_checksum(BytesView bytes, uint64_t seed = 0);

}  // namespace cirrus
