#pragma once

// The commit proxy's writes to change feeds. protocol/feed_rows.h has the rows and their invariant.

#include <absl/container/btree_map.h>

#include <span>

#include "protocol/feed_messages.h"
#include "roles/commit_proxy/full_team_budget.h"
#include "roles/commit_proxy/record_builder.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {

// The result is valid until the metadata changes.
inline std::span<const FeedInfo> find_feeds(const Metadata& metadata, TenantId tenant) {
  const TenantInfo* info =
      metadata.get_tenants_with_feeds().empty() ? nullptr : metadata.find_tenant(tenant);
  return info == nullptr ? std::span<const FeedInfo>() : info->feeds;
}

bool has_feed_change(const FeedInfo& feed, const MutationList& mutations);
FeedGrowth measure_feed_growth(std::span<const FeedInfo> feeds, const MutationList& mutations);

// Adds the feeds' rows of one version to its record.
class FeedWriter {
 public:
  // `metadata` is that of `version`.
  FeedWriter(const Metadata& metadata, Version version, RecordBuilder& record)
      : metadata_(metadata), version_(version), record_(record) {}

  // Requires: `mutations` have no versionstamps left, and `batch_index` increases with each call.
  // A feed whose team refuses growth and has used up `budget` is instead trimmed through these
  // changes. `budget` may be null if no team refuses growth.
  void add_changes(TenantId tenant, uint16_t batch_index, const MutationList& mutations,
                   FullTeamBudget* budget);

  // Call it after the last add_changes().
  void advance_heads(int64_t service_second);

  // Replaces any rows of a feed with this name. Requires: the feed starts at this version.
  void start_feed(TenantId tenant, const FeedInfo& feed);
  void clear_feed(TenantId tenant, std::string_view name);

  // Ignores a trim from before the start of the feed that has the name now.
  void trim_feed(const FeedTrim& trim);

 private:
  struct Head {
    Bytes position;
    Bytes omitted_position;  // Of the last change that has no row; empty if there is none.
  };

  bool reserve_space(TenantId tenant, const FeedInfo& feed, const MutationList& mutations,
                     FullTeamBudget& budget) const;
  // Returns the number of changes.
  uint32_t add_change_rows(TenantId tenant, const FeedInfo& feed, BytesView versionstamp,
                           const MutationList& mutations);
  void add_rows(TenantId tenant, std::initializer_list<MutationView> mutations);

  const Metadata& metadata_;
  Version version_;
  RecordBuilder& record_;
  absl::btree_map<std::pair<TenantId, std::string_view>, Head> heads_;  // By feed.
};

}  // namespace cirrus::commit_proxy
