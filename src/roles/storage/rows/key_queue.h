#pragma once

#include <deque>

#include "base/bytes.h"

namespace cirrus::storage {

// A double-ended queue of keys of at most 65,535 bytes. Each takes 2 bytes more than its size,
// whereas a Bytes takes 32, plus an allocation for a key above 15 bytes.
class KeyQueue {
 public:
  bool empty() const { return sizes_.empty(); }
  size_t get_memory_bytes() const { return bytes_.size() + sizes_.size() * sizeof(uint16_t); }

  void push_back(BytesView key) {
    bytes_.insert(bytes_.end(), key.begin(), key.end());
    sizes_.push_back(static_cast<uint16_t>(key.size()));
  }

  // Both require !empty().
  Bytes take_front() {
    const size_t size = sizes_.front();
    sizes_.pop_front();
    return take_bytes(0, size);
  }
  Bytes take_back() {
    const size_t size = sizes_.back();
    sizes_.pop_back();
    return take_bytes(bytes_.size() - size, size);
  }

 private:
  Bytes take_bytes(size_t offset, size_t size) {
    const auto begin = bytes_.begin() + static_cast<ptrdiff_t>(offset);
    const auto end = begin + static_cast<ptrdiff_t>(size);
    Bytes key(size, '\0');
    std::copy(begin, end, key.data());
    bytes_.erase(begin, end);
    return key;
  }

  std::deque<char> bytes_;
  std::deque<uint16_t> sizes_;
};

}  // namespace cirrus::storage
