#include "restore/backup_client.h"

#include "client/database_context.h"
#include "protocol/expiry_messages.h"
#include "restore/backup_start_plan.h"

namespace cirrus {
namespace {

constexpr Duration kPollInterval = 50ms;

}  // namespace

template <typename Request>
Task<Result<typename Request::Reply>> BackupClient::call_distributor(Request request) {
  client::DatabaseContext& context = *database_.context_;
  return context.call_and_confirm_history(context.distributor, std::move(request));
}

Task<Result<BackupStatus>> BackupClient::get_status(BackupStatusRequest request) {
  return call_distributor(request);
}

Task<Result<TenantSample>> BackupClient::sample_tenant(SampleTenantRequest request) {
  return call_distributor(request);
}

Task<Result<BackupStatus>> BackupClient::wait_until_current(Duration timeout) {
  const Instant deadline = database_.get_runtime().get_time() + timeout;
  std::optional<backup::TimeSample> moment;
  for (;; co_await sleep_for(kPollInterval)) {
    Result<BackupStatus> status = co_await get_status();
    if (!status.is_ok() || !status->configuration.has_value() ||
        database_.get_runtime().get_time() >= deadline) {
      co_return status;
    }
    const BackupProgress& progress = status->progress;
    if (progress.is_suspended) co_return status;
    if (!progress.is_window_open) continue;
    const RestorableWindow& window = progress.windows.back();
    if (!moment.has_value()) {
      moment = {window.latest_time + progress.lag.value_or(0s), status->committed_version};
    }
    if (window.latest_time >= moment->time && window.latest_version >= moment->version) {
      co_return status;
    }
  }
}

Task<Status> BackupClient::change_configuration(const BackupStatus& status,
                                                ConfigureRequest request) {
  request.configuration_version = status.configuration_version;
  const Result<rpc::Empty> reply = co_await call_distributor(RelayConfigurationRequest{request});
  if (!reply.has_error(ErrorCode::not_committed)) CIRRUS_CO_RETURN_IF_ERROR(reply);
  for (;; co_await sleep_for(kPollInterval)) {
    const Result<BackupStatus> current = co_await get_status();
    CIRRUS_CO_RETURN_IF_ERROR(current);
    if (current->configuration_version != status.configuration_version) co_return reply.to_status();
  }
}

Task<Status> BackupClient::start_backup(backup::StoreAccess store,
                                        std::optional<Duration> retention, BackupStart* start) {
  // An attempt whose reply was lost may have started the backup.
  for (std::optional<uint64_t> started_run_id;;) {
    const Result<BackupStatus> status = co_await get_status();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const Result<BackupConfiguration> configuration =
        co_await plan_backup_start(database_, *status, store, retention);
    CIRRUS_CO_RETURN_IF_ERROR(configuration);
    if (!status->configuration.has_value() || status->progress.is_suspended) {
      started_run_id = configuration->run_id;
    }
    if (start != nullptr) *start = {*configuration, started_run_id != configuration->run_id};
    const Status result =
        co_await change_configuration(*status, {.backup_change = BackupChange{*configuration}});
    if (!result.has_error(ErrorCode::not_committed)) co_return result;
  }
}

Task<Status> BackupClient::stop_backup(std::optional<BackupConfiguration> expected) {
  while (true) {
    const Result<BackupStatus> status = co_await get_status();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const std::optional<BackupConfiguration>& current = status->configuration;
    if (expected.has_value() && !(current.has_value() && current->is_same_run(*expected))) {
      co_return Status();
    }
    const Status result = co_await change_configuration(*status, {.backup_change = BackupChange()});
    if (!result.has_error(ErrorCode::not_committed)) co_return result;
  }
}

Task<Status> BackupClient::advance_version(Version version, Version max_version) {
  if (version < 0)
    co_return make_error(ErrorCode::invalid_argument, "version {} is negative", version);
  for (bool is_configured = false;; co_await sleep_for(kPollInterval)) {
    const Result<BackupStatus> status = co_await get_status();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (status->committed_version >= version) co_return Status();
    if (is_configured) continue;
    if (version > max_version) {
      co_return make_error(ErrorCode::invalid_argument, "version {} is not from 0 to {}", version,
                           max_version);
    }
    const Status result = co_await change_configuration(*status, {.min_version = version});
    if (!result.has_error(ErrorCode::not_committed)) CIRRUS_CO_RETURN_IF_ERROR(result);
    is_configured = result.is_ok();
  }
}

Task<Result<TenantInfo>> BackupClient::find_tenant(Bytes name) {
  const auto tenants = co_await database_.list_tenants(make_single_key_range(name));
  CIRRUS_CO_RETURN_IF_ERROR(tenants);
  if (!tenants->empty()) co_return tenants->front();
  co_return make_error(ErrorCode::tenant_not_found, "tenant {} does not exist", escape_bytes(name));
}

Task<Status> BackupClient::set_tenant_lock(Bytes name, bool is_read_only) {
  while (true) {
    const Result<TenantInfo> tenant = co_await find_tenant(name);
    if (!tenant.is_ok() || tenant->is_read_only() == is_read_only) co_return tenant.to_status();
    const Result<rpc::Empty> reply = co_await call_distributor(
        ChangeTenantLockRequest{tenant->id, tenant->lock_change_count + 1});
    if (!reply.has_error(ErrorCode::not_committed)) co_return reply.to_status();
  }
}

Task<Status> BackupClient::resume_expiry(Bytes name) {
  const Result<TenantInfo> tenant = co_await find_tenant(std::move(name));
  CIRRUS_CO_RETURN_IF_ERROR(tenant);
  co_return (co_await call_distributor(ResumeExpiryRequest{tenant->id})).to_status();
}

Task<Status> BackupClient::purge_tenants(std::vector<Bytes> names) {
  PurgeTenantsRequest request;
  for (Bytes& name : names) {
    const Result<TenantInfo> tenant = co_await find_tenant(std::move(name));
    CIRRUS_CO_RETURN_IF_ERROR(tenant);
    request.tenants.push_back(tenant->id);
  }
  co_return (co_await call_distributor(std::move(request))).to_status();
}

Task<Result<backup::TenantCopyStep>> BackupClient::copy_tenant(backup::CopyTenantRequest request) {
  return call_distributor(std::move(request));
}

Task<Result<BeginRestoreReply>> BackupClient::begin_restore(BeginRestoreRequest request) {
  return call_distributor(std::move(request));
}

Task<Status> BackupClient::renew_restore(RestoreId restore) {
  co_return (co_await call_distributor(RenewRestoreRequest{restore})).to_status();
}

Task<Status> BackupClient::publish_restore(PublishRestoreRequest request) {
  co_return (co_await call_distributor(std::move(request))).to_status();
}

Task<Status> BackupClient::abort_restore(RestoreId restore) {
  co_return (co_await call_distributor(AbortRestoreRequest{restore})).to_status();
}

}  // namespace cirrus
