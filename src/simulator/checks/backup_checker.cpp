#include "simulator/checks/backup_checker.h"

#include "backup/lost_spans.h"
#include "restore/restore.h"
#include "runtime/combinators.h"
#include "simulator/checks/copy_checks.h"
#include "simulator/world/simulated_object_store.h"

namespace cirrus::simulator {
namespace {

constexpr const char* kUrl = "file:///backup";

bool is_restorable(const BackupStatus& status, Version version) {
  return std::ranges::any_of(status.progress.windows, [version](const RestorableWindow& window) {
    return window.earliest_version <= version && version <= window.latest_version;
  });
}

bool is_store_error(const Error& error) {
  using enum ErrorCode;
  return error.code == io_error || error.code == timed_out || error.code == unavailable;
}

Task<> wait_for_first_write(const RestoreProgress& progress) {
  while (progress.written_bytes == 0) co_await sleep_for(1ms);
}

}  // namespace

BackupChecker::BackupChecker(SimulatedCluster& cluster, Violations& violations)
    : world_(cluster.get_world()),
      violations_(violations),
      random_(world_.get_random().draw_bits()),
      process_(world_.add_process("backup-checker")),
      database_(cluster.open_database(process_)),
      store_(draw_store_access(random_, kUrl)) {
  process_.spawn(run_phases());
}

std::string BackupChecker::describe_progress() const {
  const BackupProgress& progress = status_.progress;
  return fmt::format(
      "{} restores; committed version {}; last window: {}; error: {}", restore_count_,
      status_.committed_version,
      progress.windows.empty() ? "none" : backup::describe_window(progress.windows.back()),
      progress.error.has_value() ? progress.error->to_string() : "none");
}

Task<> BackupChecker::run_phases() {
  TaskGroup writers(process_.get_runtime().get_scheduler());
  for (int64_t count = random_.draw_between(1, 2); count > 0; --count) {
    const size_t key_count = size_t{1} << random_.draw_between(3, 8);
    ModeledTenant& tenant =
        tenants_.emplace_back(fmt::format("backup/{}", count), random_.draw_bits(), key_count);
    violations_.add_if_error("backup", co_await database_.create_tenant(tenant.get_name()));
    writers.spawn(tenant.run_writer(database_, random_.draw_duration(40ms, 300ms)));
  }
  co_await sleep_for(random_.draw_duration(0s, 5s));
  co_await start_backup();

  TaskGroup store_faults(process_.get_runtime().get_scheduler());
  has_store_faults_ = random_.draw_boolean();
  if (has_store_faults_) store_faults.spawn(inject_store_faults());
  while (!is_stopping_) {
    co_await restore_random_version(random_.draw_element(tenants_));
    if (random_.draw_boolean(0.4)) {
      ModeledTenant& tenant = random_.draw_element(tenants_);
      violations_.add_if_error("tenant command",
                               co_await check_random_tenant_command(database_, tenant, random_));
    }
    if (has_store_faults_ && random_.draw_boolean(0.2)) co_await interrupt_store();
    if (has_store_faults_ && random_.draw_boolean(0.1)) co_await lose_recent_objects();
    const bool should_pause = random_.draw_boolean(0.05);
    if (should_pause) violations_.add_if_error("backup stop", co_await client_.stop_backup());
    co_await sleep_for(random_.draw_duration(0s, 6s));
    if (should_pause) co_await start_backup();
  }
  store_faults.cancel_all();
  has_store_faults_ = false;
  world_.get_object_store(kUrl)->get_faults() = {};
  for (ModeledTenant& tenant : tenants_) tenant.request_stop();
  co_await writers.join();

  co_await refresh_status();
  const Version last_commit_bound = status_.committed_version;
  while (!status_.progress.is_window_open ||
         status_.progress.windows.back().latest_version < last_commit_bound) {
    co_await sleep_for(200ms);
    co_await refresh_status();
  }
  const Version version = status_.progress.windows.back().latest_version;
  for (ModeledTenant& tenant : tenants_) {
    violations_.add_if_error("final restore", co_await check_restore(tenant, version));
  }
  is_finished_ = true;
}

Task<> BackupChecker::inject_store_faults() {
  ObjectStoreFaults& faults = world_.get_object_store(kUrl)->get_faults();
  while (true) {
    co_await sleep_for(random_.draw_duration(0s, 15s));
    faults.max_latency = random_.draw_duration(1ms, 200ms);
    faults.error_probability = random_.draw_fraction() / 5;
    faults.error_code = random_.draw_boolean(0.7) ? ErrorCode::unavailable : ErrorCode::io_error;
    faults.is_unresponsive = random_.draw_boolean(0.3);
    if (random_.draw_boolean(0.3)) faults.bytes_per_second = 1 << random_.draw_between(12, 20);
    co_await sleep_for(random_.draw_duration(0s, 8s));
    faults = {};
  }
}

// No command runs meanwhile, because it would rightly fail.
Task<> BackupChecker::interrupt_store() {
  const std::shared_ptr<SimulatedObjectStore> store = world_.get_object_store(kUrl);
  ObjectStoreFaults& faults = store->get_faults();
  faults.is_unmounted = random_.draw_boolean();
  if (!faults.is_unmounted) faults.capacity_bytes = store->count_stored_bytes();
  co_await sleep_for(random_.draw_duration(0s, random_.draw_boolean() ? 200ms : 10s));
  faults.is_unmounted = false;
  faults.capacity_bytes.reset();
}

// Returns once the backup has repaired the loss, after which each listed version must be
// restorable.
Task<> BackupChecker::lose_recent_objects() {
  const auto repository =
      co_await backup::Repository::open_existing(process_.get_runtime(), store_);
  if (!repository.is_ok()) co_return;
  const Result<backup::ChainEnd> end = co_await repository->find_chain_end();
  if (!end.is_ok()) co_return;
  const backup::Manifest newest = end->manifest.value_or(backup::Manifest());
  const std::vector<const backup::DataObject*> data_objects = list_data_objects(newest);
  if (data_objects.empty()) co_return;
  const std::string name = random_.draw_boolean() ? random_.draw_element(data_objects)->name
                                                  : backup::make_manifest_name(newest.sequence);
  world_.get_object_store(kUrl)->get_objects().erase(name);
  lost_objects_[name] = newest.sequence;
  for (bool is_repaired = false; !is_repaired;) {
    co_await sleep_for(500ms);
    // The status may omit a window only until its manager moves, so the store must omit it too.
    const Result<backup::ChainEnd> current = co_await repository->find_chain_end();
    co_await refresh_status();
    is_repaired = current.is_ok() && !needs_lost_object(current->manifest.value_or(newest).state) &&
                  status_.progress.is_window_open &&
                  status_.progress.windows.back().latest_version > newest.end_version;
  }
}

// Another manifest may have taken the name of a lost one.
bool BackupChecker::needs_lost_object(const backup::ChainState& state) const {
  const std::vector<backup::Window> windows = list_restorable_windows(state);
  for (const auto& [name, sequence] : lost_objects_) {
    if (world_.get_object_store(kUrl)->get_objects().contains(name)) continue;
    if (state.running_pass.has_value() && state.running_pass->first_sequence <= sequence)
      return true;
    for (const backup::Window& window : windows) {
      if (window.first_pass.first_sequence <= sequence && sequence <= window.last_sequence)
        return true;
    }
    // A state from before the lost manifest proves nothing, because a later one may still list it.
    if (windows.empty() || windows.back().last_sequence < sequence) return true;
  }
  return false;
}

Task<> BackupChecker::start_backup() {
  const Duration retention = random_.draw_boolean() ? 1h : random_.draw_duration(5s, 30s);
  Status status;
  do {
    status = co_await client_.start_backup(store_, retention);
  } while (!status.is_ok() && is_store_error(status.get_error()));
  violations_.add_if_error("backup start", status);
}

Task<> BackupChecker::refresh_status() {
  const Result<BackupStatus> status = co_await client_.get_status();
  violations_.add_if_error("backup status", status.to_status());
  if (status.is_ok()) status_ = *status;
}

// Prefers the versions at which a mistake by one shows.
Task<> BackupChecker::restore_random_version(ModeledTenant& tenant) {
  co_await refresh_status();
  std::vector<Version> commit_versions = tenant.list_commit_versions();
  if (status_.progress.windows.empty() || commit_versions.empty()) co_return;
  const Version first_commit_version = commit_versions.front();
  const RestorableWindow window = random_.draw_element(status_.progress.windows);
  Version version = random_.draw_boolean() ? window.earliest_version : window.latest_version;
  std::erase_if(commit_versions, [&](Version commit_version) {
    return commit_version <= window.earliest_version || commit_version > window.latest_version;
  });
  if (!commit_versions.empty() && random_.draw_boolean(0.7)) {
    version = random_.draw_element(commit_versions);
    version -= random_.draw_between(0, 1);
  }
  if (version < first_commit_version) co_return;
  violations_.add_if_error("restore", co_await check_restore(tenant, version));
}

Task<Status> BackupChecker::check_restore(ModeledTenant& tenant, Version version) {
  const Bytes name = draw_copy_name(random_);
  const RestoreRequest request{
      store_, tenant.get_name(), name, {version}, draw_restore_options(random_)};
  RestoreProgress progress;
  std::optional<Status> status;
  if (random_.draw_boolean(0.3)) {
    co_await race(store_result(restore_tenants(database_, request, progress), status),
                  wait_for_first_write(progress));
  }
  if (!status.has_value()) {
    status = co_await restore_tenants(database_, request, progress);
    // The interrupted restore may have sent its publication already.
    if (status->has_error(ErrorCode::tenant_already_exists)) status = Status();
  }
  if (!status->is_ok()) co_return co_await check_failed_restore(name, version, status->get_error());
  if (tenant.is_model_exact()) ++restore_count_;
  co_return co_await check_and_delete_copy(database_, tenant, name, version);
}

Task<Status> BackupChecker::check_failed_restore(Bytes name, Version version, Error error) {
  const Status absence = co_await check_absence(database_, name, error);
  CIRRUS_CO_RETURN_IF_ERROR(absence);
  using enum ErrorCode;
  if (is_explained_by_faults(error) || (has_store_faults_ && is_store_error(error)))
    co_return Status();
  // Retention may have removed the version before the restore began.
  co_await refresh_status();
  const bool is_expired = (error.code == not_restorable || error.code == file_not_found) &&
                          !is_restorable(status_, version);
  co_return is_expired ? Status() : error;
}

void BackupChecker::check_restore_into_new_cluster() {
  CIRRUS_ASSERT(is_finished_);
  ClusterOptions options;
  options.machines.resize(random_.draw_between(5, 6));
  SimulatedCluster cluster(random_.draw_bits(), options);
  cluster.get_world().get_object_store(kUrl)->get_objects() =
      world_.get_object_store(kUrl)->get_objects();
  RestoreProgress progress;
  Database& database = cluster.get_database();
  Status status = cluster.run(restore_tenants(database, {store_}, progress));
  for (ModeledTenant& tenant : tenants_) {
    if (status.is_ok()) status = cluster.run(database.set_tenant_quota(tenant.get_name(), {}));
    if (status.is_ok())
      status = cluster.run(tenant.compare_copy(database, tenant.get_name(), progress.version));
  }
  violations_.add_if_error("restore of all tenants", status);
  if (!status.is_ok()) return;
  BackupClient client(database);
  const Version version = cluster.run(client.get_status())->committed_version;
  const size_t tenant_count = cluster.run(database.list_tenants())->size();
  if (version >= progress.version && tenant_count == progress.tenant_count) return;
  violations_.add("restore of all tenants: {} of {} tenants at version {}, after version {}",
                  tenant_count, progress.tenant_count, version, progress.version);
}

}  // namespace cirrus::simulator
