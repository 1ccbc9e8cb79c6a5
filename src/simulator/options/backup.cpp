#include "roles/backup/backup_options.h"
#include "simulator/option_randomization.h"

namespace cirrus::simulator {

void randomize_options(Random& random, BackupOptions& options) {
  options.manifest_interval = random.draw_duration(100ms, 1s);
  options.time_sample_interval = random.draw_duration(50ms, 200ms);
  options.page_bytes = size_t{1} << random.draw_between(9, 16);
  options.object_bytes = options.page_bytes * random.draw_between(4, 64);
  options.max_snapshot_task_count = random.draw_between(1, 4);
  options.tenant_copy_step_bytes = size_t{1} << random.draw_between(10, 16);
  options.min_snapshot_interval = random.draw_duration(0s, 10s);
  options.max_snapshot_interval = options.min_snapshot_interval + random.draw_duration(0s, 20s);
  options.audit_segment_manifest_count = size_t{1} << random.draw_between(3, 9);
  options.retention_interval = random.draw_duration(1s, 10s);
}

}  // namespace cirrus::simulator
