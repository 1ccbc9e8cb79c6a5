#pragma once

#include <list>

#include "roles/backup/manager_context.h"

namespace cirrus::backup {

// Runs the page tasks of one snapshot pass, and holds their results for the next manifest. While it
// runs fewer tasks than there are teams or workers, it splits the ranges that remain.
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

  struct RangeCopy {
    explicit RangeCopy(Scheduler& scheduler) : task(scheduler) {}

    std::vector<CopiedPages> results;  // Adjacent, in key order.
    KeyRange remaining_range;          // It follows the results.
    TaskGroup task;
  };

  void start_copy(KeyRange range);
  Task<> copy_range(RangeCopy& copy);
  void split_range(KeyRange& range);

  ManagerContext& context_;
  std::list<RangeCopy> copies_;
};

}  // namespace cirrus::backup
