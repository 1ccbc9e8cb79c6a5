#pragma once

// The decisions about change feeds, as functions of the metadata.

#include "protocol/feed_messages.h"
#include "roles/distributor/metadata_editor.h"

namespace cirrus::distributor {

Status check_cluster_feed_count(const Metadata& metadata, size_t added_count);

Result<Changes> plan_feed_change(const Metadata& metadata, const ChangeFeedRequest& request);

// Returns `feeds` for a tenant that has none yet, so that they start at the version of its change.
Result<std::vector<FeedInfo>> restart_feeds(std::vector<FeedInfo> feeds);

// Whether a team that holds rows of the feed refuses the tenant's growth.
bool is_on_full_team(const Metadata& metadata, TenantId tenant, const FeedInfo& feed);

// Whether the feed is due for a trim in the service seconds (previous_second, current_second]. The
// due times of different feeds are spread over their intervals.
bool is_trim_due(TenantId tenant, const FeedInfo& feed, bool lacks_space, int64_t previous_second,
                 int64_t current_second);

// Returns the first service second whose changes must stay. A feed that lacks space has an
// `oldest_second`, and loses the older half of its time span, but not its last few seconds.
int64_t choose_first_kept_second(const FeedInfo& feed, std::optional<int64_t> oldest_second,
                                 int64_t current_second);

}  // namespace cirrus::distributor
