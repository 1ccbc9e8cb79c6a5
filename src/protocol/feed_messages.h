#pragma once

// Requests that create, delete and trim change feeds.

#include <optional>
#include <vector>

#include "protocol/tenant_messages.h"

namespace cirrus {

// Applies at most once, like the changes of tenant_messages.h. Fails with tenant_not_found,
// feed_already_exists or feed_not_found.
struct ChangeFeedRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.change_feed", rpc::Access::administrator};
  using Reply = TenantChangeReply;

  TenantId tenant = 0;
  FeedInfo feed;
  bool is_deletion = false;  // If true, only the name of `feed` counts.
  uint64_t request_id = 0;
  MetadataVersion metadata_version = 0;
  Version expiry_version = 0;
  CIRRUS_FIELDS((1, tenant), (2, feed), (3, is_deletion), (4, request_id), (5, metadata_version),
                (6, expiry_version));
};

// Removes the changes through `position`, which the feed has recorded in `service_second`.
struct FeedTrim {
  TenantId tenant = 0;
  std::string feed;
  Bytes position;
  int64_t service_second = 0;
  CIRRUS_FIELDS((1, tenant), (2, feed), (3, position), (4, service_second));
};

// From the distributor to a commit proxy, which may drop it. A delayed or repeated one is harmless.
struct TrimFeedsMessage {
  static constexpr rpc::MessageSpec kSpec{"commit_proxy.trim_feeds"};

  std::vector<FeedTrim> trims;
  CIRRUS_FIELDS((1, trims));
};

}  // namespace cirrus
