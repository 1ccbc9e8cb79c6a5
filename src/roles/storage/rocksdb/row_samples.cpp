#include "roles/storage/rocksdb/row_samples.h"

#include <algorithm>
#include <span>

#include "base/checksum.h"
#include "base/random.h"
#include "roles/storage/rocksdb/merge_operator.h"
#include "roles/storage/rocksdb/range_sizes.h"
#include "roles/storage/rocksdb/reader/run_lookup.h"
#include "roles/storage/rocksdb/table_totals.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr int kMaxBisectionStepCount = 64;
constexpr uint64_t kMaxBlocksPerTable = 128;
constexpr size_t kMaxTombstonesPerTable = 128;
constexpr size_t kMaxEntriesPerBlock = 16;

struct SampledEntry {
  Bytes key;
  uint64_t key_hash = 0;
  uint64_t byte_count = 0;
  bool is_deletion = false;
  bool is_live_value = false;  // Unless a newer entry changes it.
};

// What one sampled block tells about its part of a run.
struct BlockSample {
  double live_fraction = 0;
  double compression_ratio = 0;  // Counts only the rows of the sampled range.
  bool is_ratio_exact = false;
};

// An index is searched by key, so this bisects the keys. Each step moves a bound to an index entry.
std::optional<BlockHandle> find_block_at_offset(const Table& table, uint64_t offset) {
  Bytes low = table.get_first_key();
  Bytes high = table.get_last_key();
  for (int step = 0; step < kMaxBisectionStepCount; ++step) {
    const Bytes middle = low < high ? interpolate_key(low, high) : high;
    Result<BlockPosition> position = table.find_block(middle, false, ReadMode::blocking);
    if (!position.is_ok()) break;
    const bool is_after = !position->handle.has_value() || position->handle->offset > offset;
    if (!is_after && offset < position->handle->get_end()) return position->handle;
    if (is_after) position = table.find_block(get_key_after(middle), true, ReadMode::blocking);
    if (!position.is_ok() || !position->next_bound.has_value()) break;
    (is_after ? high : low) = *position->next_bound;
    if (is_after) high.pop_back();
  }
  return std::nullopt;
}

std::vector<SampledEntry> read_entries(const Table& table, BlockHandle handle) {
  std::vector<SampledEntry> entries;
  const Result<Bytes> block = table.get_file().read_block(handle, ReadMode::blocking);
  if (!block.is_ok()) return entries;
  for (BlockCursor rows(*block, BlockFormat::rows); rows.move_to_next();) {
    const BytesView key = rows.get_key();
    const TableEntry entry = table.get_entry(rows);
    const bool is_absent = entry.is_escaped && entry.bytes == kAbsentValue;
    entries.push_back({Bytes(key), compute_checksum(key), key.size() + rows.get_value().size(),
                       entry.type == TableEntry::Type::deletion,
                       entry.type == TableEntry::Type::value && !is_absent});
  }
  return entries;
}

// Returns the bytes of the row that `runs` hold for `key`, or 0.
uint64_t read_row_bytes(std::span<const SortedRun> runs, const SampledEntry& sample) {
  uint64_t byte_count = 0;
  CachedBlock block;
  for (const SortedRun& run : runs) {
    const auto entry = find_entry(run.find_table(sample.key), sample.key, sample.key_hash,
                                  ReadMode::blocking, block);
    if (entry.is_ok() && entry->has_value()) {
      if ((*entry)->type != TableEntry::Type::deletion)
        byte_count += sample.key.size() + (*entry)->bytes.size();
      if ((*entry)->type != TableEntry::Type::operands) break;
    }
    if (run.find_range_tombstone(sample.key) != nullptr) break;
  }
  return byte_count;
}

bool is_obsolete(std::span<const SortedRun> newer_runs, const SampledEntry& sample) {
  CachedBlock block;
  return sample.is_deletion || std::ranges::any_of(newer_runs, [&](const SortedRun& run) {
           if (run.find_range_tombstone(sample.key) != nullptr) return true;
           const auto entry = find_entry(run.find_table(sample.key), sample.key, sample.key_hash,
                                         ReadMode::blocking, block);
           return entry.is_ok() && entry->has_value() &&
                  (*entry)->type != TableEntry::Type::operands;
         });
}

