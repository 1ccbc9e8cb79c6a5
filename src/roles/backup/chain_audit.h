#pragma once

#include "backup/repository.h"
#include "roles/backup/manager_context.h"

namespace cirrus::backup {

// Checks that the store still has the manifests and the objects of the chain, at a bounded rate,
// and adds what it lacks to the context's pending changes. It reads no object's content.
class ChainAudit {
 public:
  ChainAudit(ManagerContext& context, const Repository& repository);

  // Checks the first manifest of the listed windows until one is intact. Retention in a full store
  // deletes these before a manifest says so, and so does a bucket's expiration rule.
  Task<Status> check_oldest_manifests();

 private:
  struct Inspection {
    std::optional<Manifest> manifest;  // Empty if it is missing or damaged itself.
    std::optional<Error> loss;
  };

  Task<> run_rounds(size_t max_manifest_count, Duration interval);
  Task<> check_newest_manifests(size_t max_count);
  Task<Result<Inspection>> inspect_manifest(SequenceNumber sequence);
  Task<Inspection> inspect_with_retries(SequenceNumber sequence);
  Task<> record_loss(LostSpan span);
  SequenceNumber find_first_audited_sequence() const;

  ManagerContext& context_;
  const Repository& repository_;
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
