#include "roles/storage/storage_options.h"
#include "simulator/option_randomization.h"

namespace cirrus::simulator {
namespace {

// Keeps the default in half of the seeds, and otherwise draws a power of two in the given bounds.
template <typename Integer>
void randomize_size(Random& random, Integer& value, int minimum_exponent, int maximum_exponent) {
  if (random.draw_boolean()) {
    value = Integer{1} << random.draw_between(minimum_exponent, maximum_exponent);
  }
}

}  // namespace

void randomize_options(Random& random, StorageOptions& options) {
  randomize_size(random, options.memory_bytes, 17, 23);
  randomize_size(random, options.slice_row_count, 0, 6);
  randomize_size(random, options.max_reply_bytes, 6, 14);
  randomize_size(random, options.max_pending_read_count, 5, 10);
  randomize_size(random, options.max_concurrent_load_count, 0, 3);
  randomize_size(random, options.tenant_turn_budget, 0, 4);
  if (random.draw_boolean(0.2)) options.max_input_delay = random.draw_duration(0ms, 5ms);
  randomize_size(random, options.max_cached_load_row_count, 0, 5);
  randomize_size(random, options.traffic_sample_interval, 0, 4);
  randomize_size(random, options.fetch_page_bytes, 8, 14);
  randomize_size(random, options.min_transfer_bytes_per_second, 17, 24);
  options.max_transfer_bytes_per_second = options.min_transfer_bytes_per_second
                                          << random.draw_between(3, 6);
  randomize_size(random, options.checkpoint_chunk_bytes, 9, 16);
  if (random.draw_boolean(0.75)) options.persist_interval = random.draw_duration(50ms, 3s);
  if (random.draw_boolean()) options.version_wait_timeout = random.draw_duration(50ms, 1s);
  if (random.draw_boolean()) options.scrub_interval = random.draw_duration(2s, 30s);
  if (random.draw_boolean())
    options.max_replay_versions = random.draw_between(1, 5) * kVersionsPerSecond;
  randomize_size(random, options.fetch_batch_bytes, 8, 16);
  if (random.draw_boolean(0.3)) options.max_read_queue_delay = random.draw_duration(5ms, 200ms);
  // Each batch changes files, so the two durations keep their proportion.
  options.checkpoint_lifetime = 10 * options.persist_interval;
}

}  // namespace cirrus::simulator
