#include "roles/backup/step_mutations.h"

#include "base/probe.h"

namespace cirrus::backup {

std::vector<OwnedRange> list_owners(const Metadata& metadata, TenantId tenant) {
  const KeyRange range = get_tenant_range(tenant);
  std::vector<OwnedRange> owners;
  for (const auto shard : metadata.get_shards().find_intersecting(range.begin, range.end)) {
    owners.push_back({shard.get_range().intersect(range), shard.value.owner});
  }
  return owners;
}

StepMutations::StepMutations(TenantId tenant, const TenantCopyCursor& cursor, Version end_version,
                             size_t max_bytes)
    : tenant_(tenant),
      copied_range_{make_absolute_key(tenant, {}), cursor.next_key},
      end_version_(end_version),
      max_bytes_(max_bytes) {
  RangeMap<TeamId> owners(kAbsoluteKeyEnd, kNoTeam);
  for (const auto& [range, owner] : cursor.owners) owners.assign(range, owner);
  owners.coalesce(get_tenant_range(tenant));
  owners_by_version_.emplace(cursor.version, std::move(owners));
  tenant_by_version_.emplace(cursor.version, cursor.tenant);
}

const RangeMap<TeamId>& StepMutations::find_owners(Version version) const {
  return std::prev(owners_by_version_.upper_bound(version))->second;
}

Status StepMutations::apply_delta(const MetadataDelta& delta, Version version) {
  for (const MetadataChange& change : delta.changes) {
    if (const auto* assign = std::get_if<AssignShard>(&change)) {
      const KeyRange range = assign->range.intersect(get_tenant_range(tenant_));
      if (range.is_empty()) continue;
      RangeMap<TeamId>& owners =
          owners_by_version_.try_emplace(version, find_owners(version)).first->second;
      owners.assign(range, assign->shard.owner);
      owners.coalesce(range);
    } else if (const auto* put = std::get_if<PutTenant>(&change)) {
      if (put->tenant.id == tenant_) tenant_by_version_[version] = convert_tenant(put->tenant);
    } else if (const auto* removal = std::get_if<RemoveTenant>(&change)) {
      if (removal->tenant != tenant_) continue;
      return make_error(ErrorCode::tenant_not_found, "the tenant has been deleted at version {}",
                        version);
    } else if (std::holds_alternative<Salvage>(change)) {
      return make_error(ErrorCode::history_diverged,
                        "a lossy recovery has replaced rows at version {}", version);
    }
  }
  return {};
}

std::set<TeamId> StepMutations::list_streams() const {
  std::set<TeamId> teams;
  for (const auto& [version, owners] : owners_by_version_) {
    for (const auto entry : owners.find_intersecting(copied_range_.begin, copied_range_.end)) {
      teams.insert(entry.value);
    }
  }
  return teams;
}

Status StepMutations::add_entry(TeamId team, Version version, BytesView payload) {
  if (version > end_version_) return {};
  const RangeMap<TeamId>& owners = find_owners(version);
  MutationList mutations;
  for (Reader reader(payload); !reader.is_at_end();) {
    MutationView mutation = MutationView::decode(reader);
    if (reader.has_failed()) {
      return make_error(ErrorCode::malformed_message, "cannot decode the mutations of version {}",
                        version);
    }
    if (mutation.type == MutationType::control || !copied_range_.contains(mutation.key)) continue;
    // The proxy has clipped a range clear to one shard, so its begin key decides.
    if (owners.find(mutation.key).value != team) {
      CIRRUS_PROBE("a copy of a tenant omits the second copy of a moving shard's mutation");
      continue;
    }
    mutation.key = get_relative_key(mutation.key);
    if (mutation.type == MutationType::clear_range) {
      mutation.value = get_relative_key(std::min<BytesView>(mutation.value, copied_range_.end));
    }
    mutations.push_back(mutation);
  }
  if (mutations.empty()) return {};
  mutations_by_version_[version].append(mutations);
  byte_count_ += mutations.get_byte_size();
  while (byte_count_ > max_bytes_ && mutations_by_version_.size() > 1) {
    CIRRUS_PROBE("a copy of a tenant lags behind its mutations");
    const auto last = mutations_by_version_.extract(std::prev(mutations_by_version_.end()));
    byte_count_ -= last.mapped().get_byte_size();
    end_version_ = last.key() - 1;
  }
  return {};
}

MutationList StepMutations::merge_mutations() const {
  MutationList merged;
  for (const auto& [version, mutations] : mutations_by_version_) merged.append(mutations);
  return merged;
}

std::vector<OwnedRange> StepMutations::list_final_owners() const {
  std::vector<OwnedRange> owners;
  for (const auto entry : find_owners(end_version_)) {
    if (entry.value != kNoTeam) owners.push_back({entry.get_range(), entry.value});
  }
  return owners;
}

const std::optional<CatalogTenant>& StepMutations::get_final_tenant() const {
  return std::prev(tenant_by_version_.upper_bound(end_version_))->second;
}

}  // namespace cirrus::backup
