#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/range_map.h"
#include "protocol/key_space.h"

namespace cirrus::storage {

enum class CopyState : uint8_t {
  absent,      // The stream does not carry the range's mutations.
  incomplete,  // The stream carries them, but the node holds none of the range's data yet.
  complete,
  // Absent, but the rows remain until a purge, because the range's new owner may be lost.
  dropped,
};

struct ShardState {
  CopyState copy = CopyState::absent;
  bool is_owned = false;
  CIRRUS_FIELDS((1, copy), (2, is_owned));

  friend bool operator==(const ShardState&, const ShardState&) = default;
};

struct ShardRecord {
  KeyRange range;
  ShardState state;
  CIRRUS_FIELDS((1, range), (2, state));
};

struct StoredShardMap {
  std::vector<ShardRecord> records;
  CIRRUS_FIELDS((1, records));
};

// The state of every key range on one node at one version.
class ShardMap {
 public:
  ShardMap() = default;
  explicit ShardMap(const std::vector<ShardRecord>& records);

  void assign(const KeyRange& range, ShardState state);
  void set_copy_state(const KeyRange& range, CopyState copy);
  void set_owned(const KeyRange& range);

  // Lists the parts of `range` that are not absent, in key order.
  std::vector<ShardRecord> list_intersecting(const KeyRange& range) const;

  CopyState get_copy_state(BytesView key) const { return states_.find(key).value.copy; }

  // Whether all of [begin, end) has the state `copy`.
  bool has_copy_state(BytesView begin, BytesView end, CopyState copy) const;

  bool has_incomplete_range() const { return has_incomplete_range_; }
  bool is_owned_data_complete() const;

  // Lists the ranges that are not absent, in key order.
  std::vector<ShardRecord> list_records() const;

 private:
  RangeMap<ShardState> states_{kAbsoluteKeyEnd};
  bool has_incomplete_range_ = false;
};

// The ShardMap of each readable version. A read uses the map of its own version, so a fetched
// range never serves the versions before its completion.
class ShardHistory {
 public:
  ShardHistory(Version version, ShardMap map) { entries_.push_back({version, std::move(map)}); }

  const ShardMap& get_latest() const { return entries_.back().map; }
  const ShardMap& get_at(Version version) const { return find_entry(version).map; }

  // The version of the last change at or before `version`.
  Version get_change_version(Version version) const { return find_entry(version).version; }

  // Returns the latest map, to be changed at `version`. Versions never decrease.
  ShardMap& modify(Version version);

  // Whether `range` has been incomplete at every version from `version` on.
  bool is_incomplete_since(const KeyRange& range, Version version) const;

  void roll_back(Version version);
  void discard_before(Version version);

 private:
  struct Entry {
    Version version = 0;
    ShardMap map;
  };

  const Entry& find_entry(Version version) const;

  std::deque<Entry> entries_;
};

}  // namespace cirrus::storage
