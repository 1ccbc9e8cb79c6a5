#pragma once

#include "roles/backup/manager_context.h"

namespace cirrus::backup {

// The role that keeps one backup current. All its durable state is in the object store, so any node
// can take over at any time, even while an earlier manager still runs.
class Manager final : public Role {
 public:
  Manager(RoleContext context, const BackupOptions& options, BackupConfiguration configuration);

  const BackupConfiguration& get_configuration() const { return context_.configuration; }
  BackupProgress get_progress() const;

  RoleHealth get_health() const override;
  std::vector<Metric> get_metrics() const override;

 private:
  Task<> run_sessions();
  Task<Error> run_session();

  ManagerContext context_;
  bool has_read_store_ = false;
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
