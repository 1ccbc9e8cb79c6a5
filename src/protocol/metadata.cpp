#include "protocol/metadata.h"

#include <algorithm>

#include "protocol/staging_tenant.h"

namespace cirrus {

const FeedInfo* TenantInfo::find_feed(std::string_view feed_name) const {
  const auto feed = std::ranges::find(feeds, feed_name, &FeedInfo::name);
  return feed == feeds.end() ? nullptr : &*feed;
}

const TeamMember* Team::find_member(NodeId node) const {
  const auto member = std::ranges::find(members, node, [](const auto& m) { return m.node.id; });
  return member == members.end() ? nullptr : &*member;
}

bool Team::is_restricted(TenantId tenant) const {
  return std::ranges::count(restrictions, tenant, &GrowthRestriction::tenant) > 0;
}

// Applies the changes of one delta, and derives the entries for the teams' streams.
class Metadata::Update {
 public:
  Update(Metadata& metadata, Version commit_version, std::vector<AddressedControl>* controls)
      : metadata_(metadata), commit_version_(commit_version), controls_(controls) {}

  void operator()(const PutTenant& change) {
    TenantInfo tenant = change.tenant;
    for (FeedInfo& feed : tenant.feeds) {
      if (feed.start_version == 0) feed.start_version = commit_version_;
    }
    const TenantInfo* previous = metadata_.find_tenant(tenant.id);
    if (previous != nullptr && previous->name != tenant.name) {
      tenant.publication_version = commit_version_;
      erase_tenant(*previous);
      metadata_.put_tenant(tenant);
      return metadata_.tenant_map_history_.record_rename(commit_version_, tenant.name);
    }
    if (!metadata_.put_tenant(tenant)) return;
    metadata_.tenant_map_history_.record_change(commit_version_, tenant.name, std::nullopt);
    // A salvage restores tenants whose numbers were skipped.
    const uint64_t next_number =
        std::max(metadata_.next_tenant_number_, get_tenant_number(tenant.id) + 1);
    const uint64_t increment = next_number - metadata_.next_tenant_number_;
    // Disk formats 1 and 2 record a fork only in the size of the increment.
    const bool follows_fork = change.follows_fork.value_or(increment >= kUnprovenJump / 2);
    if (follows_fork && metadata_.next_tenant_number_ > kOutcomeBucketCount) {
      metadata_.fork_tenant_numbers_.push_back(metadata_.next_tenant_number_ - 1);
    }
    metadata_.skipped_tenant_count_ += increment;
    --metadata_.skipped_tenant_count_;
    metadata_.next_tenant_number_ = next_number;
    added_tenants_.push_back(tenant.id);
  }

  void operator()(const RemoveTenant& change) {
    const TenantInfo* tenant = metadata_.find_tenant(change.tenant);
    CIRRUS_ASSERT(tenant != nullptr, "tenant {:x} is removed twice", change.tenant);
    erase_tenant(*tenant);
    removed_tenants_.push_back(change.tenant);
  }

  void operator()(const SetDefaultQuota& change) { metadata_.default_quota_ = change.quota; }

  void operator()(const PutTeam& change) {
    Team team = change.team;
    if (team.created_version == 0) team.created_version = commit_version_;
    for (TeamMember& member : team.members) {
      if (member.joined_version == 0) member.joined_version = commit_version_;
      if (member.retention_version == 0) member.retention_version = commit_version_;
    }
    if (!metadata_.teams_.insert_or_assign(change.team.id, std::move(team)).second) return;
    CIRRUS_ASSERT(change.team.id >= metadata_.next_team_id_, "team id {} is reused",
                  change.team.id);
    metadata_.next_team_id_ = change.team.id + 1;
    if (!change.team.unannounced_name.has_value()) announce_all_tenants(change.team.id);
  }

  void operator()(const RemoveTeam& change) { metadata_.teams_.erase(change.team); }

