#pragma once

#include <span>

#include "roles/storage/native/files/table.h"

namespace cirrus::native_engine {

struct Run;

// Finds the section of every upper run at a key with one search, where a search of each run's
// slices and sections would cost several cache misses for each run. The bounds of all those
// sections divide the keys into cells, and in a cell each run has one section or none.
class SectionMap {
 public:
  static constexpr size_t kMaxRunCount = 64;

  // For each run, the slot of its section's index. Null if the run has no slice in the cell.
  using Cell = std::span<IndexCache::Slot* const>;

  // It covers the first kMaxRunCount of `runs`, which must outlive it.
  explicit SectionMap(std::span<const std::shared_ptr<const Run>> runs);

  size_t get_run_count() const { return run_count_; }
  size_t get_memory_bytes() const;

  // The index of the cell that contains `key`.
  size_t find_cell(BytesView key) const;
  // The index of the cell that contains the keys just below `key`.
  size_t find_cell_below(BytesView key) const;
  Cell get_cell(size_t index) const { return Cell(slots_).subspan(index * run_count_, run_count_); }

 private:
  size_t run_count_;
  std::vector<BytesView> bounds_;  // Bound N lies between cells N and N + 1.
  KeyHeads bound_heads_;
  std::vector<IndexCache::Slot*> slots_;
};

}  // namespace cirrus::native_engine
