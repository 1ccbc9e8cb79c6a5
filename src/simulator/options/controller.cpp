#include "roles/controller/controller.h"

#include "simulator/option_randomization.h"

namespace cirrus::simulator {

void randomize_options(Random& random, ControllerOptions& options) {
  options.tick_interval = random.draw_duration(20ms, 100ms);
  options.min_failure_timeout = random.draw_duration(40ms, 600ms);
  options.failure_timeout_half_life = random.draw_duration(20s, 300s);
  options.fault_penalty_duration = random.draw_duration(2s, 30s);
  options.dead_node_retention = random.draw_duration(5s, 600s);
  options.registration_quiet_period = random.draw_duration(0ms, 200ms);
  options.phase_timeout = random.draw_duration(2s, 5s);
  options.fence_retry_interval = random.draw_duration(10ms, 100ms);
  options.live_log_wait = random.draw_boolean() ? 0ms : random.draw_duration(1ms, 50ms);
  options.restarted_log_wait = random.draw_duration(0ms, 1s);
  options.maintenance_interval = random.draw_duration(20ms, 400ms);
  options.placement_improvement_delay = random.draw_duration(500ms, 5s);
  options.improvement_interval = random.draw_boolean() ? 600s : random.draw_duration(5s, 60s);
  options.first_placement_period = random.draw_duration(0s, 20s);
  options.coordinator_replacement_timeout = random.draw_duration(2s, 10s);
  if (random.draw_boolean()) {
    options.proxy_packets_per_second = 100;
    options.proxy_bytes_per_second = 150'000;
    options.read_version_proxies_per_log_group = 2;
    options.log_packets_per_second = 100;
    options.log_bytes_per_second = 100'000;
    if (random.draw_boolean()) {
      options.commit_node_core_count = options.read_version_node_core_count = 0.005;
      options.resolver_node_core_count = 0.005;
    }
    options.demand_sample_period = random.draw_duration(300ms, 1s);
    options.demand_retention = random.draw_duration(5s, 60s);
  }
  options.max_listed_shard_count = random.draw_boolean() ? 1000 : 2;
  if (random.draw_boolean()) {
    options.slow_machine_period = random.draw_duration(500ms, 5s);
    options.needless_move_backoff = random.draw_duration(20s, 60s);
  }
}

}  // namespace cirrus::simulator
