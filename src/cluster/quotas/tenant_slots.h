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
    Slot(TenantSlots& slots, TenantId tenant, size_t weight)
        : slots_(&slots), tenant_(tenant), weight_(weight) {}
    Slot(Slot&& other) noexcept
        : slots_(std::exchange(other.slots_, nullptr)),
          tenant_(other.tenant_),
          weight_(other.weight_) {}
    Slot& operator=(Slot&&) = delete;
    ~Slot() {
      if (slots_ != nullptr) slots_->release(tenant_, weight_);
    }

   private:
    TenantSlots* slots_;
    TenantId tenant_;
    size_t weight_;
  };

  explicit TenantSlots(size_t capacity) : capacity_(capacity) {}

  // The slot counts as `weight` slots towards the capacity.
  std::optional<Slot> try_acquire(TenantId tenant, size_t weight = 1) {
    if (get_held_weight(tenant) + used_weight_ >= capacity_) return std::nullopt;
    held_weights_[tenant] += weight;
    used_weight_ += weight;
    ++used_count_;
    return Slot(*this, tenant, weight);
  }

  size_t get_used_count() const { return used_count_; }

  size_t get_held_weight(TenantId tenant) const {
    const auto position = held_weights_.find(tenant);
    return position == held_weights_.end() ? 0 : position->second;
  }

 private:
  void release(TenantId tenant, size_t weight) {
    --used_count_;
    used_weight_ -= weight;
    const auto position = held_weights_.find(tenant);
    position->second -= weight;
    if (position->second == 0) held_weights_.erase(position);
  }

  size_t capacity_;
  size_t used_count_ = 0;
  size_t used_weight_ = 0;
  HashMap<TenantId, size_t> held_weights_;
};

}  // namespace cirrus
