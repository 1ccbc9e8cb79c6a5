#pragma once

#include <algorithm>
#include <tuple>
#include <vector>

#include "base/hash_map.h"
#include "protocol/identifiers.h"

namespace cirrus::commit_proxy {

// A bounded queue that serves the waiting tenants at equal byte rates, and each tenant's items in
// order (self-clocked fair queueing).
template <typename Item>
class FairQueue {
 public:
  explicit FairQueue(size_t max_bytes) : max_bytes_(max_bytes) {}

  // Past `max_bytes`, only a tenant within an equal share may add, up to twice that size.
  bool has_capacity(TenantId tenant, size_t byte_count) const {
    if (entries_.empty() || queued_bytes_ + byte_count <= max_bytes_) return true;
    const auto flow = flows_.find(tenant);
    const size_t tenant_bytes = flow == flows_.end() ? 0 : flow->second.queued_bytes;
    return queued_bytes_ < 2 * max_bytes_ && tenant_bytes < max_bytes_ / (flows_.size() + 1);
  }

  void push(TenantId tenant, size_t byte_count, Item item) {
    Flow& flow = flows_[tenant];
    flow.finish_tag = std::max(flow.finish_tag, current_tag_) + byte_count;
    flow.queued_bytes += byte_count;
    queued_bytes_ += byte_count;
    entries_.push_back({flow.finish_tag, tenant, byte_count, std::move(item)});
    std::ranges::push_heap(entries_, is_later);
  }

  // Requires: !is_empty().
  Item pop() {
    std::ranges::pop_heap(entries_, is_later);
    Entry entry = std::move(entries_.back());
    entries_.pop_back();
    current_tag_ = entry.finish_tag;
    queued_bytes_ -= entry.byte_count;
    const auto flow = flows_.find(entry.tenant);
    flow->second.queued_bytes -= entry.byte_count;
    if (flow->second.queued_bytes == 0) flows_.erase(flow);
    return std::move(entry.item);
  }

  bool is_empty() const { return entries_.empty(); }
  size_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct Flow {
    uint64_t finish_tag = 0;
    size_t queued_bytes = 0;
  };

  struct Entry {
    uint64_t finish_tag = 0;
    TenantId tenant = 0;
    size_t byte_count = 0;
    Item item;
  };

  static constexpr auto is_later = [](const Entry& left, const Entry& right) {
    return std::tie(left.finish_tag, left.tenant) > std::tie(right.finish_tag, right.tenant);
  };

  size_t max_bytes_;
  size_t queued_bytes_ = 0;
  uint64_t current_tag_ = 0;
  HashMap<TenantId, Flow> flows_;
  std::vector<Entry> entries_;  // A heap.
};

}  // namespace cirrus::commit_proxy
