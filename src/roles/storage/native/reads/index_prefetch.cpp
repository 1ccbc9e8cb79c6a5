#include "roles/storage/native/reads/index_prefetch.h"

#include <boost/container/static_vector.hpp>

#include "roles/storage/native/reads/search_progress.h"

namespace cirrus::native_engine {
namespace {

// More runs are rare, and their newer ones are not prefetched.
constexpr size_t kMaxRunCount = 32;

template <typename Element>
using RunVector = boost::container::static_vector<Element, kMaxRunCount>;
using Indexes = RunVector<std::shared_ptr<const SectionIndex>>;

RunVector<const Slice*> find_slices(RunSpan all_runs, uint64_t skipped_run_mask, BytesView key) {
  RunVector<const Run*> runs;
  for (size_t index = all_runs.size() - std::min(all_runs.size(), kMaxRunCount);
       index < all_runs.size(); ++index) {
    if ((skipped_run_mask & get_mask_bit(index)) == 0) runs.push_back(all_runs[index].get());
  }
  for (const Run* run : runs) prefetch_bytes(run, sizeof(Run));
  for (const Run* run : runs) run->slice_end_heads.prefetch();
  RunVector<const Slice*> slices;
  for (const Run* run : runs) {
    const size_t index = run->count_slices_ending_by(key);
    if (index == run->slices.size()) continue;
    slices.push_back(&run->slices[index]);
    prefetch_bytes(slices.back(), sizeof(Slice));
  }
  return slices;
}

// Returns the cached index of each run's section at `key`, or after it.
Indexes find_indexes(RunSpan runs, uint64_t skipped_run_mask, BytesView key) {
  const RunVector<const Slice*> slices = find_slices(runs, skipped_run_mask, key);
  for (const Slice* slice : slices) {
    prefetch_bytes(slice->table.get(), sizeof(Table));
    __builtin_prefetch(slice->begin.data());
    __builtin_prefetch(slice->end.data());
  }
  for (const Slice* slice : slices) slice->table->prefetch_directory();
  RunVector<size_t> sections;
  for (const Slice* slice : slices) {
    sections.push_back(is_less(key, slice->begin) ? slice->first_section
                                                  : slice->table->find_section(key));
    slice->table->prefetch_section(sections.back());
  }
  Indexes indexes;
  for (size_t index = 0; index < slices.size(); ++index) {
    const Table& table = *slices[index]->table;
    __builtin_prefetch(table.get_section_end_key(sections[index]).data());
    if (auto cached = table.find_cached_index(sections[index]))
      indexes.push_back(std::move(cached));
  }
  return indexes;
}

}  // namespace

void prefetch_for_get(RunSpan runs, uint64_t skipped_run_mask, BytesView key, uint64_t key_hash) {
  const Indexes indexes = find_indexes(runs, skipped_run_mask, key);
  if (indexes.empty()) return;
  for (const auto& index : indexes) index->prefetch_bloom_filter(key_hash);
  // The newest run that has passed the filters most likely has the key.
  const SectionIndex& index = *indexes.front();
  index.get_keys().prefetch_restart_points();
  index.prefetch_block_list();
  index.get_keys().prefetch_entries(key);
  index.get_separators().prefetch_entries(key);
}

// A scan begins with the key list of each run that has one, and with the blocks of the others.
void prefetch_for_scan(RunSpan runs, uint64_t skipped_run_mask, BytesView start_key) {
  const Indexes indexes = find_indexes(runs, skipped_run_mask, start_key);
  for (const auto& index : indexes) {
    index->get_keys().is_empty() ? index->prefetch_block_list()
                                 : index->get_keys().prefetch_restart_points();
  }
  for (const auto& index : indexes) {
    (index->get_keys().is_empty() ? index->get_separators() : index->get_keys())
        .prefetch_entries(start_key);
  }
}

}  // namespace cirrus::native_engine
