#include "restore/backup_start_plan.h"

#include "backup/chain_ownership.h"
#include "protocol/backup_protection.h"
#include "restore/backup_client.h"

namespace cirrus {
namespace {

// It is several times the duration of a recovery, which pauses a backup.
constexpr Duration kSilenceDuration = 20s;
constexpr Duration kPollInterval = 1s;

// It creates nothing, because this machine may lack the mount, or have another endpoint.
Task<Result<backup::Repository>> open_configured_store(Runtime& runtime, backup::StoreAccess store,
                                                       uint64_t store_id) {
  const std::string url = store.location.url;
  Result<backup::Repository> repository =
      co_await backup::Repository::open_existing(runtime, std::move(store));
  const bool is_absent = repository.is_ok() ? repository->get_identity().store_id != store_id
                                            : repository.has_error(ErrorCode::backup_not_found);
  if (!is_absent) co_return repository;
  co_return make_error(ErrorCode::backup_not_found,
                       "this machine does not find the cluster's backup {:016x} at {}; check that "
                       "the directory is mounted, or AWS_ENDPOINT_URL; if the store is lost for "
                       "good, run `cirruskv backup stop` first",
                       store_id, url);
}

// A full store silences a writer that still runs.
Task<Status> check_free_space(const backup::Repository& repository,
                              backup::SequenceNumber sequence) {
  constexpr size_t kProbeBytes = 8 * kMebibyte;
  const std::string name =
      backup::draw_data_name(sequence, "probe", repository.get_runtime().get_random());
  const Status status = co_await repository.create_object(name, Bytes(kProbeBytes, '\0'));
  if (status.has_error(ErrorCode::disk_full)) {
    co_return make_error(ErrorCode::disk_full,
                         "{} is full, so another copy of this cluster may be waiting to write to "
                         "it, and nothing has changed; free space, or choose another URL",
                         repository.get_store().get_url());
  }
  if (!status.has_error(ErrorCode::object_exists)) CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return co_await repository.get_store().delete_object(name);
}

Task<Status> check_writer_is_silent(const backup::Repository& repository,
                                    backup::SequenceNumber next_sequence) {
  const Status space = co_await check_free_space(repository, next_sequence);
  CIRRUS_CO_RETURN_IF_ERROR(space);
  const Instant deadline = repository.get_runtime().get_time() + kSilenceDuration;
  while (repository.get_runtime().get_time() < deadline) {
    co_await sleep_for(kPollInterval);
    const Result<backup::ChainEnd> end = co_await repository.find_chain_end();
    CIRRUS_CO_RETURN_IF_ERROR(end);
    if (end->next_sequence == next_sequence) continue;
    co_return make_error(ErrorCode::wrong_cluster,
                         "another copy of this cluster is writing to {}; choose another URL, or "
                         "run `cirruskv backup stop` in that cluster first",
                         repository.get_store().get_url());
  }
  co_return Status();
}

// A suspended backup has the retention of its disk snapshots, which may have been raised since.
Result<Duration> choose_retention(const std::optional<BackupConfiguration>& configured,
                                  bool is_running, const backup::ChainState& stored) {
  if (configured.has_value()) {
    return is_running ? configured->retention : std::max(configured->retention, stored.retention);
  }
  if (stored.retention > 0s) return stored.retention;
  if (stored.windows.empty()) return BackupClient::kDefaultRetention;
  return make_error(ErrorCode::invalid_argument,
                    "an earlier release has written this backup, and has not recorded its "
                    "retention; pass --retention");
}

}  // namespace

Task<Result<BackupConfiguration>> plan_backup_start(Database& database, BackupStatus status,
                                                    backup::StoreAccess store,
                                                    std::optional<Duration> retention) {
  Runtime& runtime = database.get_runtime();
  const Result<std::shared_ptr<ObjectStore>> objects = runtime.open_object_store(store.location);
  CIRRUS_CO_RETURN_IF_ERROR(objects);
  std::optional<BackupConfiguration>& configured = status.configuration;
  const bool is_running = configured.has_value() && !status.progress.is_suspended;
  if (configured.has_value() && configured->get_url() != (*objects)->get_url()) {
    if (is_running) {
      co_return make_error(ErrorCode::invalid_argument,
                           "a backup to {} is running; run `cirruskv backup stop` first",
                           configured->get_url());
    }
    configured.reset();
  }
  if (database.get_options().transport.tls != nullptr) {
    CIRRUS_CO_RETURN_IF_ERROR(check_store_confidentiality(
        {(*objects)->get_url(), store.location.s3}, !store.user_key.empty(), configured));
  }
  Task<Result<backup::Repository>> opening =
      configured.has_value()
          ? open_configured_store(runtime, store, configured->destination.store_id)
          : backup::Repository::open_or_create(runtime, store, {status.instance_id});
  const Result<backup::Repository> repository = co_await std::move(opening);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  const Result<backup::ChainEnd> end = co_await repository->find_chain_end();
  CIRRUS_CO_RETURN_IF_ERROR(end);
  const std::optional<backup::Manifest>& newest = end->manifest;

  backup::ChainState stored = newest.value_or(backup::Manifest()).state;
  for (const StoppedBackup& stopped : status.stopped_backups) {
    if (stopped.store_id != repository->get_identity().store_id) continue;
    stored.retention = std::max(stored.retention, stopped.retention);
  }
  const Result<Duration> chosen_retention =
      retention.has_value() ? *retention : choose_retention(configured, is_running, stored);
  CIRRUS_CO_RETURN_IF_ERROR(chosen_retention);
  BackupConfiguration configuration{repository->get_destination(), *chosen_retention};
  if (is_running && configured.has_value()) configuration.run_id = configured->run_id;
  if (configuration.run_id == 0) configuration.run_id = draw_identifier(runtime.get_random());
  if (!status.lineage.has_value()) co_return configuration;

  configuration.restore_id = status.lineage->get_restore_id();
  if (newest.has_value() && !backup::is_own_manifest(*status.lineage, *newest)) {
    const Status silence = co_await check_writer_is_silent(*repository, end->next_sequence);
    CIRRUS_CO_RETURN_IF_ERROR(silence);
    configuration.takeover = {newest->history.incarnation, newest->sequence};
  }
  co_return configuration;
}

}  // namespace cirrus
