#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "base/range_map.h"
#include "protocol/key_space.h"
#include "protocol/mutation.h"

namespace cirrus::restore {

struct WriteBatch {
  TenantId tenant = 0;
  MutationList mutations;  // With relative keys.
};

// Turns a sequence of mutations into batches that can commit concurrently.
//
// Invariant: the range clears in any order, followed by the key batches in any order, have the
// effect of the sequence. No key is in two key batches.
class MutationBuffer {
 public:
  MutationBuffer(size_t capacity_bytes, size_t batch_bytes)
      : capacity_bytes_(capacity_bytes), batch_bytes_(batch_bytes) {}

  void add_mutation(TenantId tenant, const MutationView& mutation);

  // Also true once the mutations of one key fill a batch.
  bool is_full() const { return has_full_key_ || byte_count_ >= capacity_bytes_; }

  struct Batches {
    std::vector<WriteBatch> range_clears;
    std::vector<WriteBatch> key_batches;
  };

  // Leaves the buffer empty.
  Batches take_batches();

 private:
  // Returns the batch that takes the next mutations of `tenant`.
  MutationList& select_batch(TenantId tenant, std::vector<WriteBatch>& batches) const;

  size_t capacity_bytes_;
  size_t batch_bytes_;
  RangeMap<bool> cleared_ranges_{kAbsoluteKeyEnd};
  // By absolute key: the mutations since the last one that replaced its value.
  absl::btree_map<Bytes, MutationList> mutations_by_key_;
  size_t byte_count_ = 0;
  bool has_full_key_ = false;
};

}  // namespace cirrus::restore
