#include "roles/distributor/distributor.h"

#include "simulator/option_randomization.h"

namespace cirrus::simulator {

void randomize_options(Random& random, DistributorOptions& options) {
  options.planning_interval = random.draw_duration(100ms, 500ms);
  options.measurement_interval = random.draw_duration(300ms, 2s);
  options.failure_timeout = random.draw_duration(1s, 8s);
  options.salvage_timeout = 20s + options.failure_timeout;
  options.trim_hold_timeout = random.draw_boolean() ? 60s : random.draw_duration(2s, 10s);
  // The scripts that await a release choose seeds by `trim_hold_timeout`.
  if (options.trim_hold_timeout < 60s) options.reboot_trim_hold_timeout = options.trim_hold_timeout;
  options.registration_quiet_period = random.draw_duration(0ms, 500ms);
  options.max_moves_per_team = random.draw_between(8, 32);
  if (random.draw_boolean(0.7)) {
    options.min_split_bytes = random.draw_between(500, 20'000);
    options.max_split_bytes = options.min_split_bytes * random.draw_between(1, 8);
  }
  if (random.draw_boolean()) {
    options.min_busy_operations_per_second = static_cast<double>(random.draw_between(2, 50));
  }
}

}  // namespace cirrus::simulator
