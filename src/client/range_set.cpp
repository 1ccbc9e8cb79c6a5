#include "client/range_set.h"

namespace cirrus::client {

void RangeSet::insert(BytesView begin, BytesView end) {
  if (begin >= end) return;
  Bytes merged_begin(begin);
  Bytes merged_end(end);
  auto position = ranges_.lower_bound(begin);
  for (; position != ranges_.end() && position->second <= end; position = ranges_.erase(position)) {
    if (position->second < merged_begin) merged_begin = position->second;
    if (position->first > merged_end) merged_end = position->first;
  }
  ranges_.emplace_hint(position, std::move(merged_end), std::move(merged_begin));
}

void RangeSet::erase(BytesView begin, BytesView end) {
  if (begin >= end) return;
  auto position = ranges_.upper_bound(begin);
  for (; position != ranges_.end() && position->second < end; position = ranges_.erase(position)) {
    if (position->second < begin) ranges_.emplace_hint(position, begin, position->second);
    if (position->first > end) {
      position->second = end;
      return;
    }
  }
}

std::optional<KeyRangeView> RangeSet::find_next(BytesView key) const {
  const auto position = ranges_.upper_bound(key);
  if (position == ranges_.end()) return std::nullopt;
  return KeyRangeView{position->second, position->first};
}

std::optional<KeyRangeView> RangeSet::find_before(BytesView key) const {
  const auto position = ranges_.lower_bound(key);
  if (position == ranges_.end() || position->second >= key) return std::nullopt;
  return KeyRangeView{position->second, position->first};
}

bool RangeSet::contains(BytesView key) const {
  const std::optional<KeyRangeView> range = find_next(key);
  return range.has_value() && range->begin <= key;
}

bool RangeSet::intersects(BytesView begin, BytesView end) const {
  const std::optional<KeyRangeView> range = find_next(begin);
  return begin < end && range.has_value() && range->begin < end;
}

KeyRangeList RangeSet::to_list() const {
  KeyRangeList list;
  for (const auto& [end, begin] : ranges_) list.push_back({begin, end});
  return list;
}

}  // namespace cirrus::client
