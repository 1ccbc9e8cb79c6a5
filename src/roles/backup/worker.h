#pragma once

#include "backup/repository.h"
#include "cluster/clock_measurement.h"
#include "cluster/role.h"
#include "roles/backup/backup_options.h"
#include "roles/backup/mutation_copy.h"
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
  Task<Result<CopyMutationsReply>> handle_copy_mutations(CopyMutationsRequest request);
  Task<Result<PageObject>> handle_copy_pages(CopyPagesRequest request);
  Task<Result<rpc::Empty>> handle_check_store(CheckStoreRequest request);
  Result<WallClockReply> handle_read_wall_clock(const WallClockRequest& request);
  Task<Result<MeasureClocksReply>> handle_measure_clocks(MeasureClocksRequest request);

  // Waits for `permit`, and checks that this node sees the store of `destination`.
  Task<Result<Repository>> begin_task(Semaphore::Permit& permit, BackupDestination destination);

  RoleContext context_;
  const BackupOptions& options_;
  UnixTime initial_boot_time_ =
      context_.runtime.read_wall_clock() - context_.runtime.read_boot_clock().time_since_boot;
  std::optional<Repository> repository_;
  ObjectSizeLimit page_object_limit_{options_.object_bytes};
  // Smaller objects reach the store sooner, over more connections.
  MutationUploads mutation_uploads_{ObjectSizeLimit(options_.object_bytes / 2)};
  Semaphore mutation_permits_{CopyMutationsRequest::kMaxCountPerWorker};
  Semaphore page_permits_{CopyPagesRequest::kMaxCountPerWorker};
};

}  // namespace cirrus::backup
