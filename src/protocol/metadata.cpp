#include "protocol/metadata.h"

#include <algorithm>

namespace cirrus {

const TeamMember* Team::find_member(NodeId node) const {
  const auto member = std::ranges::find(members, node, [](const auto& m) { return m.node.id; });
  return member == members.end() ? nullptr : &*member;
}

// Applies the changes of one delta, and derives the entries for the teams' streams.
class Metadata::Update {
 public:
  Update(Metadata& metadata, Version commit_version, std::vector<AddressedControl>* controls)
      : metadata_(metadata), commit_version_(commit_version), controls_(controls) {}

  void operator()(const PutTenant& change) {
    const TenantInfo& tenant = change.tenant;
    if (!metadata_.tenants_.insert_or_assign(tenant.id, tenant).second) return;
    // A salvage restores tenants whose numbers were skipped.
    const uint64_t next_number =
        std::max(metadata_.next_tenant_number_, get_tenant_number(tenant.id) + 1);
    metadata_.skipped_tenant_count_ += next_number - metadata_.next_tenant_number_;
    --metadata_.skipped_tenant_count_;
    metadata_.next_tenant_number_ = next_number;
    const bool is_name_new = metadata_.tenant_names_.emplace(tenant.name, tenant.id).second;
    CIRRUS_ASSERT(is_name_new);
    added_tenants_.push_back(tenant.id);
  }

  void operator()(const RemoveTenant& change) {
    metadata_.tenant_names_.erase(metadata_.tenants_.at(change.tenant).name);
    metadata_.tenants_.erase(change.tenant);
    removed_tenants_.push_back(change.tenant);
  }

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
    add_all_tenants(change.team.id);
  }

  void operator()(const RemoveTeam& change) {
    for (const auto shard : metadata_.shards_) {
      CIRRUS_ASSERT(shard.value.owner != change.team && shard.value.destination != change.team,
                    "team {} is removed while it holds a shard", change.team);
    }
    metadata_.teams_.erase(change.team);
  }

  void operator()(const Salvage& change) {
    metadata_.salvage_version_ = commit_version_;
    for (const AssignShard& assigned : change.shards) {
      metadata_.shards_.assign(assigned.range, assigned.shard);
    }
    for (const TeamId team : change.abandoned_teams) {
      (*this)(RemoveTeam{team});
      metadata_.abandoned_teams_.push_back(team);
      add_control(team, {TeamControl::Kind::end_stream});
    }
    for (const auto& [id, team] : metadata_.teams_) add_all_tenants(id);
    for (const AddressedControl& entry : change.controls) add_control(entry.team, entry.control);
  }

  void operator()(const AssignShard& change) {
    const KeyRange& range = change.range;
    CIRRUS_ASSERT(metadata_.teams_.contains(change.shard.owner));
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
  void add_range_controls(const KeyRange& range, const Shard& old_shard, const Shard& new_shard) {
    using enum TeamControl::Kind;
    TeamId old_destination = old_shard.destination;
    if (old_shard.owner == kNoTeam) {
      add_control(new_shard.owner, {create_range, range});
    } else if (new_shard.owner != old_shard.owner) {
      CIRRUS_ASSERT(new_shard.owner == old_destination);
      add_control(new_shard.owner, {own_range, range});
      add_control(old_shard.owner, {drop_range, range});
      old_destination = kNoTeam;
    }
    if (new_shard.destination == old_destination) return;
    if (old_destination != kNoTeam) add_control(old_destination, {drop_range, range});
    if (new_shard.destination != kNoTeam) add_control(new_shard.destination, {fetch_range, range});
  }

  void add_all_tenants(TeamId team) {
    if (controls_ == nullptr) return;
    TeamControl control{.kind = TeamControl::Kind::add_tenants};
    for (const auto& [name, id] : metadata_.tenant_names_) control.tenants.push_back(id);
    add_control(team, std::move(control));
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
  ++version_;
}

const TenantInfo* Metadata::find_tenant(TenantId id) const {
  const auto position = tenants_.find(id);
  return position == tenants_.end() ? nullptr : &position->second;
}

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

void Metadata::serialize(Writer& writer) const {
  MetadataSnapshot snapshot{version_, next_tenant_number_, next_team_id_};
  snapshot.skipped_tenant_count = skipped_tenant_count_;
  snapshot.salvage_version = salvage_version_;
  snapshot.abandoned_teams = abandoned_teams_;
  snapshot.unknown_fields = unknown_fields_;
  for (const auto& [name, id] : tenant_names_) snapshot.tenants.push_back(tenants_.at(id));
  for (const auto& [id, team] : teams_) snapshot.teams.push_back(team);
  for (const auto entry : shards_) snapshot.shards.push_back({Bytes(entry.begin), entry.value});
  writer.write(snapshot);
}

void Metadata::deserialize(Reader& reader) {
  const auto snapshot = reader.read<MetadataSnapshot>();
  *this = Metadata();
  version_ = snapshot.version;
  next_tenant_number_ = snapshot.next_tenant_number;
  next_team_id_ = snapshot.next_team_id;
  skipped_tenant_count_ = snapshot.skipped_tenant_count;
  salvage_version_ = snapshot.salvage_version;
  abandoned_teams_ = snapshot.abandoned_teams;
  unknown_fields_ = snapshot.unknown_fields;
  for (const TenantInfo& tenant : snapshot.tenants) {
    const bool is_name_new = tenant_names_.emplace(tenant.name, tenant.id).second;
    if (!is_name_new || !tenants_.emplace(tenant.id, tenant).second) return reader.fail();
  }
  for (const Team& team : snapshot.teams) teams_.emplace(team.id, team);
  for (const auto& [begin, shard] : snapshot.shards) {
    shards_.assign({begin, Bytes(kAbsoluteKeyEnd)}, shard);
  }
}

}  // namespace cirrus
