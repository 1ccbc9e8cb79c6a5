#include "roles/log/log_options.h"
#include "simulator/option_randomization.h"

namespace cirrus::simulator {

// Segments stay small in every seed, because the simulated disk holds their zeros in memory.
void randomize_options(Random& random, LogOptions& options) {
  const auto draw_power_of_two = [&random](int min_exponent, int max_exponent) {
    return size_t{1} << random.draw_between(min_exponent, max_exponent);
  };
  options.segment_bytes = draw_power_of_two(12, 18);
  options.initial_segment_bytes = draw_power_of_two(10, 15);
  options.max_spare_segment_count = random.draw_below(4);
  options.spare_segment_lifetime = random.draw_duration(100ms, 60s);
  options.block_bytes = random.draw_boolean(0.9) ? 512 : 4096;
  options.max_group_bytes = draw_power_of_two(16, 22);
  options.extent_bytes = draw_power_of_two(9, 16);
  options.cache_bytes = random.draw_boolean(0.3) ? draw_power_of_two(8, 16) : 8 * kMebibyte;
  options.fenced_cache_lifetime = random.draw_duration(1ms, 5s);
  options.max_batch_bytes = draw_power_of_two(13, 19);
  options.max_batches_per_second = random.draw_boolean(0.8) ? 10'000 : 2'000;
  // At the lowest rate even an idle log pauses its streams.
  options.max_unrequested_batches_per_second = draw_power_of_two(0, 9);
  options.paused_batch_interval = random.draw_duration(1ms, 100ms);
  options.paused_batch_bytes = draw_power_of_two(10, 17);
  if (random.draw_boolean()) options.verification_wait = {};
}

}  // namespace cirrus::simulator
