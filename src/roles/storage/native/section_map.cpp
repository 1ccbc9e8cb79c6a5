#include "roles/storage/native/section_map.h"

#include "roles/storage/native/run_set.h"

namespace cirrus::native_engine {
namespace {

// From `key` on, the run has the section of `slot`.
struct SectionChange {
  BytesView key;
  size_t run_index = 0;
  IndexCache::Slot* slot = nullptr;
};

// Sorted by key. The end of a slice precedes the begin of an adjacent one.
std::vector<SectionChange> list_section_changes(RunSpan runs) {
  std::vector<SectionChange> changes;
  for (size_t run_index = 0; run_index < runs.size(); ++run_index) {
    for (const Slice& slice : runs[run_index]->slices) {
      const Table& table = *slice.table;
      for (size_t section = slice.first_section; section < slice.end_section; ++section) {
        const BytesView key = std::max(slice.begin, table.get_section(section).begin_key);
        changes.push_back({key, run_index, &table.get_index_slot(section)});
      }
      changes.push_back({slice.end, run_index, nullptr});
    }
  }
  std::ranges::stable_sort(changes, is_less, &SectionChange::key);
  return changes;
}

}  // namespace

SectionMap::SectionMap(RunSpan runs) : run_count_(std::min(runs.size(), kMaxRunCount)) {
  const std::vector<SectionChange> changes = list_section_changes(runs.first(run_count_));
  for (const SectionChange& change : changes) {
    if (bounds_.empty() || bounds_.back() != change.key) bounds_.push_back(change.key);
  }
  bound_heads_ = KeyHeads(bounds_.size(), [this](size_t index) { return bounds_[index]; });
  slots_.resize((bounds_.size() + 1) * run_count_);
  auto change = changes.begin();
  for (size_t index = 0; index < bounds_.size(); ++index) {
    IndexCache::Slot** cell = &slots_[(index + 1) * run_count_];
    std::ranges::copy(get_cell(index), cell);
    for (; change != changes.end() && change->key == bounds_[index]; ++change) {
      cell[change->run_index] = change->slot;
    }
  }
}

size_t SectionMap::get_memory_bytes() const {
  return bounds_.capacity() * sizeof(BytesView) + bound_heads_.get_memory_bytes() +
         slots_.size() * sizeof(IndexCache::Slot*);
}

size_t SectionMap::find_cell(BytesView key) const {
  return bound_heads_.count_preceding_keys(
      key, [&](size_t index) { return !is_less(key, bounds_[index]); });
}

size_t SectionMap::find_cell_below(BytesView key) const {
  return bound_heads_.count_preceding_keys(
      key, [&](size_t index) { return is_less(bounds_[index], key); });
}

}  // namespace cirrus::native_engine
