#pragma once

#include "protocol/cluster_state.h"

namespace cirrus {

// What one process knows about commits. A recovery uses it to recognize a log that has resumed from
// a snapshot of its memory. It outlives the roles, because a recruitment ends those before the
// recovery is final.
//
// Invariant: a role records a committed version no later than the event-loop turn in which it sends
// that version to a client.
class CommitWitness {
 public:
  void record_commit(const Generation& generation, Version version) {
    // A generation that has committed nothing may never be published.
    if (version <= generation.start_version) return;
    if (generation.start_version != point_.timeline || version > point_.version) {
      point_ = {generation.start_version, version};
    }
  }

  const HistoryPoint& get_committed_point() const { return point_; }

  // See NodeReport::has_seen_running_generation.
  void record_running_generation() { has_seen_running_generation_ = true; }
  bool has_seen_running_generation() const { return has_seen_running_generation_; }

 private:
  HistoryPoint point_;
  bool has_seen_running_generation_ = false;
};

}  // namespace cirrus
