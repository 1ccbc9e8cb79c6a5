#pragma once

// An administrator's requests for backups and restores. All are idempotent.

#include <optional>
#include <vector>

#include "protocol/metadata.h"
#include "protocol/staging_tenant.h"

namespace cirrus {

// Every version from `earliest_version` through `latest_version` can be restored.
struct RestorableWindow {
  Version earliest_version = 0;
  Version latest_version = 0;
  UnixTime earliest_time{};
  UnixTime latest_time{};
  CIRRUS_FIELDS((1, earliest_version), (2, latest_version), (3, earliest_time), (4, latest_time));
};

struct BackupProgress {
  std::vector<RestorableWindow> windows;  // Oldest first.
  // The age of the latest restorable moment.
  std::optional<Duration> lag;
  // Whether the last window still grows. Otherwise a snapshot pass must complete first.
  bool is_window_open = false;
  // The rows that the running snapshot pass has copied; empty between passes.
  std::optional<uint64_t> snapshot_bytes;
  // The last failure, unless that kind of work has since succeeded.
  std::optional<Error> error;
  CIRRUS_FIELDS((1, windows), (2, lag), (3, is_window_open), (4, snapshot_bytes), (5, error));
};

// From the distributor to kBackupService of its own node.
struct BackupProgressRequest {
  static constexpr rpc::MessageSpec kSpec{"backup.get_progress"};
  using Reply = BackupProgress;
};

struct BackupStatus {
  std::optional<BackupConfiguration> configuration;  // Empty unless a backup runs.
  BackupProgress progress;
  Version committed_version = 0;  // A fresh read version.
  uint64_t instance_id = 0;       // Of the cluster.
  CIRRUS_FIELDS((1, configuration), (2, progress), (3, committed_version), (4, instance_id));
};

struct BackupStatusRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.get_backup_status",
                                          rpc::Access::administrator};
  using Reply = BackupStatus;
};

// Starts, changes or stops the backup. Fails with not_committed if another change has committed
// after `read_version`, so that a delayed duplicate undoes nothing.
struct ConfigureBackupRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.configure_backup",
                                          rpc::Access::administrator};
  using Reply = rpc::Empty;

  std::optional<BackupConfiguration> configuration;
  Version read_version = 0;
  CIRRUS_FIELDS((1, configuration), (2, read_version));
};

struct RestoredTenant {
  Bytes name;
  TenantQuota quota;
  TenantId id = 0;  // Of its staging tenant.
  CIRRUS_FIELDS((1, name), (2, quota), (3, id));
};

struct BeginRestoreReply {
  std::vector<TenantId> tenants;  // In the order of the request's names.
  CIRRUS_FIELDS((1, tenants));
};

// Creates a staging tenant for each name, and begins their lease. Fails with tenant_already_exists
// if a tenant has one of the names, except for the default tenant if `replaces_default_tenant`.
struct BeginRestoreRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.begin_restore", rpc::Access::administrator};
  using Reply = BeginRestoreReply;
  static constexpr size_t kMaxNameCount = 1000;

  RestoreId restore = 0;
  std::vector<Bytes> names;
  bool replaces_default_tenant = false;
  CIRRUS_FIELDS((1, restore), (2, names), (3, replaces_default_tenant));
};

// The distributor deletes the staging tenants of a restore whose lease has expired.
struct RenewRestoreRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.renew_restore", rpc::Access::administrator};
  using Reply = rpc::Empty;
  static constexpr Duration kLeaseDuration = 60s;

  RestoreId restore = 0;
  CIRRUS_FIELDS((1, restore));
};

inline Error make_expired_lease_error() {
  return make_error(ErrorCode::tenant_not_found,
                    "the cluster has discarded the restore after {} s without contact; repeat it",
                    to_seconds(RenewRestoreRequest::kLeaseDuration));
}

// Gives the staging tenants their names and quotas, all or none. Fails with tenant_already_exists,
// or with tenant_not_found after an expiry of the lease.
struct PublishRestoreRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.publish_restore",
                                          rpc::Access::administrator};
  using Reply = rpc::Empty;

  RestoreId restore = 0;
  std::vector<RestoredTenant> tenants;
  CIRRUS_FIELDS((1, restore), (2, tenants));
};

// Deletes the staging tenants with their rows. It has no effect on published tenants.
struct AbortRestoreRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.abort_restore", rpc::Access::administrator};
  using Reply = rpc::Empty;

  RestoreId restore = 0;
  CIRRUS_FIELDS((1, restore));
};

}  // namespace cirrus
