#pragma once

#include "backup/repository.h"
#include "roles/backup/listing_check.h"

namespace cirrus::backup {

// Checks that the store still has the manifests and the objects of the chain, at a bounded rate,
// and adds what it lacks to the context's pending changes. It reads no object's content.
//
// Listings find the absent and the truncated objects. Slower rounds read each manifest and the last
// byte of each object, which also finds the unreadable ones. The manifests record the position of
// each round over the whole chain, so that the next manager continues it.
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

  using Round = Task<> (ChainAudit::*)();

  Task<> run_rounds(Round round, Duration interval);
  Task<> read_recent_manifests();
  Task<> read_all_manifests();
  Task<> list_all_segments();

  // Reads the manifests below `position` in descending order, and lowers `position` as it proceeds.
  Task<> read_manifests(SequenceNumber& position, size_t max_count);
  Task<> check_segment(uint64_t segment_index);
  Task<Result<Inspection>> inspect_manifest(SequenceNumber sequence);
  Task<Inspection> inspect_with_retries(SequenceNumber sequence);
  Task<> record_lost_manifest(SequenceNumber sequence, std::string cause);
  Task<> record_loss(LostSpan span);
  SequenceNumber find_first_audited_sequence() const;

  ManagerContext& context_;
  const Repository& repository_;
  ListingCheck listing_check_{context_, repository_};
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
