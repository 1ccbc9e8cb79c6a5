#pragma once

#include <deque>

#include "roles/backup/manager_context.h"

namespace cirrus::backup {

// Runs the page tasks of one snapshot pass, and holds their results for the next manifest.
class SnapshotCopier {
 public:
  // Continues `pass`, which is that of the context's manifest.
  SnapshotCopier(ManagerContext& context, const RunningPass& pass);

  // Pages that would exceed kMaxPageDelay are copied again instead.
  void move_pages_to(Manifest& manifest);

 private:
  struct CopiedPages {
    PageObject pages;
    SequenceNumber base_sequence = 0;  // No page is older than the end of that manifest.
  };

  // One of the pass's remaining ranges.
  struct RangeCopy {
    explicit RangeCopy(Scheduler& scheduler) : task(scheduler) {}

    std::vector<CopiedPages> results;  // Adjacent, in key order.
    TaskGroup task;
  };

  Task<> copy_range(size_t index, KeyRange range);

  ManagerContext& context_;
  std::deque<RangeCopy> copies_;
};

}  // namespace cirrus::backup
