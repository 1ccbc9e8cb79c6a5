#include "roles/distributor/restore_changes.h"

#include "roles/distributor/feed_changes.h"

namespace cirrus::distributor {
namespace {

Status check_name(const Bytes& name, HashSet<BytesView>& seen_names) {
  if (seen_names.insert(name).second) return check_tenant_name(name);
  return make_error(ErrorCode::invalid_argument, "tenant '{}' is listed twice", escape_bytes(name));
}

Status check_name_is_free(const Metadata& metadata, const Bytes& name) {
  if (metadata.find_tenant_by_name(name) == nullptr) return {};
  return make_error(ErrorCode::tenant_already_exists,
                    "tenant '{}' exists already; choose another name", escape_bytes(name));
}

}  // namespace

Result<Changes> plan_restore_begin(const Metadata& metadata, const BeginRestoreRequest& request,
                                   uint64_t next_tenant_number) {
  if (request.names.size() > BeginRestoreRequest::kMaxNameCount) {
    return make_error(ErrorCode::invalid_argument, "the request has {} names; the limit is {}",
                      request.names.size(), BeginRestoreRequest::kMaxNameCount);
  }
  Changes changes;
  HashSet<BytesView> seen_names;
  for (const Bytes& name : request.names) {
    CIRRUS_RETURN_IF_ERROR(check_name(name, seen_names));
    if (name != kDefaultTenantName || !request.replaces_default_tenant) {
      CIRRUS_RETURN_IF_ERROR(check_name_is_free(metadata, name));
    }
    Bytes staging_name = make_staging_name(request.restore, name);
    if (metadata.find_tenant_by_name(staging_name) != nullptr) continue;
    changes.emplace_back(
        PutTenant{{make_tenant_id(next_tenant_number++), std::move(staging_name)}});
  }
  return changes;
}

Result<Changes> plan_restore_publication(const Metadata& metadata,
                                         const PublishRestoreRequest& request) {
  // The publication is atomic, so one renamed tenant proves it, even if others have been deleted.
  if (std::ranges::any_of(request.tenants, [&](const RestoredTenant& restored) {
        const TenantInfo* tenant = metadata.find_tenant(restored.id);
        return tenant != nullptr && tenant->name == restored.name;
      })) {
    return Changes{};
  }
  Changes changes;
  HashSet<BytesView> seen_names;
  for (const auto& [name, quota, id, is_read_only, source_feeds] : request.tenants) {
    CIRRUS_RETURN_IF_ERROR(check_name(name, seen_names));
    CIRRUS_RETURN_IF_ERROR(check_name_is_free(metadata, name));
    const TenantInfo* tenant = metadata.find_tenant(id);
    if (tenant == nullptr || tenant->name != make_staging_name(request.restore, name)) {
      return make_expired_lease_error();
    }
    const Result<std::vector<FeedInfo>> feeds = restart_feeds(source_feeds);
    CIRRUS_RETURN_IF_ERROR(feeds);
    changes.emplace_back(PutTenant{{.id = id,
                                    .name = name,
                                    .quota = quota,
                                    .lock_change_count = is_read_only ? 1U : 0U,
                                    .feeds = *feeds,
                                    .expiry = tenant->expiry}});
  }
  return changes;
}

Changes plan_restore_abort(const Metadata& metadata, RestoreId restore) {
  const Bytes prefix = make_staging_name(restore, {});
  const PagedMap<TenantId>& names = metadata.get_tenant_names();
  Changes changes;
  for (auto name = names.lower_bound(prefix);
       name != names.end() && name->first.starts_with(prefix) &&
       changes.size() < BeginRestoreRequest::kMaxNameCount;
       ++name) {
    changes.emplace_back(RemoveTenant{name->second, /*clears_rows=*/true});
  }
  return changes;
}

std::vector<RestoreId> list_restores(const Metadata& metadata) {
  const PagedMap<TenantId>& names = metadata.get_tenant_names();
  std::vector<RestoreId> restores;
  for (auto name = names.lower_bound(kStagingNamePrefix); name != names.end();
       name = names.lower_bound(make_staging_name(restores.back(), "\xff"))) {
    restores.push_back(get_restore_id(name->first));
  }
  return restores;
}

}  // namespace cirrus::distributor
