#pragma once

#include <algorithm>
#include <vector>

#include "roles/storage/rows/span_map.h"

namespace cirrus::storage {

// Key ranges that are known to hold no key from some version on. A scan uses them to jump over
// deleted rows, such as those before the head of a queue. Forgetting a span is always safe.
class EmptySpans {
 public:
  // It has room for at least kMinSpanCount spans, whatever their size.
  explicit EmptySpans(size_t max_bytes) : max_bytes_(max_bytes) {}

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
    limit_size(span.range);
    spans_.assign(span);
  }

  // Splits the span that contains `key`, which is about to exist. Among many spans it keeps only
  // the part before the key, so that a load into a cleared range does not multiply them.
  void exclude_key(BytesView key) {
    const Span* span = spans_.find(key);
    if (span == nullptr) return;
    KeyRange range = make_single_key_range(key);
    limit_size(range);
    if (spans_.size() >= kMinSpanCount) range.end = span->range.end;
    spans_.erase(range);
  }

  void clear() {
    spans_.clear();
    max_key_bytes_ = 0;
  }

 private:
  static constexpr size_t kMinSpanCount = 1024;
  static constexpr size_t kSpanOverheadBytes = 192;

  // A span holds three keys.
  void limit_size(const KeyRange& new_bounds) {
    const size_t key_bytes = std::max(new_bounds.begin.size(), new_bounds.end.size());
    const size_t span_bytes = kSpanOverheadBytes + 3 * std::max(max_key_bytes_, key_bytes);
    const size_t max_count = std::max(kMinSpanCount, max_bytes_ / span_bytes);
    if (spans_.size() >= max_count) keep_newest_spans(max_count / 2);
    max_key_bytes_ = std::max(max_key_bytes_, key_bytes);
  }

  // Scans renew the span of a busy queue, whose deleted rows cost the most to cross again.
  void keep_newest_spans(size_t max_count) {
    std::vector<Version> versions;
    versions.reserve(spans_.size());
    spans_.visit_spans([&](const Span& span) { versions.push_back(span.version); });
    const auto first_dropped = versions.begin() + static_cast<ptrdiff_t>(max_count);
    std::ranges::nth_element(versions, first_dropped, std::greater());
    spans_.erase_through(*first_dropped);
    max_key_bytes_ = 0;
    spans_.visit_spans([&](const Span& span) {
      max_key_bytes_ = std::max({max_key_bytes_, span.range.begin.size(), span.range.end.size()});
    });
  }

  size_t max_bytes_;
  size_t max_key_bytes_ = 0;  // At least the size of any bound.
  SpanMap spans_;
};

}  // namespace cirrus::storage
