#pragma once

// The requests of key expiry, except for the commits.

#include "protocol/storage_messages.h"

namespace cirrus {

struct GetTimeToLiveReply {
  // Empty if the key is absent or has no deadline. It is 0 once the deadline has passed.
  std::optional<Duration> time_to_live;
  CIRRUS_FIELDS((1, time_to_live));
};

// Fails as a GetValueRequest does. `context.max_version` must be 0.
struct GetTimeToLiveRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.get_time_to_live", rpc::Access::tenant};
  using Reply = GetTimeToLiveReply;

  ReadContext context;
  Bytes key;
  CIRRUS_FIELDS((1, context), (2, key));
};

// From a commit proxy that holds a tenant's first set with a deadline. It has an effect only in
// ExpiryState::unused.
struct EnableExpiryRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.enable_expiry"};
  using Reply = rpc::Empty;

  TenantId tenant = 0;
  CIRRUS_FIELDS((1, tenant));
};

// It has an effect only in ExpiryState::suspended. Fails with tenant_not_found.
struct ResumeExpiryRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.resume_expiry", rpc::Access::administrator};
  using Reply = rpc::Empty;

  TenantId tenant = 0;
  CIRRUS_FIELDS((1, tenant));
};

}  // namespace cirrus
