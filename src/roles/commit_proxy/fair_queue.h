#pragma once

#include <algorithm>
#include <list>
#include <queue>
#include <vector>

#include "base/hash_map.h"
#include "protocol/identifiers.h"

namespace cirrus::commit_proxy {

// An item is charged for its share of a batch: for at least one slot, and at most the whole batch.
struct TurnCharge {
  size_t min_bytes = 0;
  size_t max_bytes = SIZE_MAX;
};

// A bounded queue that serves the waiting tenants at equal rates of charged bytes, and each
// tenant's items in order. The bytes of a popped bulk item stay in flight until they are released,
// and a tenant's next bulk item waits while a full window is in flight.
template <typename Item>
class FairQueue {
 public:
  FairQueue(size_t max_bytes, size_t window_bytes, TurnCharge charge = {})
      : max_bytes_(max_bytes), window_bytes_(window_bytes), charge_(charge) {}

  // Past `max_bytes`, only a tenant within an equal share may add, up to twice that size.
  bool has_capacity(TenantId tenant, size_t byte_count) const {
    if (queued_bytes_ == 0 || queued_bytes_ + byte_count <= max_bytes_) return true;
    return queued_bytes_ < 2 * max_bytes_ &&
           get_queued_bytes(tenant) < max_bytes_ / (flows_.size() + 1);
  }

  void push(TenantId tenant, size_t byte_count, Item item, bool is_bulk = false) {
    Flow& flow = flows_[tenant];
    flow.entries.push_back({byte_count, is_bulk, std::move(item)});
    flow.queued_bytes += byte_count;
    queued_bytes_ += byte_count;
    schedule_flow(tenant, flow);
  }

  bool can_pop() const { return !schedule_.empty(); }

  // Requires: can_pop().
  Item pop() { return pop_with_next().first; }

  // Also returns the same tenant's next queued item, or null. Requires: can_pop().
  std::pair<Item, Item*> pop_with_next() {
    const auto [finish_tag, tenant] = schedule_.top();
    schedule_.pop();
    current_tag_ = finish_tag;
    const auto position = flows_.find(tenant);
    Flow& flow = position->second;
    Entry entry = std::move(flow.entries.front());
    flow.entries.pop_front();
    queued_bytes_ -= entry.byte_count;
    flow.queued_bytes -= entry.byte_count;
    if (entry.is_bulk) flow.in_flight_bytes += entry.byte_count;
    flow.is_scheduled = false;
    Item* const next = flow.entries.empty() ? nullptr : &flow.entries.front().item;
    update_flow(position);
    return {std::move(entry.item), next};
  }

  void release(TenantId tenant, size_t byte_count) {
    const auto position = flows_.find(tenant);
    position->second.in_flight_bytes -= byte_count;
    update_flow(position);
  }

  void set_window_bytes(size_t window_bytes) {
    if (std::exchange(window_bytes_, window_bytes) >= window_bytes) return;
    for (auto& [tenant, flow] : flows_) schedule_flow(tenant, flow);
  }

  // Returns the tenant's oldest queued item, or null.
  const Item* find_oldest(TenantId tenant) const {
    const auto flow = flows_.find(tenant);
    if (flow == flows_.end() || flow->second.entries.empty()) return nullptr;
    return &flow->second.entries.front().item;
  }

  // Whether the tenant's queued and in-flight bytes exceed its window.
  bool has_backlog(TenantId tenant) const {
    const auto flow = flows_.find(tenant);
    return flow != flows_.end() &&
           flow->second.queued_bytes + flow->second.in_flight_bytes > window_bytes_;
  }

  size_t get_tenant_count() const { return flows_.size(); }
  size_t get_queued_bytes() const { return queued_bytes_; }
  size_t get_queued_bytes(TenantId tenant) const {
    const auto flow = flows_.find(tenant);
    return flow == flows_.end() ? 0 : flow->second.queued_bytes;
  }

 private:
  struct Entry {
    size_t byte_count = 0;
    bool is_bulk = false;
    Item item;
  };

  struct Flow {
    std::list<Entry> entries;
    size_t queued_bytes = 0;
    size_t in_flight_bytes = 0;
    bool is_scheduled = false;
  };

  using Turn = std::pair<uint64_t, TenantId>;

  // Self-clocked fair queueing: a turn comes after the other tenants are charged as much.
  void schedule_flow(TenantId tenant, Flow& flow) {
    if (flow.is_scheduled || flow.entries.empty()) return;
    if (flow.in_flight_bytes >= window_bytes_ && flow.entries.front().is_bulk) return;
    flow.is_scheduled = true;
    const size_t charged_bytes =
        std::clamp(flow.entries.front().byte_count, charge_.min_bytes, charge_.max_bytes);
    schedule_.emplace(current_tag_ + charged_bytes, tenant);
  }

  void update_flow(typename HashMap<TenantId, Flow>::iterator position) {
    Flow& flow = position->second;
    schedule_flow(position->first, flow);
    if (flow.in_flight_bytes == 0 && flow.entries.empty()) flows_.erase(position);
  }

  size_t max_bytes_;
  size_t window_bytes_;
  TurnCharge charge_;
  size_t queued_bytes_ = 0;
  uint64_t current_tag_ = 0;
  HashMap<TenantId, Flow> flows_;
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> schedule_;
};

}  // namespace cirrus::commit_proxy
