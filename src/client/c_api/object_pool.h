#pragma once

#include <memory>
#include <vector>

#include "client/c_api/command_buffer.h"

namespace cirrus::c_api {

// Passes default-constructed objects from the network thread to application threads. Memory that
// one thread allocates and another frees would cost several cache misses in the allocator.
template <typename Object>
class ObjectPool {
 public:
  // Requires: the caller holds the mutex of the command queue.
  Object* take_object() {
    if (published_.empty()) return new Object;
    Object* object = published_.back();
    published_.pop_back();
    if (!published_.empty()) prefetch_object(published_.back());
    return object;
  }

  // For the network thread only.
  void recycle_object(Object* object) {
    if (published_count_ + recycled_.size() >= kMaxObjectCount) return delete object;
    std::destroy_at(object);
    recycled_.push_back(new (object) Object);
  }

  // For the network thread only. Requires: it holds the mutex of the command queue.
  void publish_objects() {
    published_.insert(published_.end(), recycled_.begin(), recycled_.end());
    published_count_ = published_.size();
    recycled_.clear();
  }

 private:
  static constexpr size_t kMaxObjectCount = 4096;

  std::vector<Object*> published_;
  alignas(kCacheLineBytes) std::vector<Object*> recycled_;
  // The size of published_ at the last publish_objects().
  size_t published_count_ = 0;
};

}  // namespace cirrus::c_api
