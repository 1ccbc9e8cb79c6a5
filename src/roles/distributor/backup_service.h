#pragma once

#include <map>

#include "protocol/backup_messages.h"
#include "roles/distributor/metadata_editor.h"
#include "rpc/service.h"

namespace cirrus::distributor {

// Makes the changes of the metadata that backups and restores need.
class BackupService {
 public:
  BackupService(RoleContext context, MetadataEditor& editor);

  // Requires: `service` is destroyed before this object.
  void add_handlers(rpc::Service& service);

 private:
  Task<Result<BackupStatus>> handle_get_status(BackupStatusRequest request);
  Task<Result<rpc::Empty>> handle_configure(ConfigureBackupRequest request);
  Task<Result<BeginRestoreReply>> handle_begin_restore(BeginRestoreRequest request);
  Result<rpc::Empty> handle_renew_restore(const RenewRestoreRequest& request);
  Task<Result<rpc::Empty>> handle_publish_restore(PublishRestoreRequest request);
  Task<Result<rpc::Empty>> handle_abort_restore(AbortRestoreRequest request);

  Task<Result<rpc::Empty>> commit_edit(Edit edit);
  Task<> maintain_periodically();
  Task<> resume_lost_backup();
  Task<> expire_leases();

  RoleContext context_;
  MetadataEditor& editor_;
  // A new distributor gives each restore a full lease.
  std::map<RestoreId, Instant> renewal_times_;
  TaskGroup tasks_;
};

}  // namespace cirrus::distributor
