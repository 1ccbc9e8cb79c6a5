#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>

#include "base/bytes.h"

namespace cirrus::native_engine {

// Requires: `bytes` has a whole Integer at `index`.
template <typename Integer>
Integer load_integer(BytesView bytes, size_t index) {
  Integer value = 0;
  std::memcpy(&value, &bytes[index * sizeof(value)], sizeof(value));
  return value;
}

inline size_t count_common_bytes(BytesView left, BytesView right) {
  const size_t size = std::min(left.size(), right.size());
  size_t count = 0;
  for (; count + sizeof(uint64_t) <= size; count += sizeof(uint64_t)) {
    const uint64_t difference = load_integer<uint64_t>({&left[count], sizeof(uint64_t)}, 0) ^
                                load_integer<uint64_t>({&right[count], sizeof(uint64_t)}, 0);
    if (difference != 0) return count + std::countr_zero(difference) / 8;
  }
  while (count < size && left[count] == right[count]) ++count;
  return count;
}

// `left <=> right` without a call, which costs more than comparing short keys.
[[gnu::always_inline]] inline std::strong_ordering compare_keys(BytesView left, BytesView right) {
  const size_t count = count_common_bytes(left, right);
  if (count == left.size() || count == right.size()) return left.size() <=> right.size();
  return static_cast<uint8_t>(left[count]) <=> static_cast<uint8_t>(right[count]);
}

inline bool is_less(BytesView left, BytesView right) { return compare_keys(left, right) < 0; }

// Holds one key, without an allocation unless the key is long.
class KeyBuffer {
 public:
  BytesView get_view() const { return {heap_ == nullptr ? inline_.data() : heap_.get(), size_}; }

  // Requires: `key` does not point into this buffer.
  void assign(BytesView key) { replace_suffix(0, key); }

  // Keeps the first `prefix_size` bytes, and appends `suffix`.
  void replace_suffix(size_t prefix_size, BytesView suffix) {
    if (prefix_size + suffix.size() > capacity_) grow(prefix_size + suffix.size());
    std::ranges::copy(suffix, (heap_ == nullptr ? inline_.data() : heap_.get()) + prefix_size);
    size_ = prefix_size + suffix.size();
  }

  void append_zero_byte() { replace_suffix(size_, BytesView("\0", 1)); }

 private:
  static constexpr size_t kInlineBytes = 64;

  [[gnu::noinline]] void grow(size_t size) {
    auto heap = std::make_unique_for_overwrite<char[]>(2 * size);
    std::ranges::copy(get_view(), heap.get());
    heap_ = std::move(heap);
    capacity_ = 2 * size;
  }

  std::array<char, kInlineBytes> inline_;
  std::unique_ptr<char[]> heap_;
  size_t capacity_ = kInlineBytes;
  size_t size_ = 0;
};

// Uninitialized memory that successive reads reuse.
class ReadBuffer {
 public:
  // Discards the content.
  char* reserve_bytes(size_t size) {
    if (size > capacity_) {
      bytes_ = std::make_unique_for_overwrite<char[]>(size);
      capacity_ = size;
    }
    return bytes_.get();
  }

 private:
  std::unique_ptr<char[]> bytes_;
  size_t capacity_ = 0;
};

}  // namespace cirrus::native_engine
