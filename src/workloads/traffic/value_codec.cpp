#include "workloads/traffic/value_codec.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numbers>

#include "base/checksum.h"
#include "base/serialization.h"

namespace cirrus::traffic {
namespace {

constexpr size_t kChecksumBytes = 8;

// Values start at one of this many offsets, so that those in one disk block rarely overlap.
constexpr size_t kFillerOffsetCount = 512 * kKibibyte;

uint32_t draw_log_normal_size(Random& random) {
  const double radius = std::sqrt(-2 * std::log(1 - random.draw_fraction()));
  const double normal = radius * std::cos(2 * std::numbers::pi * random.draw_fraction());
  return static_cast<uint32_t>(std::clamp(230 * std::exp(0.7 * normal), 50.0, 2000.0));
}

uint64_t compute_value_checksum(uint32_t tenant, BytesView key, BytesView value) {
  return compute_checksum(value.substr(kChecksumBytes), compute_checksum(key, tenant));
}

}  // namespace

ValueCodec::ValueCodec(uint64_t seed, size_t value_bytes) {
  Random random(seed);
  for (uint32_t& size : sizes_)
    size = value_bytes != 0 ? value_bytes : draw_log_normal_size(random);
  filler_ = random.draw_bytes(kFillerOffsetCount + std::ranges::max(sizes_));
}

void ValueCodec::encode(uint32_t tenant, BytesView key, uint32_t sequence, Random& random,
                        Bytes& value) const {
  const uint32_t size = random.draw_element(sizes_);
  value.assign(filler_, random.draw_below(kFillerOffsetCount), size);
  std::memcpy(value.data() + kChecksumBytes, &sequence, sizeof(sequence));
  const uint64_t checksum = compute_value_checksum(tenant, key, value);
  std::memcpy(value.data(), &checksum, sizeof(checksum));
}

std::optional<uint32_t> ValueCodec::decode(uint32_t tenant, BytesView key, BytesView value) {
  if (value.size() < kMinValueBytes) return std::nullopt;
  uint64_t checksum = 0;
  uint32_t sequence = 0;
  std::memcpy(&checksum, value.data(), sizeof(checksum));
  std::memcpy(&sequence, value.data() + kChecksumBytes, sizeof(sequence));
  if (checksum != compute_value_checksum(tenant, key, value)) return std::nullopt;
  return sequence;
}

void append_index(Bytes& key, uint32_t index) {
  // Spreads the digits over the bytes of a word, and converts them all at once.
  constexpr uint64_t kOnes = 0x0101010101010101;
  uint64_t digits = index;
  digits = (digits | digits << 16) & 0x0000ffff0000ffff;
  digits = (digits | digits << 8) & 0x00ff00ff00ff00ff;
  digits = (digits | digits << 4) & 0x0f * kOnes;
  const uint64_t letters = (digits + 6 * kOnes) >> 4 & kOnes;
  Writer(key).write_fixed(__builtin_bswap64(digits + '0' * kOnes + ('a' - '0' - 10) * letters));
}

}  // namespace cirrus::traffic
