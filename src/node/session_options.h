#pragma once

#include "base/time.h"

namespace cirrus {

// How a node keeps in contact with the controller.
struct SessionOptions {
  // A node with a role of the commit path sends heartbeats twice as often.
  Duration heartbeat_interval = 200ms;
  // The bounds of the backoff after a failed registration.
  Duration min_retry_delay = 10ms;
  Duration max_retry_delay = 200ms;
  // How long a peer waits for the controller when it forwards a heartbeat.
  Duration relay_timeout = 300ms;
  // A node registers once its storage has opened, or after this time without the copy's progress.
  Duration storage_opening_wait = 1s;
  // A stopping node waits this long for the move of its roles, and as long for its copy's writes.
  Duration hand_over_timeout = 3s;
};

}  // namespace cirrus
