#include "restore/backup_client.h"

#include "backup/repository.h"
#include "client/database_context.h"

namespace cirrus {

template <typename Request>
Task<Result<typename Request::Reply>> BackupClient::call_distributor(Request request) {
  client::DatabaseContext& context = *database_.context_;
  return context.call_and_confirm_history(context.distributor, std::move(request));
}

Task<Result<BackupStatus>> BackupClient::get_status() {
  return call_distributor(BackupStatusRequest{});
}

Task<Result<BackupStatus>> BackupClient::wait_until_current(Duration timeout) {
  constexpr Duration kPollInterval = 50ms;
  const Instant deadline = database_.get_runtime().get_time() + timeout;
  std::optional<backup::TimeSample> moment;
  for (;; co_await sleep_for(kPollInterval)) {
    Result<BackupStatus> status = co_await get_status();
    if (!status.is_ok() || !status->configuration.has_value() ||
        database_.get_runtime().get_time() >= deadline) {
      co_return status;
    }
    const BackupProgress& progress = status->progress;
    if (!progress.is_window_open) {
      // A new manager reports neither a window nor a pass until it has read the store.
      if (progress.snapshot_bytes.has_value()) co_return status;
      continue;
    }
    const RestorableWindow& window = progress.windows.back();
    if (!moment.has_value()) {
      moment = {window.latest_time + progress.lag.value_or(0s), status->committed_version};
    }
    if (window.latest_time >= moment->time && window.latest_version >= moment->version) {
      co_return status;
    }
  }
}

Task<Status> BackupClient::start_backup(std::string url, std::optional<Duration> retention) {
  Runtime& runtime = database_.get_runtime();
  const Result<std::shared_ptr<ObjectStore>> store = runtime.open_object_store(url);
  CIRRUS_CO_RETURN_IF_ERROR(store);
  while (true) {
    const Result<BackupStatus> status = co_await get_status();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const std::optional<BackupConfiguration>& current = status->configuration;
    if (current.has_value() && current->destination.url != (*store)->get_url()) {
      co_return make_error(ErrorCode::invalid_argument,
                           "a backup to {} is running; run `cirruskv backup stop` first",
                           current->destination.url);
    }
    const Result<backup::Repository> repository =
        co_await backup::Repository::open_or_create(runtime, url, status->instance_id);
    CIRRUS_CO_RETURN_IF_ERROR(repository);
    const BackupConfiguration configuration{
        repository->get_destination(),
        retention.value_or(current.has_value() ? current->retention : kDefaultRetention)};
    const Result<rpc::Empty> reply =
        co_await call_distributor(ConfigureBackupRequest{configuration, status->committed_version});
    if (!reply.has_error(ErrorCode::not_committed)) co_return reply.to_status();
  }
}

Task<Status> BackupClient::stop_backup() {
  while (true) {
    const Result<BackupStatus> status = co_await get_status();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const Result<rpc::Empty> reply =
        co_await call_distributor(ConfigureBackupRequest{std::nullopt, status->committed_version});
    if (!reply.has_error(ErrorCode::not_committed)) co_return reply.to_status();
  }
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
