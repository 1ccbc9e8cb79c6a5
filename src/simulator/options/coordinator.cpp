#include "roles/coordinator/coordinator.h"

#include "simulator/option_randomization.h"

namespace cirrus::simulator {

void randomize_options(Random& random, CoordinatorOptions& options) {
  if (random.draw_boolean(0.3)) options.election_lease = random.draw_duration(600ms, 1200ms);
  if (random.draw_boolean(0.3))
    options.adoption_straggler_timeout = random.draw_duration(0ms, 400ms);
  if (random.draw_boolean(0.3)) options.adoption_retry_delay = random.draw_duration(20ms, 400ms);
}

}  // namespace cirrus::simulator
