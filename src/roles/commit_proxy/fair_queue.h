#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <list>
#include <queue>
#include <ranges>
#include <utility>
#include <vector>

#include "base/hash_map.h"
#include "protocol/identifiers.h"

namespace cirrus::commit_proxy {

// The commits of a tenant's clients, or the sweeps of its expired keys.
struct FlowId {
  TenantId tenant = 0;
  bool is_sweep = false;

  size_t compute_hash() const { return is_sweep ? ~tenant : tenant; }
  friend auto operator<=>(const FlowId&, const FlowId&) = default;
};

// An item is charged for its share of a batch: for at least one slot, and at most the whole batch.
struct TurnCharge {
  size_t min_bytes = 0;
  size_t max_bytes = SIZE_MAX;
};

// Orders the flows' turns so that they are served at equal rates of charged bytes. A flow has
// two subqueues, each in order, which share its turns at equal rates of bytes.
template <typename Item>
class FairQueue {
 public:
  explicit FairQueue(TurnCharge charge) : charge_(charge) {}

  void push(FlowId id, size_t subqueue_index, size_t byte_count, Item item) {
    if (spare_entries_.empty()) spare_entries_.emplace_back();
    Flow& flow = flows_[id];
    std::list<Entry>& entries = flow.subqueues.at(subqueue_index);
    entries.splice(entries.end(), spare_entries_, spare_entries_.begin());
    entries.back() = {byte_count, std::move(item)};
    flow.queued_bytes += byte_count;
    queued_bytes_ += byte_count;
  }

  // Returns the oldest item of the subqueue, or null.
  const Item* find_first(FlowId id, size_t subqueue_index) const {
    const auto flow = flows_.find(id);
    if (flow == flows_.end()) return nullptr;
    const std::list<Entry>& entries = flow->second.subqueues.at(subqueue_index);
    return entries.empty() ? nullptr : &entries.front().item;
  }

  // Requires: the subqueue has an item, and the flow no scheduled turn.
  Item pop(FlowId id, size_t subqueue_index) {
    const auto position = flows_.find(id);
    Flow& flow = position->second;
    std::list<Entry>& entries = flow.subqueues.at(subqueue_index);
    Entry entry = std::move(entries.front());
    spare_entries_.splice(spare_entries_.begin(), entries, entries.begin());
    if (spare_entries_.size() > kMaxSpareEntryCount) spare_entries_.pop_back();
    flow.queued_bytes -= entry.byte_count;
    queued_bytes_ -= entry.byte_count;
    if (flow.subqueues[0].empty() && flow.subqueues[1].empty()) flows_.erase(position);
    return std::move(entry.item);
  }

  // Self-clocked fair queueing: the turn of the flow's first item comes after the other flows
  // are charged as much. Has no effect if the flow has a turn already, or no item.
  void schedule_turn(FlowId id) {
    const auto flow = flows_.find(id);
    if (flow == flows_.end() || std::exchange(flow->second.has_turn, true)) return;
    const size_t charged_bytes =
        std::clamp(flow->second.get_next_entry().byte_count, charge_.min_bytes, charge_.max_bytes);
    turns_.emplace(current_tag_ + charged_bytes, id);
  }

  bool has_turns() const { return !turns_.empty(); }

  // Returns the flow and the index of its subqueue. Requires: has_turns().
  std::pair<FlowId, size_t> take_turn() {
    const auto [finish_tag, id] = turns_.top();
    turns_.pop();
    current_tag_ = std::max(current_tag_, finish_tag);
    Flow& flow = flows_.at(id);
    flow.has_turn = false;
    const size_t index = flow.choose_subqueue();
    const auto byte_count = static_cast<int64_t>(flow.get_next_entry().byte_count);
    flow.balance_bytes = flow.subqueues.at(1 - index).empty()
                             ? 0
                             : flow.balance_bytes + (index == 0 ? byte_count : -byte_count);
    return {id, index};
  }

  // Both require has_turns(). A skipped turn keeps its rank, and returns with restore_turns().
  const Item& get_next_item() const { return flows_.at(turns_.top().second).get_next_entry().item; }
  void skip_turn() {
    skipped_turns_.push_back(turns_.top());
    turns_.pop();
  }

  void restore_turns() {
    for (const Turn& turn : std::exchange(skipped_turns_, {})) turns_.push(turn);
  }

  std::vector<Item> take_all_items() {
    std::vector<Item> items;
    for (auto& [id, flow] : flows_) {
      for (Entry& entry : flow.subqueues | std::views::join) items.push_back(std::move(entry.item));
    }
    *this = FairQueue(charge_);
    return items;
  }

  size_t get_queued_bytes() const { return queued_bytes_; }
  size_t get_queued_bytes(FlowId id) const {
    const auto flow = flows_.find(id);
    return flow == flows_.end() ? 0 : flow->second.queued_bytes;
  }

 private:
  static constexpr size_t kMaxSpareEntryCount = 4096;

  struct Entry {
    size_t byte_count = 0;
    Item item;
  };

  struct Flow {
    std::array<std::list<Entry>, 2> subqueues;  // At least one has an entry.
    size_t queued_bytes = 0;
    // The bytes served from subqueue 0, less those from subqueue 1, while both had entries.
    int64_t balance_bytes = 0;
    bool has_turn = false;

    size_t choose_subqueue() const {
      return subqueues[0].empty() || (balance_bytes > 0 && !subqueues[1].empty()) ? 1 : 0;
    }
    const Entry& get_next_entry() const { return subqueues.at(choose_subqueue()).front(); }
  };

  using Turn = std::pair<uint64_t, FlowId>;

  TurnCharge charge_;
  size_t queued_bytes_ = 0;
  uint64_t current_tag_ = 0;
  std::vector<Turn> skipped_turns_;
  HashMap<FlowId, Flow> flows_;
  std::list<Entry> spare_entries_;  // Saves an allocation for each item.
  std::priority_queue<Turn, std::vector<Turn>, std::greater<>> turns_;
};

}  // namespace cirrus::commit_proxy
