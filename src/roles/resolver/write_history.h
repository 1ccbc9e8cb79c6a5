#pragma once

#include <list>
#include <vector>

#include "roles/resolver/version_tree.h"

namespace cirrus::resolver {

// What the trees of all histories of one resolver share.
struct HistoryBudget {
  Version max_tree_version_span = 0;
  size_t max_bytes = 0;
  size_t used_bytes = 0;
};

// One tenant's written ranges. The recent ones are a list of bounded size in version order, which
// is all that most tenants need: appending sorts nothing, and a query scans the few writes after
// its read version. Older ones move into a bounded number of trees, each of which expires whole.
//
// A history may hold as many bytes of the budget as remain free. Beyond that it replaces its oldest
// trees with one range that covers them, which can cause false conflicts, never missed ones.
class WriteHistory {
 public:
  explicit WriteHistory(HistoryBudget& budget) : budget_(&budget) {}

  // Requires: `range` is not empty, and versions are positive and do not decrease.
  void append(KeyRangeView range, Version version);

  // Whether a write after `read_version` intersects the non-empty `range`.
  // Requires: read_version is at or above every discarded version.
  bool intersects_after(KeyRangeView range, Version read_version) {
    return last_version_ > read_version && search_writes(range, read_version);
  }

  // Returns a version at or above the last write of `range` that is not discarded. It skips the
  // writes through `horizon` unless they are among the newest, and stops when it has used up
  // `step_count`.
  Version find_last_write(KeyRangeView range, Version horizon, int64_t& step_count) const;

  void discard_through(Version version);
  bool is_empty() const { return recent_writes_.empty() && older_ == nullptr; }

  void prefetch_end() const {
    __builtin_prefetch(recent_writes_.data() + recent_writes_.size());
    __builtin_prefetch(recent_ranges_.data() + recent_ranges_.size());
  }

 private:
  struct RecentWrite {
    Version version = 0;
    uint64_t offset = 0;  // In recent_ranges_, plus erased_bytes_.
  };

  struct OlderWrites {
    std::list<VersionTree> trees;  // In version order.
    // Stands for the trees that exceeded the budget.
    KeyRange coarse_range;
    Version coarse_version = 0;
    size_t charged_bytes = 0;
  };

  bool search_writes(KeyRangeView range, Version read_version);
  bool search_older_writes(KeyRangeView range, Version read_version) const;
  size_t find_first_after(Version version) const;
  KeyRangeView get_recent_range(size_t index) const;
  void remove_writes_before(size_t index);
  void move_writes_to_trees(size_t max_count);
  VersionTree& find_or_add_tree(Version version);
  void coarsen_oldest_tree();
  void update_charged_bytes();

  Version last_version_ = 0;
  std::vector<RecentWrite> recent_writes_;
  size_t first_index_ = 0;  // The earlier elements are removed, but not yet erased.
  Bytes recent_ranges_;     // Encoded.
  uint64_t erased_bytes_ = 0;
  std::unique_ptr<OlderWrites> older_;
  HistoryBudget* budget_;
};

inline bool do_ranges_intersect(KeyRangeView left, KeyRangeView right) {
  return left.begin < right.end && right.begin < left.end;
}

}  // namespace cirrus::resolver