  void operator()(const AnnounceTenants& change) {
    std::optional<Bytes>& unannounced_name = metadata_.teams_.at(change.team).unannounced_name;
    CIRRUS_ASSERT(unannounced_name.has_value());
    const PagedMap<TenantId>& names = metadata_.tenant_names_;
    TeamControl control{.kind = TeamControl::Kind::add_tenants};
    auto position = names.lower_bound(*unannounced_name);
    for (; position != names.end() && control.tenants.size() < change.max_count; ++position) {
      control.tenants.push_back(position->second);
    }
    unannounced_name = position == names.end() ? std::nullopt : std::optional(position->first);
    add_control(change.team, std::move(control));
  }

  void operator()(const Salvage& change) {
    metadata_.salvage_version_ = commit_version_;
    restart_feeds();
    if (!change.abandoned_teams.empty()) metadata_.replacement_version_ = commit_version_;
    for (const AssignShard& assigned : change.shards) {
      metadata_.shards_.assign(assigned.range, assigned.shard);
    }
    for (const auto shard : metadata_.shards_) {
      for (const TeamId team : {shard.value.owner, shard.value.destination}) {
        CIRRUS_ASSERT(std::ranges::count(change.abandoned_teams, team) == 0,
                      "team {} is abandoned while it holds a shard", team);
      }
    }
    for (const TeamId team : change.abandoned_teams) {
      (*this)(RemoveTeam{team});
      metadata_.abandoned_teams_.push_back(team);
      add_control(team, {TeamControl::Kind::end_stream});
    }
    for (auto& [id, team] : metadata_.teams_) {
      if (!change.has_tenant_controls) announce_all_tenants(id);
      team.unannounced_name.reset();
    }
    for (const AddressedControl& entry : change.controls) add_control(entry.team, entry.control);
    // An empty removal marks the salvage in each remaining stream; see UnsalvagedFork.
    for (const auto& [id, team] : metadata_.teams_) {
      add_control(id, {TeamControl::Kind::remove_tenants});
    }
  }

  void operator()(const AssignShard& change) {
    const KeyRange& range = change.range;
    const Team* owner = metadata_.find_team(change.shard.owner);
    CIRRUS_ASSERT(owner != nullptr && !owner->unannounced_name.has_value());
    CIRRUS_ASSERT(change.shard.owner != change.shard.destination);
    for (const auto entry : metadata_.shards_.find_intersecting(range.begin, range.end)) {
      add_range_controls(entry.get_range().intersect(range), entry.value, change.shard);
    }
    metadata_.shards_.assign(range, change.shard);
  }

  // Every team learns of every tenant, because any of them may come to own its keys.
  void add_tenant_controls() {
    using enum TeamControl::Kind;
    for (const auto& [id, team] : metadata_.teams_) {
      if (!added_tenants_.empty()) add_control(id, {add_tenants, {}, added_tenants_});
      if (!removed_tenants_.empty()) add_control(id, {remove_tenants, {}, removed_tenants_});
    }
  }

 private:
  void erase_tenant(const TenantInfo& tenant) {
    const TenantId id = tenant.id;
    metadata_.tenant_map_history_.record_change(commit_version_, tenant.name, id);
    metadata_.tenant_names_.erase(tenant.name);
    metadata_.restricted_tenants_.erase(tenant.name);
    metadata_.tenants_with_feeds_.erase(tenant.name);
    metadata_.expiring_tenants_.erase(tenant.name);
    metadata_.suspended_tenants_.erase(tenant.name);
    metadata_.tenants_.erase(id);
  }

  // A salvage may keep a feed's rows and the keys of its prefix at different versions.
  void restart_feeds() {
    for (const auto& [name, id] : metadata_.tenants_with_feeds_) {
      TenantInfo tenant = *metadata_.find_tenant(id);
      for (FeedInfo& feed : tenant.feeds) feed.start_version = commit_version_;
      metadata_.tenants_.insert_or_assign(id, tenant);
    }
  }

