#include "roles/distributor/restore_changes.h"

#include <set>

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

// Creates the lease's tenant if necessary. The service seconds are rounded down.
PutTenant put_lease(const Metadata& metadata, RestoreId restore, RestoreLease lease,
                    LeaseContext& context) {
  Bytes name = make_lease_name(restore);
  const TenantInfo* tenant = metadata.find_tenant_by_name(name);
  PutTenant change{tenant != nullptr
                       ? *tenant
                       : TenantInfo{make_tenant_id(context.next_tenant_number++), std::move(name)}};
  lease.end_seconds = context.service_seconds + 1 + RenewRestoreRequest::kLeaseDuration / 1s;
  change.tenant.restore_lease = std::move(lease);
  return change;
}

bool has_staging_tenants(const Metadata& metadata, RestoreId restore) {
  return std::ranges::binary_search(list_restores(metadata), restore);
}

}  // namespace

Status check_restore_continues(const Metadata& metadata, RestoreId restore,
                               IncarnationId incarnation) {
  if (!has_staging_tenants(metadata, restore)) return make_expired_lease_error();
  const RestoreLease* lease = find_restore_lease(metadata, restore);
  if (lease != nullptr && lease->incarnation == incarnation &&
      lease->salvage_version == metadata.get_salvage_version()) {
    return {};
  }
  return make_error(ErrorCode::commit_unknown_result_fatal,
                    "the rows of restore {:016x} may be incomplete after a forced recovery, a "
                    "restore of disks or an upgrade; repeat the command, which then starts again",
                    restore);
}

Result<Changes> plan_restore_begin(const Metadata& metadata, const BeginRestoreRequest& request,
                                   LeaseContext context) {
  if (request.names.size() > BeginRestoreRequest::kMaxNameCount) {
    return make_error(ErrorCode::invalid_argument, "the request has {} names; the limit is {}",
                      request.names.size(), BeginRestoreRequest::kMaxNameCount);
  }
  Changes changes;
  if (has_staging_tenants(metadata, request.restore)) {
    CIRRUS_RETURN_IF_ERROR(check_restore_continues(metadata, request.restore, context.incarnation));
  } else {
    const RestoreLease lease{.store_id = request.store_id,
                             .incarnation = context.incarnation,
                             .salvage_version = metadata.get_salvage_version()};
    changes.emplace_back(put_lease(metadata, request.restore, lease, context));
  }
  HashSet<BytesView> seen_names;
  for (const Bytes& name : request.names) {
    CIRRUS_RETURN_IF_ERROR(check_name(name, seen_names));
    if (name != kDefaultTenantName || !request.replaces_default_tenant) {
      CIRRUS_RETURN_IF_ERROR(check_name_is_free(metadata, name));
    }
    Bytes staging_name = make_staging_name(request.restore, name);
    if (metadata.find_tenant_by_name(staging_name) != nullptr) continue;
    changes.emplace_back(
        PutTenant{{make_tenant_id(context.next_tenant_number++), std::move(staging_name)}});
  }
  return changes;
}

Result<Changes> plan_staging_split(const Metadata& metadata, RestoreId restore,
                                   const StagingSplit& split) {
  const TenantInfo* tenant = metadata.find_tenant(split.tenant);
  if (tenant == nullptr || !tenant->name.starts_with(make_staging_name(restore, {})))
    return make_expired_lease_error();
  if (split.keys.size() > StagingSplit::kMaxKeyCount) {
    return make_error(ErrorCode::invalid_argument, "the split has {} keys; the limit is {}",
                      split.keys.size(), StagingSplit::kMaxKeyCount);
  }
  std::set<Bytes> boundaries{encode_big_endian(split.tenant), encode_big_endian(split.tenant + 1)};
  for (const Bytes& key : split.keys) {
    CIRRUS_RETURN_IF_ERROR(check_key(key));
    if (key < kUserKeyEnd) boundaries.insert(make_absolute_key(split.tenant, key));
  }
  Changes changes;
  for (const Bytes& boundary : boundaries) {
    const auto shard = metadata.get_shards().find(boundary);
    if (shard.begin == boundary) continue;
    if (shard.value.destination != kNoTeam) return Error{ErrorCode::unavailable, {}};
    changes.emplace_back(AssignShard{{boundary, Bytes(shard.end)}, shard.value});
  }
  return changes;
}

