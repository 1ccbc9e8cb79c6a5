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

  void insert(const Span& span) {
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
