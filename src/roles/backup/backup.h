#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct BackupOptions;

// The part of the backup that every node has. It runs the manager's tasks, and the manager itself
// while a backup is configured and the view places the distributor on this node. That node also
// serves clones and exports.
class BackupHost {
 public:
  virtual ~BackupHost() = default;

  // The manager and the copier of tenants, each while it is active.
  virtual std::vector<const Role*> get_roles() const = 0;
};

// `options` must outlive the host.
std::unique_ptr<BackupHost> start_backup_host(RoleContext context, const BackupOptions& options);

}  // namespace cirrus
