#pragma once

#include <optional>
#include <utility>

#include "base/hash_map.h"
#include "protocol/identifiers.h"

namespace cirrus {

// A bounded number of slots. A tenant may take one only while it holds fewer than remain free, so
// no group of heavy tenants can take the last slots from the others.
class TenantSlots {
 public:
  // Destroying it frees the slot.
  class Slot {
   public:
    Slot(TenantSlots& slots, TenantId tenant) : slots_(&slots), tenant_(tenant) {}
    Slot(Slot&& other) noexcept
        : slots_(std::exchange(other.slots_, nullptr)), tenant_(other.tenant_) {}
    Slot& operator=(Slot&&) = delete;
    ~Slot() {
      if (slots_ != nullptr) slots_->release(tenant_);
    }

   private:
    TenantSlots* slots_;
    TenantId tenant_;
  };

  explicit TenantSlots(size_t capacity) : capacity_(capacity) {}

  std::optional<Slot> try_acquire(TenantId tenant) {
    if (used_count_ == capacity_) return std::nullopt;
    size_t& held_count = held_counts_[tenant];
    if (held_count >= capacity_ - used_count_) return std::nullopt;
    ++held_count;
    ++used_count_;
    return Slot(*this, tenant);
  }

  size_t get_used_count() const { return used_count_; }

 private:
  void release(TenantId tenant) {
    --used_count_;
    const auto position = held_counts_.find(tenant);
    if (--position->second == 0) held_counts_.erase(position);
  }

  size_t capacity_;
  size_t used_count_ = 0;
  HashMap<TenantId, size_t> held_counts_;
};

}  // namespace cirrus
