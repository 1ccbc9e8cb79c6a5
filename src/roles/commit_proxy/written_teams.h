#pragma once

// The teams that store the rows of a commit, with those of its change feeds.

#include "protocol/metadata.h"
#include "protocol/proxy_messages.h"

namespace cirrus::commit_proxy {

// Keeps `teams` sorted and unique.
void insert_team(std::vector<TeamId>& teams, TeamId team);

// The owner of the feed's next change.
TeamId find_feed_team(const Metadata& metadata, TenantId tenant, const FeedInfo& feed);

// Both results are sorted, and count a range clear for its first shard. The second includes the
// teams of the feeds that record a mutation.
std::vector<TeamId> list_row_teams(const Metadata& metadata, const CommitRequest& request);
std::vector<TeamId> list_written_teams(const Metadata& metadata, const CommitRequest& request);

bool has_full_team(const Metadata& metadata);
bool refuses_growth(const Metadata& metadata, TeamId team_id, TenantId tenant);

}  // namespace cirrus::commit_proxy
