#include "restore/staging.h"

#include "base/probe.h"
#include "restore/backup_client.h"
#include "restore/batch_markers.h"
#include "restore/tenant_writer.h"
#include "runtime/combinators.h"

namespace cirrus::restore {
namespace {

// After this time, the expiry of the lease deletes the staging tenants instead.
constexpr Duration kAbortTimeout = 10s;
constexpr Duration kRenewalInterval = 10s;
constexpr size_t kConcurrentTransactionCount = 256;

class StagingJob {
 public:
  StagingJob(Database& database, TenantSource source, RestoreOptions options,
             RestoreProgress& progress)
      : database_(database),
        client_(database),
        source_(std::move(source)),
        options_(options),
        progress_(progress),
        lease_task_(database.get_runtime().get_scheduler()) {}

  Task<Status> run_steps() {
    progress_.tenant_count = source_.tenants.size();
    const Result<bool> is_resumed = co_await choose_restore_id();
    CIRRUS_CO_RETURN_IF_ERROR(is_resumed);
    lease_task_.spawn(renew_lease());
    Status status = co_await create_staging_tenants();
    if (status.is_ok() && is_resumable() && !*is_resumed) {
      status = co_await run_in_each_tenant([this](Transaction& transaction) {
        return write_fingerprint(transaction, source_.fingerprint);
      });
    }
    if (status.is_ok()) status = co_await write_tenants();
    if (status.is_ok()) status = co_await client_.advance_version(progress_.version);
    if (status.is_ok() && is_resumable()) status = co_await run_in_each_tenant(remove_markers);
    if (status.is_ok()) status = co_await publish_tenants();
    lease_task_.cancel_all();
    if (status.is_ok()) co_return status;

    if (is_resumable() && status.get_error().get_class() != ErrorClass::permanent) {
      co_return make_error(
          status.get_error().code, "{}; repeat the command within {} s to continue",
          status.get_error().message, to_seconds(RenewRestoreRequest::kLeaseDuration));
    }
    co_await run_with_timeout(client_.abort_restore(publication_.restore), kAbortTimeout);
    co_return status;
  }

 private:
  bool is_resumable() const { return !source_.fingerprint.empty(); }

  Tenant open_staging_tenant(const backup::CatalogTenant& tenant) {
    return database_.open_tenant(make_staging_name(publication_.restore, tenant.name));
  }

  Task<Status> run_in_each_tenant(std::function<Task<Status>(Transaction&)> body) {
    for (size_t index = 0; index < source_.tenants.size();) {
      std::vector<Task<Status>> transactions;
      while (index < source_.tenants.size() && transactions.size() < kConcurrentTransactionCount) {
        transactions.push_back(
            run_transaction(database_, open_staging_tenant(source_.tenants[index++]), body));
      }
      const std::vector<Status> statuses = co_await run_all(std::move(transactions));
      for (const Status& status : statuses) CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_return Status();
  }

  // Returns whether it has chosen an interrupted restore, all of whose tenants have the
  // fingerprint.
  Task<Result<bool>> choose_restore_id() {
    const Result<BackupStatus> cluster = co_await client_.get_status();
    CIRRUS_CO_RETURN_IF_ERROR(cluster);
    for (size_t index = 0; is_resumable() && index < cluster->restores.size(); ++index) {
      publication_.restore = cluster->restores[index];
      const Status status = co_await run_in_each_tenant([this](Transaction& transaction) {
        return check_fingerprint(transaction, source_.fingerprint);
      });
      if (status.has_error(ErrorCode::tenant_not_found)) continue;
      CIRRUS_CO_RETURN_IF_ERROR(status);
      CIRRUS_PROBE("a restore continues an interrupted one");
      co_return true;
    }
    publication_.restore = database_.get_runtime().get_random().draw_bits();
    co_return false;
  }

  Task<> renew_lease() {
    for (;; co_await sleep_for(kRenewalInterval)) {
      // An expiry shows as an error of the next commit.
      static_cast<void>(co_await client_.renew_restore(publication_.restore));
    }
  }

  Task<Status> create_staging_tenants() {
    for (std::span<const backup::CatalogTenant> tenants = source_.tenants; !tenants.empty();) {
      BeginRestoreRequest request{publication_.restore, {}, source_.default_quota.has_value()};
      for (const backup::CatalogTenant& tenant :
           tenants.first(std::min(tenants.size(), BeginRestoreRequest::kMaxNameCount))) {
        request.names.push_back(tenant.name);
      }
      const Result<BeginRestoreReply> reply = co_await client_.begin_restore(std::move(request));
      CIRRUS_CO_RETURN_IF_ERROR(reply);
      for (const TenantId id : reply->tenants) {
        const backup::CatalogTenant& tenant = tenants.front();
        publication_.tenants.push_back(
            {tenant.name, tenant.quota, id, tenant.is_read_only, tenant.feeds});
        tenants = tenants.subspan(1);
      }
    }
    co_return Status();
  }

  Task<Status> write_tenants() {
    std::map<TenantId, Tenant> destinations;
    for (const backup::CatalogTenant& tenant : source_.tenants) {
      destinations.emplace(tenant.id, open_staging_tenant(tenant));
    }
    TenantWriter writer(database_, std::move(destinations), source_.fingerprint, options_,
                        progress_);
    const Result<Version> version = co_await source_.write_data(writer);
    CIRRUS_CO_RETURN_IF_ERROR(version);
    progress_.version = *version;
    co_return co_await writer.finish_writes();
  }

  Task<Status> publish_tenants() {
    if (source_.default_quota.has_value()) {
      // The deletion fails if the tenant has received a key since the check.
      Status status = co_await database_.delete_tenant(Bytes(kDefaultTenantName));
      if (!status.has_error(ErrorCode::tenant_not_found)) CIRRUS_CO_RETURN_IF_ERROR(status);
      status = co_await database_.set_default_quota(*source_.default_quota);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    co_return co_await client_.publish_restore(publication_);
  }

  Database& database_;
  BackupClient client_;
  TenantSource source_;
  RestoreOptions options_;
  RestoreProgress& progress_;
  PublishRestoreRequest publication_;
  TaskGroup lease_task_;
};

}  // namespace

Task<Status> create_tenants(Database& database, TenantSource source, RestoreOptions options,
                            RestoreProgress& progress) {
  StagingJob job(database, std::move(source), options, progress);
  co_return co_await job.run_steps();
}

}  // namespace cirrus::restore
