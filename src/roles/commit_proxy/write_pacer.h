#pragma once

#include <vector>

#include "protocol/metadata.h"
#include "protocol/proxy_messages.h"
#include "protocol/rate_limiter_messages.h"

namespace cirrus::commit_proxy {

// Returns the time that `request` takes at the rate limits of the teams that it writes to.
Duration compute_write_duration(const CommitRequest& request, const Metadata& metadata,
                                const std::vector<TeamLimit>& limits);

// Spaces out each tenant's writes to lagging teams.
class WritePacer {
 public:
  // Returns how long the write must wait, or nothing if that exceeds `max_delay`. A write pays for
  // its own duration afterwards, so a transaction of any size is admitted in time.
  std::optional<Duration> schedule_write(TenantId tenant, Duration write_duration,
                                         Duration max_delay, Instant now);

  // Forgets all debts. Call it when the limits end.
  void reset() {
    if (!paid_times_.empty()) paid_times_ = {};
  }

 private:
  HashMap<TenantId, Instant> paid_times_;
};

}  // namespace cirrus::commit_proxy
