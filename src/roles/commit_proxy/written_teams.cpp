#include "roles/commit_proxy/written_teams.h"

#include <algorithm>

#include "protocol/feed_rows.h"
#include "roles/commit_proxy/feed_writer.h"

namespace cirrus::commit_proxy {

void insert_team(std::vector<TeamId>& teams, TeamId team) {
  const auto position = std::ranges::lower_bound(teams, team);
  if (position == teams.end() || *position != team) teams.insert(position, team);
}

TeamId find_feed_team(const Metadata& metadata, TenantId tenant, const FeedInfo& feed) {
  const Bytes key = make_absolute_key(tenant, FeedKeys(feed.name).make_change_key(kPositionEnd));
  return metadata.get_shards().find(key).value.owner;
}

std::vector<TeamId> list_row_teams(const Metadata& metadata, const CommitRequest& request) {
  std::vector<TeamId> teams;
  Bytes key = make_absolute_key(request.tenant, {});
  if (key >= kAbsoluteKeyEnd) return teams;
  KeyRangeView last_shard;
  for (const MutationView& mutation : request.mutations) {
    key.resize(kTenantPrefixBytes);
    key.append(mutation.key);
    if (last_shard.begin <= key && key < last_shard.end) continue;
    const auto shard = metadata.get_shards().find(key);
    last_shard = {shard.begin, shard.end};
    insert_team(teams, shard.value.owner);
  }
  return teams;
}

std::vector<TeamId> list_written_teams(const Metadata& metadata, const CommitRequest& request) {
  std::vector<TeamId> teams = list_row_teams(metadata, request);
  for (const FeedInfo& feed : find_feeds(metadata, request.tenant)) {
    if (has_feed_change(feed, request.mutations)) {
      insert_team(teams, find_feed_team(metadata, request.tenant, feed));
    }
  }
  return teams;
}

bool has_full_team(const Metadata& metadata) {
  return std::ranges::any_of(metadata.get_teams(), [](const auto& entry) {
    return entry.second.refuses_any_growth() || entry.second.is_blocking_trim;
  });
}

bool refuses_growth(const Metadata& metadata, TeamId team_id, TenantId tenant) {
  const Team* team = metadata.find_team(team_id);
  return team != nullptr && (team->is_full || team->is_restricted(tenant));
}

}  // namespace cirrus::commit_proxy
