#pragma once

#include <array>
#include <compare>
#include <cstdint>

#include "base/bytes.h"

namespace cirrus::storage {

// The first bytes of a key as big-endian words, padded with zeros. Keys with different prefixes
// compare as their prefixes do, without a cache miss; the others must be compared in full.
template <size_t kWordCount>
class BasicKeyPrefix {
 public:
  BasicKeyPrefix() = default;
  explicit BasicKeyPrefix(BytesView key) {
    key.copy(reinterpret_cast<char*>(words_.data()), sizeof(words_));
    for (uint64_t& word : words_) word = __builtin_bswap64(word);
  }

  friend auto operator<=>(const BasicKeyPrefix&, const BasicKeyPrefix&) = default;

 private:
  std::array<uint64_t, kWordCount> words_{};
};

// Covers the tenant prefix and 16 bytes of the relative key.
using KeyPrefix = BasicKeyPrefix<3>;

}  // namespace cirrus::storage
