#pragma once

#include "client/database.h"
#include "protocol/backup_messages.h"

namespace cirrus {

// An administrator's requests for backups and restores. Each waits while the cluster is
// unavailable, and fails with permission_denied for a tenant's credential.
class BackupClient {
 public:
  explicit BackupClient(Database& database) : database_(database) {}

  Task<Result<BackupStatus>> get_status();

  // Returns the status once the moment of the call is restorable, or after `timeout`. It does not
  // wait for a snapshot pass.
  Task<Result<BackupStatus>> wait_until_current(Duration timeout);

  // Prepares the store, and makes the cluster back up to it. If that backup runs already, it only
  // sets the retention; if another one runs, it fails with invalid_argument. Without `retention`, a
  // running backup keeps its own, and a new one gets kDefaultRetention.
  Task<Status> start_backup(std::string url, std::optional<Duration> retention = {});
  Task<Status> stop_backup();

  Task<Result<BeginRestoreReply>> begin_restore(BeginRestoreRequest request);
  Task<Status> renew_restore(RestoreId restore);
  Task<Status> publish_restore(PublishRestoreRequest request);
  Task<Status> abort_restore(RestoreId restore);

  static constexpr Duration kDefaultRetention = 7 * 24h;

 private:
  template <typename Request>
  Task<Result<typename Request::Reply>> call_distributor(Request request);

  Database& database_;
};

}  // namespace cirrus
