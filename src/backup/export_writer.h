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
  // The writer adds the size of each data object to `written_bytes`. `wall_offset` is that of the
  // cluster's ClockState.
  ExportWriter(const Repository& repository, CatalogTenant tenant, Duration wall_offset,
               uint64_t& written_bytes)
      : repository_(repository),
        tenant_(std::move(tenant)),
        wall_offset_(wall_offset),
        written_bytes_(written_bytes) {}

  // Fails with object_exists if another export writes to the store.
  Task<Status> write_step(TenantCopyStep step);

 private:
  TimeSample make_time_sample(Version version) const;
  Task<Status> write_first_manifest(const TenantCopyCursor& cursor);
  Task<Status> write_mutations(const MutationList& mutations, Manifest& manifest);
  Task<Status> write_page(const TenantCopyStep& step, Manifest& manifest);
  Task<Status> check_pass(const Manifest& last_manifest) const;
  // Makes `manifest` the current one.
  Task<Status> commit_manifest(Manifest manifest);

  const Repository& repository_;
  CatalogTenant tenant_;  // At the version of the last step.
  Duration wall_offset_;
  uint64_t& written_bytes_;
  std::optional<Manifest> manifest_;  // The newest in the store.
  bool has_begun_pass_ = false;
  Bytes next_key_;  // Absolute. The pages so far end here.
};

}  // namespace cirrus::backup
