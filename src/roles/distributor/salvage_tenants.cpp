#include "roles/distributor/salvage_tenants.h"

#include <algorithm>
#include <set>

namespace cirrus::distributor {
namespace {

// For all teams together, in one version.
constexpr uint32_t kMaxStreamedIdCount = 100'000;
constexpr size_t kMaxTenantChangeCount = 5'000;

// A team that owns no range may not have been told of all tenants.
const CopyDescription* find_copy_ahead_of_metadata(const SalvageSources& sources) {
  const CopyDescription* newest = nullptr;
  for (const auto& [node, surveyed] : sources.get_survey()) {
    const CopyDescription& copy = surveyed.description;
    if (std::ranges::none_of(copy.ranges, &HeldRange::is_owned)) continue;
    const RowVersion version = sources.get_row_version(copy);
    if (!sources.is_ahead_of_metadata(version)) continue;
    if (newest == nullptr || version > sources.get_row_version(*newest)) newest = &copy;
  }
  return newest;
}

std::set<TenantId> select_tenant_ids(const SalvageSources& sources,
                                     const std::set<TeamId>& deferred_teams) {
  std::set<TenantId> ids;
  const CopyDescription* newest = find_copy_ahead_of_metadata(sources);
  if (newest != nullptr) {
    ids.insert(newest->tenants.begin(), newest->tenants.end());
  } else {
    for (const auto& [name, id] : sources.get_metadata().get_tenant_names()) ids.insert(id);
  }
  RangeMap<RangeSource> best_sources = sources.find_sources(true);
  for (const auto shard : sources.get_metadata().get_shards()) {
    if (deferred_teams.contains(shard.value.owner)) best_sources.assign(shard.get_range(), {});
  }
  for (const auto& [node, surveyed] : sources.get_survey()) {
    const CopyDescription& copy = surveyed.description;
    const RowVersion version = sources.get_row_version(copy);
    // The destination of a move may hold the newest rows before it owns any range.
    if (sources.is_ahead_of_metadata(version) &&
        (newest == nullptr || version > sources.get_row_version(*newest))) {
      ids.insert(copy.tenants.begin(), copy.tenants.end());
    }
    if (version.is_exact) continue;
    for (const TenantId id : copy.tenants) {
      const KeyRange range = get_tenant_range(id);
      for (const auto source : best_sources.find_intersecting(range.begin, range.end)) {
        if (source.value.node == node) ids.insert(id);
      }
    }
  }
  return ids;
}

}  // namespace

TenantsById select_tenants(const SalvageSources& sources, const std::set<TeamId>& deferred_teams,
                           const TenantsById& former_tenants) {
  const std::set<TenantId> ids = select_tenant_ids(sources, deferred_teams);
  TenantsById tenants;
  std::set<Bytes> names;
  for (const TenantId id : ids) {
    if (const TenantInfo* tenant = sources.get_metadata().find_tenant(id)) {
      tenants.emplace(id, *tenant);
      names.insert(tenant->name);
    }
  }
  for (const TenantId id : ids) {
    if (tenants.contains(id)) continue;
    TenantInfo tenant{.id = id, .name = fmt::format("recovered-{:016x}", id)};
    const auto former = former_tenants.find(id);
    if (former != former_tenants.end() && !names.contains(former->second.name)) {
      tenant = former->second;
    }
    while (!names.insert(tenant.name).second) tenant.name += '_';
    tenants.emplace(id, std::move(tenant));
  }
  return tenants;
}

Changes plan_tenant_step(const Metadata& metadata, const TenantsById& tenants) {
  const size_t max_count = std::clamp<size_t>(
      kMaxStreamedIdCount / (metadata.get_teams().size() + 1), 1, kMaxTenantChangeCount);
  Changes changes;
  for (const auto& [name, id] : metadata.get_tenant_names()) {
    if (changes.size() < max_count && !tenants.contains(id)) changes.emplace_back(RemoveTenant{id});
  }
  for (const auto& [id, tenant] : tenants) {
    if (changes.size() < max_count && metadata.find_tenant(id) == nullptr) {
      changes.emplace_back(PutTenant{tenant});
    }
  }
  return changes;
}

void add_tenant_corrections(const Metadata& metadata, TeamId team,
                            const std::vector<TenantId>& known_tenants,
                            std::vector<AddressedControl>& controls) {
  TeamControl addition{TeamControl::Kind::add_tenants};
  for (const auto& [name, id] : metadata.get_tenant_names()) {
    if (!std::ranges::binary_search(known_tenants, id)) addition.tenants.push_back(id);
  }
  TeamControl removal{TeamControl::Kind::remove_tenants};
  for (const TenantId id : known_tenants) {
    if (metadata.find_tenant(id) == nullptr) removal.tenants.push_back(id);
  }
  for (TeamControl* control : {&addition, &removal}) {
    if (!control->tenants.empty()) controls.push_back({team, std::move(*control)});
  }
}

}  // namespace cirrus::distributor
