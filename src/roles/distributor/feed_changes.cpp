#include "roles/distributor/feed_changes.h"

#include "protocol/feed_rows.h"

namespace cirrus::distributor {
namespace {

// Also the interval of the trims that free space, because a size reflects a trim after about as
// long.
constexpr int64_t kMinKeptSeconds = 5;
constexpr int64_t kMaxTrimIntervalSeconds = 600;
constexpr int64_t kTrimsPerRetention = 16;

int64_t get_retention_seconds(const FeedInfo& feed) {
  return std::chrono::ceil<std::chrono::seconds>(feed.retention).count();
}

size_t count_feeds(const Metadata& metadata) {
  size_t count = 0;
  for (const auto& [name, id] : metadata.get_tenants_with_feeds()) {
    count += metadata.find_tenant(id)->feeds.size();
  }
  return count;
}

Status check_new_feed(const Metadata& metadata, const TenantInfo& tenant, const FeedInfo& feed) {
  CIRRUS_RETURN_IF_ERROR(check_feed(feed));
  if (tenant.find_feed(feed.name) != nullptr) {
    return make_error(ErrorCode::feed_already_exists, "tenant '{}' has a feed '{}' already",
                      escape_bytes(tenant.name), escape_bytes(feed.name));
  }
  if (tenant.feeds.size() >= kMaxTenantFeedCount) {
    return make_error(ErrorCode::invalid_argument, "tenant '{}' has {} feeds, which is the limit",
                      escape_bytes(tenant.name), tenant.feeds.size());
  }
  return check_cluster_feed_count(metadata, 1);
}

}  // namespace

Status check_cluster_feed_count(const Metadata& metadata, size_t added_count) {
  if (added_count == 0) return {};
  const size_t count = count_feeds(metadata);
  if (count + added_count <= kMaxClusterFeedCount) return {};
  return make_error(ErrorCode::invalid_argument,
                    "the cluster has {} feeds, and {} more would exceed its limit of {} feeds",
                    count, added_count, kMaxClusterFeedCount);
}

Result<Changes> plan_feed_change(const Metadata& metadata, const ChangeFeedRequest& request) {
  const TenantInfo* tenant = metadata.find_tenant(request.tenant);
  if (tenant == nullptr) {
    return make_error(ErrorCode::tenant_not_found, "tenant {:016x} has been deleted",
                      request.tenant);
  }
  const FeedInfo& feed = request.feed;
  PutTenant change{*tenant};
  std::vector<FeedInfo>& feeds = change.tenant.feeds;
  const auto position = std::ranges::lower_bound(feeds, feed.name, {}, &FeedInfo::name);
  if (request.is_deletion) {
    if (tenant->find_feed(feed.name) == nullptr) return make_feed_not_found_error(feed.name);
    feeds.erase(position);
  } else {
    CIRRUS_RETURN_IF_ERROR(check_new_feed(metadata, *tenant, feed));
    feeds.insert(position, {feed.name, feed.prefix, feed.retention});
  }
  return Changes{std::move(change)};
}

Result<std::vector<FeedInfo>> restart_feeds(std::vector<FeedInfo> feeds) {
  if (feeds.size() > kMaxTenantFeedCount) {
    return make_error(ErrorCode::invalid_argument, "a tenant has {} feeds; the limit is {}",
                      feeds.size(), kMaxTenantFeedCount);
  }
  std::string_view previous_name;
  for (FeedInfo& feed : feeds) {
    CIRRUS_RETURN_IF_ERROR(check_feed(feed));
    if (std::exchange(previous_name, feed.name) >= feed.name) {
      return make_error(ErrorCode::invalid_argument, "feed '{}' is repeated or out of name order",
                        escape_bytes(feed.name));
    }
    feed.start_version = 0;
  }
  return feeds;
}

bool is_on_full_team(const Metadata& metadata, TenantId tenant, const FeedInfo& feed) {
  const KeyRange keys = FeedKeys(feed.name).get_range();
  const KeyRange range = make_absolute_range(tenant, keys.begin, keys.end);
  for (const auto shard : metadata.get_shards().find_intersecting(range.begin, range.end)) {
    const Team* team = metadata.find_team(shard.value.owner);
    if (team != nullptr && (team->is_full || team->is_restricted(tenant))) return true;
  }
  return false;
}

bool is_trim_due(TenantId tenant, const FeedInfo& feed, bool lacks_space, int64_t previous_second,
                 int64_t current_second) {
  const int64_t interval =
      std::clamp<int64_t>(get_retention_seconds(feed) / kTrimsPerRetention, 1,
                          lacks_space ? kMinKeptSeconds : kMaxTrimIntervalSeconds);
  const auto offset =
      static_cast<int64_t>(compute_checksum(feed.name, tenant) % kMaxTrimIntervalSeconds);
  return (current_second + offset) / interval > (previous_second + offset) / interval;
}

int64_t choose_first_kept_second(const FeedInfo& feed, std::optional<int64_t> oldest_second,
                                 int64_t current_second) {
  int64_t kept_seconds = get_retention_seconds(feed);
  if (oldest_second.has_value()) {
    kept_seconds =
        std::min(kept_seconds, std::max((current_second - *oldest_second) / 2, kMinKeptSeconds));
  }
  return std::max<int64_t>(current_second - kept_seconds, 0);
}

}  // namespace cirrus::distributor
