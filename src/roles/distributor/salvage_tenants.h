#pragma once

// Decides which tenants exist after a salvage.

#include <map>

#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/salvage_sources.h"

namespace cirrus::distributor {

using TenantsById = std::map<TenantId, TenantInfo>;

// Returns the tenants of the metadata or of the newest copy, whichever is later. Adds those whose
// rows come from a copy of an abandoned history, outside the shards of `deferred_teams`. A tenant
// that the metadata lacks keeps its entry of `former_tenants`, or else gets the name
// `recovered-<id>`.
TenantsById select_tenants(const SalvageSources& sources, const std::set<TeamId>& deferred_teams,
                           const TenantsById& former_tenants);

// Returns the next changes that lead from the tenants of `metadata` to `tenants`. They add a
// bounded count of ids to the teams' streams.
Changes plan_tenant_step(const Metadata& metadata, const TenantsById& tenants);

// Appends the controls that replace the sorted `known_tenants` of `team` by those of `metadata`.
void add_tenant_corrections(const Metadata& metadata, TeamId team,
                            const std::vector<TenantId>& known_tenants,
                            std::vector<AddressedControl>& controls);

}  // namespace cirrus::distributor
