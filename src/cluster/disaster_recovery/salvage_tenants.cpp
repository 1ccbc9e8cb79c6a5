#include "cluster/disaster_recovery/salvage_tenants.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <set>

#include "protocol/staging_tenant.h"

namespace cirrus {
namespace {

// For all teams together, in one version.
constexpr uint32_t kMaxStreamedIdCount = 100'000;
constexpr size_t kMaxTenantChangeCount = 5'000;

// A team that owns no range may not have been told of all tenants.
const CopyDescription* find_copy_ahead_of_metadata(const SalvageSources& sources) {
  const CopyDescription* newest = nullptr;
  for (const auto& [node, inventoried] : sources.get_inventory()) {
    const CopyDescription& copy = inventoried.description;
    if (std::ranges::none_of(copy.ranges, &HeldRange::is_owned)) continue;
    const RowVersion version = sources.get_row_version(copy);
    if (!sources.is_ahead_of_metadata(version)) continue;
    if (newest == nullptr || version > sources.get_row_version(*newest)) newest = &copy;
  }
  return newest;
}

// Both arguments and the result are sorted.
std::vector<TenantId> subtract_ids(const std::vector<TenantId>& ids,
                                   const std::vector<TenantId>& excluded_ids) {
  std::vector<TenantId> difference;
  if (ids != excluded_ids)
    std::ranges::set_difference(ids, excluded_ids, std::back_inserter(difference));
  return difference;
}

// Tenant numbers increase, and two histories use different ones after their fork. So the tenants of
// the abandoned `copy` up to the returned number also existed in the current history.
uint64_t find_last_shared_number(const CopyDescription& copy, uint64_t fork_number,
                                 const std::vector<TenantId>& current_history_ids) {
  uint64_t number = 0;
  for (const TenantId id : current_history_ids) {
    if (get_tenant_number(id) < fork_number || std::ranges::binary_search(copy.tenants, id))
      number = std::max(number, get_tenant_number(id));
  }
  return number;
}

// Returns the sorted tenants that are missing from `ids`, but have rows on a chosen copy. `ids` are
// those of `newest`, or of the metadata if that is null.
std::vector<TenantId> find_further_tenants(const SalvageSources& sources,
                                           const std::set<TeamId>& blocked_teams,
                                           const CopyDescription* newest,
                                           const std::vector<TenantId>& ids) {
  const Metadata& metadata = sources.get_metadata();
  RangeMap<RangeSource> best_sources = sources.find_sources(true);
  for (const auto shard : metadata.get_shards()) {
    if (blocked_teams.contains(shard.value.owner)) best_sources.assign(shard.get_range(), {});
  }
  std::vector<TenantId> current_history_ids = ids;
  if (newest == nullptr) {
    current_history_ids.push_back(make_tenant_id(metadata.get_next_tenant_number() - 1));
  }
  for (const uint64_t number : metadata.get_fork_tenant_numbers()) {
    current_history_ids.push_back(make_tenant_id(number));
  }
  // A timeline numbers its tenants consecutively, so the current history has had all up to these.
  std::map<std::optional<Version>, uint64_t> last_numbers;
  for (const TenantId id : current_history_ids) {
    const std::optional<Version> timeline = sources.find_timeline_of_tenant(get_tenant_number(id));
    if (timeline.has_value())
      last_numbers[timeline] = std::max(last_numbers[timeline], get_tenant_number(id));
  }
  std::set<TenantId> further_ids;
  std::set<TenantId> ids_without_source;
  for (const auto& [node, inventoried] : sources.get_inventory()) {
    const CopyDescription& copy = inventoried.description;
    const RowVersion version = sources.get_row_version(copy);
    // The destination of a move may hold the newest rows before it owns any range.
    if (sources.is_ahead_of_metadata(version) &&
        (newest == nullptr || version > sources.get_row_version(*newest))) {
      for (const TenantId id : subtract_ids(copy.tenants, ids)) further_ids.insert(id);
    }
    if (version.is_exact) continue;
    const uint64_t last_shared_number =
        find_last_shared_number(copy, sources.find_fork_tenant_number(copy), current_history_ids);
    for (const TenantId id : subtract_ids(copy.tenants, ids)) {
      const uint64_t number = get_tenant_number(id);
      if (number <=
          std::max(last_shared_number, last_numbers[sources.find_timeline_of_tenant(number)]))
        continue;
      const KeyRange range = get_tenant_range(id);
      for (const auto source : best_sources.find_intersecting(range.begin, range.end)) {
        if (source.value.node == node) further_ids.insert(id);
        if (source.value.node == 0) ids_without_source.insert(id);
      }
    }
  }
  uint64_t last_added_number = 0;
  for (const TenantId id : further_ids) {
    last_added_number = std::max(last_added_number, get_tenant_number(id));
  }
  for (const TenantId id : ids_without_source) {
    if (get_tenant_number(id) < last_added_number) further_ids.insert(id);
  }
  return {further_ids.begin(), further_ids.end()};
}

}  // namespace

TenantsById index_tenants(const std::vector<TenantInfo>& tenants) {
  TenantsById tenants_by_id;
  for (const TenantInfo& tenant : tenants) tenants_by_id.emplace(tenant.id, tenant);
  return tenants_by_id;
}

TenantDifference select_tenants(const SalvageSources& sources,
                                const std::set<TeamId>& blocked_teams) {
  const std::vector<TenantId> metadata_ids = list_sorted_tenant_ids(sources.get_metadata());
  const CopyDescription* newest = find_copy_ahead_of_metadata(sources);
  const std::vector<TenantId>& ids = newest == nullptr ? metadata_ids : newest->tenants;
  std::vector<TenantId> selected_ids;
  std::ranges::merge(ids, find_further_tenants(sources, blocked_teams, newest, ids),
                     std::back_inserter(selected_ids));
  TenantDifference difference{subtract_ids(metadata_ids, selected_ids),
                              subtract_ids(selected_ids, metadata_ids)};
  // After an addition, missing tenants with lower numbers would count as deleted.
  std::ranges::sort(difference.added_ids, {}, get_tenant_number);
  return difference;
}

Bytes make_recovered_name(TenantId id) {
  return fmt::format("{}{:016x}", kRecoveredNamePrefix, id);
}

std::vector<MetadataChange> plan_tenant_step(const Metadata& metadata,
                                             const TenantDifference& difference,
                                             const TenantsById& former_tenants,
                                             Version newest_version) {
  const auto take_step = std::views::take(std::clamp<size_t>(
      kMaxStreamedIdCount / (metadata.get_teams().size() + 1), 1, kMaxTenantChangeCount));
  std::vector<MetadataChange> changes;
  for (const TenantId id : difference.removed_ids | take_step)
    changes.emplace_back(RemoveTenant{id});
  // Removals may free the names of added tenants.
  if (!changes.empty()) return changes;
  std::set<Bytes> added_names;
  const auto is_taken = [&](const Bytes& name) {
    return added_names.contains(name) || metadata.get_tenant_names().contains(name);
  };
  for (const TenantId id : difference.added_ids | take_step) {
    TenantInfo tenant{.id = id, .name = make_recovered_name(id)};
    const auto former = former_tenants.find(id);
    if (former != former_tenants.end()) tenant = former->second;
    if (is_taken(tenant.name) || tenant.publication_version > newest_version)
      tenant.name = make_recovered_name(id);
    while (is_taken(tenant.name)) tenant.name += '_';
    added_names.insert(tenant.name);
    changes.emplace_back(PutTenant{std::move(tenant)});
  }
  return changes;
}

bool is_metadata_outdated(const SalvageSources& sources) {
  return find_copy_ahead_of_metadata(sources) != nullptr;
}

std::vector<MetadataChange> plan_record_step(const SalvageSources& sources,
                                             const KnownTenants& lost_tenants) {
  const Metadata& metadata = sources.get_metadata();
  std::vector<MetadataChange> changes;
  std::set<Bytes> new_names;
  const auto is_taken = [&](const Bytes& name) {
    return new_names.contains(name) || metadata.get_tenant_names().contains(name);
  };
  const auto publish_tenant = [&](TenantInfo tenant, bool is_complete) {
    if (!is_complete || is_taken(tenant.name)) tenant.name = make_recovered_name(tenant.id);
    while (is_taken(tenant.name)) tenant.name += '_';
    new_names.insert(tenant.name);
    changes.emplace_back(PutTenant{std::move(tenant)});
  };
  for (TenantInfo tenant : lost_tenants.tenants) {
    if (changes.size() == kMaxTenantChangeCount) break;
    const TenantInfo* current = metadata.find_tenant(tenant.id);
    if (current == nullptr || is_staging_name(tenant.name)) continue;
    if (is_staging_name(current->name)) {
      const Version version =
          tenant.publication_version != 0 ? tenant.publication_version : lost_tenants.position;
      publish_tenant(std::move(tenant), version <= sources.get_newest_version());
      continue;
    }
    // Only a publication changes these two.
    tenant.name = current->name;
    tenant.publication_version = current->publication_version;
    if (serialize(tenant) != serialize(*current))
      changes.emplace_back(PutTenant{std::move(tenant)});
  }
  if (!changes.empty()) return changes;
  const PagedMap<TenantId>& names = metadata.get_tenant_names();
  for (auto entry = names.lower_bound(kStagingNamePrefix);
       entry != names.end() && changes.size() < kMaxTenantChangeCount; ++entry) {
    const TenantInfo& tenant = *metadata.find_tenant(entry->second);
    // The holder of a lease has no rows.
    if (!tenant.restore_lease.has_value()) publish_tenant(tenant, /*is_complete=*/false);
  }
  return changes;
}

std::vector<TenantId> list_sorted_tenant_ids(const Metadata& metadata) {
  std::vector<TenantId> ids;
  for (const auto& [name, id] : metadata.get_tenant_names()) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

void add_tenant_corrections(const std::vector<TenantId>& tenants, TeamId team,
                            const std::vector<TenantId>& known_tenants,
                            std::vector<AddressedControl>& controls) {
  TeamControl addition{TeamControl::Kind::add_tenants, {}, subtract_ids(tenants, known_tenants)};
  TeamControl removal{TeamControl::Kind::remove_tenants, {}, subtract_ids(known_tenants, tenants)};
  for (TeamControl* control : {&addition, &removal}) {
    if (!control->tenants.empty()) controls.push_back({team, std::move(*control)});
  }
}

}  // namespace cirrus
