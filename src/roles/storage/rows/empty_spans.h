#pragma once

#include "roles/storage/rows/span_map.h"

namespace cirrus::storage {

// Key ranges that are known to hold no key from some version on. A scan uses them to jump over
// deleted rows, such as those before the head of a queue. Forgetting a span is always safe.
class EmptySpans {
 public:
  // Returns the span that contains `key` and is empty at `version`, or null.
  const Span* find(BytesView key, Version version) const {
    const Span* span = spans_.find(key);
    return span != nullptr && span->version <= version ? span : nullptr;
  }

  // Likewise for the keys just before `bound`.
  const Span* find_before(BytesView bound, Version version) const {
    const Span* span = spans_.find_before(bound);
    return span != nullptr && span->version <= version ? span : nullptr;
  }

  // Removes the spans at which a scan of `range` would start, and returns whether there were any.
  bool trim_range(KeyRange& range, bool is_reverse, Version version) const {
    for (bool is_trimmed = false;; is_trimmed = true) {
      const Span* span = is_reverse ? find_before(range.end, version) : find(range.begin, version);
      if (span == nullptr || range.is_empty()) return is_trimmed;
      (is_reverse ? range.end : range.begin) = is_reverse ? span->range.begin : span->range.end;
    }
  }

  // Joins `span` with adjacent spans of the same version, so that a long scan leaves only one.
  void insert(Span span) {
    const Span* previous = spans_.find_before(span.range.begin);
    const Span* next = spans_.find(span.range.end);
    if (previous != nullptr && previous->version == span.version)
      span.range.begin = previous->range.begin;
    if (next != nullptr && next->version == span.version) span.range.end = next->range.end;
    limit_size();
    spans_.assign(span);
  }

  // Splits the span that contains `key`, which is about to exist.
  void exclude_key(BytesView key) {
    if (spans_.find(key) == nullptr) return;
    limit_size();
    spans_.erase(make_single_key_range(key));
  }

  void clear() { spans_.clear(); }

 private:
  static constexpr size_t kMaxSpanCount = 1024;

  void limit_size() {
    if (spans_.size() >= kMaxSpanCount) clear();
  }

  SpanMap spans_;
};

}  // namespace cirrus::storage
