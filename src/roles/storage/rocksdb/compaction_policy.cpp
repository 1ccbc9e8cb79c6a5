#include "roles/storage/rocksdb/compaction_policy.h"

#include <algorithm>
#include <cmath>
#include <span>

namespace cirrus::rocksdb_engine {
namespace {

constexpr uint64_t kSmallFilesPerBatch = 4;

// Level 0 may hold this many bytes for each byte below it. Size estimates count its overwritten
// rows too, so this also bounds their error.
constexpr uint64_t kMaxLevel0SizeRatio = 2;

// Compacting one entry takes about as long as checking this many more files in a read.
constexpr double kFileChecksPerCompactedEntry = 2;

// A large entry counts once for each this many bytes.
constexpr uint64_t kBytesPerCompactedEntry = 512;

// Tombstones justify a compaction if they free this fraction of its input, or a batch.
constexpr double kMinReclaimedFraction = 1.0 / 8;

// Has the totals of `files`, and no name or keys.
TableFile sum_files(std::span<const TableFile> files) {
  TableFile total;
  for (const TableFile& file : files) {
    total.byte_count += file.byte_count;
    total.deletion_count += file.deletion_count;
    total.is_being_compacted |= file.is_being_compacted;
    total.entry_count += file.entry_count;
    total.cleared_bytes += file.cleared_bytes;
  }
  return total;
}

std::span<const TableFile> find_overlapping_files(std::span<const TableFile> level,
                                                  const TableFile& file) {
  return {std::ranges::lower_bound(level, file.first_key, {}, &TableFile::last_key),
          std::ranges::upper_bound(level, file.last_key, {}, &TableFile::first_key)};
}

double divide(uint64_t dividend, uint64_t divisor) {
  return static_cast<double>(dividend) / static_cast<double>(std::max<uint64_t>(divisor, 1));
}

// Returns the fraction of `upper` and `lower` that the tombstones of `upper` free, or 0 if they do
// not justify a compaction.
double compute_reclaimed_fraction(const TableFile& upper, const TableFile& lower,
                                  uint64_t batch_bytes) {
  const bool is_mostly_deletions = 2 * upper.deletion_count > upper.entry_count;
  const double fraction = std::max(
      divide(upper.cleared_bytes, upper.byte_count + lower.byte_count),
      is_mostly_deletions ? divide(upper.deletion_count, upper.entry_count + lower.entry_count)
                          : 0);
  return fraction > kMinReclaimedFraction || upper.cleared_bytes > batch_bytes ? fraction : 0;
}

}  // namespace

Compaction select_small_files(const TreeShape& shape, uint64_t batch_bytes) {
  Compaction merge;
  for (const TableFile& file : shape.level0_files) {
    if (file.is_being_compacted || file.byte_count >= batch_bytes / kSmallFilesPerBatch) break;
    merge.input_names.push_back(file.name);
  }
  return merge.input_names.size() < 2 ? Compaction() : merge;
}

Compaction select_reclamation(const TreeShape& shape, uint64_t batch_bytes) {
  Compaction best;
  double best_fraction = 0;
  for (size_t level = 1; level < shape.lower_levels.size(); ++level) {
    for (const TableFile& file : shape.lower_levels[level - 1]) {
      const TableFile overlap = sum_files(find_overlapping_files(shape.lower_levels[level], file));
      if (file.is_being_compacted || overlap.is_being_compacted) continue;
      const double fraction = compute_reclaimed_fraction(file, overlap, batch_bytes);
      if (fraction <= best_fraction) continue;
      best = {{file.name}, static_cast<int>(level) + 1};
      best_fraction = fraction;
    }
  }
  return best;
}

Compaction select_split(const TreeShape& shape, const std::vector<Bytes>& boundaries) {
  for (const Bytes& key : boundaries) {
    const std::vector<TableFile>& files = shape.lower_levels.back();
    const auto file = std::ranges::lower_bound(files, key, {}, &TableFile::last_key);
    if (file == files.end() || file->first_key >= key || file->is_being_compacted) continue;
    return {{file->name}, static_cast<int>(shape.lower_levels.size())};
  }
  return {};
}

int choose_level0_trigger(const TreeShape& shape, uint64_t batch_bytes, uint64_t read_count) {
  const TableFile level0 = sum_files(shape.level0_files);
  const TableFile tombstones{.byte_count = level0.byte_count,
                             .cleared_bytes = level0.cleared_bytes};
  const TableFile lower_levels{.byte_count = shape.lower_level_bytes};
  if (compute_reclaimed_fraction(tombstones, lower_levels, batch_bytes) > 0) return 1;

  const uint64_t level0_bytes = level0.byte_count + batch_bytes;
  // Tombstones are small, but slow down scans and keep dead rows on disk.
  const bool is_mostly_deleted = 2 * level0.deletion_count > shape.base_level_entry_count;
  if (is_mostly_deleted || level0_bytes > kMaxLevel0SizeRatio * shape.lower_level_bytes) {
    return kMinLevel0Trigger;
  }
  // For each interval, a trigger of T costs compaction_cost / T and read_count * T / 2.
  const uint64_t entry_count =
      std::max(shape.base_level_entry_count, shape.base_level_bytes / kBytesPerCompactedEntry);
  const double compaction_cost = kFileChecksPerCompactedEntry * static_cast<double>(entry_count);
  const double best_trigger = std::sqrt(2 * compaction_cost / static_cast<double>(read_count + 1));
  return static_cast<int>(std::clamp<double>(best_trigger, kMinLevel0Trigger, kMaxLevel0Trigger));
}

bool should_compress(const TableTotals& totals, uint64_t batch_bytes) {
  constexpr uint64_t kMinBatchCount = 40;
  constexpr uint64_t kSampleDivisor = 16;
  constexpr double kMinCompressionRatio = 1.15;
  if (totals.compressed_data.get_compression_ratio() >= kMinCompressionRatio) return true;
  return totals.data.file_bytes >= kMinBatchCount * batch_bytes &&
         totals.compressed_data.file_bytes < totals.data.file_bytes / kSampleDivisor;
}

// The rate doubles for each base level's worth of bytes by which compaction is behind, but only
// while batches keep arriving: a backlog that does not grow can wait. It also doubles for each four
// files by which level 0 approaches its limit. Files above a lowered trigger cost only read time.
int64_t choose_compaction_rate(const TreeShape& shape, uint64_t batch_bytes,
                               double incoming_bytes_per_second) {
  constexpr double kBaseBytesPerSecond = 48 << 20;
  constexpr double kMaxBytesPerSecond = 64 * kBaseBytesPerSecond;
  constexpr double kMinWriteAmplification = 1.5;
  constexpr double kMaxWriteAmplification = 10;
  constexpr double kFilesPerDoubling = 4;
  const double size_ratio =
      static_cast<double>(sum_files(shape.level0_files).byte_count + shape.base_level_bytes) /
      static_cast<double>(kBaseLevelBatchCount * batch_bytes);
  const double size_rate = std::clamp(kBaseBytesPerSecond * std::exp2(size_ratio - 2),
                                      kMinWriteAmplification * incoming_bytes_per_second,
                                      kMaxWriteAmplification * incoming_bytes_per_second);
  const auto excess_file_count =
      static_cast<double>(std::ssize(shape.level0_files) - kMaxLevel0Trigger);
  const double file_rate = kBaseBytesPerSecond * std::exp2(excess_file_count / kFilesPerDoubling);
  return static_cast<int64_t>(
      std::clamp(std::max(size_rate, file_rate), kBaseBytesPerSecond, kMaxBytesPerSecond));
}

}  // namespace cirrus::rocksdb_engine
