#pragma once

#include "roles/storage/native/run_set.h"

namespace cirrus::native_engine {

// The search of a run is a chain of dependent cache misses. These start each step's loads for all
// runs outside `skipped_run_mask` at once, so that the misses overlap. They do no I/O, and change
// no result.
void prefetch_for_get(RunSpan runs, uint64_t skipped_run_mask, BytesView key, uint64_t key_hash);
void prefetch_for_scan(RunSpan runs, uint64_t skipped_run_mask, BytesView start_key);

}  // namespace cirrus::native_engine
