#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/range_map.h"
#include "protocol/key_space.h"

namespace cirrus {
struct HeldRange;
}

namespace cirrus::storage {

enum class CopyState : uint8_t {
  absent,      // The stream does not carry the range's mutations.
  incomplete,  // The stream carries them, but the node has yet to fetch the range's data.
  complete,
};

struct ShardState {
  CopyState copy = CopyState::absent;
  bool is_owned = false;
  // If not 0, the range left the team at this version and is not complete. Its rows of that version
  // remain, unreadable, until another node confirms a copy.
  Version dropped_version = 0;
  std::optional<StreamId> last_stream;  // See HeldRange.
  // Whether the dropped rows are those of a cancelled move, which never counted as a copy.
  bool was_never_owned = false;
  // If not 0, the range is incomplete because the node has given up its rows early, and the stream
  // completes it with a committed clear at this version. See persistence/early_clear.h.
  Version clear_version = 0;
  CIRRUS_FIELDS((1, copy), (2, is_owned), (3, dropped_version), (4, last_stream),
                (5, was_never_owned), (6, clear_version));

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
  void begin_fetch(const KeyRange& range);
  void set_owned(const KeyRange& range);
  void drop_range(const KeyRange& range, Version version, std::optional<StreamId> last_stream);

  // Lists the parts of `range` that are not absent or have dropped rows, in key order.
  std::vector<ShardRecord> list_intersecting(const KeyRange& range) const;

  CopyState get_copy_state(BytesView key) const { return states_.find(key).value.copy; }

  // Whether all of [begin, end) has the state `copy`.
  bool has_copy_state(BytesView begin, BytesView end, CopyState copy) const;

  bool has_incomplete_range() const { return has_incomplete_range_; }
  // The lowest ShardState::clear_version of any range, or 0.
  Version get_first_clear_version() const { return first_clear_version_; }
  // Lists the parts of `range` that have a ShardState::clear_version.
  std::vector<ShardRecord> list_awaiting_clear(const KeyRange& range = {
                                                   {}, Bytes(kAbsoluteKeyEnd)}) const;
  // Whether this map owns a key that `other` has yet to fetch.
  bool owns_range_incomplete_in(const ShardMap& other) const;

  // Like list_intersecting(), for all keys.
  std::vector<ShardRecord> list_records() const;
  std::vector<KeyRange> list_complete_ranges() const;
  std::vector<HeldRange> list_held_ranges() const;

 private:
  RangeMap<ShardState> states_{kAbsoluteKeyEnd};
  bool has_incomplete_range_ = false;
  Version first_clear_version_ = 0;
};

// The ShardMap of each readable version. A read uses the map of its own version, so a fetched
// range never serves the versions before its completion. The oldest map is that of the engine.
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

  // Whether the engine has all of `range`, and every later map has too.
  bool is_durably_complete(const KeyRange& range) const;

  // Whether the engine and the stream hold all that the latest map owns. A restart undoes each
  // fetch after the engine's version, and the stream does not have its rows.
  bool is_owned_data_recoverable() const;

  void roll_back(Version version);
  // Requires: `version` is durable.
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
