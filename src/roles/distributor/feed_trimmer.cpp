#include "roles/distributor/feed_trimmer.h"

#include "base/probe.h"
#include "cluster/replica_read.h"
#include "protocol/feed_rows.h"
#include "protocol/storage_messages.h"
#include "roles/distributor/feed_changes.h"
#include "roles/distributor/storage_queries.h"
#include "runtime/combinators.h"
#include "runtime/ticks.h"

namespace cirrus::distributor {
namespace {

constexpr size_t kFeedsPerMessage = 256;

}  // namespace

FeedTrimmer::FeedTrimmer(RoleContext context, MetadataEditor& editor)
    : context_(context), editor_(editor), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(trim_periodically());
}

Task<> FeedTrimmer::trim_periodically() {
  const Metadata& metadata = context_.metadata.get_metadata();
  // At first all feeds are due, so that frequent recoveries do not postpone their trims forever.
  for (int64_t previous_second = INT32_MIN;;) {
    while (metadata.get_tenants_with_feeds().empty()) co_await context_.metadata.wait_for_change();
    co_await sleep_until_tick(context_.runtime, 1s);
    Version version = co_await editor_.synchronize();
    // A newer view than the version's only makes this second earlier.
    const int64_t current_second = context_.views.get()->state.get_service_seconds(version);
    const std::vector<DueFeed> feeds =
        list_due_feeds(std::exchange(previous_second, current_second), current_second);
    for (std::span<const DueFeed> remaining = feeds; !remaining.empty();) {
      const auto part = remaining.first(std::min(remaining.size(), kFeedsPerMessage));
      co_await trim_feeds({part.begin(), part.end()}, version, current_second);
      remaining = remaining.subspan(part.size());
      if (!remaining.empty()) version = co_await editor_.synchronize();
    }
  }
}

std::vector<FeedTrimmer::DueFeed> FeedTrimmer::list_due_feeds(int64_t previous_second,
                                                              int64_t current_second) const {
  const Metadata& metadata = context_.metadata.get_metadata();
  const bool has_full_team = std::ranges::any_of(
      metadata.get_teams(), [](const auto& entry) { return entry.second.refuses_any_growth(); });
  std::vector<DueFeed> feeds;
  for (const auto& [name, id] : metadata.get_tenants_with_feeds()) {
    const TenantInfo& tenant = *metadata.find_tenant(id);
    for (const FeedInfo& feed : tenant.feeds) {
      const bool lacks_space =
          tenant.is_over_storage_quota || (has_full_team && is_on_full_team(metadata, id, feed));
      if (is_trim_due(id, feed, lacks_space, previous_second, current_second)) {
        feeds.push_back({id, feed, lacks_space});
      }
    }
  }
  return feeds;
}

Task<> FeedTrimmer::trim_feeds(std::vector<DueFeed> feeds, Version version,
                               int64_t current_second) {
  std::vector<Task<std::optional<FeedTrim>>> plans;
  plans.reserve(feeds.size());
  for (DueFeed& due : feeds) plans.push_back(plan_trim(std::move(due), version, current_second));
  std::vector<std::optional<FeedTrim>> trims = co_await run_all(std::move(plans));
  TrimFeedsMessage message;
  for (std::optional<FeedTrim>& trim : trims) {
    if (trim.has_value()) message.trims.push_back(*std::move(trim));
  }
  if (message.trims.empty()) co_return;
  const std::shared_ptr<const ClusterView> view = context_.views.get();
  const RoleInstance& proxy =
      context_.runtime.get_random().draw_element(view->transaction_roles.commit_proxies);
  context_.transport.send(proxy.get_endpoint(), message);
}

Task<std::optional<FeedTrim>> FeedTrimmer::plan_trim(DueFeed due, Version version,
                                                     int64_t current_second) {
  std::optional<int64_t> oldest_second;
  if (due.lacks_space) {
    CIRRUS_PROBE("a feed is trimmed to free space");
    const std::optional<FeedTrim> oldest = co_await read_second(due, version, INT64_MAX, false);
    if (!oldest.has_value()) co_return std::nullopt;
    oldest_second = oldest->service_second;
  }
  co_return co_await read_second(
      due, version, choose_first_kept_second(due.feed, oldest_second, current_second), true);
}

Task<std::optional<FeedTrim>> FeedTrimmer::read_second(const DueFeed& due, Version version,
                                                       int64_t end_second, bool is_reverse) {
  const Metadata& metadata = context_.metadata.get_metadata();
  const FeedKeys keys(due.feed.name);
  std::vector<KeyRange> ranges = split_by_shard(
      metadata,
      make_absolute_range(due.tenant, keys.make_second_key(0), keys.make_second_key(end_second)));
  if (is_reverse) std::ranges::reverse(ranges);
  for (const KeyRange& range : ranges) {
    const GetRangeRequest request{
        .context = {.tenant = due.tenant, .version = version, .is_internal = true},
        .range = {Bytes(get_relative_key(range.begin)), Bytes(get_relative_key(range.end))},
        .row_limit = 1,
        .is_reverse = is_reverse};
    const TeamId team = metadata.get_shards().find(range.begin).value.owner;
    const Result<GetRangeReply> reply =
        co_await read_any_replica(context_.transport, metadata.get_ready_replicas(team), request);
    if (!reply.is_ok()) break;
    if (reply->rows.empty()) continue;
    const auto [key, position] = *reply->rows.begin();
    co_return FeedTrim{due.tenant, due.feed.name, Bytes(position), keys.get_second(key)};
  }
  co_return std::nullopt;
}

}  // namespace cirrus::distributor
