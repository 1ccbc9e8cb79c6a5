#include "roles/storage/native/reads/run_filter.h"

#include <boost/container/static_vector.hpp>

#include "roles/storage/native/reads/search_progress.h"

namespace cirrus::native_engine {
namespace {

// A range over more cells has rows in most runs.
constexpr size_t kMaxFilteredCellCount = 4;

struct RunIndex {
  uint64_t run_bit = 0;
  const SectionIndex* index = nullptr;
};

// The indexes that decide about the runs in consecutive cells. It locks the cache. Each loop over
// the runs performs one step of their searches, so that the cache misses of a step overlap.
struct CellIndexes {
  CellIndexes(const SectionMap& map, IndexCache& cache, size_t first_cell, size_t last_cell)
      : lock(cache) {
    const SectionMap::Cell slots = map.get_cell(first_cell);
    for (const IndexCache::Slot* slot : slots) __builtin_prefetch(slot);
    for (size_t run_index = 0; run_index < slots.size(); ++run_index) {
      bool has_several_sections = false;
      for (size_t cell = first_cell + 1; cell <= last_cell; ++cell) {
        has_several_sections |= map.get_cell(cell)[run_index] != slots[run_index];
      }
      if (has_several_sections) continue;
      if (slots[run_index] == nullptr) {
        empty_run_mask |= get_mask_bit(run_index);
      } else if (const SectionIndex* index = lock.find_block(*slots[run_index])) {
        __builtin_prefetch(index);
        indexes.push_back({get_mask_bit(run_index), index});
      }
    }
  }

  IndexCache::Lock lock;
  uint64_t empty_run_mask = 0;  // The runs without a slice in the cells.
  boost::container::static_vector<RunIndex, SectionMap::kMaxRunCount> indexes;
};

}  // namespace

uint64_t find_runs_without_key(const SectionMap& map, IndexCache& indexes, BytesView key,
                               uint64_t key_hash) {
  if (map.get_run_count() == 0) return 0;
  const size_t cell_index = map.find_cell(key);
  const CellIndexes cell(map, indexes, cell_index, cell_index);
  for (const auto& [run_bit, index] : cell.indexes) index->prefetch_bloom_filter(key_hash);
  uint64_t mask = cell.empty_run_mask;
  for (const auto& [run_bit, index] : cell.indexes) {
    if (!index->is_in_bloom_filter(key_hash) && !index->is_cleared(key)) mask |= run_bit;
  }
  return mask;
}

uint64_t find_runs_without_range(const SectionMap& map, IndexCache& indexes, KeyRangeView range) {
  if (map.get_run_count() == 0 || range.begin >= range.end) return 0;
  const size_t first_cell = map.find_cell(range.begin);
  const size_t last_cell = map.find_cell_below(range.end);
  if (last_cell - first_cell >= kMaxFilteredCellCount) return 0;
  const CellIndexes cells(map, indexes, first_cell, last_cell);
  for (const auto& [run_bit, index] : cells.indexes) index->prefetch_key_list();
  for (const auto& [run_bit, index] : cells.indexes) index->get_keys().prefetch_restart_points();
  for (const auto& [run_bit, index] : cells.indexes)
    index->get_keys().prefetch_entries(range.begin);
  uint64_t mask = cells.empty_run_mask;
  for (const auto& [run_bit, index] : cells.indexes) {
    if (!index->may_intersect(range)) mask |= run_bit;
  }
  return mask;
}

}  // namespace cirrus::native_engine
