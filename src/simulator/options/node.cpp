#include "node/session_options.h"
#include "simulator/option_randomization.h"

namespace cirrus::simulator {

void randomize_options(Random& random, SessionOptions& options) {
  if (random.draw_boolean(0.3)) options.heartbeat_interval = random.draw_duration(100ms, 250ms);
  if (random.draw_boolean(0.3)) options.min_retry_delay = random.draw_duration(1ms, 50ms);
  if (random.draw_boolean(0.3)) options.max_retry_delay = random.draw_duration(50ms, 250ms);
  if (random.draw_boolean(0.3)) options.relay_timeout = random.draw_duration(150ms, 350ms);
  if (random.draw_boolean(0.3)) options.hand_over_timeout = random.draw_duration(100ms, 3s);
  if (random.draw_boolean()) options.storage_opening_wait = random.draw_duration(0ms, 5ms);
}

}  // namespace cirrus::simulator
