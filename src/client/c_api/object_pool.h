#pragma once

#include <memory>
#include <unordered_set>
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
    if (published_.empty()) return *allocated_.insert(new Object).first;
    Object* object = published_.back();
    published_.pop_back();
    if (!published_.empty()) prefetch_object(published_.back());
    return object;
  }

  // For the network thread only.
  void recycle_object(Object* object) {
    std::destroy_at(object);
    recycled_.push_back(new (object) Object);
  }

  // For the network thread only. Requires: it holds the mutex of the command queue.
  void publish_objects() {
    published_.insert(published_.end(), recycled_.begin(), recycled_.end());
    recycled_.clear();
    for (; published_.size() > kMaxObjectCount; published_.pop_back()) {
      allocated_.erase(published_.back());
      delete published_.back();
    }
  }

  // Returns every object, in use or not. Requires: the caller holds the mutex of the command queue.
  const std::unordered_set<Object*>& get_all_objects() const { return allocated_; }

 private:
  static constexpr size_t kMaxObjectCount = 4096;

  std::vector<Object*> published_;
  std::unordered_set<Object*> allocated_;
  alignas(kCacheLineBytes) std::vector<Object*> recycled_;
};

}  // namespace cirrus::c_api
