#pragma once

// Maps whose copies share their pages. A copy takes constant time, and a change copies at most one
// page and the page table. Any change invalidates the map's own iterators and pointers.

#include <algorithm>
#include <bit>
#include <iterator>
#include <vector>

#include "base/copy_on_write.h"
#include "base/hash_map.h"

namespace cirrus {

// Ordered by key.
template <typename Value, size_t kMaxPageSize = 256>
class PagedMap {
 public:
  using Entry = std::pair<Bytes, Value>;

 private:
  using Page = CopyOnWrite<std::vector<Entry>>;  // Never empty.

 public:
  class Iterator {
   public:
    using iterator_category = std::bidirectional_iterator_tag;
    using value_type = Entry;
    using difference_type = std::ptrdiff_t;
    using reference = const Entry&;

    Iterator() = default;
    const Entry& operator*() const { return (**page_)[index_]; }
    const Entry* operator->() const { return &**this; }
    Iterator& operator++() {
      if (++index_ == (*page_)->size()) *this = {page_ + 1, 0};
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, std::next(*this)); }
    Iterator& operator--() {
      if (index_ == 0) index_ = (*--page_)->size();
      --index_;
      return *this;
    }
    bool operator==(const Iterator&) const = default;

   private:
    friend PagedMap;
    Iterator(const Page* page, size_t index) : page_(page), index_(index) {}

    const Page* page_ = nullptr;
    size_t index_ = 0;
  };

  using const_iterator = Iterator;

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Iterator begin() const { return {pages_->data(), 0}; }
  Iterator end() const { return {pages_->data() + pages_->size(), 0}; }

  Iterator lower_bound(BytesView key) const {
    return find_partition_point([key](const Entry& entry) { return entry.first < key; });
  }
  Iterator upper_bound(BytesView key) const {
    return find_partition_point([key](const Entry& entry) { return entry.first <= key; });
  }
  Iterator find(BytesView key) const {
    const Iterator position = lower_bound(key);
    return position != end() && position->first == key ? position : end();
  }
  bool contains(BytesView key) const { return find(key) != end(); }

  // Returns whether `key` was absent.
  bool insert_or_assign(Bytes key, Value value) {
    const Iterator position = lower_bound(key);
    const bool is_absent = position == end() || position->first != key;
    size_t page_index = position.page_ - pages_->data();
    size_t index = position.index_;
    std::vector<Page>& pages = pages_.get_mutable();
    if (pages.empty()) pages.emplace_back();
    if (page_index == pages.size()) index = pages[--page_index]->size();
    std::vector<Entry>& entries = pages[page_index].get_mutable();
    if (!is_absent) {
      entries[index].second = std::move(value);
      return false;
    }
    entries.emplace(entries.begin() + index, std::move(key), std::move(value));
    ++size_;
    if (entries.size() > kMaxPageSize) {
      const auto middle = entries.begin() + kMaxPageSize / 2;
      Page upper_half({std::make_move_iterator(middle), std::make_move_iterator(entries.end())});
      entries.erase(middle, entries.end());
      entries.shrink_to_fit();
      pages.insert(pages.begin() + page_index + 1, std::move(upper_half));
    }
    return true;
  }

  void erase(BytesView key) {
    if (const Iterator position = find(key); position != end()) erase(position);
  }

  // Returns the position of the next entry.
  Iterator erase(Iterator position) {
    const size_t page_index = position.page_ - pages_->data();
    std::vector<Page>& pages = pages_.get_mutable();
    std::vector<Entry>& entries = pages[page_index].get_mutable();
    entries.erase(entries.begin() + position.index_);
    --size_;
    if (position.index_ < entries.size()) return {pages.data() + page_index, position.index_};
    if (!entries.empty()) return {pages.data() + page_index + 1, 0};
    pages.erase(pages.begin() + page_index);
    return {pages.data() + page_index, 0};
  }

 private:
  // Returns the first entry for which `is_before` is false.
  Iterator find_partition_point(auto is_before) const {
    const auto page = std::ranges::partition_point(
        *pages_, [&](const Page& entries) { return is_before(entries->back()); });
    if (page == pages_->end()) return end();
    return Iterator(&*page, std::ranges::partition_point(**page, is_before) - (*page)->begin());
  }

  CopyOnWrite<std::vector<Page>> pages_;
  size_t size_ = 0;
};

// Unordered. It grows by linear hashing, so it rehashes only one page at a time. A small map has
// few pages, whose headers stay in the CPU cache.
template <typename Value>
class PagedHashMap {
 public:
  const Value* find(uint64_t key) const {
    if (pages_->empty()) return nullptr;
    const Page& page = *(*pages_)[get_page_index(key)];
    const auto position = page.find(key);
    return position == page.end() ? nullptr : &position->second;
  }

  // Returns whether `key` was absent.
  bool insert_or_assign(uint64_t key, Value value) {
    if (pages_->empty()) add_page();
    const bool is_absent = get_mutable_page(key).insert_or_assign(key, std::move(value)).second;
    if (!is_absent) return false;
    if (++size_ > kMeanPageSize * get_page_count() && get_page_count() < kMaxPageCount) add_page();
    return true;
  }

  void erase(uint64_t key) {
    if (!pages_->empty()) size_ -= get_mutable_page(key).erase(key);
  }

  size_t get_page_count() const { return pages_->size(); }

 private:
  using Page = HashMap<uint64_t, Value>;

  static constexpr size_t kMeanPageSize = 64;  // Until there are kMaxPageCount pages.
  static constexpr int kPageIndexBits = 10;
  static constexpr size_t kMaxPageCount = size_t{1} << kPageIndexBits;

  size_t get_page_index(uint64_t key) const {
    const size_t hash = key * 0x9e3779b97f4a7c15 >> (64 - kPageIndexBits);  // Fibonacci hashing.
    const size_t mask = std::bit_ceil(get_page_count()) - 1;
    return (hash & mask) < get_page_count() ? hash & mask : hash & (mask >> 1);
  }

  Page& get_mutable_page(uint64_t key) {
    return pages_.get_mutable()[get_page_index(key)].get_mutable();
  }

  void add_page() {
    std::vector<CopyOnWrite<Page>>& pages = pages_.get_mutable();
    const size_t split_index = pages.size() - std::bit_floor(pages.size());
    pages.emplace_back();
    CopyOnWrite<Page> split_page = std::exchange(pages[split_index], {});
    for (auto& [key, value] : split_page.get_mutable()) {
      get_mutable_page(key).emplace(key, std::move(value));
    }
  }

  CopyOnWrite<std::vector<CopyOnWrite<Page>>> pages_;
  size_t size_ = 0;
};

}  // namespace cirrus
