#pragma once

#include <algorithm>
#include <deque>
#include <mutex>
#include <optional>

namespace cirrus::native_engine {

// The obsolete tables whose files new tables may overwrite. That saves the allocation of their
// blocks and the discards of a deletion, which delay all other requests to the disk. Sizes are
// weights; see SectionRecord. Thread-safe.
class SpareTables {
 public:
  // They take at most this fraction of the runs' weight.
  static constexpr uint64_t kWeightDivisor = 32;
  // A table is deleted if no writer has taken it after this many calls of advance_age().
  static constexpr uint64_t kMaxAge = 10;

  bool is_empty() const {
    const std::scoped_lock lock(mutex_);
    return entries_.empty();
  }

  void add_table(uint64_t number, uint64_t weight) {
    const std::scoped_lock lock(mutex_);
    entries_.push_back({number, weight, age_ + kMaxAge});
    total_weight_ += weight;
  }

  void advance_age() {
    const std::scoped_lock lock(mutex_);
    ++age_;
  }

  // Returns the number of the oldest table of which a new one would overwrite nearly all.
  std::optional<uint64_t> take_table_for_reuse(uint64_t expected_weight) {
    const std::scoped_lock lock(mutex_);
    return take_entry(std::ranges::find_if(entries_, [&](const Entry& entry) {
      return entry.weight <= expected_weight + expected_weight / 4;
    }));
  }

  // Returns the number of the oldest table if it has expired, or if all exceed `max_total_weight`.
  std::optional<uint64_t> take_table_for_deletion(uint64_t max_total_weight) {
    const std::scoped_lock lock(mutex_);
    const bool is_due = !entries_.empty() &&
                        (total_weight_ > max_total_weight || entries_.front().expiry_age <= age_);
    return take_entry(is_due ? entries_.begin() : entries_.end());
  }

 private:
  struct Entry {
    uint64_t number = 0;
    uint64_t weight = 0;
    uint64_t expiry_age = 0;
  };

  std::optional<uint64_t> take_entry(const std::deque<Entry>::iterator& entry) {
    if (entry == entries_.end()) return std::nullopt;
    const uint64_t number = entry->number;
    total_weight_ -= entry->weight;
    entries_.erase(entry);
    return number;
  }

  mutable std::mutex mutex_;
  std::deque<Entry> entries_;  // The oldest first.
  uint64_t total_weight_ = 0;
  uint64_t age_ = 0;
};

}  // namespace cirrus::native_engine
