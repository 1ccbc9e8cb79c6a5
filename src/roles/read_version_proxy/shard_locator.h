#pragma once

#include <vector>

#include "protocol/metadata.h"
#include "protocol/proxy_messages.h"

namespace cirrus::read_version_proxy {

// Answers `request` with at most `max_shard_count` shards, or fewer if their boundaries are long.
// An empty range locates its begin key. Fails with unavailable if a shard has no ready replica.
// Requires: the range is valid.
Result<std::vector<ShardLocation>> locate_shards(const Metadata& metadata,
                                                 const LocateRequest& request,
                                                 size_t max_shard_count);

}  // namespace cirrus::read_version_proxy
