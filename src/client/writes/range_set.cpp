#include "client/writes/range_set.h"

#include "base/key_range.h"

namespace cirrus::client {

void RangeSet::insert(BytesView begin, BytesView end) {
  if (begin >= end) return;
  const Ranges::Entry* first = ranges_.find_first_from(begin);
  const Ranges::Entry* last = ranges_.find_first_from(end);
  Bytes merged_begin(first != nullptr && first->value < begin ? first->value : begin);
  const Bytes merged_end(last != nullptr && last->value <= end ? last->key : end);
  ranges_.erase_range(begin, merged_end);
  ranges_.get_or_insert(merged_end) = std::move(merged_begin);
}

void RangeSet::erase(BytesView begin, BytesView end) {
  if (!intersects(begin, end)) return;
  Bytes first_begin = ranges_.find_first_after(begin)->value;
  const Ranges::Entry* last = ranges_.find_first_after(end);
  if (last != nullptr && last->value < end) ranges_.get_or_insert(Bytes(last->key)) = end;
  ranges_.erase_range(get_key_after(begin), get_key_after(end));
  if (first_begin < begin) ranges_.get_or_insert(begin) = std::move(first_begin);
}

std::optional<KeyRangeView> RangeSet::find_next(BytesView key) const {
  const Ranges::Entry* range = ranges_.find_first_after(key);
  if (range == nullptr) return std::nullopt;
  return KeyRangeView{range->value, range->key};
}

std::optional<KeyRangeView> RangeSet::find_before(BytesView key) const {
  const Ranges::Entry* range = ranges_.find_first_from(key);
  if (range == nullptr || range->value >= key) return std::nullopt;
  return KeyRangeView{range->value, range->key};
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
  for (auto range = find_next({}); range.has_value(); range = find_next(range->end)) {
    list.push_back(*range);
  }
  return list;
}

KeyRangeList merge_ranges(const KeyRangeList& ranges) {
  RangeSet merged;
  for (const KeyRangeView& range : ranges) merged.insert(range.begin, range.end);
  return merged.to_list();
}

}  // namespace cirrus::client
