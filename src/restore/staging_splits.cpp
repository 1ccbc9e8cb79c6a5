#include "restore/staging_splits.h"

#include "base/probe.h"

namespace cirrus::restore {
namespace {

// Of all tenants together. The distributor splits the shards further as they fill.
constexpr uint64_t kMaxShardCount = 1024;
constexpr Duration kRetryDelay = 500ms;

}  // namespace

std::vector<StagingSplit> plan_splits(const backup::PageSizes& sizes,
                                      std::span<const TenantId> tenants, size_t min_shard_bytes) {
  uint64_t total_bytes = 0;
  for (const TenantId tenant : tenants) total_bytes += sizes.count_bytes(tenant);
  std::vector<StagingSplit> splits;
  for (const TenantId tenant : tenants) {
    const uint64_t shard_bytes =
        std::max<uint64_t>({min_shard_bytes, total_bytes / kMaxShardCount,
                            sizes.count_bytes(tenant) / StagingSplit::kMaxKeyCount + 1});
    std::vector<Bytes> keys = sizes.choose_split_keys(tenant, shard_bytes);
    CIRRUS_ASSERT(keys.size() <= StagingSplit::kMaxKeyCount);
    if (!keys.empty()) splits.push_back({tenant, std::move(keys)});
  }
  return splits;
}

Task<> apply_splits(BackupClient& client, RestoreId restore, std::vector<StagingSplit> splits) {
  while (!splits.empty()) {
    for (StagingSplit& split : std::exchange(splits, {})) {
      CIRRUS_PROBE("a restore splits a staging tenant");
      const BeginRestoreRequest request{.restore = restore, .split = split};
      const Result<BeginRestoreReply> reply = co_await client.begin_restore(request);
      if (reply.is_ok() && reply->is_split_pending) splits.push_back(std::move(split));
    }
    if (!splits.empty()) co_await sleep_for(kRetryDelay);
  }
}

}  // namespace cirrus::restore
