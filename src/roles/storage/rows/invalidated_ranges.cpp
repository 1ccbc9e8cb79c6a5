#include "roles/storage/rows/invalidated_ranges.h"

#include <algorithm>
#include <vector>

#include "base/probe.h"

namespace cirrus::storage {
namespace {

// Truncation preserves the order of keys, apart from making some of them equal.
constexpr size_t kMaxKeyBytes = 64;

BytesView truncate_key(BytesView key) { return key.substr(0, kMaxKeyBytes); }

}  // namespace

void InvalidatedRanges::add_range(KeyRangeView range) {
  Bytes end(truncate_key(range.end));
  if (end.size() < range.end.size()) end.push_back('\0');
  spans_.assign({{Bytes(truncate_key(range.begin)), std::move(end)}, ++epoch_});
  if (spans_.size() > max_span_count_) merge_spans();
}

bool InvalidatedRanges::is_invalidated(BytesView key, Epoch epoch) const {
  if (epoch == epoch_) return false;
  const Span* span = spans_.find(truncate_key(key));
  return span != nullptr && span->version > epoch;
}

// Closes the half of the gaps whose bounds share the longest prefixes. Clears cluster in subspaces
// such as queues, so the keys of other subspaces stay valid.
void InvalidatedRanges::merge_spans() {
  CIRRUS_PROBE("the value cache merges invalidated ranges");
  std::vector<Span> spans;
  while (!spans_.empty()) spans.push_back(spans_.take_first());
  std::vector<std::pair<ptrdiff_t, size_t>> gaps;  // The shared length, and the next span's index.
  for (size_t index = 1; index < spans.size(); ++index) {
    const Bytes& end = spans[index - 1].range.end;
    gaps.emplace_back(std::ranges::mismatch(end, spans[index].range.begin).in1 - end.begin(),
                      index);
  }
  const auto first_closed = gaps.begin() + std::ssize(gaps) / 2;
  std::ranges::nth_element(gaps, first_closed);
  std::vector<bool> joins_previous(spans.size() + 1);
  for (auto gap = first_closed; gap != gaps.end(); ++gap) joins_previous[gap->second] = true;
  for (size_t index = 0; index < spans.size(); ++index) {
    if (!joins_previous[index + 1]) {
      spans_.assign(spans[index]);
      continue;
    }
    Span& next = spans[index + 1];
    next.range.begin = std::move(spans[index].range.begin);
    next.version = std::max(next.version, spans[index].version);
  }
}

}  // namespace cirrus::storage
