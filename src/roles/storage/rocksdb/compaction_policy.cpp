#include "roles/storage/rocksdb/compaction_policy.h"

#include <algorithm>
#include <cmath>

namespace cirrus::rocksdb_engine {
namespace {

// At most two small files exist, and they alone must not start a compaction.
constexpr int kMinLevel0Trigger = 3;
constexpr uint64_t kSmallFilesPerBatch = 4;

// Level 0 may hold this many bytes for each byte below it. Size estimates count its overwritten
// rows too, so this also bounds their error.
constexpr uint64_t kMaxLevel0SizeRatio = 2;

// Compacting one entry takes about as long as checking this many more files in a read.
constexpr double kFileChecksPerCompactedEntry = 2;

// A large entry counts once for each this many bytes.
constexpr uint64_t kBytesPerCompactedEntry = 512;

uint64_t sum_level0_bytes(const TreeShape& shape) {
  uint64_t byte_count = 0;
  for (const TableFile& file : shape.level0_files) byte_count += file.byte_count;
  return byte_count;
}

}  // namespace

std::vector<std::string> select_small_files(const TreeShape& shape, uint64_t batch_bytes) {
  std::vector<std::string> names;
  for (const TableFile& file : shape.level0_files) {
    if (file.is_being_compacted || file.byte_count >= batch_bytes / kSmallFilesPerBatch) break;
    names.push_back(file.name);
  }
  if (names.size() < 2) names.clear();
  return names;
}

int choose_level0_trigger(const TreeShape& shape, uint64_t batch_bytes, uint64_t read_count) {
  const uint64_t level0_bytes = sum_level0_bytes(shape) + batch_bytes;
  uint64_t deletion_count = 0;
  for (const TableFile& file : shape.level0_files) deletion_count += file.deletion_count;
  // Tombstones are small, but slow down scans and keep dead rows on disk.
  const bool is_mostly_deleted = 2 * deletion_count > shape.base_level_entry_count;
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
  const double size_ratio = static_cast<double>(sum_level0_bytes(shape) + shape.base_level_bytes) /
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
