#include "roles/storage/reads/engine_loads.h"

namespace cirrus::storage {

Result<ValueLoad::Output> ValueLoad::read(Engine& engine, ReadMode mode) const {
  Result<std::optional<Bytes>> value = engine.get(key, mode);
  CIRRUS_RETURN_IF_ERROR(value);
  return Output{*std::move(value)};
}

Result<LoadedRows> RangeLoad::read(Engine& engine, ReadMode mode) const {
  LoadedRows loaded{range, {}, is_reverse};
  ScanLimits remaining = limits;
  const Status status =
      engine.scan(range.begin, range.end, is_reverse, mode, [&](BytesView key, BytesView value) {
        loaded.rows.push_back({key, value});
        if (remaining.deduct_row(key, value)) return true;
        if (is_reverse) {
          loaded.range.begin = key;
        } else {
          loaded.range.end = get_key_after(key);
        }
        return false;
      });
  CIRRUS_RETURN_IF_ERROR(status);
  return loaded;
}

}  // namespace cirrus::storage
