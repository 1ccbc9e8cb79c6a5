#pragma once

#include <list>
#include <memory>
#include <optional>

#include "base/key_range.h"
#include "roles/resolver/key_tree.h"
#include "roles/resolver/range_tree.h"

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
template <typename Tree>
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
  bool is_empty() const {
    return last_block_.get_write_count() == 0 && sealed_blocks_.empty() && older_ == nullptr;
  }

  void prefetch_end() const { last_block_.prefetch_end(); }

 private:
  // The writes of one interval of versions.
  struct Epoch {
    Version first_version = 0;
    Version last_version = 0;
    KeyRange covering_range;  // The smallest range that contains all writes.
    Tree tree;
  };

  struct OlderWrites {
    std::list<Epoch> epochs;  // In version order.
    // Stands for the trees that exceeded the budget.
    KeyRange coarse_range;
    Version coarse_version = 0;
    size_t charged_bytes = 0;
  };

  bool search_writes(KeyRangeView range, Version read_version);
  bool search_older_writes(KeyRangeView range, Version read_version) const;
  // Calls `visit(write)` for the recent writes, newest first, until it returns false. Returns the
  // write at which it has stopped.
  std::optional<Write> scan_recent_writes(auto visit) const;
  void seal_last_block();
  WriteList take_oldest_block();
  void move_block_to_trees();
  Epoch& find_or_add_epoch(Version version);
  void coarsen_oldest_epoch();
  void update_charged_bytes();

  Version last_version_ = 0;
  WriteList last_block_;
  size_t sealed_write_count_ = 0;
  size_t sealed_byte_count_ = 0;
  size_t excess_scan_count_ = 0;        // The steps of long scans that no move has followed yet.
  std::list<WriteList> sealed_blocks_;  // Newest first; none is empty.
  std::unique_ptr<OlderWrites> older_;
  HistoryBudget* budget_;
};

extern template class WriteHistory<KeyTree>;
extern template class WriteHistory<RangeTree>;

}  // namespace cirrus::resolver
