#include "roles/distributor/change_describer.h"

#include <fmt/ranges.h>

#include "cluster/audit/cluster_changes.h"

namespace cirrus::distributor {
namespace {

std::string quote_name(BytesView name) {
  return fmt::format("'{}'", escape_bytes(name, kMaxTenantNameBytes));
}

// A request may name thousands of tenants, so one phrase has several.
void add_phrases(std::string_view verb, const auto& tenants, auto get_name,
                 ChangeDescriptions& changes) {
  constexpr size_t kNamesPerPhrase = 100;
  for (auto tenant = tenants.begin(); tenant != tenants.end();) {
    std::vector<std::string> names;
    while (tenant != tenants.end() && names.size() < kNamesPerPhrase)
      names.push_back(get_name(*tenant++));
    changes.push_back(fmt::format("{} {}", verb, fmt::join(names, ", ")));
  }
}

}  // namespace

std::string ChangeDescriber::name_tenant(TenantId id) const {
  const TenantInfo* tenant = metadata_.find_tenant(id);
  return tenant == nullptr ? fmt::format("{:016x}", id) : quote_name(tenant->name);
}

ChangeDescriptions ChangeDescriber::operator()(const ChangeTenantsRequest& request) const {
  ChangeDescriptions changes;
  add_phrases("delete tenant", request.deleted_tenants,
              std::bind_front(&ChangeDescriber::name_tenant, this), changes);
  add_phrases("create tenant", request.created_names, quote_name, changes);
  return changes;
}

ChangeDescriptions ChangeDescriber::operator()(const SetTenantQuotaRequest& request) const {
  const TenantQuota& quota = request.quota;
  return {fmt::format(
      "set quota of {} to reads_per_second {}, commits_per_second {}, storage_bytes {}, "
      "read_bytes_per_second {}, write_bytes_per_second {}",
      request.is_default ? "new tenants" : "tenant " + quote_name(request.name),
      quota.reads_per_second, quota.commits_per_second, quota.storage_bytes,
      quota.read_bytes_per_second, quota.write_bytes_per_second)};
}

ChangeDescriptions ChangeDescriber::operator()(const ChangeFeedRequest& request) const {
  const std::string feed = fmt::format("feed {} of tenant {}", quote_name(request.feed.name),
                                       name_tenant(request.tenant));
  if (request.is_deletion) return {"delete " + feed};
  return {fmt::format("create {} with prefix {} and retention {} s", feed,
                      quote_name(request.feed.prefix), request.feed.retention / 1s)};
}

ChangeDescriptions ChangeDescriber::operator()(const ChangeTenantLockRequest& request) const {
  const TenantInfo changed{.lock_change_count = request.lock_change_count};
  return {fmt::format("{} tenant {}", changed.is_read_only() ? "lock" : "unlock",
                      name_tenant(request.tenant))};
}

ChangeDescriptions ChangeDescriber::operator()(const ResumeExpiryRequest& request) const {
  return {fmt::format("resume expiry of tenant {}", name_tenant(request.tenant))};
}

ChangeDescriptions ChangeDescriber::operator()(const PurgeTenantsRequest& request) const {
  ChangeDescriptions changes;
  add_phrases("force deletion of tenant", request.tenants,
              std::bind_front(&ChangeDescriber::name_tenant, this), changes);
  return changes;
}

ChangeDescriptions ChangeDescriber::operator()(const RelayConfigurationRequest& relay) const {
  return describe_configuration(relay.request);
}

ChangeDescriptions ChangeDescriber::operator()(const backup::CopyTenantRequest& request) const {
  if (request.cursor.has_value()) return {};
  return {"begin copy of tenant " + name_tenant(request.tenant)};
}

ChangeDescriptions ChangeDescriber::operator()(const BeginRestoreRequest& request) const {
  ChangeDescriptions changes;
  add_phrases(fmt::format("begin restore {:016x} of tenant", request.restore), request.names,
              quote_name, changes);
  return changes;
}

ChangeDescriptions ChangeDescriber::operator()(const PublishRestoreRequest& request) const {
  ChangeDescriptions changes;
  add_phrases(
      fmt::format("complete restore {:016x} of tenant", request.restore), request.tenants,
      [](const RestoredTenant& tenant) { return quote_name(tenant.name); }, changes);
  return changes;
}

ChangeDescriptions ChangeDescriber::operator()(const AbortRestoreRequest& request) const {
  return {fmt::format("abort restore {:016x}", request.restore)};
}

}  // namespace cirrus::distributor
