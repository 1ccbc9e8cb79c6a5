#pragma once

#include "client/transaction.h"
#include "runtime/task_group.h"
#include "workloads/random_operations/history.h"

namespace cirrus::random_operations {

// Runs one attempt on a transaction, and records its results as they arrive, so that the record
// is accurate wherever the task is cancelled.
class AttemptRunner {
 public:
  AttemptRunner(Scheduler& scheduler, Transaction& transaction, History& history, Attempt& attempt)
      : transaction_(transaction), history_(history), attempt_(attempt), reads_(scheduler) {}

  // Runs the operations. With `is_read_version_explicit`, it gets the read version first.
  Task<Status> run_operations(bool is_read_version_explicit);

  // Requires: run_operations() has succeeded.
  Task<Status> commit();

 private:
  Task<> run_read(Operation& read);
  Task<Result<ReadResult>> fetch_result(const Operation& read);
  Task<Status> record_read_version();
  Status apply_local_operation(const Operation& operation);

  Transaction& transaction_;
  History& history_;
  Attempt& attempt_;
  Status status_;
  TaskGroup reads_;
};

}  // namespace cirrus::random_operations
