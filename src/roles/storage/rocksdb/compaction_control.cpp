#include "roles/storage/rocksdb/compaction_control.h"

#include <rocksdb/convenience.h>
#include <rocksdb/rate_limiter.h>

#include <algorithm>

#include "base/probe.h"
#include "roles/storage/rocksdb/cleared_ranges.h"
#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/row_samples.h"

namespace cirrus::rocksdb_engine {
namespace {

// RocksDB does not throttle ingestion, and each level-0 file slows every read.
constexpr size_t kMaxLevel0FileCount = 2 * kMaxLevel0Trigger;
constexpr int kCompactionPollMicroseconds = 10'000;

TableFile describe_table(const rocksdb::SstFileMetaData& file) {
  return {.name = file.name,
          .byte_count = file.size,
          .is_being_compacted = file.being_compacted,
          .first_key = file.smallestkey,
          .last_key = file.largestkey};
}

size_t count_level0_files(rocksdb::DB& database) {
  std::string count = "0";
  database.GetProperty(rocksdb::DB::Properties::kNumFilesAtLevelPrefix + "0", &count);
  return std::stoul(count);
}

std::pair<std::string, std::string> make_compression_option(bool is_compressing) {
  return {"bottommost_compression", is_compressing ? "kLZ4Compression" : "kNoCompression"};
}

}  // namespace

TreeShape CompactionControl::read_shape() const {
  rocksdb::ColumnFamilyMetaData metadata;
  database_.GetColumnFamilyMetaData(&metadata);
  TreeShape shape;
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    auto& files = level.level == 0 ? shape.level0_files : shape.lower_levels.emplace_back();
    std::ranges::transform(level.files, std::back_inserter(files), describe_table);
    if (level.level == 0) continue;
    if (shape.lower_level_bytes == 0) shape.base_level_bytes = level.size;
    shape.lower_level_bytes += level.size;
  }
  return shape;
}

uint64_t CompactionControl::read_background_error_count() const {
  uint64_t error_count = 0;
  database_.GetIntProperty(rocksdb::DB::Properties::kBackgroundErrors, &error_count);
  return error_count;
}

Status CompactionControl::start() {
  if (is_started_) return {};
  // The first compaction may precede run_step(), and must not decompress its input.
  is_compressing_ = should_compress(sum_tables(*tables_.get_current()), batch_bytes_);
  CIRRUS_RETURN_IF_ERROR(to_status(database_.SetOptions(
      {{"disable_auto_compactions", "false"}, make_compression_option(is_compressing_)})));
  is_started_ = true;
  return {};
}

void CompactionControl::stop() {
  is_stopped_ = true;
  rocksdb::CancelAllBackgroundWork(&database_, false);
}

void CompactionControl::adapt_rate_limit(uint64_t batch_file_bytes) {
  // The rate affects only real time, so a simulation replays although this reads the real clock.
  const Instant now = std::chrono::steady_clock::now();
  const double seconds = to_seconds(now - std::exchange(previous_batch_time_, now) + 1ms);
  options_.rate_limiter->SetBytesPerSecond(choose_compaction_rate(
      read_shape(), batch_bytes_, static_cast<double>(batch_file_bytes) / seconds));
}

// A failed compaction ends the wait, and the ingestion that follows reports the error. The
// exception is a lack of space: RocksDB then accepts the ingestion and repeats the compaction, but
// never resets its error count.
void CompactionControl::wait_for_level0() {
  if (!is_started_) return;
  while (count_level0_files(database_) >= kMaxLevel0FileCount && !is_stopped_) {
    observed_error_count_ = read_background_error_count();
    if (observed_error_count_ > tolerated_error_count_) return;
    CIRRUS_PROBE("engine write waits for compaction");
    database_.GetEnv()->SleepForMicroseconds(kCompactionPollMicroseconds);
  }
}

void CompactionControl::finish_batch(uint64_t read_count) {
  tolerated_error_count_ = observed_error_count_;
  read_count_ = read_count;
}

// RocksDB's own way to request a compaction, marking a file, picks among the marked files by a
// memory address, so a simulation would not replay.
Result<bool> CompactionControl::run_step(const std::vector<Bytes>& table_boundaries) {
  if (!is_started_) return false;
  TreeShape shape = read_shape();
  CIRRUS_RETURN_IF_ERROR(tables_.refresh());
  measure_tables(shape);
  const int trigger = std::min(choose_level0_trigger(shape, batch_bytes_, read_count_),
                               should_minimize_level0_ ? kMinLevel0Trigger : kMaxLevel0Trigger);
  CIRRUS_RETURN_IF_ERROR(
      set_options(trigger, should_compress(sum_tables(*tables_.get_current()), batch_bytes_)));
  for (const Compaction& compaction :
       {select_split(shape, table_boundaries), select_small_files(shape, batch_bytes_),
        select_reclamation(shape, batch_bytes_)}) {
    Result<bool> has_run = compact_files(compaction);
    if (!has_run.is_ok() || *has_run) return has_run;
  }
  return false;
}

// Adds the counts of entries, and the cleared bytes. It measures those once for each table, because
// the rows under a tombstone stay until its table is compacted.
void CompactionControl::measure_tables(TreeShape& shape) {
  const auto previous = std::exchange(cleared_bytes_by_name_, {});
  const auto measure = [&](TableFile& file) {
    const std::shared_ptr<const Table> table = tables_.find_table(file.name);
    if (table == nullptr) return;
    file.entry_count = table->get_statistics().entry_count;
    file.deletion_count = table->get_statistics().deletion_count;
    const auto known = previous.find(file.name);
    file.cleared_bytes = known != previous.end()
                             ? known->second
                             : estimate_cleared_bytes(*tables_.get_current(), *table) +
                                   estimate_deleted_file_bytes(*tables_.get_current(), *table);
    cleared_bytes_by_name_[file.name] = file.cleared_bytes;
  };
  std::ranges::for_each(shape.level0_files, measure);
  for (std::vector<TableFile>& files : shape.lower_levels) {
    std::ranges::for_each(files, measure);
    if (shape.base_level_entry_count > 0) continue;
    for (const TableFile& file : files) shape.base_level_entry_count += file.entry_count;
  }
}

Status CompactionControl::set_options(int level0_trigger, bool is_compressing) {
  if (level0_trigger == level0_trigger_ && is_compressing == is_compressing_) return {};
  level0_trigger_ = level0_trigger;
  is_compressing_ = is_compressing;
  return to_status(
      database_.SetOptions({{"level0_file_num_compaction_trigger", std::to_string(level0_trigger)},
                            make_compression_option(is_compressing)}));
}

// Returns whether the compaction has run.
Result<bool> CompactionControl::compact_files(const Compaction& compaction) {
  const auto& [names, output_level] = compaction;
  if (names.empty()) return false;
  rocksdb::CompactionOptions options;
  options.compression = rocksdb::kDisableCompressionOption;  // As configured for the level.
  if (output_level > 0) options.output_file_size_limit = options_.target_file_size_base;
  const rocksdb::Status status = database_.CompactFiles(options, names, output_level);
  // A background compaction may have taken the files meanwhile.
  const bool is_refused =
      status.IsAborted() || status.IsInvalidArgument() || status.IsShutdownInProgress();
  if (is_refused || is_table_out_of_space(status)) return false;
  CIRRUS_RETURN_IF_ERROR(to_status(status));
  return true;
}

}  // namespace cirrus::rocksdb_engine
