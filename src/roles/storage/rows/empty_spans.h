#pragma once

#include <map>

#include "base/key_range.h"
#include "protocol/identifiers.h"

namespace cirrus::storage {

// Disjoint key ranges that are known to hold no key from some version on. A scan uses them to jump
// over deleted rows, such as those before the head of a queue. Forgetting a span is always safe.
class EmptySpans {
 public:
  struct Span {
    KeyRange range;
    Version since_version = 0;
  };

  // Returns the span that contains `key` and is empty at `version`, or null.
  const Span* find(BytesView key, Version version) const {
    const auto position = spans_by_end_.upper_bound(key);
    if (position == spans_by_end_.end()) return nullptr;
    const Span& span = position->second;
    return span.range.begin <= key && span.since_version <= version ? &span : nullptr;
  }

  // Replaces the spans that intersect `span`.
  void insert(const Span& span) {
    if (spans_by_end_.size() >= kMaxSpanCount) clear();
    auto position = spans_by_end_.upper_bound(span.range.begin);
    while (position != spans_by_end_.end() && position->second.range.begin < span.range.end) {
      position = spans_by_end_.erase(position);
    }
    spans_by_end_.emplace(span.range.end, span);
  }

  // Splits the span that contains `key`, which is about to exist.
  void exclude_key(BytesView key) {
    const auto position = spans_by_end_.upper_bound(key);
    if (position == spans_by_end_.end() || position->second.range.begin > key) return;
    const Span span = std::move(spans_by_end_.extract(position).mapped());
    for (const KeyRange& part :
         {KeyRange{span.range.begin, Bytes(key)}, KeyRange{get_key_after(key), span.range.end}}) {
      if (!part.is_empty()) insert({part, span.since_version});
    }
  }

  void clear() { spans_by_end_.clear(); }

 private:
  static constexpr size_t kMaxSpanCount = 1024;

  std::map<Bytes, Span, std::less<>> spans_by_end_;
};

}  // namespace cirrus::storage
