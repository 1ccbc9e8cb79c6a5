#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace cirrus {

// Binary strings. Both types compare as unsigned bytes, which is the key order.
using Bytes = std::string;
using BytesView = std::string_view;

inline constexpr size_t kKibibyte = 1024;
inline constexpr size_t kMebibyte = 1024 * kKibibyte;
inline constexpr size_t kGibibyte = 1024 * kMebibyte;

// Returns `bytes` with each backslash and non-printable byte escaped as \xNN. Input longer than
// `max_size` is truncated and ends with "...".
std::string escape_bytes(BytesView bytes, size_t max_size = 200);

Bytes concatenate(BytesView first, BytesView second);

// Big-endian integers sort numerically as keys.
void append_big_endian(Bytes& output, uint64_t value);
Bytes encode_big_endian(uint64_t value);

// Decodes the first 8 bytes. Shorter input is padded with zero bytes on the right.
uint64_t decode_big_endian(BytesView bytes);

}  // namespace cirrus
