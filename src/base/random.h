#pragma once

#include <cstdint>
#include <iterator>
#include <utility>

#include "base/bytes.h"
#include "base/time.h"

namespace cirrus {

// A seeded generator whose draws are the same in every build. Not for secrets.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  // The SplitMix64 algorithm: its 8-byte state makes a generator per key or per client cheap.
  uint64_t draw_bits() {
    state_ += 0x9e3779b97f4a7c15;
    uint64_t bits = (state_ ^ (state_ >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  // Uniform in [0, bound). Requires: bound > 0.
  uint64_t draw_below(uint64_t bound) {
    return static_cast<uint64_t>((static_cast<__uint128_t>(draw_bits()) * bound) >> 64);
  }

  // Uniform in [minimum, maximum].
  int64_t draw_between(int64_t minimum, int64_t maximum) {
    return minimum + static_cast<int64_t>(draw_below(static_cast<uint64_t>(maximum - minimum) + 1));
  }

  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }

  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1.0p-53; }

  bool draw_boolean(double probability = 0.5) { return draw_fraction() < probability; }

  Bytes draw_bytes(size_t size) {
    Bytes bytes;
    while (bytes.size() < size) append_big_endian(bytes, draw_bits());
    bytes.resize(size);
    return bytes;
  }

  // Requires: `elements` is not empty.
  template <typename Container>
  decltype(auto) draw_element(Container& elements) {
    return *std::next(std::begin(elements), static_cast<int64_t>(draw_below(std::size(elements))));
  }

  template <typename Container>
  void shuffle(Container& elements) {
    for (size_t count = std::size(elements); count > 1; --count) {
      std::swap(elements[count - 1], elements[draw_below(count)]);
    }
  }

 private:
  uint64_t state_;
};

}  // namespace cirrus