  void add_range_controls(const KeyRange& range, const Shard& old_shard, const Shard& new_shard) {
    using enum TeamControl::Kind;
    TeamId old_destination = old_shard.destination;
    if (old_shard.owner == kNoTeam) {
      add_control(new_shard.owner, {create_range, range});
    } else if (new_shard.owner != old_shard.owner) {
      CIRRUS_ASSERT(new_shard.owner == old_destination);
      add_control(new_shard.owner, {own_range, range});
      if (new_shard.is_swapped && new_shard.destination == old_shard.owner) return;
      add_control(old_shard.owner, {drop_range, range});
      old_destination = kNoTeam;
    }
    if (new_shard.destination == old_destination) return;
    if (old_destination != kNoTeam) add_control(old_destination, {drop_range, range});
    if (new_shard.destination != kNoTeam) add_control(new_shard.destination, {fetch_range, range});
  }

  void announce_all_tenants(TeamId team) {
    metadata_.teams_.at(team).unannounced_name = Bytes();
    (*this)(AnnounceTenants{team, UINT32_MAX});
  }

  void add_control(TeamId team, TeamControl control) {
    if (controls_ != nullptr) controls_->push_back({team, std::move(control)});
  }

  Metadata& metadata_;
  Version commit_version_;
  std::vector<AddressedControl>* controls_;
  std::vector<TenantId> added_tenants_;
  std::vector<TenantId> removed_tenants_;
};

void Metadata::apply(const MetadataDelta& delta, Version commit_version,
                     std::vector<AddressedControl>* controls) {
  CIRRUS_ASSERT(delta.base_version == version_, "base_version {}, metadata version {}",
                delta.base_version, version_);
  Update update(*this, commit_version, controls);
  for (const MetadataChange& change : delta.changes) std::visit(update, change);
  update.add_tenant_controls();
  request_outcomes_.get_mutable().record_delta(delta.request_outcome, commit_version);
  ++version_;
}

bool Metadata::put_tenant(const TenantInfo& tenant) {
  if (tenant.is_locked || tenant.is_over_storage_quota) {
    restricted_tenants_.insert_or_assign(tenant.name, tenant.id);
  } else {
    restricted_tenants_.erase(tenant.name);
  }
  if (tenant.feeds.empty()) {
    tenants_with_feeds_.erase(tenant.name);
  } else {
    tenants_with_feeds_.insert_or_assign(tenant.name, tenant.id);
  }
  if (tenant.expiry == ExpiryState::active) {
    expiring_tenants_.insert_or_assign(tenant.name, tenant.id);
  } else {
    expiring_tenants_.erase(tenant.name);
  }
  if (tenant.expiry == ExpiryState::suspended && !is_staging_name(tenant.name)) {
    suspended_tenants_.insert_or_assign(tenant.name, tenant.id);
  } else {
    suspended_tenants_.erase(tenant.name);
  }
  if (!tenants_.insert_or_assign(tenant.id, tenant)) return false;
  const bool is_name_new = tenant_names_.insert_or_assign(tenant.name, tenant.id);
  CIRRUS_ASSERT(is_name_new);
  return true;
}

size_t Metadata::count_visible_tenants() const {
  return tenant_names_.size() -
         std::ranges::distance(tenant_names_.lower_bound(kStagingNamePrefix), tenant_names_.end());
}

const TenantInfo* Metadata::find_tenant(TenantId id) const { return tenants_.find(id); }

const TenantInfo* Metadata::find_tenant_by_name(const Bytes& name) const {
  const auto position = tenant_names_.find(name);
  return position == tenant_names_.end() ? nullptr : find_tenant(position->second);
}

const Team* Metadata::find_team(TeamId id) const {
  const auto position = teams_.find(id);
  return position == teams_.end() ? nullptr : &position->second;
}

std::vector<rpc::Endpoint> Metadata::get_ready_replicas(TeamId id) const {
  std::vector<rpc::Endpoint> replicas;
  const Team* team = find_team(id);
  if (team == nullptr) return replicas;
  for (const TeamMember& member : team->members) {
    if (member.is_ready) replicas.push_back(member.node.get_storage_endpoint());
  }
  return replicas;
}

const Team* Metadata::find_team_of_node(NodeId node) const {
  for (const auto& [id, team] : teams_) {
    if (team.find_member(node) != nullptr) return &team;
  }
  return nullptr;
}

}  // namespace cirrus
