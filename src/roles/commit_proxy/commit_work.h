#pragma once

#include "protocol/metadata.h"
#include "protocol/proxy_messages.h"
#include "roles/commit_proxy/feed_writer.h"

namespace cirrus::commit_proxy {

// The work of a valid request at the proxy, the resolvers, the logs and storage. It is at least the
// request's size in memory. The time to compute it does not grow with the number of shards.
size_t compute_commit_work(const CommitRequest& request, const RangeMap<Shard>& shards,
                           const FeedGrowth& feed_growth = {});

}  // namespace cirrus::commit_proxy
