#include "simulator/checks/copy_checks.h"

#include "base/probe.h"
#include "restore/backup_client.h"
#include "restore/restore.h"
#include "restore/tenant_copy.h"
#include "simulator/checks/tenant_as_foreign_database.h"

namespace cirrus::simulator {
namespace {

Task<Status> export_and_import(Database& database, Bytes name, Bytes new_name, Random& random,
                               RestoreProgress& progress) {
  const backup::StoreAccess store = draw_store_access(random, "file:///" + new_name);
  const Status status = co_await export_tenant(database, std::move(name), store, progress);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  RestoreProgress import_progress;
  const RestoreOptions options = draw_restore_options(random);
  co_return co_await import_tenant(database, store, std::move(new_name), options, import_progress);
}

Task<Status> import_as_foreign(Database& database, Bytes name, Bytes new_name, Random& random,
                               RestoreProgress& progress) {
  TenantAsForeignDatabase source(database, name,
                                 static_cast<uint32_t>(random.draw_between(10, 200)));
  const ForeignImportRequest request{.tenant_name = new_name,
                                     .options = draw_restore_options(random)};
  const Status status = co_await import_foreign_range(database, source, request, progress);
  if (status.is_ok()) CIRRUS_PROBE("an import finds its source unmodified");
  co_return status;
}

Task<Status> clone_with_random_options(Database& database, Bytes name, Bytes new_name,
                                       Random& random, RestoreProgress& progress) {
  return clone_tenant(database, std::move(name), std::move(new_name), draw_restore_options(random),
                      progress);
}

Task<Status> check_copy(Database& database, ModeledTenant& tenant, Random& random) {
  constexpr std::array kCommands{clone_with_random_options, export_and_import, import_as_foreign};
  const auto command = random.draw_element(kCommands);
  const Bytes name = draw_copy_name(random);
  const std::vector<Version> earlier_versions = tenant.list_commit_versions();
  database.get_runtime().log(Severity::info, "tenant_copy_started", "{} as {}", tenant.get_name(),
                             name);
  RestoreProgress progress;
  const Status status = co_await command(database, tenant.get_name(), name, random, progress);
  if (!status.is_ok()) {
    const Error& error = status.get_error();
    using enum ErrorCode;
    const bool is_refusal = command == import_as_foreign &&
                            (error.code == source_modified || error.code == transaction_too_old);
    if (!is_refusal && !is_explained_by_faults(error)) co_return error;
    co_return co_await check_absence(database, name, error);
  }
  if (!earlier_versions.empty() && progress.version < earlier_versions.back()) {
    co_return make_error(ErrorCode::check_failed, "{} at version {} lacks the earlier commit at {}",
                         name, progress.version, earlier_versions.back());
  }
  co_return co_await check_and_delete_copy(database, tenant, name, progress.version);
}

Task<Status> check_lock(Database& database, ModeledTenant& tenant, Random& random) {
  BackupClient client(database);
  Status status = co_await client.set_tenant_lock(tenant.get_name(), true);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const Result<BackupStatus> first = co_await client.get_status();
  CIRRUS_CO_RETURN_IF_ERROR(first);
  co_await sleep_for(random.draw_duration(0s, 1s));
  const Result<BackupStatus> last = co_await client.get_status();
  CIRRUS_CO_RETURN_IF_ERROR(last);
  status = co_await client.set_tenant_lock(tenant.get_name(), false);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_await tenant.wait_for_running_commit();
  for (const Version version : tenant.list_commit_versions()) {
    if (version <= first->committed_version || version > last->committed_version) continue;
    co_return make_error(ErrorCode::check_failed, "{} has a commit at version {} despite its lock",
                         tenant.get_name(), version);
  }
  co_return Status();
}

}  // namespace

RestoreOptions draw_restore_options(Random& random) {
  RestoreOptions options;
  options.transaction_bytes = size_t{1} << random.draw_between(8, 18);
  options.max_in_flight_bytes = size_t{1} << random.draw_between(16, 24);
  options.mutation_buffer_bytes = size_t{1} << random.draw_between(13, 22);
  options.min_shard_bytes = options.transaction_bytes;
  options.backup_backlog_bytes = options.transaction_bytes;
  return options;
}

backup::StoreAccess draw_store_access(Random& random, std::string url) {
  const size_t key_size = random.draw_boolean() ? 32 : 0;
  return {{std::move(url)}, random.draw_bytes(key_size)};
}

Bytes draw_copy_name(Random& random) {
  return fmt::format("backup/copy{:016x}", random.draw_bits());
}

bool is_explained_by_faults(const Error& error) {
  return error.code == ErrorCode::disk_full || error.code == ErrorCode::commit_unknown_result_fatal;
}

Task<Status> check_absence(Database& database, Bytes name, Error error) {
  const Result<TenantId> id = co_await database.find_tenant_id(name);
  if (id.has_error(ErrorCode::tenant_not_found)) co_return Status();
  co_return make_error(ErrorCode::check_failed, "{} exists after {}", name, error.to_string());
}

Task<Status> check_and_delete_copy(Database& database, ModeledTenant& original, Bytes name,
                                   Version version) {
  // The copy has any quota that a fault had given the original.
  Status status = co_await database.set_tenant_quota(name, {});
  if (status.is_ok()) status = co_await original.compare_copy(database, name, version);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  BackupClient client(database);
  const std::vector<Bytes> names{name};
  co_return co_await client.purge_tenants(names);
}

Task<Status> check_random_tenant_command(Database& database, ModeledTenant& tenant,
                                         Random& random) {
  return random.draw_boolean(0.2) ? check_lock(database, tenant, random)
                                  : check_copy(database, tenant, random);
}

}  // namespace cirrus::simulator
