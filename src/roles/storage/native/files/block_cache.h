#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "base/hash_map.h"
#include "roles/storage/native/format/block_codec.h"

namespace cirrus::native_engine {

// A thread-safe cache of decoded blocks, with second-chance eviction. Block::size() is their
// memory. An evicted block lasts until its users release it.
template <typename Block>
class BlockCache {
 public:
  explicit BlockCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }

  // Returns null if the block is absent.
  std::shared_ptr<const Block> find_block(BlockAddress address) {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.find(address);
    if (entry == entries_.end()) return nullptr;
    entry->second.is_referenced = true;
    return entry->second.block;
  }

  void insert_block(BlockAddress address, std::shared_ptr<const Block> block) {
    const size_t byte_count = block->size() + kEntryBytes;
    const std::scoped_lock lock(mutex_);
    if (byte_count > capacity_bytes_ || entries_.contains(address)) return;
    while (used_bytes_ + byte_count > capacity_bytes_) {
      const auto entry = entries_.find(queue_.front());
      if (std::exchange(entry->second.is_referenced, false)) {
        queue_.splice(queue_.end(), queue_, queue_.begin());
      } else {
        erase_entry(entry);
      }
    }
    used_bytes_ += byte_count;
    entries_.emplace(address, Entry{std::move(block), queue_.insert(queue_.end(), address)});
  }

  void erase_block(BlockAddress address) {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = entries_.find(address); entry != entries_.end()) erase_entry(entry);
  }

 private:
  // The memory of an entry in the map and in the queue, and of the block's reference count.
  static constexpr size_t kEntryBytes = 160;

  struct Entry {
    std::shared_ptr<const Block> block;
    std::list<BlockAddress>::iterator queue_position;
    bool is_referenced = false;
  };

  void erase_entry(HashMap<BlockAddress, Entry>::iterator entry) {
    used_bytes_ -= entry->second.block->size() + kEntryBytes;
    queue_.erase(entry->second.queue_position);
    entries_.erase(entry);
  }

  const size_t capacity_bytes_;
  std::mutex mutex_;
  HashMap<BlockAddress, Entry> entries_;
  std::list<BlockAddress> queue_;
  std::atomic<size_t> used_bytes_ = 0;
};

}  // namespace cirrus::native_engine
