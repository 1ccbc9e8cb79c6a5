#pragma once

#include "roles/backup/chain_audit.h"
#include "roles/backup/retention.h"

namespace cirrus::backup {

// The role that keeps one backup current. All its durable state is in the object store, so any node
// can take over at any time, even while an earlier manager still runs.
class Manager final : public Role {
 public:
  Manager(RoleContext context, const BackupOptions& options, BackupConfiguration configuration);

  const BackupConfiguration& get_configuration() const { return context_.configuration; }
  // Until has_read_store(), the result has no windows, and soon has an error that says why.
  BackupProgress get_progress() const;
  bool has_read_store() const { return has_read_store_; }

  RoleHealth get_health() const override;
  std::vector<Metric> get_metrics() const override;

 private:
  Task<> run_sessions();
  Task<Error> run_session();
  Task<Status> read_chain_end(const Repository& repository);
  Task<Status> watch_other_history(const Repository& repository);
  void add_windows(BackupProgress& progress) const;

  ManagerContext context_;
  bool has_read_store_ = false;
  std::optional<SequenceNumber>
      silent_sequence_;  // No other history has written this manifest in time.
  std::optional<Repository> repository_;
  // These two outlast the failures of the writer, and begin again if the chain has changed.
  std::optional<Retention> retention_;
  std::optional<ChainAudit> audit_;
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
