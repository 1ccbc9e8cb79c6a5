#pragma once

#include <map>

#include "backup/replay.h"
#include "client/transaction.h"
#include "restore/backup_backlog.h"
#include "restore/mutation_buffer.h"
#include "restore/restore_options.h"
#include "restore/write_window.h"

namespace cirrus::restore {

// A body for run_transaction(). `mutations` are committed ones, and so have no versionstamps.
Task<Status> add_mutations(Transaction& transaction, const MutationList& mutations,
                           Duration deadline_shift = {});

// Writes the data of a restore with ordinary transactions, each of which applies exactly once.
class TenantWriter final : public backup::ReplayTarget {
 public:
  // `destinations` has the staging tenant for each id of the source. Unless `fingerprint` is empty,
  // the writer uses batch markers.
  TenantWriter(Database& database, std::map<TenantId, Tenant> destinations, Bytes fingerprint,
               Duration deadline_shift, const RestoreOptions& options, RestoreProgress& progress);

  // Each fails with the first error of any earlier transaction.
  Task<Status> write_rows(TenantId tenant, KeyValueList rows) override;
  Task<Status> write_mutations(TenantId tenant, MutationList mutations) override;

  // Returns once all writes have committed.
  Task<Status> finish_writes();

 private:
  Task<> monitor_backup();
  Task<> flush_buffer();
  Task<> start_batch(WriteBatch batch);
  Task<> commit_batch(WriteBatch batch, uint64_t batch_index);
  // Returns false if the batch has committed already.
  Task<Result<bool>> add_batch(Transaction& transaction, const WriteBatch& batch,
                               uint64_t batch_index);

  Database& database_;
  std::map<TenantId, Tenant> destinations_;
  Bytes fingerprint_;
  Duration deadline_shift_;
  RestoreOptions options_;
  RestoreProgress& progress_;
  uint64_t batch_count_ = 0;
  MutationBuffer buffer_;
  WriteWindow window_;
  BackupBacklog backlog_;
  Condition limits_changed_;
  Status status_;
  TaskGroup monitor_;
  TaskGroup commits_;
};

}  // namespace cirrus::restore
