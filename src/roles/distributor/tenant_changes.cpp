#include "roles/distributor/tenant_changes.h"

#include <set>

namespace cirrus::distributor {
namespace {

constexpr uint32_t kMaxListedTenants = 5'000;

}  // namespace

ListTenantsReply list_tenants(const Metadata& metadata, const ListTenantsRequest& request) {
  const uint32_t limit =
      request.limit == 0 ? kMaxListedTenants : std::min(request.limit, kMaxListedTenants);
  ListTenantsReply reply{.removed_tenant_count = metadata.get_removed_tenant_count(),
                         .metadata_version = metadata.get_version(),
                         .default_quota = metadata.get_default_quota()};
  const auto& names = metadata.get_tenant_names();
  for (auto name = names.lower_bound(request.names.begin);
       name != names.end() && name->first < request.names.end; ++name) {
    reply.has_more = reply.tenants.size() == limit;
    if (reply.has_more) break;
    reply.tenants.push_back(*metadata.find_tenant(name->second));
  }
  return reply;
}

Result<Changes> plan_tenant_changes(const Metadata& metadata, const ChangeTenantsRequest& request,
                                    uint64_t next_tenant_number) {
  CIRRUS_ASSERT(next_tenant_number >= metadata.get_next_tenant_number(),
                "tenant number {} has been used", next_tenant_number);
  const size_t tenant_count = request.deleted_tenants.size() + request.created_names.size();
  if (tenant_count > kMaxTenantsPerRequest) {
    return make_error(ErrorCode::transaction_too_large,
                      "the request changes {} tenants; the limit is {}", tenant_count,
                      kMaxTenantsPerRequest);
  }

  Changes changes;
  const std::set<TenantId> deleted(request.deleted_tenants.begin(), request.deleted_tenants.end());
  for (const TenantId id : deleted) {
    if (metadata.find_tenant(id) != nullptr) changes.emplace_back(RemoveTenant{id});
  }

  HashSet<BytesView> seen_names;
  for (const Bytes& name : request.created_names) {
    CIRRUS_RETURN_IF_ERROR(check_tenant_name(name));
    if (!seen_names.insert(name).second) continue;
    const TenantInfo* existing = metadata.find_tenant_by_name(name);
    if (existing != nullptr && !deleted.contains(existing->id)) {
      if (!request.is_exclusive || existing->creation_request_id == request.request_id) continue;
      return make_error(ErrorCode::tenant_already_exists, "tenant '{}' exists already",
                        escape_bytes(name));
    }
    if (request.removed_tenant_count != metadata.get_removed_tenant_count()) {
      return make_error(ErrorCode::not_committed,
                        "a tenant was removed while tenant '{}' was being created",
                        escape_bytes(name));
    }
    changes.emplace_back(PutTenant{{.id = make_tenant_id(next_tenant_number++),
                                    .name = name,
                                    .creation_request_id = request.request_id,
                                    .quota = metadata.get_default_quota()}});
  }
  return changes;
}

Changes plan_tenant_locks(const Metadata& metadata, const std::vector<TenantId>& tenants,
                          bool is_locked) {
  Changes changes;
  for (const TenantId id : tenants) {
    const TenantInfo* tenant = metadata.find_tenant(id);
    if (tenant == nullptr || tenant->is_locked == is_locked) continue;
    PutTenant change{*tenant};
    change.tenant.is_locked = is_locked;
    changes.emplace_back(std::move(change));
  }
  return changes;
}

}  // namespace cirrus::distributor
