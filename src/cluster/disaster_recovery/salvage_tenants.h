#pragma once

// Decides which tenants exist after a salvage. This runs on the event loop, so the results are
// differences from the metadata, and not copies of all tenants.

#include <map>

#include "cluster/disaster_recovery/salvage_sources.h"

namespace cirrus {

using TenantsById = std::map<TenantId, TenantInfo>;

TenantsById index_tenants(const std::vector<TenantInfo>& tenants);

struct TenantDifference {
  std::vector<TenantId> removed_ids;  // Sorted.
  std::vector<TenantId> added_ids;    // Sorted by tenant number.
};

// Selects the tenants of the metadata or of the newest copy, whichever is later. Adds those that an
// abandoned history has created, if their rows come from its copy and are outside the shards of
// `blocked_teams`. Those of deferred or empty ranges are added too if a later one is, because the
// next salvage would take them for deleted.
TenantDifference select_tenants(const SalvageSources& sources,
                                const std::set<TeamId>& blocked_teams);

inline constexpr BytesView kRecoveredNamePrefix = "recovered-";

// The name of an added tenant whose former name is unknown or taken.
Bytes make_recovered_name(TenantId id);

// Returns the next changes of `difference`, which add a bounded count of ids to the teams' streams.
// An added tenant keeps its entry of `former_tenants`. It loses its name if that is taken, or if a
// restore has published it after `newest_version`, so that it may lack rows.
std::vector<MetadataChange> plan_tenant_step(const Metadata& metadata,
                                             const TenantDifference& difference,
                                             const TenantsById& former_tenants,
                                             Version newest_version);

// Whether the rows of the salvage may reflect deltas that the metadata lacks.
bool is_metadata_outdated(const SalvageSources& sources);

// Returns the next changes that give existing tenants their record of `lost_tenants`, the newest
// metadata that the logs lack. A staging tenant may have been published since, so it never stays
// one: it gets its final name if the kept rows are complete, and otherwise its recovered name.
// Requires: is_metadata_outdated(), and plan_tenant_step() has no change.
std::vector<MetadataChange> plan_record_step(const SalvageSources& sources,
                                             const KnownTenants& lost_tenants);

std::vector<TenantId> list_sorted_tenant_ids(const Metadata& metadata);

// Appends the controls that replace `known_tenants` of `team` by `tenants`. Both are sorted.
void add_tenant_corrections(const std::vector<TenantId>& tenants, TeamId team,
                            const std::vector<TenantId>& known_tenants,
                            std::vector<AddressedControl>& controls);

}  // namespace cirrus
