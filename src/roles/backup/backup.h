#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct BackupOptions;

// The part of the backup that every node has. It runs the manager's tasks, and the manager itself
// while a backup is configured and the view places the distributor on this node.
class BackupHost {
 public:
  virtual ~BackupHost() = default;

  // Null unless this node runs the manager.
  virtual const Role* find_manager() const = 0;
};

// `options` must outlive the host.
std::unique_ptr<BackupHost> start_backup_host(RoleContext context, const BackupOptions& options);

}  // namespace cirrus
