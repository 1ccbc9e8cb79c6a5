#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/random.h"

namespace cirrus::traffic {

// Makes and checks self-validating values: a checksum (8 bytes), a sequence number (4 bytes) and
// incompressible filler. The checksum covers the tenant and the key, so a value that is damaged
// or served for another key or tenant is invalid.
class ValueCodec {
 public:
  static constexpr size_t kMinValueBytes = 12;

  // With `value_bytes` 0, sizes are log-normal within 50 to 2,000 bytes, with a median of 230.
  ValueCodec(uint64_t seed, size_t value_bytes);

  void encode(uint32_t tenant, BytesView key, uint32_t sequence, Random& random,
              Bytes& value) const;

  // Returns the sequence number, or nothing if the value is invalid.
  static std::optional<uint32_t> decode(uint32_t tenant, BytesView key, BytesView value);

 private:
  std::array<uint32_t, 4096> sizes_{};
  Bytes filler_;
};

// Appends 8 hexadecimal digits, which sort numerically.
void append_index(Bytes& key, uint32_t index);

}  // namespace cirrus::traffic
