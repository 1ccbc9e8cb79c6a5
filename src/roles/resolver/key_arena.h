#pragma once

#include <memory_resource>

#include "base/bytes.h"

namespace cirrus::resolver {

// Holds copies of keys in contiguous blocks, until it is destroyed.
class KeyArena {
 public:
  BytesView store_key(BytesView key) {
    auto* const stored = static_cast<char*>(memory_.allocate(key.size(), 1));
    return {stored, key.copy(stored, key.size())};
  }

 private:
  std::pmr::monotonic_buffer_resource memory_;
};

}  // namespace cirrus::resolver
