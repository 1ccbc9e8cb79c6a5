#include "roles/commit_proxy/feed_writer.h"

#include <boost/endian/conversion.hpp>

#include "base/probe.h"
#include "protocol/feed_rows.h"
#include "protocol/prefix_range.h"
#include "roles/commit_proxy/written_teams.h"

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

// `range` is that of the feed's prefix. The key may still lack its versionstamp.
std::optional<MutationView> find_change(const MutationView& mutation, const FeedInfo& feed,
                                        const KeyRange& range) {
  return has_versionstamp_in_prefix(mutation, feed.prefix) ? mutation
                                                           : clip_mutation(mutation, range);
}

}  // namespace

bool has_feed_change(const FeedInfo& feed, const MutationList& mutations) {
  const KeyRange range = make_prefix_range(feed.prefix);
  return std::ranges::any_of(mutations, [&](const MutationView& mutation) {
    return find_change(mutation, feed, range).has_value();
  });
}

FeedGrowth measure_feed_growth(std::span<const FeedInfo> feeds, const MutationList& mutations) {
  // The tenant's prefix, the fixed parts of the key, and the type and the sizes in the value.
  constexpr size_t kRowOverheadBytes = kTenantPrefixBytes + 5 + kPositionBytes + 7;
  FeedGrowth growth;
  for (const FeedInfo& feed : feeds) {
    const KeyRange range = make_prefix_range(feed.prefix);
    for (const MutationView& mutation : mutations) {
      const std::optional<MutationView> change = find_change(mutation, feed, range);
      if (!change.has_value()) continue;
      const size_t byte_count =
          kRowOverheadBytes + feed.name.size() + change->key.size() + change->value.size();
      ++growth.row_count;
      growth.byte_count += byte_count;
      if (can_grow(mutation.type)) growth.written_byte_count += byte_count;
    }
  }
  return growth;
}

void FeedWriter::add_changes(TenantId tenant, uint16_t batch_index, const MutationList& mutations,
                             FullTeamBudget* budget) {
  for (const FeedInfo& feed : find_feeds(metadata_, tenant)) {
    CIRRUS_ASSERT(feed.start_version < version_);
    if (!has_feed_change(feed, mutations)) continue;
    const Bytes versionstamp = make_versionstamp(version_, batch_index);
    Head& head = heads_[{tenant, feed.name}];
    if (budget == nullptr || reserve_space(tenant, feed, mutations, *budget)) {
      const uint32_t change_count = add_change_rows(tenant, feed, versionstamp, mutations);
      head.position = make_position(versionstamp, change_count - 1);
    } else {
      CIRRUS_PROBE("a feed on a full team omits changes");
      const size_t change_count = measure_feed_growth({&feed, 1}, mutations).row_count;
      head.omitted_position = head.position = make_position(versionstamp, change_count - 1);
    }
  }
}

bool FeedWriter::reserve_space(TenantId tenant, const FeedInfo& feed, const MutationList& mutations,
                               FullTeamBudget& budget) const {
  const TeamId team = find_feed_team(metadata_, tenant, feed);
  if (!refuses_growth(metadata_, team, tenant)) return true;
  const FullTeamBudget::Write write{team, tenant, version_,
                                    measure_feed_growth({&feed, 1}, mutations).byte_count};
  if (!budget.can_admit(write)) return false;
  budget.charge_write(write);
  return true;
}

uint32_t FeedWriter::add_change_rows(TenantId tenant, const FeedInfo& feed, BytesView versionstamp,
                                     const MutationList& mutations) {
  const KeyRange range = make_prefix_range(feed.prefix);
  Bytes key = make_absolute_key(tenant, FeedKeys(feed.name).make_change_key(versionstamp));
  const size_t index_offset = key.size();
  const Shard* shard = nullptr;
  BytesView shard_end;
  uint32_t change_count = 0;
  Bytes value;
  for (const MutationView& mutation : mutations) {
    const std::optional<MutationView> change = clip_mutation(mutation, range);
    if (!change.has_value()) continue;
    key.resize(index_offset);
    Writer(key).write_fixed(boost::endian::native_to_big(change_count++));
    if (shard == nullptr || key >= shard_end) {
      const auto entry = metadata_.get_shards().find(key);
      shard = &entry.value;
      shard_end = entry.end;
    }
    value.clear();
    Writer writer(value);
    change->encode(writer);
    record_.add_mutation(*shard, {MutationType::set, key, value});
  }
  return change_count;
}

void FeedWriter::advance_heads(int64_t service_second) {
  for (const auto& [feed, head] : heads_) {
    CIRRUS_PROBE("a batch adds changes to a feed");
    const auto& [tenant, name] = feed;
    if (!head.omitted_position.empty()) {
      trim_feed({tenant, std::string(name), head.omitted_position, service_second});
    }
    const FeedKeys keys(name);
    add_rows(tenant, {{MutationType::set, keys.make_second_key(service_second), head.position},
                      {MutationType::set, keys.get_head_key(), head.position}});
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
