#include "roles/rate_limiter/refusal_reasons.h"

namespace cirrus::rate_limiter {
namespace {

bool is_team_relevant(const Metadata& metadata, std::optional<TenantId> tenant, TeamId team) {
  if (!tenant.has_value()) return true;
  const KeyRange range = get_tenant_range(*tenant);
  for (const auto shard : metadata.get_shards().find_intersecting(range.begin, range.end)) {
    if (shard.value.owner == team) return true;
  }
  return false;
}

}  // namespace

void describe_team_lags(const TeamLags& lags, const Metadata& metadata,
                        std::optional<TenantId> tenant, std::vector<std::string>& reasons) {
  for (const auto& [team, lag] : lags) {
    if (!is_team_relevant(metadata, tenant, team)) continue;
    reasons.push_back(
        lag == kUnboundedLag
            ? fmt::format("storage team {} has no live member; its writers wait for it", team)
            : fmt::format("storage team {} lags by {:.2f} s; its heaviest writers wait for it",
                          team, to_seconds(lag)));
  }
}

void describe_refused_growth(const ClusterView& view, const Metadata& metadata,
                             std::optional<TenantId> tenant, std::vector<std::string>& reasons) {
  const auto find_relevant_tenant = [&](TenantId id) {
    return tenant.value_or(id) == id ? metadata.find_tenant(id) : nullptr;
  };
  if (view.is_log_space_low)
    reasons.emplace_back("a log's disk is almost full; only clears commit");
  for (const auto& [id, team] : metadata.get_teams()) {
    for (const GrowthRestriction& restriction : team.restrictions) {
      const TenantInfo* restricted = find_relevant_tenant(restriction.tenant);
      if (restricted == nullptr) continue;
      reasons.push_back(
          fmt::format("tenant \"{}\" has almost filled storage team {}; only its clears commit",
                      escape_bytes(restricted->name), id));
    }
    if (team.is_blocking_trim && is_team_relevant(metadata, tenant, id)) {
      reasons.push_back(fmt::format(
          "storage team {} has too few copies for a trim of the logs; only clears commit", id));
    }
    if (!team.is_full || !is_team_relevant(metadata, tenant, id)) continue;
    reasons.push_back(fmt::format("storage team {} is almost full; only clears commit", id));
  }
  for (const auto& [name, id] : metadata.get_restricted_tenants()) {
    const TenantInfo* restricted = find_relevant_tenant(id);
    if (restricted == nullptr || !restricted->is_over_storage_quota) continue;
    reasons.push_back(fmt::format("tenant \"{}\" exceeds its storage quota; only clears commit",
                                  escape_bytes(name)));
  }
}

}  // namespace cirrus::rate_limiter
