#pragma once

#include "base/key_range.h"
#include "roles/storage/native/section_map.h"

namespace cirrus::native_engine {

// These two return a mask with bit N set if run N of `map` certainly has no row and no cleared
// range for the read. They ask only the indexes that are in `indexes`, and so do no I/O.
// `key_hash` is the compute_checksum() of `key`.
uint64_t find_runs_without_key(const SectionMap& map, IndexCache& indexes, BytesView key,
                               uint64_t key_hash);
uint64_t find_runs_without_range(const SectionMap& map, IndexCache& indexes, KeyRangeView range);

}  // namespace cirrus::native_engine
