#include "client/write_index.h"

namespace cirrus::client {

std::optional<Bytes> KeyWrite::apply_to(std::optional<Bytes> stored_value) const {
  if (is_independent) return value;
  for (const Operation& operation : operations) {
    stored_value = apply_atomic_operation(operation.type, stored_value, operation.operand);
  }
  return stored_value;
}

KeyRange get_versionstamp_range(BytesView key_parameter, Version read_version) {
  const Bytes highest_stamp(kVersionstampBytes, '\xff');
  return {substitute_versionstamp(key_parameter, make_versionstamp(read_version, 0)),
          get_key_after(substitute_versionstamp(key_parameter, highest_stamp))};
}

void WriteIndex::apply(const MutationView& mutation, Version read_version) {
  const auto& [type, key, value] = mutation;
  switch (type) {
    case MutationType::set:
      get_or_create_write(key) = {true, Bytes(value)};
      return;
    case MutationType::clear:
      get_or_create_write(key) = {true, std::nullopt};
      unreadable_.erase(key, get_key_after(key));
      return;
    case MutationType::clear_range:
      key_writes_.erase(key_writes_.lower_bound(key), key_writes_.lower_bound(value));
      cleared_.insert(key, value);
      unreadable_.erase(key, value);
      return;
    case MutationType::set_versionstamped_key: {
      const KeyRange range = get_versionstamp_range(key, read_version);
      unreadable_.insert(range.begin, range.end);
      return;
    }
    case MutationType::set_versionstamped_value:
      get_or_create_write(key) = {true, Bytes()};
      unreadable_.insert(key, get_key_after(key));
      return;
    default: {
      KeyWrite& write = get_or_create_write(key);
      if (write.is_independent) {
        write.value = apply_atomic_operation(type, write.value, value);
      } else {
        write.operations.push_back({type, Bytes(value)});
      }
    }
  }
}

KeyWrite& WriteIndex::get_or_create_write(BytesView key) {
  const auto position = key_writes_.lower_bound(key);
  if (position != key_writes_.end() && position->first == key) return position->second;
  return key_writes_.emplace_hint(position, key, KeyWrite{cleared_.contains(key)})->second;
}

Result<KeyWrite> WriteIndex::find_write(BytesView key) const {
  if (unreadable_.contains(key)) return check_readable(key, get_key_after(key)).get_error();
  const auto found = key_writes_.find(key);
  return found != key_writes_.end() ? found->second : KeyWrite{cleared_.contains(key)};
}

Status WriteIndex::check_readable(BytesView begin, BytesView end) const {
  if (!unreadable_.intersects(begin, end)) return {};
  return make_error(ErrorCode::accessed_unreadable,
                    "[{}, {}) depends on this transaction's versionstamp, which is unknown until "
                    "the commit",
                    escape_bytes(begin), escape_bytes(end));
}

bool WriteIndex::intersects(BytesView begin, BytesView end) const {
  const auto write = key_writes_.lower_bound(begin);
  return (write != key_writes_.end() && write->first < end) || cleared_.intersects(begin, end) ||
         unreadable_.intersects(begin, end);
}

void WriteIndex::append_dependent_ranges(BytesView begin, BytesView end,
                                         KeyRangeList& ranges) const {
  while (begin < end) {
    const std::optional<KeyRangeView> cleared = cleared_.find_next(begin);
    if (!cleared.has_value()) return append_ranges_between_writes(begin, end, ranges);
    append_ranges_between_writes(begin, std::min(end, cleared->begin), ranges);
    begin = cleared->end;
  }
}

void WriteIndex::append_ranges_between_writes(BytesView begin, BytesView end,
                                              KeyRangeList& ranges) const {
  Bytes gap_begin(begin);
  for (auto write = key_writes_.lower_bound(begin);
       write != key_writes_.end() && write->first < end; ++write) {
    if (!write->second.is_independent) continue;
    if (gap_begin < write->first) ranges.push_back({gap_begin, write->first});
    gap_begin = get_key_after(write->first);
  }
  if (gap_begin < end) ranges.push_back({gap_begin, end});
}

}  // namespace cirrus::client
