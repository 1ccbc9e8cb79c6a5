#include "roles/storage/versions/shard_history.h"

#include <algorithm>

#include "protocol/salvage_messages.h"

namespace cirrus::storage {

ShardMap::ShardMap(const std::vector<ShardRecord>& records) {
  for (const ShardRecord& record : records) assign(record.range, record.state);
}

void ShardMap::assign(const KeyRange& range, ShardState state) {
  if (state.copy != CopyState::incomplete) state.clear_version = 0;
  states_.assign(range, state);
  states_.coalesce(range);
  has_incomplete_range_ |= state.copy == CopyState::incomplete;
  if (!has_incomplete_range_) return;
  has_incomplete_range_ = false;
  first_clear_version_ = 0;
  for (const auto entry : states_) {
    has_incomplete_range_ |= entry.value.copy == CopyState::incomplete;
    const Version version = entry.value.clear_version;
    if (version != 0 && (first_clear_version_ == 0 || version < first_clear_version_))
      first_clear_version_ = version;
  }
}

std::vector<ShardRecord> ShardMap::list_awaiting_clear(const KeyRange& range) const {
  if (first_clear_version_ == 0) return {};
  std::vector<ShardRecord> parts = list_intersecting(range);
  std::erase_if(parts, [](const ShardRecord& part) { return part.state.clear_version == 0; });
  return parts;
}

void ShardMap::set_copy_state(const KeyRange& range, CopyState copy) {
  for (const ShardRecord& part : list_intersecting(range)) {
    assign(part.range, {copy, part.state.is_owned});
  }
}

void ShardMap::begin_fetch(const KeyRange& range) {
  const std::vector<ShardRecord> dropped_parts = list_intersecting(range);
  assign(range, {CopyState::incomplete});
  for (const ShardRecord& part : dropped_parts) {
    assign(part.range, {CopyState::incomplete, false, part.state.dropped_version,
                        part.state.last_stream, part.state.was_never_owned});
  }
}

void ShardMap::set_owned(const KeyRange& range) {
  for (ShardRecord& part : list_intersecting(range)) {
    part.state.is_owned = true;
    assign(part.range, part.state);
  }
}

void ShardMap::drop_range(const KeyRange& range, Version version,
                          std::optional<StreamId> last_stream) {
  for (const auto& [part, state] : list_intersecting(range)) {
    const bool is_complete = state.copy == CopyState::complete;
    assign(part, {.dropped_version = is_complete ? version : state.dropped_version,
                  .last_stream = is_complete ? last_stream : state.last_stream,
                  .was_never_owned = is_complete ? !state.is_owned : state.was_never_owned});
  }
}

bool ShardMap::has_copy_state(BytesView begin, BytesView end, CopyState copy) const {
  for (const auto entry : states_.find_intersecting(begin, end)) {
    if (entry.value.copy != copy) return false;
  }
  return true;
}

bool ShardMap::owns_range_incomplete_in(const ShardMap& other) const {
  if (!other.has_incomplete_range_) return false;
  for (const auto entry : other.states_) {
    if (entry.value.copy != CopyState::incomplete || entry.value.clear_version != 0) continue;
    for (const auto part : states_.find_intersecting(entry.begin, entry.end)) {
      if (part.value.is_owned) return true;
    }
  }
  return false;
}

std::vector<ShardRecord> ShardMap::list_records() const {
  return list_intersecting({{}, Bytes(kAbsoluteKeyEnd)});
}

std::vector<KeyRange> ShardMap::list_complete_ranges() const {
  std::vector<KeyRange> ranges;
  for (const auto entry : states_) {
    if (entry.value.copy == CopyState::complete) ranges.push_back(entry.get_range());
  }
  return ranges;
}

std::vector<HeldRange> ShardMap::list_held_ranges() const {
  std::vector<HeldRange> ranges;
  for (const auto& [range, state] : list_records()) {
    if (state.copy != CopyState::absent)
      ranges.push_back({range, state.is_owned, state.copy == CopyState::complete});
    if (state.dropped_version != 0)
      ranges.push_back({range, false, true, state.dropped_version, state.last_stream});
  }
  return ranges;
}

std::vector<ShardRecord> ShardMap::list_intersecting(const KeyRange& range) const {
  std::vector<ShardRecord> records;
  for (const auto entry : states_.find_intersecting(range.begin, range.end)) {
    if (entry.value == ShardState()) continue;
    records.push_back({entry.get_range().intersect(range), entry.value});
  }
  return records;
}

ShardMap& ShardHistory::modify(Version version) {
  if (entries_.back().version < version) entries_.push_back({version, get_latest()});
  return entries_.back().map;
}

bool ShardHistory::is_incomplete_since(const KeyRange& range, Version version) const {
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (!entry->map.has_copy_state(range.begin, range.end, CopyState::incomplete)) return false;
    if (entry->version <= version) return true;
  }
  return false;
}

bool ShardHistory::is_durably_complete(const KeyRange& range) const {
  return std::ranges::all_of(entries_, [&](const Entry& entry) {
    return entry.map.has_copy_state(range.begin, range.end, CopyState::complete);
  });
}

bool ShardHistory::is_owned_data_recoverable() const {
  return std::ranges::none_of(entries_, [this](const Entry& entry) {
    return get_latest().owns_range_incomplete_in(entry.map);
  });
}

void ShardHistory::roll_back(Version version) {
  while (entries_.back().version > version) entries_.pop_back();
}

void ShardHistory::discard_before(Version version) {
  while (entries_.size() > 1 && entries_[1].version <= version) entries_.pop_front();
}

const ShardHistory::Entry& ShardHistory::find_entry(Version version) const {
  auto entry = entries_.rbegin();
  while (entry->version > version && std::next(entry) != entries_.rend()) ++entry;
  return *entry;
}

}  // namespace cirrus::storage
