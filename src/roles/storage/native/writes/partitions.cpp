#include "roles/storage/native/writes/partitions.h"

namespace cirrus::native_engine {
namespace {

// The hidden bytes come from samples. At full weight their noise would cause early merges.
constexpr double kHiddenByteWeight = 0.75;

// A scan reads a block for each row of this size in any run, so changes of such rows cost only
// space. They count with this weight, the lowest that keeps disk use below 1.5 times the rows.
constexpr uint64_t kMinLargeRowBytes = 4 * kKibibyte;
constexpr double kLargeRowWeight = 0.6;

// A merge of a partition leaves fewer slices than this.
constexpr size_t kMaxUsualSliceCount = 4;

// Each partition but the only one has at least half of a table's weight.
std::vector<Partition> divide_base_run(const RunSet& runs, const Layout& layout) {
  const double min_bytes = get_negligible_bytes(layout);
  std::vector<Partition> partitions{{.base_bytes = min_bytes}};
  for (const auto& base : runs.get_runs(kBaseRunId, kBaseRunId)) {
    uint64_t remaining_weight = base->weight;
    uint64_t weight = 0;
    size_t slice_count = 0;
    for (const Slice& slice : base->slices) {
      if (std::min(weight, remaining_weight) >= layout.table_bytes / 2) {
        partitions.push_back({.begin_key = slice.begin, .base_bytes = min_bytes});
        weight = 0;
        slice_count = 0;
      }
      weight += slice.get_weight();
      remaining_weight -= slice.get_weight();
      partitions.back().base_bytes += static_cast<double>(slice.get_weight());
      if (++slice_count > kMaxUsualSliceCount) partitions.back().fragmentation_bytes += min_bytes;
    }
  }
  return partitions;
}

// Spreads each section evenly over the partitions that it intersects, of which those outside the
// slice have received their share before.
void add_slice(std::vector<Partition>& partitions, const Slice& slice, bool is_upper) {
  using Iterator = std::vector<Partition>::iterator;
  const auto find_first = [&](BytesView key) {
    return std::ranges::upper_bound(partitions, key, {}, &Partition::begin_key) - 1;
  };
  const auto find_end = [&](Iterator first, BytesView key) {
    if (first + 1 == partitions.end() || first[1].begin_key >= key) return first + 1;
    return std::ranges::lower_bound(first, partitions.end(), key, {}, &Partition::begin_key);
  };
  const Table& table = *slice.table;
  const auto slice_first = find_first(slice.begin);
  const auto slice_end = find_end(slice_first, slice.end);
  auto first = find_first(table.get_section(slice.first_section).begin_key);
  for (size_t index = slice.first_section; index < slice.end_section; ++index) {
    const SectionRecord& section = table.get_section(index);
    if (first + 1 != partitions.end() && first[1].begin_key <= section.begin_key) ++first;
    const auto end = find_end(first, table.get_section_end_key(index));
    const double share = 1 / static_cast<double>(end - first);
    const auto weight = static_cast<double>(section.get_weight());
    const auto hidden_bytes = static_cast<double>(section.hidden_bytes);
    const bool has_large_rows = section.row_bytes > kMinLargeRowBytes * section.row_count;
    const double discount = has_large_rows ? 1 - kLargeRowWeight : 0;
    for (auto entry = std::max(first, slice_first); entry < std::min(end, slice_end); ++entry) {
      (is_upper ? entry->upper_bytes : entry->middle_bytes) += share * weight * (1 - discount);
      entry->hidden_bytes += share * (hidden_bytes - discount * std::min(hidden_bytes, weight));
      entry->key_list_bytes += share * section.key_list_bytes;
    }
    first = end - 1;
  }
}

}  // namespace

double Partition::get_change_bytes() const {
  return std::max(upper_bytes + middle_bytes, kHiddenByteWeight * hidden_bytes) +
         fragmentation_bytes;
}

std::vector<Partition> list_partitions(const RunSet& runs, const Layout& layout) {
  std::vector<Partition> partitions = divide_base_run(runs, layout);
  for (const auto& run : runs.get_runs(kMiddleRunId, UINT64_MAX)) {
    for (const Slice& slice : run->slices) add_slice(partitions, slice, run->id != kMiddleRunId);
  }
  return partitions;
}

}  // namespace cirrus::native_engine
