#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstddef>
#include <type_traits>

#include "base/assert.h"

namespace cirrus::traffic {

// A zero-filled array that processes forked after its construction share. Untouched pages use no
// memory.
template <typename Element>
  requires std::is_trivially_destructible_v<Element>
class SharedArray {
 public:
  explicit SharedArray(size_t size) : size_(size) {
    void* memory = mmap(nullptr, get_mapped_bytes(), PROT_READ | PROT_WRITE,
                        MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    CIRRUS_ASSERT(memory != MAP_FAILED, "cannot map {} bytes", get_mapped_bytes());
    elements_ = static_cast<Element*>(memory);
  }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;
  ~SharedArray() { munmap(elements_, get_mapped_bytes()); }

  Element& operator[](size_t index) const { return elements_[index]; }
  Element* begin() const { return elements_; }
  Element* end() const { return elements_ + size_; }
  size_t size() const { return size_; }

 private:
  size_t get_mapped_bytes() const { return std::max<size_t>(size_, 1) * sizeof(Element); }

  size_t size_;
  Element* elements_;
};

template <typename Value>
class SharedValue {
 public:
  Value* operator->() const { return array_.begin(); }
  Value& operator*() const { return array_[0]; }

 private:
  SharedArray<Value> array_{1};
};

}  // namespace cirrus::traffic
