#include "simulator/option_randomization.h"

namespace cirrus::simulator {

void randomize_options(Random& random, DatabaseOptions& options) {
  if (random.draw_boolean(0.3)) options.stall_timeout = random.draw_duration(20ms, 300ms);
  options.view_check_delay = options.stall_timeout / 2;
  if (random.draw_boolean(0.3)) options.min_hedge_delay = random.draw_duration(100us, 50ms);
  if (random.draw_boolean(0.3)) options.commit_expiry = random.draw_duration(1ms, 5s);
  if (random.draw_boolean(0.3)) options.watch_renewal_interval = random.draw_duration(100ms, 5s);
  if (random.draw_boolean(0.3)) options.tenant_cache_capacity = random.draw_between(1, 4);
  options.max_read_version_batches = random.draw_between(1, 4);
  if (random.draw_boolean(0.3)) options.hot_value_cache_capacity = random.draw_between(0, 4);
  options.are_first_reads_speculative = random.draw_boolean(0.9);
  if (random.draw_boolean(0.3)) options.max_hedge_delay = random.draw_duration(50ms, 500ms);
  if (random.draw_boolean(0.3)) options.replica_silence_timeout = random.draw_duration(1s, 1500ms);
  if (random.draw_boolean(0.3)) options.max_read_duration = random.draw_duration(500ms, 5s);
  if (random.draw_boolean(0.3)) options.proxy_avoidance_time = random.draw_duration(1s, 10s);
}

}  // namespace cirrus::simulator
