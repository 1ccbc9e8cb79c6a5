#pragma once

#include <memory>

#include "cluster/batch_pacer.h"
#include "cluster/role.h"

namespace cirrus {

struct ReadVersionProxyOptions {
  PacingOptions pacing = {100us, 1500us, 160'000, 300us};
  // Batches are also this far apart for each active connection of all proxies, up to the pacing's
  // max_interval. As many clients that send without a pause would cause a longer interval by their
  // rate.
  Duration interval_per_connection = 6us;
  // Clients are asked to keep their requests this far apart for each active connection, which
  // bounds this proxy's request rate. The limit is `max_request_interval`, or a batch's latency if
  // higher.
  Duration request_interval_per_connection = 100us;
  Duration max_request_interval = 5ms;
  size_t max_batches_in_flight = 16;
  // Above this rate, a proxy with more than its share of the requests redirects some clients.
  double min_balanced_requests_per_second = 2000;
  // A peer that takes longer is suspected, even if its connection carries other traffic.
  Duration confirmation_timeout = 1500ms;
  // Unanswered requests. The credentials of one tenant can take half of them. A connection
  // that has none may add one beyond this limit.
  size_t max_queued_requests = 100'000;
  // Unanswered first reads, shared in the same way. Clients repeat those beyond the limit.
  size_t max_first_reads = 16'384;
  size_t max_located_shards = 64;
  // How long a request waits for the metadata follower to catch up.
  Duration metadata_timeout = 2s;
};

// Serves read versions and locations for the generation of the current view.
std::unique_ptr<Role> start_read_version_proxy(RoleContext context,
                                               const ReadVersionProxyOptions& options,
                                               rpc::ServiceId service);

}  // namespace cirrus
