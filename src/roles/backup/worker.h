#pragma once

#include "backup/repository.h"
#include "cluster/clock_measurement.h"
#include "cluster/role.h"
#include "roles/backup/backup_options.h"
#include "roles/backup/object_size_limit.h"
#include "roles/backup/task_messages.h"
#include "rpc/service.h"
#include "runtime/semaphore.h"

namespace cirrus::backup {

// Runs the manager's tasks: it reads streams and pages, and writes them to the object store.
class Worker {
 public:
  Worker(RoleContext context, const BackupOptions& options)
      : context_(context), options_(options) {}

  // Requires: `service` is destroyed before the worker.
  void add_handlers(rpc::Service& service);

 private:
  static constexpr size_t kMaxMutationTaskCount = 4;
  static constexpr size_t kMaxPageTaskCount = 6;

  struct MutationTask;

  Task<Result<CopyMutationsReply>> handle_copy_mutations(CopyMutationsRequest request);
  Task<Result<PageObject>> handle_copy_pages(CopyPagesRequest request);
  Result<WallClockReply> handle_read_wall_clock(const WallClockRequest& request);
  Task<Result<MeasureClocksReply>> handle_measure_clocks(MeasureClocksRequest request);

  // Waits for `permit`, and checks that this node sees the store of `destination`.
  Task<Result<Repository>> begin_task(Semaphore::Permit& permit, BackupDestination destination);
  Task<Status> copy_stream(MutationTask& task, const StreamAssignment& stream);
  Task<Status> write_mutation_object(MutationTask& task);

  RoleContext context_;
  const BackupOptions& options_;
  std::optional<Repository> repository_;
  ObjectSizeLimit page_object_limit_{options_.object_bytes};
  Semaphore mutation_permits_{kMaxMutationTaskCount};
  Semaphore page_permits_{kMaxPageTaskCount};
};

}  // namespace cirrus::backup
