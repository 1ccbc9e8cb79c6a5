#pragma once

#include "backup/repository.h"
#include "backup/revocation_objects.h"
#include "roles/backup/snapshot_copier.h"
#include "roles/backup/span_pipeline.h"

namespace cirrus::backup {

// Extends the chain from the context's manifest, which must be the newest in the store.
//
// Invariant: the context's manifest advances only once its successor is durable, and the logs are
// asked to retain all later versions.
class ChainWriter {
 public:
  ChainWriter(ManagerContext& context, const Repository& repository)
      : context_(context), repository_(repository) {}

  // Returns the first error after which the newest manifest must be read again.
  Task<Error> write_manifests();

 private:
  Task<Result<Manifest>> build_first_manifest();
  Task<Result<Manifest>> build_next_manifest();
  Task<Status> commit_manifest(Manifest manifest);
  Task<Status> write_shortened_windows();
  Task<Status> write_catalog(Manifest& manifest);
  Task<Status> write_revocations(ChainState& state);

  const ClusterView& get_view() const { return *context_.role.views.get(); }

  ManagerContext& context_;
  const Repository& repository_;
  Instant next_manifest_time_;  // The earliest one after a gap.

  std::optional<SpanPipeline> pipeline_;
  std::optional<SnapshotCopier> copier_;
  RevocationWriter revocations_;
  std::vector<uint64_t> revoked_ids_;  // The node's list.
};

}  // namespace cirrus::backup
