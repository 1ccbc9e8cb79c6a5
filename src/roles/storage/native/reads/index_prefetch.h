#pragma once

// The search of one run is a chain of about ten dependent cache misses. These functions take each
// step of it for all runs at once, so that the misses overlap. They change no result.

#include "roles/storage/native/run_set.h"

namespace cirrus::native_engine {

void prefetch_for_get(RunSpan runs, BytesView key);
void prefetch_for_scan(RunSpan runs, BytesView start_key);

}  // namespace cirrus::native_engine
