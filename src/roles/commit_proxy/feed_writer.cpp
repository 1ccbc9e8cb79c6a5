#include "roles/commit_proxy/feed_writer.h"

#include "base/probe.h"
#include "protocol/feed_rows.h"
#include "protocol/prefix_range.h"

namespace cirrus::commit_proxy {
namespace {

// Returns the part of `mutation` within `range`, if there is one.
std::optional<MutationView> clip_mutation(const MutationView& mutation, const KeyRange& range) {
  if (mutation.type != MutationType::clear_range) {
    return range.contains(mutation.key) ? std::optional(mutation) : std::nullopt;
  }
  const MutationView part{mutation.type, std::max<BytesView>(mutation.key, range.begin),
                          std::min<BytesView>(mutation.value, range.end)};
  return part.key < part.value ? std::optional(part) : std::nullopt;
}

// Whether the key may be in the prefix, depending on its versionstamp.
bool has_versionstamp_in_prefix(const MutationView& mutation, BytesView prefix) {
  if (mutation.type != MutationType::set_versionstamped_key) return false;
  const uint32_t offset = *get_versionstamp_offset(mutation.key);
  return offset < prefix.size() && prefix.starts_with(mutation.key.substr(0, offset));
}

}  // namespace

FeedGrowth measure_feed_growth(std::span<const FeedInfo> feeds, const MutationList& mutations) {
  // The tenant's prefix, the fixed parts of the key, and the type and the sizes in the value.
  constexpr size_t kRowOverheadBytes = kTenantPrefixBytes + 5 + kPositionBytes + 7;
  FeedGrowth growth;
  for (const FeedInfo& feed : feeds) {
    const KeyRange range = make_prefix_range(feed.prefix);
    for (const MutationView& mutation : mutations) {
      const std::optional<MutationView> change = has_versionstamp_in_prefix(mutation, feed.prefix)
                                                     ? mutation
                                                     : clip_mutation(mutation, range);
      if (!change.has_value()) continue;
      ++growth.row_count;
      growth.byte_count +=
          kRowOverheadBytes + feed.name.size() + change->key.size() + change->value.size();
    }
  }
  return growth;
}

void FeedWriter::add_changes(TenantId tenant, uint16_t batch_index, const MutationList& mutations) {
  for (const FeedInfo& feed : find_feeds(metadata_, tenant)) {
    CIRRUS_ASSERT(feed.start_version < version_);
    const KeyRange range = make_prefix_range(feed.prefix);
    const FeedKeys keys(feed.name);
    const Bytes versionstamp = make_versionstamp(version_, batch_index);
    uint32_t change_count = 0;
    Bytes value;
    for (const MutationView& mutation : mutations) {
      const std::optional<MutationView> change = clip_mutation(mutation, range);
      if (!change.has_value()) continue;
      const Bytes key = make_absolute_key(
          tenant, keys.make_change_key(make_position(versionstamp, change_count++)));
      value.clear();
      Writer writer(value);
      change->encode(writer);
      record_.add_mutation(metadata_.get_shards().find(key).value, {MutationType::set, key, value});
    }
    if (change_count > 0)
      heads_[{tenant, feed.name}] = make_position(versionstamp, change_count - 1);
  }
}

void FeedWriter::advance_heads(int64_t service_second) {
  for (const auto& [feed, position] : heads_) {
    CIRRUS_PROBE("a batch adds changes to a feed");
    const FeedKeys keys(feed.second);
    add_rows(feed.first, {{MutationType::set, keys.make_second_key(service_second), position},
                          {MutationType::set, keys.get_head_key(), position}});
  }
}

void FeedWriter::start_feed(TenantId tenant, const FeedInfo& feed) {
  CIRRUS_ASSERT(feed.start_version == version_);
  clear_feed(tenant, feed.name);
  const FeedKeys keys(feed.name);
  const FeedState state{make_last_position(version_), version_, feed.prefix};
  add_rows(tenant, {{MutationType::set, keys.get_head_key(), state.trimmed_position},
                    {MutationType::set, keys.get_state_key(), state.encode()}});
}

void FeedWriter::clear_feed(TenantId tenant, std::string_view name) {
  const KeyRange range = FeedKeys(name).get_range();
  add_rows(tenant, {{MutationType::clear_range, range.begin, range.end}});
}

void FeedWriter::trim_feed(const FeedTrim& trim) {
  const TenantInfo* tenant = metadata_.find_tenant(trim.tenant);
  const FeedInfo* feed = tenant == nullptr ? nullptr : tenant->find_feed(trim.feed);
  if (feed == nullptr || trim.position.size() != kPositionBytes ||
      trim.position <= make_last_position(feed->start_version)) {
    return;
  }
  CIRRUS_PROBE("a feed is trimmed");
  const FeedKeys keys(feed->name);
  const FeedState state{trim.position, feed->start_version, feed->prefix};
  add_rows(trim.tenant, {{MutationType::clear_range, keys.make_second_key(0),
                          get_key_after(keys.make_second_key(trim.service_second))},
                         {MutationType::clear_range, keys.make_change_key({}),
                          get_key_after(keys.make_change_key(trim.position))},
                         {MutationType::byte_max, keys.get_state_key(), state.encode()}});
}

void FeedWriter::add_rows(TenantId tenant, std::initializer_list<MutationView> mutations) {
  MutationList list;
  for (const MutationView& mutation : mutations) list.push_back(mutation);
  record_.add_transaction(metadata_.get_shards(), tenant, list);
}

}  // namespace cirrus::commit_proxy
