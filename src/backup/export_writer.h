#pragma once

#include "backup/repository.h"
#include "backup/tenant_copy_messages.h"

namespace cirrus::backup {

// Writes the steps of one copy of a tenant as a snapshot pass, with one manifest for each step. It
// continues the store's chain after a gap, so an interrupted export damages no earlier one.
//
// Invariant: the pass completes with the last step, so its window has only that step's version.
class ExportWriter {
 public:
  // The writer adds the size of each data object to `written_bytes`.
  ExportWriter(const Repository& repository, CatalogTenant tenant, uint64_t& written_bytes)
      : repository_(repository), tenant_(std::move(tenant)), written_bytes_(written_bytes) {}

  // Fails with object_exists if another export writes to the store.
  Task<Status> write_step(TenantCopyStep step);

 private:
  Task<Result<Manifest>> write_first_manifest(const TenantCopyCursor& cursor);
  Task<Status> write_mutations(const MutationList& mutations, Manifest& manifest);
  Task<Status> write_page(const TenantCopyStep& step, Manifest& manifest);
  Task<Status> commit_manifest(Manifest manifest);

  const Repository& repository_;
  CatalogTenant tenant_;
  uint64_t& written_bytes_;
  std::optional<Manifest> manifest_;
  Bytes next_key_;  // Absolute. The pages so far end here.
};

}  // namespace cirrus::backup
