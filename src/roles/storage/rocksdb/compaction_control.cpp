#include "roles/storage/rocksdb/compaction_control.h"

#include <rocksdb/rate_limiter.h>

#include <algorithm>

#include "base/probe.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/range_sizes.h"

namespace cirrus::rocksdb_engine {
namespace {

// RocksDB does not throttle ingestion, and each level-0 file slows every read.
constexpr size_t kMaxLevel0FileCount = 2 * kMaxLevel0Trigger;
constexpr int kCompactionPollMicroseconds = 10'000;

// A smaller database is not worth the CPU time of compression.
constexpr uint64_t kMinCompressedBatchCount = 40;

// Bounds the work for a batch with very many cleared ranges; it samples them evenly.
constexpr size_t kMaxMeasuredRangeCount = 256;
constexpr uint64_t kReclaimedFractionDivisor = 8;

// One attempt follows each batch. It may come too early, while level 0 is being compacted or the
// disk lacks space.
constexpr int kReclamationAttemptCount = 16;

}  // namespace

TreeShape CompactionControl::read_shape() const {
  rocksdb::ColumnFamilyMetaData metadata;
  database_.GetColumnFamilyMetaData(&metadata);
  TreeShape shape;
  for (const rocksdb::SstFileMetaData& file : metadata.levels.front().files) {
    shape.level0_files.push_back({file.name, file.size, file.num_deletions, file.being_compacted});
  }
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    if (level.level == 0) continue;
    if (shape.lower_level_bytes == 0) {
      for (const auto& file : level.files) shape.base_level_entry_count += file.num_entries;
      shape.base_level_bytes = level.size;
    }
    shape.lower_level_bytes += level.size;
  }
  return shape;
}

uint64_t CompactionControl::read_background_error_count() const {
  uint64_t error_count = 0;
  database_.GetIntProperty(rocksdb::DB::Properties::kBackgroundErrors, &error_count);
  return error_count;
}

// A failed compaction ends the wait, and the ingestion that follows reports the error. The
// exception is a lack of space: RocksDB then accepts the ingestion and repeats the compaction, but
// never resets its error count.
Status CompactionControl::prepare_batch(uint64_t file_bytes, uint64_t read_count) {
  TreeShape shape = read_shape();
  adapt_rate(shape, file_bytes);
  for (; shape.level0_files.size() >= kMaxLevel0FileCount; shape = read_shape()) {
    observed_error_count_ = read_background_error_count();
    if (observed_error_count_ > tolerated_error_count_) return {};
    CIRRUS_PROBE("engine write waits for compaction");
    database_.GetEnv()->SleepForMicroseconds(kCompactionPollMicroseconds);
  }
  CIRRUS_RETURN_IF_ERROR(compact_files(select_small_files(shape, batch_bytes_), 0));
  // A range tombstone must leave level 0, even if its first compaction failed or never started.
  const int trigger =
      reclamations_.empty() ? choose_level0_trigger(shape, batch_bytes_, read_count) : 1;
  return set_options(trigger, shape.lower_level_bytes >= kMinCompressedBatchCount * batch_bytes_);
}

// The rate affects only real time, so a simulation replays although this reads the real clock.
void CompactionControl::adapt_rate(const TreeShape& shape, uint64_t file_bytes) {
  const Instant now = std::chrono::steady_clock::now();
  const double seconds = to_seconds(now - std::exchange(previous_batch_time_, now) + 1ms);
  options_.rate_limiter->SetBytesPerSecond(
      choose_compaction_rate(shape, batch_bytes_, static_cast<double>(file_bytes) / seconds));
}

Status CompactionControl::set_options(int level0_trigger, bool is_compressing) {
  if (level0_trigger == level0_trigger_ && is_compressing == is_compressing_) return {};
  level0_trigger_ = level0_trigger;
  is_compressing_ = is_compressing;
  return to_status(database_.SetOptions(
      {{"level0_file_num_compaction_trigger", std::to_string(level0_trigger)},
       {"bottommost_compression", is_compressing ? "kLZ4Compression" : "kNoCompression"}}));
}

Status CompactionControl::compact_files(const std::vector<std::string>& names, int output_level) {
  if (names.empty()) return {};
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // As configured for the level.
  if (output_level > 0) options.output_file_size_limit = options_.target_file_size_base;
  const rocksdb::Status status = database_.CompactFiles(options, names, output_level);
  // A background compaction may have taken the files meanwhile.
  const bool is_refused = status.IsAborted() || status.IsInvalidArgument();
  return is_refused || is_table_out_of_space(status) ? Status() : to_status(status);
}

// RocksDB 7.8 ignores the bytes that a range tombstone covers when it schedules compactions. Its
// SuggestCompactRange() picks files by a memory address, so a simulation would not replay.
Status CompactionControl::reclaim_cleared_ranges(const std::vector<KeyRange>& cleared_ranges) {
  tolerated_error_count_ = observed_error_count_;
  CIRRUS_RETURN_IF_ERROR(continue_reclamations());
  std::vector<Reclamation> candidates;
  uint64_t cleared_bytes = 0;
  const size_t stride = cleared_ranges.size() / kMaxMeasuredRangeCount + 1;
  for (size_t index = 0; index < cleared_ranges.size(); index += stride) {
    const KeyRange& range = cleared_ranges[index];
    const uint64_t file_bytes = get_file_bytes(database_, range.begin, range.end);
    candidates.push_back({range, file_bytes, kReclamationAttemptCount});
    cleared_bytes += file_bytes * stride;
  }
  uint64_t total_bytes = 0;
  database_.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &total_bytes);
  if (cleared_bytes <= std::min(batch_bytes_, total_bytes / kReclaimedFractionDivisor)) return {};
  reclamations_.insert(reclamations_.end(), candidates.begin(), candidates.end());
  return set_options(1, is_compressing_);
}

Status CompactionControl::continue_reclamations() {
  std::erase_if(reclamations_, [this](const Reclamation& reclamation) {
    const auto& [begin, end] = reclamation.range;
    return reclamation.remaining_attempt_count == 0 ||
           get_file_bytes(database_, begin, end) <=
               reclamation.initial_file_bytes / kReclaimedFractionDivisor;
  });
  for (Reclamation& reclamation : reclamations_) {
    --reclamation.remaining_attempt_count;
    CIRRUS_RETURN_IF_ERROR(compact_lower_levels(reclamation.range));
  }
  return {};
}

// Moves the files that intersect `range` from level 1 down to the last level.
Status CompactionControl::compact_lower_levels(const KeyRange& range) {
  for (int level = 1; level + 1 < database_.NumberLevels(); ++level) {
    rocksdb::ColumnFamilyMetaData metadata;
    database_.GetColumnFamilyMetaData(&metadata);
    std::vector<std::string> names;
    for (const rocksdb::SstFileMetaData& file : metadata.levels[level].files) {
      if (file.smallestkey < range.end && file.largestkey >= range.begin)
        names.push_back(file.name);
    }
    CIRRUS_RETURN_IF_ERROR(compact_files(names, level + 1));
  }
  return {};
}

}  // namespace cirrus::rocksdb_engine
