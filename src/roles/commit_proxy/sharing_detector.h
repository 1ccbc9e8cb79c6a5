#pragma once

#include <utility>

#include "base/time.h"
#include "protocol/identifiers.h"

namespace cirrus::commit_proxy {

// Tells whether several tenants have recently committed. A sole tenant needs no limits that only
// protect the latency of others.
class SharingDetector {
 public:
  void record_request(TenantId tenant, Instant now) {
    if (std::exchange(last_tenant_, tenant) != tenant) sharing_end_ = now + kSharingDuration;
  }

  bool is_shared(Instant now) const { return now < sharing_end_; }

 private:
  static constexpr Duration kSharingDuration = 1s;

  TenantId last_tenant_ = 0;
  Instant sharing_end_;
};

}  // namespace cirrus::commit_proxy
