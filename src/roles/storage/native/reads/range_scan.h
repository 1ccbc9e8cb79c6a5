#pragma once

#include "roles/storage/native/reads/run_cursor.h"
#include "roles/storage/native/reads/search_progress.h"
#include "roles/storage/persistence/engine.h"

namespace cirrus::native_engine {

// Implements Engine::scan_part().
Result<KeyRange> scan_runs(RunSpan runs, const ScanOptions& options, RowVisitor visit,
                           SearchProgress* progress = nullptr);

// Implements Engine::scan_to_unreadable_range().
std::optional<KeyRange> scan_runs_to_unreadable_range(RunSpan runs, KeyRangeView range,
                                                      RowVisitor visit);

}  // namespace cirrus::native_engine
