#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "base/hash_map.h"
#include "roles/storage/native/format/block_codec.h"
#include "roles/storage/prefetch.h"

namespace cirrus::native_engine {

// A thread-safe cache of decoded blocks, with second-chance eviction. Block::size() is their
// memory. An evicted block lasts until its users release it.
template <typename Block>
class BlockCache {
 public:
  // Holds a cached block. Only the cache accesses its members.
  struct Slot {
    std::shared_ptr<const Block> block;
    bool is_referenced = false;
  };

  // While it exists, the cache changes no slot, so its owner needs no references to the blocks.
  class Lock {
   public:
    explicit Lock(BlockCache& cache) : lock_(cache.mutex_) {}

    // Returns null if the block is absent.
    const Block* find_block(Slot& slot) const { return use_slot(slot).get(); }

   private:
    std::scoped_lock<std::mutex> lock_;
  };

  explicit BlockCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  size_t get_used_bytes() const { return used_bytes_.load(std::memory_order_relaxed); }

  // These two return null if the block is absent.
  std::shared_ptr<const Block> find_block(BlockAddress address) {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.find(address);
    return entry == entries_.end() ? nullptr : use_slot(entry->second.get_slot());
  }
  std::shared_ptr<const Block> find_block(Slot& slot) {
    const std::scoped_lock lock(mutex_);
    return use_slot(slot);
  }

  // Starts to load the block's reference counts and members into the CPU cache.
  void prefetch_block(const Slot& slot) {
    constexpr size_t kReferenceCountBytes = 16;  // std::make_shared puts them before the block.
    const std::scoped_lock lock(mutex_);
    if (slot.block == nullptr) return;
    __builtin_prefetch(reinterpret_cast<const char*>(slot.block.get()) - kReferenceCountBytes);
    storage::prefetch_bytes(slot.block.get(), sizeof(Block));
  }

  // With a `slot` of its own, which must last until erase_block(), the caller finds the block
  // without the cache misses of a hash table.
  void insert_block(BlockAddress address, std::shared_ptr<const Block> block,
                    Slot* slot = nullptr) {
    const size_t byte_count = block->size() + kEntryBytes;
    const std::scoped_lock lock(mutex_);
    if (byte_count > capacity_bytes_ || entries_.contains(address)) return;
    while (used_bytes_ + byte_count > capacity_bytes_) {
      const auto entry = entries_.find(queue_.front());
      if (std::exchange(entry->second.get_slot().is_referenced, false)) {
        queue_.splice(queue_.end(), queue_, queue_.begin());
      } else {
        erase_entry(entry);
      }
    }
    used_bytes_ += byte_count;
    Entry& entry = entries_[address] = {{}, slot, queue_.insert(queue_.end(), address)};
    entry.get_slot() = {std::move(block)};
  }

  void erase_block(BlockAddress address) {
    const std::scoped_lock lock(mutex_);
    if (const auto entry = entries_.find(address); entry != entries_.end()) erase_entry(entry);
  }

 private:
  // The memory of an entry in the map and in the queue, and of the block's reference count.
  static constexpr size_t kEntryBytes = 160;

  struct Entry {
    Slot& get_slot() { return external_slot != nullptr ? *external_slot : own_slot; }

    Slot own_slot;
    Slot* external_slot = nullptr;
    std::list<BlockAddress>::iterator queue_position;
  };

  static const std::shared_ptr<const Block>& use_slot(Slot& slot) {
    slot.is_referenced = true;
    return slot.block;
  }

  void erase_entry(HashMap<BlockAddress, Entry>::iterator entry) {
    used_bytes_ -= std::exchange(entry->second.get_slot(), {}).block->size() + kEntryBytes;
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
