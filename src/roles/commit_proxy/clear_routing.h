#pragma once

#include <algorithm>

#include "protocol/metadata.h"
#include "protocol/mutation.h"

namespace cirrus::commit_proxy {

// Calls `visit(shard, part)` for each shard that the tenant-relative range clear intersects, while
// it returns true. `part` is clipped to the shard, and has absolute keys.
template <typename Visitor>
void split_clear(const RangeMap<Shard>& shards, TenantId tenant, const MutationView& clear,
                 Visitor visit) {
  const KeyRange range = make_absolute_range(tenant, clear.key, clear.value);
  for (const auto& shard : shards.find_intersecting(range.begin, range.end)) {
    const MutationView part{clear.type, std::max(range.begin, shard.begin),
                            std::min(range.end, shard.end)};
    if (!visit(shard.value, part)) return;
  }
}

}  // namespace cirrus::commit_proxy
