#include "roles/distributor/growth_planner.h"

#include <algorithm>
#include <ranges>

#include "base/keep_largest.h"
#include "base/probe.h"

namespace cirrus::distributor {
namespace {

constexpr int64_t kAllowancesPerMargin = 8;
// A written byte lowers the surplus by up to this many, if all replicas share a disk.
constexpr int64_t kMaxSpaceAmplification = 8;

// For each periodic check.
constexpr size_t kMaxRefusedCheckCount = 256;
constexpr size_t kMaxQuotaCheckCount = 16;
constexpr size_t kMaxVisitedNameCount = 1000;
// A clear counts only once it is persisted, so one check after a commit is not enough.
constexpr int kChecksAfterCommit = 8;

// Of the estimates of the tenants that one measurement counts exactly.
constexpr uint64_t kMaxConfirmedBytes = 32 * kMebibyte;
constexpr uint64_t kMaxRecountedBytes = 8 * kMebibyte;  // Of those that are refused already.
// The sample of unpersisted rows can miss all rows of a tenant that exceeds a smaller quota.
constexpr uint64_t kMinSampledQuotaBytes = 256 * kKibibyte;

uint64_t subtract_or_zero(uint64_t minuend, uint64_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

}  // namespace

GrowthPlanner::TeamSpace GrowthPlanner::assess_space(const Team& team) const {
  TeamSpace space;
  for (const TeamMember& member : team.members) {
    const NodeReport* report = health_table_.find_live_node(member.node.id);
    if (report == nullptr) continue;
    space.can_end_restrictions &= health_table_.can_end_restrictions(*report);
    if (const int64_t bytes = health_table_.get_surplus_bytes(*report);
        bytes < space.surplus_bytes) {
      space.surplus_bytes = bytes;
      space.allowance_bytes = NodeHealthTable::get_margin_bytes(*report) / kAllowancesPerMargin;
    }
  }
  space.can_end_restrictions &= space.surplus_bytes != INT64_MAX;
  return space;
}

uint64_t GrowthPlanner::compute_max_unmeasured_bytes(const Metadata& metadata) const {
  uint64_t byte_count = UINT64_MAX;
  for (const auto& [id, team] : metadata.get_teams()) {
    const TeamSpace space = assess_space(team);
    const uint64_t safe_bytes = std::max<int64_t>(space.surplus_bytes, 0) / kMaxSpaceAmplification;
    byte_count = std::min(byte_count, std::max(safe_bytes, space.allowance_bytes));
  }
  return byte_count;
}

void GrowthPlanner::record_writes(const TenantWritesMessage& message, const Metadata& metadata) {
  const uint64_t max_unmeasured_bytes = compute_max_unmeasured_bytes(metadata);
  for (const auto& [id, byte_count] : message.tenants) {
    const TenantInfo* tenant = metadata.find_tenant(id);
    if (tenant == nullptr) continue;
    if (tenant->is_over_storage_quota) {
      remaining_check_counts_[id] = kChecksAfterCommit;
      continue;
    }
    Account& account = accounts_[id];
    account.written_bytes += byte_count;
    const uint64_t new_bytes = account.get_uncovered_bytes();
    const uint64_t quota = tenant->quota.storage_bytes;
    const bool may_exceed_quota =
        quota != 0 && new_bytes > subtract_or_zero(quota, account.stored_bytes.value_or(quota));
    if (may_exceed_quota || new_bytes > max_unmeasured_bytes) due_tenants_.insert(id);
  }
}

void GrowthPlanner::schedule_periodic_checks(const Metadata& metadata) {
  schedule_next_tenants(metadata, metadata.get_restricted_tenants(), kMaxRefusedCheckCount,
                        next_refused_name_);
  schedule_next_tenants(metadata, metadata.get_tenant_names(), kMaxQuotaCheckCount,
                        next_checked_name_);
  for (auto& [id, check_count] : remaining_check_counts_) {
    const TenantInfo* tenant = metadata.find_tenant(id);
    const bool is_refused = tenant != nullptr && tenant->is_over_storage_quota;
    if (is_refused) due_tenants_.insert(id);
    check_count = is_refused ? check_count - 1 : 0;
  }
  std::erase_if(remaining_check_counts_, [](const auto& entry) { return entry.second == 0; });
  for (const auto& [id, team] : metadata.get_teams()) {
    for (const GrowthRestriction& restriction : team.restrictions) {
      due_tenants_.insert(restriction.tenant);
    }
  }

  std::erase_if(baselines_, [&](const auto& entry) {
    const Team* team = metadata.find_team(entry.first);
    return team == nullptr || assess_space(*team).surplus_bytes >= 0;
  });
  const uint64_t removed_count = metadata.get_removed_tenant_count();
  if (std::exchange(removed_tenant_count_, removed_count) == removed_count) return;
  boost::unordered::erase_if(
      accounts_, [&](const auto& entry) { return metadata.find_tenant(entry.first) == nullptr; });
}

void GrowthPlanner::schedule_next_tenants(const Metadata& metadata, const PagedMap<TenantId>& names,
                                          size_t max_count, Bytes& next_name) {
  auto position = names.lower_bound(next_name);
  for (size_t visit_count = 0, due_count = 0;
       position != names.end() && due_count < max_count && visit_count < kMaxVisitedNameCount;
       ++position, ++visit_count) {
    if (metadata.find_tenant(position->second)->quota.storage_bytes == 0) continue;
    due_tenants_.insert(position->second);
    ++due_count;
  }
  next_name = position == names.end() ? Bytes() : position->first;
}

std::set<TenantId> GrowthPlanner::take_due_tenants() {
  std::vector<TenantWrites> heaviest;
  heaviest.reserve(due_tenants_.size());
  for (const TenantId id : due_tenants_)
    heaviest.push_back({id, accounts_[id].get_uncovered_bytes()});
  keep_largest(heaviest, MeasureTenantsRequest::kMaxTenantCount, &TenantWrites::byte_count);

  std::set<TenantId> tenants;
  for (const TenantWrites& writes : heaviest) {
    tenants.insert(due_tenants_.extract(writes.tenant));
    Account& account = accounts_[writes.tenant];
    account.covered_position =
        std::exchange(account.last_measurement_position, account.written_bytes);
    account.stored_bytes.reset();  // In case the measurement fails.
  }
  return tenants;
}

std::set<TenantId> GrowthPlanner::take_unconfirmed_tenants(const Metadata& metadata,
                                                           TenantMeasurements& measurements) {
  std::set<TenantId> tenants;
  uint64_t total_bytes = 0;
  uint64_t refused_bytes = 0;
  std::erase_if(measurements, [&](const auto& entry) {
    const TenantInfo* tenant = metadata.find_tenant(entry.first);
    if (tenant == nullptr) return false;
    const uint64_t quota = tenant->quota.storage_bytes;
    const uint64_t byte_count = std::max(sum_bytes(entry.second), quota);
    if (quota == 0 || byte_count > kMaxExactBytes) return false;
    const bool exceeds_quota = byte_count > quota;
    if (!exceeds_quota && quota >= kMinSampledQuotaBytes) return false;
    if (exceeds_quota && tenant->is_over_storage_quota) {
      // An estimate lacks unpersisted clears. It suffices if there are many such tenants.
      if (!remaining_check_counts_.contains(tenant->id) || refused_bytes >= kMaxRecountedBytes)
        return false;
      refused_bytes += byte_count;
      return tenants.insert(tenant->id).second;
    }
    total_bytes += byte_count;
    (total_bytes <= kMaxConfirmedBytes ? tenants : due_tenants_).insert(entry.first);
    return true;
  });
  return tenants;
}

std::vector<TenantId> GrowthPlanner::list_fullest_tenants(const Metadata& metadata,
                                                          size_t max_count) const {
  using Entry = std::pair<TenantId, double>;
  std::vector<Entry> fractions;
  for (const auto& [id, account] : accounts_) {
    const TenantInfo* tenant = metadata.find_tenant(id);
    if (tenant == nullptr || tenant->quota.storage_bytes == 0) continue;
    fractions.emplace_back(id, static_cast<double>(account.last_stored_bytes) /
                                   static_cast<double>(tenant->quota.storage_bytes));
  }
  std::ranges::sort(fractions);
  keep_largest(fractions, max_count, &Entry::second);
  const auto ids = fractions | std::views::keys;
  return {ids.begin(), ids.end()};
}

Changes GrowthPlanner::plan(const Metadata& metadata, const TenantMeasurements& measurements) {
  Changes changes;
  std::map<TeamId, std::map<TenantId, uint64_t>> stored_bytes_by_team;
  for (const auto& [id, byte_counts] : measurements) {
    const TenantInfo* tenant = metadata.find_tenant(id);
    if (tenant == nullptr) continue;
    for (const auto& [team, byte_count] : byte_counts) stored_bytes_by_team[team][id] = byte_count;
    const uint64_t stored_bytes = sum_bytes(byte_counts);
    Account& account = accounts_[id];
    account.stored_bytes = account.last_stored_bytes = stored_bytes;
    const uint64_t quota = tenant->quota.storage_bytes;
    const bool is_over_quota = quota != 0 && stored_bytes > quota;
    if (is_over_quota == tenant->is_over_storage_quota) continue;
    CIRRUS_PROBE("a tenant crosses its storage quota");
    PutTenant change{*tenant};
    change.tenant.is_over_storage_quota = is_over_quota;
    changes.emplace_back(std::move(change));
  }

  for (const auto& [id, current_team] : metadata.get_teams()) {
    std::map<TenantId, uint64_t>& stored_bytes = stored_bytes_by_team[id];
    // A restricted tenant may have been deleted, or its shards may have moved.
    for (const GrowthRestriction& restriction : current_team.restrictions) {
      if (measurements.contains(restriction.tenant))
        stored_bytes.try_emplace(restriction.tenant, 0);
    }
    if (stored_bytes.empty()) continue;
    Team team = current_team;
    update_restrictions(team, stored_bytes);
    if (team != current_team) changes.emplace_back(PutTeam{std::move(team)});
  }
  return changes;
}

void GrowthPlanner::update_restrictions(Team& team,
                                        const std::map<TenantId, uint64_t>& stored_bytes) {
  const TeamSpace space = assess_space(team);
  std::erase_if(team.restrictions, [&](const GrowthRestriction& restriction) {
    const auto size = stored_bytes.find(restriction.tenant);
    return space.can_end_restrictions ||
           (size != stored_bytes.end() && size->second <= restriction.release_bytes);
  });

  for (const auto& [tenant, byte_count] : stored_bytes) {
    const Account& account = accounts_[tenant];
    const Baseline current{byte_count, account.covered_position};
    Baseline& baseline = baselines_[team.id].try_emplace(tenant, current).first->second;
    if (space.surplus_bytes >= 0 || byte_count < baseline.stored_bytes) baseline = current;
    // A shard that moves to the team adds bytes that the tenant has not written.
    const uint64_t growth_bytes = std::min(byte_count - baseline.stored_bytes,
                                           account.written_bytes - baseline.written_bytes);
    if (growth_bytes <= space.allowance_bytes || team.is_restricted(tenant)) continue;
    CIRRUS_PROBE("a tenant that fills a team is restricted");
    team.restrictions.push_back(
        {tenant, subtract_or_zero(baseline.stored_bytes, space.allowance_bytes)});
  }
}

}  // namespace cirrus::distributor