Result<Changes> plan_restore_renewal(const Metadata& metadata, RestoreId restore,
                                     LeaseContext context) {
  CIRRUS_RETURN_IF_ERROR(check_restore_continues(metadata, restore, context.incarnation));
  const RestoreLease& lease = *find_restore_lease(metadata, restore);
  PutTenant change = put_lease(metadata, restore, lease, context);
  if (change.tenant.restore_lease->end_seconds <= lease.end_seconds) return Changes{};
  return Changes{std::move(change)};
}

Result<Changes> plan_restore_publication(const Metadata& metadata,
                                         const PublishRestoreRequest& request,
                                         IncarnationId incarnation) {
  // The publication is atomic, so one renamed tenant proves it, even if others have been deleted.
  if (std::ranges::any_of(request.tenants, [&](const RestoredTenant& restored) {
        const TenantInfo* tenant = metadata.find_tenant(restored.id);
        return tenant != nullptr && tenant->name == restored.name;
      })) {
    return Changes{};
  }
  if (request.tenants.empty() && !has_staging_tenants(metadata, request.restore)) return Changes{};
  CIRRUS_RETURN_IF_ERROR(check_restore_continues(metadata, request.restore, incarnation));
  const TenantId lease_tenant = metadata.find_tenant_by_name(make_lease_name(request.restore))->id;
  Changes changes{RemoveTenant{lease_tenant, /*clears_rows=*/true}};
  const TenantInfo* replaced = nullptr;
  if (request.replacement.has_value()) {
    replaced = metadata.find_tenant(request.replacement->default_tenant);
    if (replaced != nullptr) changes.emplace_back(RemoveTenant{replaced->id});
    changes.emplace_back(SetDefaultQuota{request.replacement->default_quota});
  }
  HashSet<BytesView> seen_names;
  size_t feed_count = 0;
  for (const auto& [name, quota, id, is_read_only, source_feeds] : request.tenants) {
    CIRRUS_RETURN_IF_ERROR(check_name(name, seen_names));
    if (replaced == nullptr || replaced->name != name) {
      CIRRUS_RETURN_IF_ERROR(check_name_is_free(metadata, name));
    }
    const TenantInfo* tenant = metadata.find_tenant(id);
    if (tenant == nullptr || tenant->name != make_staging_name(request.restore, name)) {
      return make_expired_lease_error();
    }
    const Result<std::vector<FeedInfo>> feeds = restart_feeds(source_feeds);
    CIRRUS_RETURN_IF_ERROR(feeds);
    feed_count += feeds->size();
    changes.emplace_back(PutTenant{{.id = id,
                                    .name = name,
                                    .quota = quota,
                                    .lock_change_count = is_read_only ? 1U : 0U,
                                    .feeds = *feeds,
                                    .expiry = tenant->expiry}});
  }
  feed_count -= std::min(feed_count, replaced == nullptr ? 0 : replaced->feeds.size());
  CIRRUS_RETURN_IF_ERROR(check_cluster_feed_count(metadata, feed_count));
  return changes;
}

// The lease goes first, so that no other step continues a partly deleted restore.
Changes plan_restore_abort(const Metadata& metadata, RestoreId restore) {
  const Bytes prefix = make_staging_name(restore, {});
  const PagedMap<TenantId>& names = metadata.get_tenant_names();
  const TenantInfo* lease_tenant = metadata.find_tenant_by_name(make_lease_name(restore));
  Changes changes;
  if (lease_tenant != nullptr) {
    changes.emplace_back(RemoveTenant{lease_tenant->id, /*clears_rows=*/true});
  }
  for (auto name = names.lower_bound(prefix);
       name != names.end() && name->first.starts_with(prefix) &&
       changes.size() < BeginRestoreRequest::kMaxNameCount;
       ++name) {
    if (lease_tenant != nullptr && name->second == lease_tenant->id) continue;
    changes.emplace_back(RemoveTenant{name->second, /*clears_rows=*/true});
  }
  return changes;
}

Changes plan_lease_expiry(const Metadata& metadata, RestoreId restore, LeaseContext context) {
  if (!has_staging_tenants(metadata, restore)) return {};
  const RestoreLease* lease = find_restore_lease(metadata, restore);
  if (lease == nullptr) return {put_lease(metadata, restore, {}, context)};
  if (context.service_seconds < lease->end_seconds) return {};
  return plan_restore_abort(metadata, restore);
}

}  // namespace cirrus::distributor
