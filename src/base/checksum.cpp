#include "base/checksum.h"

#include "base/checksum_avx2.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace cirrus {

uint64_t compute_checksum(BytesView bytes, uint64_t seed) {
#ifdef __x86_64__
  // XXH3 uses no vector instructions up to this size.
  constexpr size_t kMaxScalarBytes = 240;
  if (bytes.size() > kMaxScalarBytes && __builtin_cpu_supports("avx2")) {
    return compute_checksum_with_avx2(bytes.data(), bytes.size(), seed);
  }
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace cirrus
