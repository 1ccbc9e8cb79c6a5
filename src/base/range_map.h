#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <iterator>
#include <utility>

#include "base/key_range.h"
#include "base/paged_map.h"

namespace cirrus {

// Specialize it for a large map that is copied: a copy then takes constant time, and a lookup
// follows two more pointers.
template <typename Value>
inline constexpr bool kIsRangeMapPaged = false;

// Assigns a value to every key in [empty key, end_key), as a sequence of adjacent ranges.
// Mutation invalidates all entries and iterators.
template <typename Value>
class RangeMap {
  // Maps the begin key of each range to its value, and `end_key` to an unused value.
  using Boundaries =
      std::conditional_t<kIsRangeMapPaged<Value>, PagedMap<Value>, absl::btree_map<Bytes, Value>>;
  using LookupKey = std::conditional_t<kIsRangeMapPaged<Value>, BytesView, absl::string_view>;

 public:
  struct Entry {
    const Bytes& begin;
    const Bytes& end;
    const Value& value;

    KeyRange get_range() const { return {begin, end}; }
  };

  class Iterator {
   public:
    explicit Iterator(typename Boundaries::const_iterator position) : position_(position) {}
    Entry operator*() const {
      return {position_->first, std::next(position_)->first, position_->second};
    }
    Iterator& operator++() {
      ++position_;
      return *this;
    }
    bool operator==(const Iterator& other) const { return position_ == other.position_; }

   private:
    typename Boundaries::const_iterator position_;
  };

  struct Entries {
    Iterator first;
    Iterator last;

    Iterator begin() const { return first; }
    Iterator end() const { return last; }
  };

  explicit RangeMap(BytesView end_key, Value value = {}) {
    boundaries_.insert_or_assign(Bytes(), std::move(value));
    boundaries_.insert_or_assign(Bytes(end_key), Value{});
  }

  size_t size() const { return boundaries_.size() - 1; }
  Iterator begin() const { return Iterator(boundaries_.begin()); }
  Iterator end() const { return Iterator(std::prev(boundaries_.end())); }

  // Returns the range that contains `key`. Requires: key < end_key.
  Entry find(BytesView key) const { return *Iterator(find_boundary(key)); }

  // Returns the range that contains the keys just below `key`. Requires: "" < key <= end_key.
  Entry find_before(BytesView key) const {
    return *Iterator(std::prev(boundaries_.lower_bound(to_lookup_key(key))));
  }

  // Returns the ranges that intersect [begin, end), unclipped. Requires: end <= end_key.
  Entries find_intersecting(BytesView begin, BytesView end) const {
    if (begin >= end) return {this->end(), this->end()};
    return {Iterator(find_boundary(begin)), Iterator(boundaries_.lower_bound(to_lookup_key(end)))};
  }

  // Makes `range` one entry with `value`. Requires: range.end <= end_key.
  void assign(const KeyRange& range, Value value) {
    if (range.is_empty()) return;
    split_at(range.end);
    auto position = boundaries_.upper_bound(range.begin);
    while (position->first < range.end) position = boundaries_.erase(position);
    boundaries_.insert_or_assign(range.begin, std::move(value));
  }

  // Joins adjacent entries with equal values, in `range` and at both of its bounds.
  void coalesce(const KeyRange& range) {
    auto position = boundaries_.lower_bound(range.begin);
    if (position == boundaries_.begin()) ++position;
    while (std::next(position) != boundaries_.end() && position->first <= range.end) {
      const bool is_redundant = std::prev(position)->second == position->second;
      position = is_redundant ? boundaries_.erase(position) : std::next(position);
    }
  }

 private:
  static LookupKey to_lookup_key(BytesView key) { return {key.data(), key.size()}; }

  typename Boundaries::const_iterator find_boundary(BytesView key) const {
    return std::prev(boundaries_.upper_bound(to_lookup_key(key)));
  }

  void split_at(const Bytes& key) {
    const auto position = find_boundary(key);
    if (position->first != key) boundaries_.insert_or_assign(key, Value(position->second));
  }

  Boundaries boundaries_;
};

}  // namespace cirrus
