#pragma once

#include <map>

#include "roles/backup/task_messages.h"

namespace cirrus::backup {

// Sorts the mutations of one stream into blocks by tenant, and omits those of ranges that the team
// does not own at their version.
//
// Invariant: no block spans a version at which the team gains a range. So a key's mutations from
// two teams are in order once their blocks are sorted by first version.
class MutationCollector {
 public:
  MutationCollector(std::vector<DuplicationChange> changes, size_t block_bytes,
                    DataObjectBuilder& output)
      : changes_(std::move(changes)), block_bytes_(block_bytes), output_(output) {}

  // Requires: `version` exceeds that of the previous call. Fails with malformed_message.
  Status add_entry(Version version, BytesView payload);

  // The bytes that have not reached the output yet.
  size_t get_buffered_bytes() const { return buffered_bytes_; }
  void flush_blocks();

 private:
  void add_mutation(Version version, MutationView mutation);
  void flush_block(TenantId tenant, VersionedMutationList& block);

  std::vector<DuplicationChange> changes_;
  size_t applied_change_count_ = 0;
  RangeMap<bool> duplicate_ranges_{kAbsoluteKeyEnd};
  size_t block_bytes_;
  DataObjectBuilder& output_;
  std::map<TenantId, VersionedMutationList> open_blocks_;
  size_t buffered_bytes_ = 0;
};

}  // namespace cirrus::backup
