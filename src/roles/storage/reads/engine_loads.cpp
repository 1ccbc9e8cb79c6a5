#include "roles/storage/reads/engine_loads.h"

namespace cirrus::storage {

Result<ValueLoad::Output> ValueLoad::read(Engine& engine, ReadMode mode) const {
  Result<std::optional<Bytes>> value = engine.get(key, mode);
  CIRRUS_RETURN_IF_ERROR(value);
  return Output{*std::move(value)};
}

Result<LoadedRows> RangeLoad::read(Engine& engine, ReadMode mode) const {
  LoadedRows loaded{range, {}, is_reverse};
  Bytes& bound = is_reverse ? loaded.range.begin : loaded.range.end;
  // Regrowing the buffer would cost more than filling it.
  constexpr size_t kShortLoadBytes = 8 * kKibibyte;
  const bool is_bulk_read = limits.row_count >= limits.byte_count;
  const size_t expected_bytes =
      is_bulk_read ? limits.byte_count + limits.byte_count / 16 : kShortLoadBytes;
  ScanLimits remaining = limits;
  const Result<KeyRange> unread = engine.scan_part(
      {range.begin, range.end}, is_reverse, mode, [&](BytesView key, BytesView value) {
        if (loaded.rows.empty()) loaded.rows.reserve_bytes(expected_bytes);
        loaded.rows.push_back({key, value});
        if (remaining.deduct_row(key, value)) return true;
        bound = is_reverse ? Bytes(key) : get_key_after(key);
        return false;
      });
  CIRRUS_RETURN_IF_ERROR(unread);
  if (!unread->is_empty()) bound = is_reverse ? unread->end : unread->begin;
  return loaded;
}

}  // namespace cirrus::storage
