#pragma once

// The state of the engine: sorted runs, of which a newer one takes precedence over the older ones.

#include <span>

#include "base/key_range.h"
#include "roles/storage/native/section_map.h"

namespace cirrus::native_engine {

// The base run is the oldest, and has only values. All runs above the middle one are upper runs.
inline constexpr uint64_t kBaseRunId = 0;
inline constexpr uint64_t kMiddleRunId = 1;
inline constexpr uint64_t kFirstUpperRunId = 2;

// The part of a table that is still in use. Its range is not empty, and lies within the table's.
struct Slice {
  Slice(std::shared_ptr<const Table> source, BytesView begin_key, BytesView end_key);
  explicit Slice(const std::shared_ptr<const Table>& source)
      : Slice(source, source->get_begin_key(), source->get_end_key()) {}

  uint64_t get_weight() const {
    return table->get_totals_before(end_section).weight -
           table->get_totals_before(first_section).weight;
  }

  Bytes begin;
  Bytes end;
  std::shared_ptr<const Table> table;
  // The sections that intersect the range.
  size_t first_section = 0;
  size_t end_section = 0;
};

// These two require that `ranges` are sorted, disjoint and not empty.
std::vector<KeyRangeView> subtract_ranges(KeyRangeView whole, std::span<const KeyRangeView> ranges);
std::vector<Slice> remove_ranges(std::span<const Slice> slices,
                                 std::span<const KeyRangeView> ranges);

// At most one entry for each key, in sorted and disjoint slices.
struct Run {
  Run(uint64_t run_id, uint32_t run_tier, std::vector<Slice> run_slices);

  // The index of the first slice with keys from `key` on.
  size_t count_slices_ending_by(BytesView key) const;
  // Returns null if no slice contains `key`.
  const Slice* find_slice(BytesView key) const;
  std::span<const Slice> list_intersecting_slices(KeyRangeView range) const;

  uint64_t id = 0;    // A newer run has a higher one.
  uint32_t tier = 0;  // Of an upper run: how many merges of a full tier its rows have passed.
  std::vector<Slice> slices;
  KeyHeads slice_end_heads;
  uint64_t weight = 0;
  bool has_cleared_ranges = false;
};

// The newest run comes first.
using RunSpan = std::span<const std::shared_ptr<const Run>>;

// Copies share their runs. No run is empty.
class RunSet {
 public:
  RunSpan get_runs() const { return runs_; }
  // Both bounds are inclusive.
  RunSpan get_runs(uint64_t oldest_id, uint64_t newest_id) const;
  RunSpan get_runs_below(uint64_t id) const { return id == 0 ? RunSpan() : get_runs(0, id - 1); }

  uint64_t get_weight() const;

  // Differs between any two sets of this process that have different runs.
  uint64_t get_state_id() const { return state_id_; }

  // Of the upper runs. Requires: build_section_map() has followed the last change.
  const SectionMap& get_section_map() const { return *section_map_; }
  void build_section_map();

  // One element for each table, in the order of their numbers.
  std::vector<std::shared_ptr<const Table>> list_tables() const;

  // Removes everything in `ranges` from the run with `id`. See remove_ranges().
  void remove_from_run(uint64_t id, std::span<const KeyRangeView> ranges);
  void remove_from_runs(uint64_t oldest_id, uint64_t newest_id,
                        std::span<const KeyRangeView> ranges);

  // Creates the run if it is absent. Requires: it has nothing in the ranges of the sorted `slices`.
  void add_slices(uint64_t id, uint32_t tier, std::vector<Slice> slices);

  std::vector<RunRecord> make_records() const;
  // See EngineOptions::omitted_ranges.
  static Result<RunSet> open(TableContext& context, const std::vector<RunRecord>& records,
                             std::vector<KeyRange>* omitted_ranges);

 private:
  void replace_run(uint64_t id, uint32_t tier, std::vector<Slice> slices);

  std::vector<std::shared_ptr<const Run>> runs_;
  uint64_t state_id_ = 0;
  std::shared_ptr<const SectionMap> section_map_;
};

// Estimates the weight of `runs` in `range` without I/O: each section counts wholly if its first
// key lies in the range.
uint64_t sum_section_weights(RunSpan runs, KeyRangeView range);

}  // namespace cirrus::native_engine
