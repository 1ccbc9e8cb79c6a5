#pragma once

#include "backup/repository.h"
#include "backup/tenant_copy_messages.h"
#include "client/database.h"
#include "protocol/backup_messages.h"
#include "protocol/tenant_sample_messages.h"

namespace cirrus {

struct BackupStart {
  BackupConfiguration configuration;
  bool was_running = false;
};

// An administrator's requests for backups, restores and the data of tenants. Each waits while the
// cluster is unavailable, and fails with permission_denied for a tenant's credential.
class BackupClient {
 public:
  explicit BackupClient(Database& database) : database_(database) {}

  Task<Result<BackupStatus>> get_status(BackupStatusRequest request = {});

  // Returns the status once the moment of the call is restorable, or after `timeout`. It does not
  // wait for a suspended backup.
  Task<Result<BackupStatus>> wait_until_current(Duration timeout);

  // Applies plan_backup_start(), and records that in `start` unless it is null. For the running
  // backup, it only sets the retention and the credentials.
  Task<Status> start_backup(backup::StoreAccess store, std::optional<Duration> retention = {},
                            BackupStart* start = nullptr);
  // Stops at once. With `expected`, it leaves any other run alone.
  Task<Status> stop_backup(std::optional<BackupConfiguration> expected = {});

  // Returns once no later commit can have a version at or below `version`. That takes a recovery,
  // unless the cluster has passed it already. Fails with invalid_argument.
  Task<Status> advance_version(Version version, Version max_version = kMaxAdvancedVersion);

  // The next three fail with tenant_not_found.
  Task<Result<TenantInfo>> find_tenant(Bytes name);
  // No commit to the tenant has a version above that of a lock.
  Task<Status> set_tenant_lock(Bytes name, bool is_read_only);
  Task<Status> resume_expiry(Bytes name);
  // Deletes the tenants with their rows, all or none.
  Task<Status> purge_tenants(std::vector<Bytes> names);

  Task<Result<TenantSample>> sample_tenant(SampleTenantRequest request);
  Task<Result<backup::TenantCopyStep>> copy_tenant(backup::CopyTenantRequest request);

  Task<Result<BeginRestoreReply>> begin_restore(BeginRestoreRequest request);
  Task<Status> renew_restore(RestoreId restore);
  Task<Status> publish_restore(PublishRestoreRequest request);
  Task<Status> abort_restore(RestoreId restore);

  static constexpr Duration kDefaultRetention = 7 * 24h;

 private:
  template <typename Request>
  Task<Result<typename Request::Reply>> call_distributor(Request request);

  // Applies `request` unless the configuration has changed since `status`, and returns once the
  // status reflects it. Fails with not_committed.
  Task<Status> change_configuration(const BackupStatus& status, ConfigureRequest request);

  Database& database_;
};

}  // namespace cirrus
