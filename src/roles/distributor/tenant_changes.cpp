#include "roles/distributor/tenant_changes.h"

#include <set>

#include "protocol/staging_tenant.h"

namespace cirrus::distributor {
namespace {

constexpr uint32_t kMaxListedTenants = 5'000;

Status check_tenant_read(const Metadata& metadata, const TenantRead& read) {
  const auto& names = metadata.get_tenant_names();
  const std::ranges::subrange current(
      names.lower_bound(read.names.begin),
      names.lower_bound(std::max(read.names.begin, read.names.end)));
  if (std::ranges::equal(current, read.ids, {}, &PagedMap<TenantId>::Entry::second)) return {};
  return make_error(ErrorCode::not_committed, "the tenants in [{}, {}) changed after the read",
                    escape_bytes(read.names.begin), escape_bytes(read.names.end));
}

}  // namespace

Result<ListTenantsReply> list_tenants(const Metadata& metadata, const ListTenantsRequest& request) {
  TenantMapHistory::IdsByName previous_ids;
  if (request.read_version != 0) {
    const TenantMapHistory& history = metadata.get_tenant_map_history();
    if (request.read_version < history.get_oldest_version()) {
      return make_error(ErrorCode::transaction_too_old,
                        "read_version {} is below the oldest version {} of the tenant map",
                        request.read_version, history.get_oldest_version());
    }
    previous_ids = history.find_previous_ids(request.names, request.read_version);
  }
  const uint32_t limit =
      request.limit == 0 ? kMaxListedTenants : std::min(request.limit, kMaxListedTenants);
  ListTenantsReply reply{.removed_tenant_count = metadata.get_removed_tenant_count(),
                         .metadata_version = metadata.get_version(),
                         .default_quota = metadata.get_default_quota()};
  const auto& names = metadata.get_tenant_names();
  for (auto name = names.lower_bound(request.names.begin);
       name != names.end() && name->first < request.names.end; ++name) {
    if (reply.tenants.size() > limit) break;
    if (previous_ids.contains(name->first) || is_staging_name(name->first)) continue;
    reply.tenants.push_back(*metadata.find_tenant(name->second));
  }
  for (const auto& [name, id] : previous_ids) {
    if (id.has_value() && !is_staging_name(name)) reply.tenants.push_back({*id, name});
  }
  std::ranges::sort(reply.tenants, {}, &TenantInfo::name);
  reply.has_more = reply.tenants.size() > limit;
  if (reply.has_more) reply.tenants.resize(limit);
  return reply;
}

Result<Changes> plan_tenant_changes(const Metadata& metadata, const ChangeTenantsRequest& request,
                                    uint64_t next_tenant_number) {
  CIRRUS_ASSERT(next_tenant_number >= metadata.get_next_tenant_number(),
                "tenant number {} has been used", next_tenant_number);
  for (const TenantRead& read : request.tenant_reads) {
    CIRRUS_RETURN_IF_ERROR(check_tenant_read(metadata, read));
  }
  // The resolvers check the ranges under this id, so they miss the writes to a recreated tenant.
  if (request.key_reads.has_value() && metadata.find_tenant(request.key_reads->tenant) == nullptr) {
    return make_error(ErrorCode::not_committed,
                      "tenant {:016x} was deleted after a read of its keys",
                      request.key_reads->tenant);
  }

  Changes changes;
  const std::set<TenantId> deleted(request.deleted_tenants.begin(), request.deleted_tenants.end());
  for (const TenantId id : deleted) {
    if (metadata.find_tenant(id) != nullptr) {
      changes.emplace_back(RemoveTenant{id});
    } else if (request.are_deletions_strict) {
      return make_error(ErrorCode::tenant_not_found, "tenant {:016x} has been deleted", id);
    }
  }

  HashSet<BytesView> seen_names;
  for (const Bytes& name : request.created_names) {
    if (!seen_names.insert(name).second) continue;
    const TenantInfo* existing = metadata.find_tenant_by_name(name);
    if (existing != nullptr && !deleted.contains(existing->id)) {
      if (!request.is_exclusive || existing->creation_request_id == request.request_id) continue;
      return make_error(ErrorCode::tenant_already_exists, "tenant '{}' exists already",
                        escape_bytes(name));
    }
    if (request.expiry_version == 0 &&
        request.removed_tenant_count != metadata.get_removed_tenant_count()) {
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

Result<Changes> plan_lock_change(const Metadata& metadata, const ChangeTenantLockRequest& request) {
  const TenantInfo* tenant = metadata.find_tenant(request.tenant);
  if (tenant == nullptr) {
    return make_error(ErrorCode::tenant_not_found, "tenant {:016x} has been deleted",
                      request.tenant);
  }
  if (request.lock_change_count <= tenant->lock_change_count) return Changes{};
  PutTenant change{*tenant};
  if (++change.tenant.lock_change_count == request.lock_change_count)
    return Changes{std::move(change)};
  return make_error(ErrorCode::not_committed, "lock_change_count {} does not follow {}",
                    request.lock_change_count, tenant->lock_change_count);
}

Result<Changes> plan_expiry_change(const Metadata& metadata, TenantId id, ExpiryState state,
                                   IncarnationId suspension_id) {
  const TenantInfo* tenant = metadata.find_tenant(id);
  if (tenant == nullptr) {
    return make_error(ErrorCode::tenant_not_found, "tenant {:016x} has been deleted", id);
  }
  const bool is_suspended =
      tenant->expiry != ExpiryState::unused && !tenant->is_expiry_active(suspension_id);
  if ((is_suspended ? ExpiryState::suspended : tenant->expiry) != state) return Changes{};
  PutTenant change{*tenant};
  change.tenant.expiry =
      is_staging_name(tenant->name) ? ExpiryState::suspended : ExpiryState::active;
  change.tenant.expiry_suspension_id = suspension_id;
  return Changes{std::move(change)};
}

Changes plan_expiry_suspensions(const Metadata& metadata, IncarnationId suspension_id) {
  constexpr size_t kMaxChangeCount = 1000;
  Changes changes;
  for (const auto& [name, id] : metadata.get_expiring_tenants()) {
    const TenantInfo& tenant = *metadata.find_tenant(id);
    if (tenant.is_expiry_active(suspension_id)) continue;
    PutTenant change{tenant};
    change.tenant.expiry = ExpiryState::suspended;
    changes.emplace_back(std::move(change));
    if (changes.size() == kMaxChangeCount) break;
  }
  return changes;
}

Result<Changes> plan_tenant_purge(const Metadata& metadata, const PurgeTenantsRequest& request) {
  if (request.tenants.size() > PurgeTenantsRequest::kMaxTenantCount) {
    return make_error(ErrorCode::invalid_argument, "the request has {} tenants; the limit is {}",
                      request.tenants.size(), PurgeTenantsRequest::kMaxTenantCount);
  }
  Changes changes;
  for (const TenantId id : std::set(request.tenants.begin(), request.tenants.end())) {
    if (metadata.find_tenant(id) != nullptr)
      changes.emplace_back(RemoveTenant{id, /*clears_rows=*/true});
  }
  return changes;
}

}  // namespace cirrus::distributor
