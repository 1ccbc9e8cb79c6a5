#pragma once

#include "roles/storage/versions/stream_applier.h"

namespace cirrus::storage {

// Clears the rows of each range that has left the team, once another node confirms a copy.
class DroppedRowDeleter {
 public:
  DroppedRowDeleter(ReplicaState& state, StreamApplier& applier)
      : state_(state), applier_(applier) {}

  Task<> delete_dropped_rows();

 private:
  std::vector<HeldRange> list_dropped_shards() const;
  bool may_hold_lost_rows(const HeldRange& dropped) const;
  Task<> quarantine_dropped_rows();

  ReplicaState& state_;
  StreamApplier& applier_;
  // A quarantined checkpoint has the rows that were dropped up to this version.
  Version quarantined_version_ = 0;
};

}  // namespace cirrus::storage
