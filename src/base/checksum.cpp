#include "base/checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace cirrus {

uint64_t compute_checksum(BytesView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace cirrus
