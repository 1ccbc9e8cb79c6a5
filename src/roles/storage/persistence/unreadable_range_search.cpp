// Finds the extent of damage in an engine that reports only the failure of a scan.

#include "roles/storage/persistence/engine.h"

namespace cirrus {
namespace {

// Tries keys after the begin of `range` at doubling distances.
Bytes find_readable_key(Engine& engine, const KeyRange& range) {
  const auto stop_scan = [](BytesView /*key*/, BytesView /*value*/) { return false; };
  for (Bytes prefix = get_key_after(range.begin); !prefix.empty(); prefix.pop_back()) {
    const unsigned last_byte = static_cast<uint8_t>(prefix.back());
    for (unsigned distance = 1; last_byte + distance <= UINT8_MAX; distance *= 2) {
      prefix.back() = static_cast<char>(last_byte + distance);
      if (prefix < range.end &&
          engine.scan(prefix, range.end, false, ReadMode::blocking, stop_scan).is_ok()) {
        return prefix;
      }
    }
  }
  return range.end;
}

// Tries keys before the end of `range` at doubling distances. Returns the key of a readable row.
std::optional<Bytes> find_readable_row(Engine& engine, const KeyRange& range) {
  std::optional<Bytes> found;
  const auto record_key = [&](BytesView key, BytesView /*value*/) {
    found = key;
    return false;
  };
  for (Bytes prefix = range.end; !prefix.empty(); prefix.pop_back()) {
    const unsigned last_byte = static_cast<uint8_t>(prefix.back());
    for (unsigned distance = 1; distance <= last_byte; distance *= 2) {
      prefix.back() = static_cast<char>(last_byte - distance);
      if (prefix <= range.begin) return std::nullopt;
      static_cast<void>(engine.scan(prefix, range.end, false, ReadMode::blocking, record_key));
      if (found.has_value()) return found;
    }
  }
  return std::nullopt;
}

// Returns the end of the unreadable range that starts at `begin`. It is greater than `begin`. A
// reverse scan stops at the last damage before its start, so the search repeats from earlier rows.
Bytes find_unreadable_range_end(Engine& engine, const Bytes& begin, BytesView max_end) {
  Bytes end;
  const auto lower_end = [&](BytesView key, BytesView /*value*/) {
    end = key;
    return true;
  };
  for (std::optional<Bytes> start = find_readable_key(engine, {begin, Bytes(max_end)});
       start.has_value(); start = find_readable_row(engine, {begin, end})) {
    end = *start;
    static_cast<void>(
        engine.scan(get_key_after(begin), *start, true, ReadMode::blocking, lower_end));
  }
  return end;
}

}  // namespace

std::optional<KeyRange> Engine::scan_to_unreadable_range(KeyRangeView range, RowVisitor visit) {
  Bytes position(range.begin);
  const auto visit_row = [&](BytesView key, BytesView value) {
    position = get_key_after(key);
    return visit(key, value);
  };
  if (scan(range.begin, range.end, false, ReadMode::blocking, visit_row).is_ok() ||
      position >= range.end) {
    return std::nullopt;
  }
  return KeyRange{position, find_unreadable_range_end(*this, position, range.end)};
}

}  // namespace cirrus
