#include "restore/restore.h"

#include "base/software_version.h"
#include "client/transaction.h"
#include "restore/staging.h"
#include "restore/staging_splits.h"

namespace cirrus {
namespace {

// All that determines the transactions of a restore, apart from the names of its tenants.
struct RestoreFingerprint {
  uint64_t store_id = 0;
  Version version = 0;
  backup::SequenceNumber first_sequence = 0;
  backup::SequenceNumber last_sequence = 0;
  std::optional<TenantId> tenant;  // Empty for all.
  RestoreOptions options;
  std::string software_version;
  CIRRUS_FIELDS((1, store_id), (2, version), (3, first_sequence), (4, last_sequence), (5, tenant),
                (6, options), (7, software_version));
};

// Returns the tenants to restore, with their ids in the backup and their new names.
Result<std::vector<backup::CatalogTenant>> select_tenants(const backup::TenantCatalog& catalog,
                                                          const RestoreRequest& request,
                                                          Version version) {
  std::vector<backup::CatalogTenant> tenants;
  if (!request.tenant_name.has_value()) {
    for (const auto& [name, tenant] : catalog.tenants) tenants.push_back(tenant);
    return tenants;
  }
  const Bytes& name = *request.tenant_name;
  if (const auto tenant = catalog.tenants.find(name); tenant != catalog.tenants.end()) {
    tenants.push_back({.id = tenant->second.id,
                       .name = request.new_name.value_or(name),
                       .quota = tenant->second.quota,
                       .feeds = tenant->second.feeds});
    return tenants;
  }
  const auto deletion = catalog.deletion_versions.find(name);
  return make_error(ErrorCode::tenant_not_found, "the backup has no tenant '{}' at version {}; {}",
                    escape_bytes(name), version,
                    deletion == catalog.deletion_versions.end()
                        ? "if it has been deleted, pass an earlier --version or --time"
                        : fmt::format("pass --version {} for its state before the deletion",
                                      deletion->second - 1));
}

Task<Result<RangeResult>> read_first_row(Transaction& transaction) {
  return transaction.get_range({"", Bytes(kUserKeyEnd)}, {.row_limit = 1});
}

// Returns the id of the default tenant, or 0.
Task<Result<TenantId>> check_cluster_is_empty(Database& database) {
  constexpr std::string_view kAdvice = "a restore without --tenant needs an empty cluster";
  const auto tenants = co_await database.list_tenants({"", "\xff"}, 2);
  CIRRUS_CO_RETURN_IF_ERROR(tenants);
  for (const TenantInfo& tenant : *tenants) {
    if (tenant.name != kDefaultTenantName) {
      co_return make_error(ErrorCode::tenant_already_exists, "tenant '{}' exists, but {}",
                           escape_bytes(tenant.name), kAdvice);
    }
    const Result<RangeResult> range =
        co_await run_transaction(database, database.open_tenant(tenant.name), read_first_row);
    CIRRUS_CO_RETURN_IF_ERROR(range);
    if (!range->rows.empty()) {
      co_return make_error(ErrorCode::tenant_not_empty, "tenant '{}' has keys, but {}", tenant.name,
                           kAdvice);
    }
  }
  co_return tenants->empty() ? 0 : tenants->front().id;
}

Task<Result<restore::WrittenData>> replay_plan(const backup::Repository& repository,
                                               backup::RestorePlan plan,
                                               std::vector<TenantId> tenants,
                                               backup::ReplayTarget& target) {
  const Status status = co_await replay_tenants(repository, plan, std::move(tenants), target);
  if (!status.is_ok()) co_return co_await explain_read_error(repository, plan, status.get_error());
  co_return restore::WrittenData{plan.version};
}

// With `is_import`, the request's tenant is the only one of the catalog.
Task<Result<restore::TenantSource>> make_source(const backup::Repository& repository,
                                                RestoreRequest request, bool is_import,
                                                const BackupStatus& cluster,
                                                RestoreProgress& progress) {
  const Result<backup::RestorePlan> plan = co_await plan_restore(repository, request.point);
  CIRRUS_CO_RETURN_IF_ERROR(plan);
  if (!request.point.version && !request.point.time) progress.latest_time = plan->window_end_time;
  const Result<backup::TenantCatalog> catalog = co_await read_catalog(repository, *plan);
  if (!catalog.is_ok())
    co_return co_await explain_read_error(repository, *plan, catalog.get_error());
  if (is_import)
    request.tenant_name = catalog->tenants.empty() ? Bytes() : catalog->tenants.begin()->first;
  const auto tenants = select_tenants(*catalog, request, plan->version);
  CIRRUS_CO_RETURN_IF_ERROR(tenants);

  std::vector<TenantId> ids(tenants->size());
  std::ranges::transform(*tenants, ids.begin(), &backup::CatalogTenant::id);
  restore::TenantSource source{
      .tenants = *tenants,
      .splits = restore::plan_splits(catalog->page_sizes, ids, request.options.min_shard_bytes),
      .write_data = [&repository, plan = *plan, ids](backup::ReplayTarget& target) {
        return replay_plan(repository, plan, ids, target);
      }};
  if (!request.tenant_name.has_value())
    source.replacement = {.default_quota = catalog->default_quota};
  const bool is_other_instance = repository.get_identity().owner.instance_id != cluster.instance_id;
  // A copy of this cluster's disks has its instance id, and without a mark its incarnation too, so
  // only the store of the running backup is known to hold this history.
  const bool is_own_backup =
      cluster.configuration.has_value() &&
      cluster.configuration->destination.store_id == repository.get_identity().store_id;
  source.is_from_other_cluster =
      is_other_instance || !is_own_backup ||
      (cluster.lineage.has_value() && cluster.lineage->get_id() != plan->incarnation);
  // Two clusters share only the time of the wall clocks. A later step can undo an accepted one, so
  // only the offsets that make a deadline late count.
  if (is_other_instance) {
    source.deadline_shift = std::max<Duration>(plan->wall_offset, 0s) -
                            std::min<Duration>(cluster.get_min_wall_offset(), 0s);
  }
  if (!ids.empty()) {
    source.fingerprint = serialize(RestoreFingerprint{
        repository.get_identity().store_id, plan->version, plan->pass.first_sequence,
        plan->last_sequence,
        request.tenant_name.has_value() ? std::optional(ids.front()) : std::nullopt,
        request.options, std::string(get_software_version())});
    if (!is_import && !request.point.time.has_value())
      source.resumption_advice = fmt::format(" with --version {}", plan->version);
  }
  co_return source;
}

Task<Status> run_restore(Database& database, RestoreRequest request, bool is_import,
                         RestoreProgress& progress) {
  if (request.new_name.has_value()) CIRRUS_CO_RETURN_IF_ERROR(check_tenant_name(*request.new_name));
  const Result<BackupStatus> cluster =
      co_await BackupClient(database).get_status({.should_measure_clocks = true});
  CIRRUS_CO_RETURN_IF_ERROR(cluster);
  Result<TenantId> default_tenant = TenantId{0};
  if (!is_import && !request.tenant_name.has_value()) {
    if (!cluster->wall_offset.has_value()) {
      co_return make_error(ErrorCode::incompatible_protocol,
                           "a restore without --tenant needs nodes of version {}; upgrade them",
                           get_software_version());
    }
    default_tenant = co_await check_cluster_is_empty(database);
    CIRRUS_CO_RETURN_IF_ERROR(default_tenant);
  }
  const auto repository =
      co_await backup::Repository::open_existing(database.get_runtime(), request.store);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  if (is_import && repository->get_identity().owner.exported_tenant == backup::kNoTenant) {
    co_return make_error(ErrorCode::invalid_argument,
                         "{} holds a backup instead of an export; use `cirruskv restore --tenant`",
                         request.store.location.url);
  }

  // The lease precedes the first read of a manifest, so retention deletes nothing of the plan.
  restore::LeaseHolder lease(database, repository->get_identity().store_id);
  const Status status = co_await lease.acquire_lease();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  Result<restore::TenantSource> source =
      co_await make_source(*repository, request, is_import, *cluster, progress);
  if (!source.is_ok()) {
    co_await lease.abort_restore();
    co_return source.get_error();
  }
  if (source->replacement.has_value()) source->replacement->default_tenant = *default_tenant;
  co_return co_await restore::create_tenants(database, lease, *std::move(source), request.options,
                                             progress);
}

}  // namespace

Task<Status> restore_tenants(Database& database, RestoreRequest request,
                             RestoreProgress& progress) {
  return run_restore(database, std::move(request), /*is_import=*/false, progress);
}

Task<Status> import_tenant(Database& database, backup::StoreAccess store, Bytes name,
                           RestoreOptions options, RestoreProgress& progress) {
  return run_restore(database,
                     {.store = std::move(store), .new_name = std::move(name), .options = options},
                     /*is_import=*/true, progress);
}

}  // namespace cirrus
