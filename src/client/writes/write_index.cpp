#include "client/writes/write_index.h"

namespace cirrus::client {

void KeyWrite::add_operation(MutationType type, BytesView operand) {
  if (is_independent) {
    apply_atomic_operation_in_place(type, value, operand);
  } else {
    operations.push_back(type, operand);
  }
}

std::optional<Bytes> KeyWrite::apply_to(std::optional<Bytes> stored_value) const {
  return is_independent ? value : operations.apply_to_decoded(std::move(stored_value));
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
      key_writes_.get_or_insert(key) = {true, Bytes(value)};
      return;
    case MutationType::clear:
      key_writes_.get_or_insert(key) = {true, std::nullopt};
      unreadable_.erase(key, get_key_after(key));
      return;
    case MutationType::clear_range:
      key_writes_.erase_range(key, value);
      cleared_.insert(key, value);
      unreadable_.erase(key, value);
      return;
    case MutationType::set_versionstamped_key: {
      const KeyRange range = get_versionstamp_range(key, read_version);
      unreadable_.insert(range.begin, range.end);
      return;
    }
    case MutationType::set_versionstamped_value:
      key_writes_.get_or_insert(key) = {true, Bytes(value)};
      unreadable_.insert(key, get_key_after(key));
      return;
    default:
      key_writes_.get_or_insert(key, {cleared_.contains(key)}).add_operation(type, value);
  }
}

Result<KeyWrite> WriteIndex::find_write(BytesView key, bool accepts_placeholder) const {
  const KeyWrites::Entry* write = key_writes_.find_first_from(key);
  const bool is_written = write != nullptr && write->key == key;
  if (accepts_placeholder && is_written && write->value.is_independent) return write->value;
  if (unreadable_.contains(key)) return check_readable(key, get_key_after(key)).get_error();
  return is_written ? write->value : KeyWrite{cleared_.contains(key)};
}

Status WriteIndex::check_readable(BytesView begin, BytesView end) const {
  if (!unreadable_.intersects(begin, end)) return {};
  return make_error(ErrorCode::accessed_unreadable,
                    "[{}, {}) depends on this transaction's versionstamp, which is unknown until "
                    "the commit",
                    escape_bytes(begin), escape_bytes(end));
}

bool WriteIndex::intersects(BytesView begin, BytesView end) const {
  const KeyWrites::Entry* write = key_writes_.find_first_from(begin);
  return (write != nullptr && write->key < end) || cleared_.intersects(begin, end) ||
         unreadable_.intersects(begin, end);
}

bool WriteIndex::may_add_row(BytesView begin, BytesView end) const {
  for (const KeyWrites::Entry* write = key_writes_.find_first_from(begin);
       write != nullptr && write->key < end; write = key_writes_.find_first_after(write->key)) {
    if (!write->value.is_independent || write->value.value.has_value()) return true;
  }
  return false;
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
  for (const KeyWrites::Entry* write = key_writes_.find_first_from(begin);
       write != nullptr && write->key < end; write = key_writes_.find_first_after(write->key)) {
    if (!write->value.is_independent) continue;
    if (gap_begin < write->key) ranges.push_back({gap_begin, write->key});
    gap_begin = get_key_after(write->key);
  }
  if (gap_begin < end) ranges.push_back({gap_begin, end});
}

}  // namespace cirrus::client
