#include "restore/restore.h"

#include "client/transaction.h"
#include "restore/backup_client.h"
#include "restore/tenant_writer.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace restore {
namespace {

// After this time, the expiry of the lease deletes the staging tenants instead.
constexpr Duration kAbortTimeout = 10s;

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
    tenants.emplace_back(tenant->second).name = request.new_name.value_or(name);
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

Task<Status> check_cluster_is_empty(Database& database) {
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
  co_return Status();
}

class RestoreJob {
 public:
  RestoreJob(Database& database, const RestoreRequest& request, RestoreProgress& progress)
      : database_(database),
        client_(database),
        request_(request),
        progress_(progress),
        publication_{database.get_runtime().get_random().draw_bits()},
        lease_task_(database.get_runtime().get_scheduler()) {}

  Task<Status> run_steps(const backup::Repository& repository, backup::RestorePlan plan,
                         Version cluster_version) {
    const Result<backup::TenantCatalog> catalog = co_await read_catalog(repository, plan);
    CIRRUS_CO_RETURN_IF_ERROR(catalog);
    const auto tenants = select_tenants(*catalog, request_, plan.version);
    CIRRUS_CO_RETURN_IF_ERROR(tenants);
    progress_ = {plan.version, tenants->size()};

    Status status = co_await create_staging_tenants(*tenants);
    if (status.is_ok() && cluster_version < plan.version) {
      status = co_await request_.advance_version(plan.version);
    }
    if (status.is_ok()) status = co_await write_tenants(repository, plan, *tenants);
    if (status.is_ok()) status = co_await publish_tenants(catalog->default_quota);
    lease_task_.cancel_all();
    if (!status.is_ok()) {
      co_await run_with_timeout(client_.abort_restore(publication_.restore), kAbortTimeout);
    }
    co_return status;
  }

 private:
  bool is_whole_cluster() const { return !request_.tenant_name.has_value(); }

  Task<> renew_lease() {
    while (true) {
      co_await sleep_for(RenewRestoreRequest::kLeaseDuration / 10);
      // An expiry shows as an error of the next commit.
      static_cast<void>(co_await client_.renew_restore(publication_.restore));
    }
  }

  Task<Status> create_staging_tenants(std::span<const backup::CatalogTenant> tenants) {
    lease_task_.spawn(renew_lease());
    while (!tenants.empty()) {
      BeginRestoreRequest request{publication_.restore, {}, is_whole_cluster()};
      for (const backup::CatalogTenant& tenant :
           tenants.first(std::min(tenants.size(), BeginRestoreRequest::kMaxNameCount))) {
        request.names.push_back(tenant.name);
      }
      const Result<BeginRestoreReply> reply = co_await client_.begin_restore(std::move(request));
      CIRRUS_CO_RETURN_IF_ERROR(reply);
      for (const TenantId id : reply->tenants) {
        publication_.tenants.push_back({tenants.front().name, tenants.front().quota, id});
        tenants = tenants.subspan(1);
      }
    }
    co_return Status();
  }

  Task<Status> write_tenants(const backup::Repository& repository, const backup::RestorePlan& plan,
                             std::span<const backup::CatalogTenant> tenants) {
    std::vector<TenantId> ids;
    std::map<TenantId, Tenant> destinations;
    for (const backup::CatalogTenant& tenant : tenants) {
      ids.push_back(tenant.id);
      destinations.emplace(
          tenant.id, database_.open_tenant(make_staging_name(publication_.restore, tenant.name)));
    }
    TenantWriter writer(database_, std::move(destinations), request_.options,
                        progress_.written_bytes);
    Status status = co_await replay_tenants(repository, plan, std::move(ids), writer);
    if (status.is_ok()) status = co_await writer.finish_writes();
    if (status.has_error(ErrorCode::tenant_not_found)) co_return make_expired_lease_error();
    co_return status;
  }

  Task<Status> publish_tenants(TenantQuota default_quota) {
    if (is_whole_cluster()) {
      Status status = co_await database_.set_default_quota(default_quota);
      // The deletion fails if the tenant has received a key since the check.
      if (status.is_ok()) status = co_await database_.delete_tenant(Bytes(kDefaultTenantName));
      if (!status.has_error(ErrorCode::tenant_not_found)) CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_return co_await client_.publish_restore(publication_);
  }

  Database& database_;
  BackupClient client_;
  const RestoreRequest& request_;
  RestoreProgress& progress_;
  PublishRestoreRequest publication_;
  TaskGroup lease_task_;
};

}  // namespace
}  // namespace restore

Task<Status> restore_tenants(Database& database, RestoreRequest request,
                             RestoreProgress& progress) {
  if (request.new_name.has_value()) CIRRUS_CO_RETURN_IF_ERROR(check_tenant_name(*request.new_name));
  if (!request.tenant_name.has_value()) {
    const Status emptiness = co_await restore::check_cluster_is_empty(database);
    CIRRUS_CO_RETURN_IF_ERROR(emptiness);
  }
  const Result<backup::Repository> repository =
      co_await backup::Repository::open_existing(database.get_runtime(), request.url);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  const Result<backup::RestorePlan> plan = co_await plan_restore(*repository, request.point);
  CIRRUS_CO_RETURN_IF_ERROR(plan);
  BackupClient client(database);
  const Result<BackupStatus> cluster = co_await client.get_status();
  CIRRUS_CO_RETURN_IF_ERROR(cluster);
  restore::RestoreJob job(database, request, progress);
  co_return co_await job.run_steps(*repository, *plan, cluster->committed_version);
}

}  // namespace cirrus
