#pragma once

#include "base/bytes.h"
#include "base/time.h"

namespace cirrus {

struct BackupOptions {
  // The latest restorable moment advances at this interval.
  Duration manifest_interval = 1s;
  // The resolution of a restore to a time.
  Duration time_sample_interval = 50ms;

  size_t page_bytes = 256 * kKibibyte;
  // A task writes an object once it has buffered this much of pages, or half of it of mutations.
  size_t object_bytes = 8 * kMebibyte;
  // A snapshot pass runs one task for each team or worker, up to this count.
  size_t max_snapshot_task_count = 96;
  // A step of a clone or an export returns about this much of rows, and as much of mutations,
  // or up to eight times that while it lags.
  size_t tenant_copy_step_bytes = 2 * kMebibyte;

  // A snapshot pass begins once the mutations since the last one exceed its size, so that a restore
  // reads at most about twice the data. The time between passes stays within these bounds.
  Duration min_snapshot_interval = 10min;
  Duration max_snapshot_interval = 24h;

  // The time between the steps of retention: announcing, shortening the windows, and deleting.
  Duration retention_interval = 30s;
  // The audit compares the listing of this many manifests and of their objects at once.
  size_t audit_segment_manifest_count = 512;
};

}  // namespace cirrus
