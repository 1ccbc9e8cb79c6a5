#include "restore/staging.h"

#include "base/probe.h"
#include "restore/batch_markers.h"
#include "restore/staging_splits.h"
#include "restore/tenant_writer.h"
#include "runtime/combinators.h"

namespace cirrus::restore {
namespace {

constexpr size_t kConcurrentTransactionCount = 1024;

// A mount may return, and an access key may be renewed.
bool may_be_temporary(const Error& error) {
  using enum ErrorCode;
  return error.get_class() != ErrorClass::permanent || error.code == io_error ||
         error.code == backup_not_found;
}

class StagingJob {
 public:
  StagingJob(Database& database, LeaseHolder& lease, TenantSource source, RestoreOptions options,
             RestoreProgress& progress)
      : database_(database),
        client_(database),
        lease_(lease),
        source_(std::move(source)),
        options_(options),
        progress_(progress) {}

  Task<Status> run_steps() {
    progress_.tenant_count = source_.tenants.size();
    publication_.replacement = source_.replacement;
    const Result<bool> is_resumed = co_await choose_restore_id();
    CIRRUS_CO_RETURN_IF_ERROR(is_resumed);
    Status status = co_await create_staging_tenants();
    TaskGroup splits(database_.get_runtime().get_scheduler());
    if (status.is_ok()) splits.spawn(split_staging_tenants());
    if (status.is_ok() && is_resumable() && !*is_resumed) {
      status = co_await run_in_each_tenant([this](Transaction& transaction) {
        return write_fingerprint(transaction, source_.fingerprint);
      });
    }
    if (status.is_ok()) status = co_await write_tenants_while_leased();
    splits.cancel_all();
    if (status.is_ok()) status = co_await raise_version();
    if (status.is_ok() && is_resumable()) status = co_await run_in_each_tenant(remove_markers);
    if (status.is_ok()) status = co_await client_.publish_restore(publication_);
    lease_.end_renewals();
    if (status.is_ok()) co_return status;

    if (is_resumable() && may_be_temporary(status.get_error())) {
      co_return make_error(
          status.get_error().code,
          "{}; once that is resolved, repeat the command within {} s{} to continue",
          status.get_error().message, to_seconds(RenewRestoreRequest::kLeaseDuration),
          source_.resumption_advice);
    }
    // Another command may be about to publish the tenants. If none is, their lease expires.
    if (is_resumable() && status.has_error(ErrorCode::tenant_not_found)) co_return status;
    co_await lease_.abort_restore();
    co_return status;
  }

 private:
  bool is_resumable() const { return !source_.fingerprint.empty(); }

  Task<Status> raise_version() {
    const Result<BackupStatus> cluster = co_await client_.get_status();
    CIRRUS_CO_RETURN_IF_ERROR(cluster);
    // A copy without a mark has this cluster's incarnation too.
    source_.is_from_other_cluster |= progress_.version > cluster->committed_version;
    co_return co_await client_.advance_version(choose_min_version(), kMaxRestoredVersion);
  }

  // Another cluster may have committed far beyond the restored version. A subscriber's position of
  // that history must precede the start of the new feed. The random part separates the clusters
  // that restore the same backup.
  Version choose_min_version() const {
    constexpr Version kFeedVersionGap = Version{1} << 42;
    const auto has_feeds = [](const RestoredTenant& tenant) { return !tenant.feeds.empty(); };
    const bool needs_gap =
        source_.is_from_other_cluster && std::ranges::any_of(publication_.tenants, has_feeds);
    if (!needs_gap || progress_.version >= kMaxRestoredVersion - 2 * kFeedVersionGap)
      return progress_.version;
    return progress_.version +
           database_.get_runtime().get_random().draw_between(kFeedVersionGap, 2 * kFeedVersionGap);
  }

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
      if (publication_.restore == lease_.get_restore_id()) continue;
      Status status = co_await run_in_each_tenant([this](Transaction& transaction) {
        return check_fingerprint(transaction, source_.fingerprint);
      });
      if (status.is_ok()) status = co_await lease_.adopt_restore(publication_.restore);
      if (is_lease_lost(status)) continue;
      CIRRUS_CO_RETURN_IF_ERROR(status);
      CIRRUS_PROBE("a restore continues an interrupted one");
      co_return true;
    }
    publication_.restore = lease_.get_restore_id();
    co_return false;
  }

  Task<Status> create_staging_tenants() {
    for (std::span<const backup::CatalogTenant> tenants = source_.tenants; !tenants.empty();) {
      BeginRestoreRequest request{
          publication_.restore, {}, source_.replacement.has_value(), lease_.get_store_id()};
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

  Task<> split_staging_tenants() {
    std::vector<StagingSplit> splits = source_.splits;
    for (StagingSplit& split : splits) {
      const auto tenant =
          std::ranges::find(source_.tenants, split.tenant, &backup::CatalogTenant::id);
      split.tenant = publication_.tenants.at(tenant - source_.tenants.begin()).id;
    }
    return apply_splits(client_, publication_.restore, std::move(splits));
  }

  Task<Status> write_tenants() {
    std::map<TenantId, Tenant> destinations;
    for (const backup::CatalogTenant& tenant : source_.tenants) {
      destinations.emplace(tenant.id, open_staging_tenant(tenant));
    }
    TenantWriter writer(database_, std::move(destinations), source_.fingerprint,
                        source_.deadline_shift, options_, progress_);
    const Result<WrittenData> data = co_await source_.write_data(writer);
    CIRRUS_CO_RETURN_IF_ERROR(data);
    progress_.version = data->version;
    if (data->tenant.has_value()) {
      publication_.tenants.front().quota = data->tenant->quota;
      publication_.tenants.front().feeds = data->tenant->feeds;
    }
    co_return co_await writer.finish_writes();
  }

  Task<Status> write_tenants_while_leased() {
    std::optional<Status> status;
    co_await race(store_result(write_tenants(), status),
                  store_result(lease_.wait_for_loss(), status));
    co_return *status;
  }

  Database& database_;
  BackupClient client_;
  LeaseHolder& lease_;
  TenantSource source_;
  RestoreOptions options_;
  RestoreProgress& progress_;
  PublishRestoreRequest publication_;
};

}  // namespace

Task<Status> create_tenants(Database& database, TenantSource source, RestoreOptions options,
                            RestoreProgress& progress) {
  LeaseHolder lease(database, /*store_id=*/0);
  const Status status = co_await lease.acquire_lease();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return co_await create_tenants(database, lease, std::move(source), options, progress);
}

Task<Status> create_tenants(Database& database, LeaseHolder& lease, TenantSource source,
                            RestoreOptions options, RestoreProgress& progress) {
  StagingJob job(database, lease, std::move(source), options, progress);
  co_return co_await job.run_steps();
}

}  // namespace cirrus::restore
