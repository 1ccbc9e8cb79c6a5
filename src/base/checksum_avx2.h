#pragma once

#include <cstddef>
#include <cstdint>

namespace cirrus {

// Equals compute_checksum(). Requires: an x86-64 processor with AVX2.
uint64_t compute_checksum_with_avx2(const char* bytes, size_t size, uint64_t seed);

}  // namespace cirrus
