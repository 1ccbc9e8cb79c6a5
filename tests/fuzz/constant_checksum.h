#pragma once

// Replaces the library's checksum, which no mutated input would match. The fuzzer then reaches the
// parsing behind it, as a peer that computes valid checksums would.

#include "base/checksum.h"

// NOLINTNEXTLINE(misc-definitions-in-headers)
uint64_t cirrus::compute_checksum(BytesView /*bytes*/, uint64_t /*seed*/) { return 0; }
