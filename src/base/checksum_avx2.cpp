// Compiles XXH3 for AVX2, which hashes a block twice as fast as SSE2 does.

#include "base/checksum_avx2.h"

#ifdef __x86_64__
#include <immintrin.h>

#pragma clang attribute push(__attribute__((target("avx2"))), apply_to = function)
#define XXH_INLINE_ALL
#define XXH_VECTOR XXH_AVX2
#include <xxhash.h>

uint64_t cirrus::compute_checksum_with_avx2(const char* bytes, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes, size, seed);
}
#pragma clang attribute pop
#endif