// The entries of a row with merge operands share the bytes of its merged value.
double measure_live_share(const TableSet& tables, std::span<const SortedRun> newer_runs,
                          const SampledEntry& sample) {
  if (is_obsolete(newer_runs, sample)) return 0;
  if (sample.is_live_value && read_row_bytes(newer_runs, sample) == 0) return 1;
  const Result<std::optional<Bytes>> value = tables.read_value(sample.key, ReadMode::blocking);
  if (!value.is_ok()) return 1;
  if (!value->has_value()) return 0;
  const uint64_t live_bytes = sample.key.size() + (*value)->size();
  const uint64_t stored_bytes = std::max(read_row_bytes(tables.runs, sample), live_bytes);
  return static_cast<double>(live_bytes) / static_cast<double>(std::max<uint64_t>(stored_bytes, 1));
}

uint64_t sum_entry_bytes(const std::vector<SampledEntry>& entries) {
  uint64_t byte_count = 0;
  for (const SampledEntry& entry : entries) byte_count += entry.byte_count;
  return byte_count;
}

// Checks the entries at evenly spaced bytes, so that a large row among small ones is never missed.
double measure_obsolete_fraction(const TableSet& tables, std::span<const SortedRun> newer_runs,
                                 const std::vector<SampledEntry>& entries, Random& random) {
  const uint64_t total_bytes = sum_entry_bytes(entries);
  if (total_bytes == 0) return 0;
  uint64_t position = random.draw_below(total_bytes);
  double obsolete_count = 0;
  for (const SampledEntry& entry : entries) {
    position += entry.byte_count * kMaxEntriesPerBlock;
    if (const uint64_t sample_count = position / total_bytes) {
      obsolete_count +=
          static_cast<double>(sample_count) * (1 - measure_live_share(tables, newer_runs, entry));
    }
    position %= total_bytes;
  }
  return obsolete_count / kMaxEntriesPerBlock;
}

// `offset` counts from the start of the first extent. Returns nothing after a read error.
std::optional<BlockSample> sample_block(const TableSet& tables,
                                        std::span<const SortedRun> newer_runs,
                                        const std::vector<TableExtent>& extents,
                                        const KeyRange& range, uint64_t offset, Random& random) {
  auto extent = extents.begin();
  for (; offset >= extent->byte_count; ++extent) offset -= extent->byte_count;
  const auto handle = find_block_at_offset(*extent->table, extent->offset + offset);
  if (!handle.has_value()) return std::nullopt;
  std::vector<SampledEntry> entries = read_entries(*extent->table, *handle);
  if (entries.empty()) return std::nullopt;
  std::erase_if(entries, [&](const SampledEntry& entry) { return !range.contains(entry.key); });

  // The totals of a table describe the range only if the table has no other rows.
  const TableStatistics& statistics = extent->table->get_statistics();
  const bool is_whole_table = range.contains(extent->table->get_first_key()) &&
                              range.contains(extent->table->get_last_key());
  const DataSize size =
      is_whole_table ? DataSize{statistics.row_bytes, statistics.data_bytes}
                     : DataSize{sum_entry_bytes(entries), handle->get_end() - handle->offset};
  return BlockSample{1 - measure_obsolete_fraction(tables, newer_runs, entries, random),
                     size.get_compression_ratio(), is_whole_table};
}

// Each sample comes with the file bytes that it stands for. A rare, very compressible block would
// multiply the result, so the highest sampled ratio counts as the second highest.
uint64_t sum_live_bytes(std::vector<std::pair<BlockSample, double>> samples) {
  std::ranges::stable_sort(samples, std::greater(),
                           [](const auto& entry) { return entry.first.compression_ratio; });
  if (samples.size() > 1 && !samples[0].first.is_ratio_exact) {
    samples[0].first.compression_ratio = samples[1].first.compression_ratio;
  }
  double byte_count = 0;
  for (const auto& [sample, file_bytes] : samples) {
    byte_count += file_bytes * sample.compression_ratio * sample.live_fraction;
  }
  return static_cast<uint64_t>(byte_count);
}

}  // namespace

