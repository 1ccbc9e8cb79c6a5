#pragma once

// An administrator's requests for backups, restores and the locks of tenants. All are idempotent.

#include <optional>
#include <vector>

#include "protocol/controller_messages.h"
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
  // Whether this manager has extended the last window, and no snapshot pass must complete before it
  // grows further.
  bool is_window_open = false;
  // The rows that the running snapshot pass has copied; empty between passes.
  std::optional<uint64_t> snapshot_bytes;
  // The last failure, unless that kind of work has since succeeded.
  std::optional<Error> error;
  // The cluster may not write to the store until `backup start` is repeated. `error` says why.
  bool is_suspended = false;
  // The end of the last manifest, even outside a window. Absent from version 0.4.0.
  std::optional<Version> copied_version;
  CIRRUS_FIELDS((1, windows), (2, lag), (3, is_window_open), (4, snapshot_bytes), (5, error),
                (6, is_suspended), (7, copied_version));
};

// From the distributor to kBackupService of its own node, before it configures `destination`. Fails
// with a permanent error unless the node can read and write that store.
struct ProbeBackupStoreRequest {
  static constexpr rpc::MessageSpec kSpec{"backup.probe_store"};
  using Reply = rpc::Empty;

  BackupDestination destination;
  CIRRUS_FIELDS((1, destination));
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
  uint64_t configuration_version =
      0;                            // Of the distributor's view, which may lag behind the register.
  std::vector<RestoreId> restores;  // Those that can be continued.
  std::optional<Duration> wall_offset;  // See ClockState. Absent from version 0.4.0.
  std::optional<Lineage> lineage;       // Absent from version 0.4.0.
  // On request: how far the wall clocks are ahead of `wall_offset`, until the cluster accepts that.
  Duration clock_disagreement{};
  std::vector<StoppedBackup> stopped_backups;
  CIRRUS_FIELDS((1, configuration), (2, progress), (3, committed_version), (4, instance_id),
                (5, configuration_version), (6, restores), (7, lineage), (80, wall_offset),
                (81, clock_disagreement), (8, stopped_backups));

  // The step may end or last, so these bound what converts the cluster's time to the wall clocks'.
  Duration get_min_wall_offset() const {
    return std::max<Duration>(wall_offset.value_or(0s) + std::min<Duration>(clock_disagreement, 0s),
                              0s);
  }
  Duration get_max_wall_offset() const {
    return wall_offset.value_or(0s) + std::max<Duration>(clock_disagreement, 0s);
  }
};

struct BackupStatusRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.get_backup_status",
                                          rpc::Access::administrator};
  using Reply = BackupStatus;

  bool should_measure_clocks = false;
  CIRRUS_FIELDS((1, should_measure_clocks));
};

// The distributor passes `request` to the controller, which a client does not know.
struct RelayConfigurationRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.relay_configuration",
                                          rpc::Access::administrator};
  using Reply = rpc::Empty;

  ConfigureRequest request;
  CIRRUS_FIELDS((1, request));
};

struct RestoredTenant {
  Bytes name;
  TenantQuota quota;
  TenantId id = 0;  // Of its staging tenant.
  bool is_read_only = false;
  std::vector<FeedInfo> feeds;  // They start again at the publication.
  CIRRUS_FIELDS((1, name), (2, quota), (3, id), (4, is_read_only), (30, feeds));
};

// Divides a staging tenant into shards, which the distributor spreads over the teams while they are
// empty. Only the speed of a restore depends on it, and version 0.4.0 ignores it.
struct StagingSplit {
  static constexpr size_t kMaxKeyCount = 64;

  TenantId tenant = 0;
  std::vector<Bytes> keys;  // Relative.
  CIRRUS_FIELDS((1, tenant), (2, keys));
};

struct BeginRestoreReply {
  std::vector<TenantId> tenants;  // In the order of the request's names.
  // A move of the tenant's shard prevents the request's split until it has ended.
  bool is_split_pending = false;
  CIRRUS_FIELDS((1, tenants), (2, is_split_pending));
};

// Begins the lease, and creates a staging tenant for each name. Fails with tenant_already_exists
// if a tenant has one of the names, except for the default tenant if `replaces_default_tenant`.
struct BeginRestoreRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.begin_restore", rpc::Access::administrator};
  using Reply = BeginRestoreReply;
  static constexpr size_t kMaxNameCount = 1000;

  RestoreId restore = 0;
  std::vector<Bytes> names;
  bool replaces_default_tenant = false;
  std::optional<uint64_t> store_id;  // See RestoreLease.
  // Of a tenant that an earlier request has created. The request then has no names.
  std::optional<StagingSplit> split;
  CIRRUS_FIELDS((1, restore), (2, names), (3, replaces_default_tenant), (4, store_id), (5, split));
};

// The distributor deletes the staging tenants of a restore whose lease has expired. Until then, a
// repeated command continues it. Fails with tenant_not_found after an expiry, or with
// commit_unknown_result_fatal after a recovery that may have lost rows.
struct RenewRestoreRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.renew_restore", rpc::Access::administrator};
  using Reply = rpc::Empty;
  static constexpr Duration kLeaseDuration = 10min;

  RestoreId restore = 0;
  CIRRUS_FIELDS((1, restore));
};

inline Error make_expired_lease_error() {
  return make_error(ErrorCode::tenant_not_found,
                    "another command has ended the restore, or the cluster has discarded it after "
                    "{} s without contact",
                    to_seconds(RenewRestoreRequest::kLeaseDuration));
}

// What the restore of a whole cluster replaces.
struct ClusterReplacement {
  TenantId default_tenant = 0;  // It was empty when the restore began; 0 if there was none.
  TenantQuota default_quota;
  CIRRUS_FIELDS((1, default_tenant), (2, default_quota));
};

// Gives the staging tenants their names and quotas, and applies `replacement`, all or nothing.
// Fails with tenant_already_exists or tenant_not_empty, or as a renewal does.
struct PublishRestoreRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.publish_restore",
                                          rpc::Access::administrator};
  using Reply = rpc::Empty;

  RestoreId restore = 0;
  std::vector<RestoredTenant> tenants;
  std::optional<ClusterReplacement> replacement;
  CIRRUS_FIELDS((1, restore), (2, tenants), (3, replacement));
};

// Deletes the staging tenants with their rows. It has no effect on published tenants.
struct AbortRestoreRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.abort_restore", rpc::Access::administrator};
  using Reply = rpc::Empty;

  RestoreId restore = 0;
  CIRRUS_FIELDS((1, restore));
};

// Locks or unlocks a tenant, by raising its lock_change_count to this one. Fails with
// tenant_not_found, or with not_committed if the count would rise by more than 1.
struct ChangeTenantLockRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.change_tenant_lock",
                                          rpc::Access::administrator};
  using Reply = rpc::Empty;

  TenantId tenant = 0;
  uint64_t lock_change_count = 0;
  CIRRUS_FIELDS((1, tenant), (2, lock_change_count));
};

// Deletes those of the tenants that exist, with their rows, atomically.
struct PurgeTenantsRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.purge_tenants", rpc::Access::administrator};
  using Reply = rpc::Empty;
  static constexpr size_t kMaxTenantCount = 1000;

  std::vector<TenantId> tenants;
  CIRRUS_FIELDS((1, tenants));
};

}  // namespace cirrus
