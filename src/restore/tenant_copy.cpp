#include "restore/tenant_copy.h"

#include "backup/export_writer.h"
#include "backup/history_check.h"
#include "base/probe.h"
#include "protocol/backup_protection.h"
#include "restore/backup_client.h"
#include "restore/staging.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace {

constexpr int kMaxAttemptCount = 3;

using StepHandler = std::function<Task<Status>(backup::TenantCopyStep)>;

// Passes each step to `handle_step`, and meanwhile requests the next. Returns the last cursor.
Task<Result<backup::TenantCopyCursor>> read_steps(Database& database, TenantId tenant,
                                                  StepHandler handle_step) {
  BackupClient client(database);
  const Result<BackupStatus> cluster = co_await client.get_status();
  CIRRUS_CO_RETURN_IF_ERROR(cluster);
  backup::CopyTenantRequest request{.copy_id = database.get_runtime().get_random().draw_bits(),
                                    .tenant = tenant,
                                    .min_version = cluster->committed_version};
  std::optional<Status> handler_status;
  TaskGroup handler(database.get_runtime().get_scheduler());
  while (true) {
    Result<backup::TenantCopyStep> step = co_await client.copy_tenant(request);
    CIRRUS_CO_RETURN_IF_ERROR(step);
    co_await handler.join();
    CIRRUS_CO_RETURN_IF_ERROR(handler_status.value_or(Status()));
    const backup::TenantCopyCursor& cursor = request.cursor.emplace(step->cursor);
    if (is_copy_complete(cursor, tenant)) {
      const Status status = co_await handle_step(*std::move(step));
      CIRRUS_CO_RETURN_IF_ERROR(status);
      co_return cursor;
    }
    handler.spawn(store_result(handle_step(*std::move(step)), handler_status));
  }
}

Task<Status> repeat_after_gaps(std::function<Task<Status>()> start_attempt) {
  for (int attempt = 1;; ++attempt) {
    const Status status = co_await start_attempt();
    if (status.is_ok() || !backup::is_gap(status.get_error())) co_return status;
    CIRRUS_PROBE("a copy of a tenant begins again after a gap");
    if (attempt == kMaxAttemptCount) {
      co_return make_error(status.get_error().code,
                           "the logs have not kept the tenant's commits during {} attempts; check "
                           "their free space: {}",
                           attempt, status.get_error().message);
    }
  }
}

Task<Status> write_step(backup::ReplayTarget& target, TenantId tenant,
                        backup::TenantCopyStep step) {
  const Status status = co_await target.write_mutations(tenant, std::move(step.mutations));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return co_await target.write_rows(tenant, std::move(step.rows));
}

Task<Result<restore::WrittenData>> copy_steps(Database& database, TenantId tenant,
                                              backup::ReplayTarget& target) {
  const Result<backup::TenantCopyCursor> cursor =
      co_await read_steps(database, tenant, [&target, tenant](backup::TenantCopyStep step) {
        return write_step(target, tenant, std::move(step));
      });
  CIRRUS_CO_RETURN_IF_ERROR(cursor);
  co_return restore::WrittenData{cursor->version, cursor->tenant};
}

Task<Status> write_export(Database& database, const backup::Repository& repository,
                          const TenantInfo& tenant, Duration wall_offset,
                          RestoreProgress& progress) {
  backup::ExportWriter writer(repository, backup::convert_tenant(tenant), wall_offset,
                              progress.written_bytes);
  const Result<backup::TenantCopyCursor> cursor = co_await read_steps(
      database, tenant.id,
      [&writer](backup::TenantCopyStep step) { return writer.write_step(std::move(step)); });
  CIRRUS_CO_RETURN_IF_ERROR(cursor);
  progress.version = cursor->version;
  co_return Status();
}

}  // namespace

Task<Status> clone_tenant(Database& database, Bytes name, Bytes new_name, RestoreOptions options,
                          RestoreProgress& progress) {
  // A wait for the backup could outlast the copy's own hold on the logs.
  options.backup_backlog_bytes = SIZE_MAX;
  BackupClient client(database);
  const Result<TenantInfo> tenant = co_await client.find_tenant(std::move(name));
  CIRRUS_CO_RETURN_IF_ERROR(tenant);
  const restore::TenantSource source{
      .tenants = {{.id = tenant->id,
                   .name = std::move(new_name),
                   .quota = tenant->quota,
                   .feeds = tenant->feeds}},
      .write_data = [&database, id = tenant->id](backup::ReplayTarget& target) {
        return copy_steps(database, id, target);
      }};
  co_return co_await repeat_after_gaps(
      [&] { return restore::create_tenants(database, source, options, progress); });
}

Task<Status> export_tenant(Database& database, Bytes name, backup::StoreAccess store,
                           RestoreProgress& progress) {
  BackupClient client(database);
  const Result<TenantInfo> tenant = co_await client.find_tenant(std::move(name));
  CIRRUS_CO_RETURN_IF_ERROR(tenant);
  const Result<BackupStatus> cluster = co_await client.get_status({.should_measure_clocks = true});
  CIRRUS_CO_RETURN_IF_ERROR(cluster);
  if (database.get_options().transport.tls != nullptr) {
    CIRRUS_CO_RETURN_IF_ERROR(check_store_confidentiality(store.location, !store.user_key.empty()));
  }
  const Result<backup::Repository> repository = co_await backup::Repository::open_or_create(
      database.get_runtime(), std::move(store), {cluster->instance_id, tenant->id});
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  co_return co_await repeat_after_gaps([&] {
    return write_export(database, *repository, *tenant, cluster->get_max_wall_offset(), progress);
  });
}

}  // namespace cirrus