uint64_t estimate_deleted_file_bytes(const TableSet& tables, const Table& table) {
  const TableStatistics& statistics = table.get_statistics();
  // RocksDB counts range tombstones as deletions too.
  if (statistics.deletion_count <= table.get_range_tombstones().size()) return 0;
  const auto run = std::ranges::find_if(tables.runs, [&](const SortedRun& candidate) {
    return std::ranges::any_of(
        candidate.tables, [&](const FilteredTable& entry) { return entry.table.get() == &table; });
  });
  if (tables.runs.end() - run <= 1) return 0;

  Random random(statistics.data_bytes);
  const uint64_t stride_bytes = statistics.data_bytes / kMaxBlocksPerTable + 1;
  std::vector<SampledEntry> tombstones;
  uint64_t read_end_offset = 0;
  for (uint64_t index = 0; index < kMaxBlocksPerTable; ++index) {
    const uint64_t offset = index * stride_bytes + random.draw_below(stride_bytes);
    if (offset < read_end_offset || offset >= statistics.data_bytes) continue;
    const std::optional<BlockHandle> handle = find_block_at_offset(table, offset);
    if (!handle.has_value()) continue;
    read_end_offset = handle->get_end();
    std::ranges::copy_if(read_entries(table, *handle), std::back_inserter(tombstones),
                         &SampledEntry::is_deletion);
  }
  if (tombstones.empty()) return 0;
  std::ranges::sort(tombstones, {}, &SampledEntry::key_hash);
  tombstones.resize(std::min(tombstones.size(), kMaxTombstonesPerTable));
  uint64_t byte_count = 0;
  for (const SampledEntry& tombstone : tombstones)
    byte_count += read_row_bytes({run + 1, tables.runs.end()}, tombstone);
  const uint64_t tombstone_count = statistics.deletion_count - table.get_range_tombstones().size();
  const uint64_t row_bytes = byte_count * tombstone_count / tombstones.size();
  return static_cast<uint64_t>(static_cast<double>(row_bytes) /
                               sum_tables(tables).data.get_compression_ratio());
}

uint64_t sample_live_bytes(const TableSet& tables, const KeyRange& range, size_t block_count) {
  const uint64_t total_bytes = tables.count_file_bytes(range.begin, range.end);
  std::vector<std::pair<BlockSample, double>> samples;
  for (auto run = tables.runs.begin(); run != tables.runs.end(); ++run) {
    const std::vector<TableExtent> extents = run->list_extents(range.begin, range.end);
    uint64_t run_bytes = 0;
    for (const TableExtent& extent : extents) run_bytes += extent.byte_count;
    if (run_bytes == 0) continue;
    // The same tables give the same samples.
    Random random(run_bytes);
    const uint64_t sample_count =
        std::min(block_count * run_bytes / std::max(total_bytes, run_bytes),
                 run_bytes / kDataBlockBytes) +
        1;
    const uint64_t stride_bytes = run_bytes / sample_count;
    std::vector<BlockSample> run_samples;
    for (uint64_t index = 0; index < sample_count; ++index) {
      const uint64_t offset = index * stride_bytes + random.draw_below(stride_bytes);
      const auto sample =
          sample_block(tables, {tables.runs.begin(), run}, extents, range, offset, random);
      if (sample.has_value()) run_samples.push_back(*sample);
    }
    for (const BlockSample& sample : run_samples) {
      samples.emplace_back(
          sample, static_cast<double>(run_bytes) / static_cast<double>(run_samples.size()));
    }
  }
  return sum_live_bytes(std::move(samples));
}

}  // namespace cirrus::rocksdb_engine
