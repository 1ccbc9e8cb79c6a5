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
  // Regrowing the buffer of a bulk read would cost more page faults than filling it.
  if (limits.row_count >= limits.byte_count)
    loaded.rows.reserve_bytes(limits.byte_count + limits.byte_count / 16);
  ScanLimits remaining = limits;
  const Result<KeyRange> unread = engine.scan_part(
      {range.begin, range.end}, is_reverse, mode, [&](BytesView key, BytesView value) {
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
