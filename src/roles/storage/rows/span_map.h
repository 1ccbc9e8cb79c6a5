#pragma once

#include <map>

#include "base/key_range.h"
#include "protocol/identifiers.h"

namespace cirrus::storage {

struct Span {
  KeyRange range;
  Version version = 0;
};

// Disjoint key ranges, each with a version. A returned pointer lasts until the next change.
class SpanMap {
 public:
  size_t size() const { return spans_by_end_.size(); }
  bool empty() const { return spans_by_end_.empty(); }

  // Returns the first span that ends after `key`, or null.
  const Span* find_first_from(BytesView key) const {
    const auto position = is_after_all(key) ? spans_by_end_.end() : spans_by_end_.upper_bound(key);
    return position == spans_by_end_.end() ? nullptr : &position->second;
  }

  // Returns the span that contains `key`, or null.
  const Span* find(BytesView key) const {
    const Span* span = find_first_from(key);
    return span != nullptr && span->range.begin <= key ? span : nullptr;
  }

  // Returns the span that contains the keys just before `bound`, or null.
  const Span* find_before(BytesView bound) const {
    const auto position = spans_by_end_.lower_bound(bound);
    const bool exists = position != spans_by_end_.end() && position->second.range.begin < bound;
    return exists ? &position->second : nullptr;
  }

  // Both keep the parts of other spans that lie outside the range, which must not be empty.
  void assign(const Span& span) {
    erase(span.range);
    spans_by_end_.emplace_hint(spans_by_end_.end(), span.range.end, span);
  }
  void erase(const KeyRange& range) {
    if (is_after_all(range.begin)) return;
    auto position = spans_by_end_.upper_bound(range.begin);
    while (position != spans_by_end_.end() && position->second.range.begin < range.end) {
      Span& span = position->second;
      if (span.range.begin < range.begin) {
        spans_by_end_.emplace_hint(position, range.begin,
                                   Span{{span.range.begin, range.begin}, span.version});
      }
      if (span.range.end > range.end) {
        span.range.begin = range.end;
        return;
      }
      position = spans_by_end_.erase(position);
    }
  }

  void visit_spans(auto visit) const {
    for (const auto& [end, span] : spans_by_end_) visit(span);
  }

  void assign_all(const SpanMap& other) {
    for (const auto& [end, span] : other.spans_by_end_) assign(span);
  }

  // Requires: !empty().
  Span take_first() { return std::move(spans_by_end_.extract(spans_by_end_.begin()).mapped()); }

  void erase_through(Version version) {
    std::erase_if(spans_by_end_,
                  [=](const auto& entry) { return entry.second.version <= version; });
  }

  void clear() { spans_by_end_.clear(); }

 private:
  // The clears of a commit usually ascend, which is the longest path through the tree.
  bool is_after_all(BytesView key) const { return empty() || spans_by_end_.rbegin()->first <= key; }

  std::map<Bytes, Span, std::less<>> spans_by_end_;
};

}  // namespace cirrus::storage
