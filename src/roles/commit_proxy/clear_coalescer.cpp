#include "roles/commit_proxy/clear_coalescer.h"

namespace cirrus::commit_proxy {

void ClearCoalescer::add_earlier_clear(KeyRangeView clear) {
  first_part_indexes_.push_back(parts_.size());
  if (clear.begin >= clear.end) return;
  KeyRangeView joined = clear;
  BytesView remaining_begin = clear.begin;
  const auto first = cleared_begins_.lower_bound(clear.begin);
  auto cleared = first;
  for (; cleared != cleared_begins_.end() && cleared->second <= clear.end; ++cleared) {
    const auto [end, begin] = *cleared;
    if (remaining_begin < begin) parts_.push_back({remaining_begin, begin});
    remaining_begin = end;
    joined = {std::min(joined.begin, begin), std::max(joined.end, end)};
  }
  if (remaining_begin < clear.end) parts_.push_back({remaining_begin, clear.end});
  cleared_begins_.emplace_hint(cleared_begins_.erase(first, cleared), joined.end, joined.begin);
}

std::vector<KeyRangeView> ClearCoalescer::take_next_parts() {
  std::vector<KeyRangeView> parts(parts_.begin() + first_part_indexes_.back(), parts_.end());
  parts_.resize(first_part_indexes_.back());
  first_part_indexes_.pop_back();
  return parts;
}

}  // namespace cirrus::commit_proxy
