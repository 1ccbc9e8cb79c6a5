#include "roles/storage/native/writes/compactor.h"

#include "base/probe.h"
#include "base/range_union.h"
#include "roles/storage/native/reads/run_merger.h"

namespace cirrus::native_engine {
namespace {

// A compaction leaves this fraction of the disk's reserve to batches and logs.
constexpr uint64_t kReserveDivisor = 2;

// After a lack of space this many steps do nothing, so that engines on one disk take turns.
constexpr size_t kFullDiskSkippedStepCount = 5;

constexpr uint64_t kUnlimitedBytesPerSecond = 64 * kGibibyte;

// Divides `input_bytes` into equal tables, so that the last one is not small.
uint64_t choose_table_bytes(uint64_t input_bytes, const Layout& layout) {
  const uint64_t table_count = (input_bytes + layout.table_bytes / 2) / layout.table_bytes;
  if (table_count >= kCompactionBatchCount) return layout.table_bytes;
  return std::max(input_bytes / std::max<uint64_t>(table_count, 1), layout.table_bytes / 2) +
         layout.section_bytes;
}

}  // namespace

Result<bool> Compactor::run_step() {
  if (is_batch_waiting_) return false;
  const std::scoped_lock lock(mutex_);
  return run_next_job();
}

Status Compactor::relieve_overload() {
  while (true) {
    if (const auto runs = store_.get_current();
        !CompactionPlanner::is_overloaded(*runs, store_.get_layout(*runs))) {
      return {};
    }
    CIRRUS_PROBE("a batch waits for compaction");
    is_batch_waiting_ = true;
    const std::scoped_lock lock(mutex_);
    const Result<bool> has_compacted = run_next_job();
    is_batch_waiting_ = false;
    if (!has_compacted.is_ok() || !*has_compacted) return has_compacted.to_status();
  }
}

Result<bool> Compactor::run_next_job() {
  if (is_stopped_ || !store_.is_writable() || compacted_runs_.lock() == store_.get_current()) {
    return false;
  }
  if (skipped_step_count_ > 0) {
    --skipped_step_count_;
    return false;
  }
  const std::shared_ptr<const RunSet> runs = store_.begin_compaction();
  const Layout layout = store_.get_layout(*runs);
  const std::optional<CompactionJob> job = planner_.choose_job(*runs, layout);
  const Status status = job.has_value() ? run_job(*runs, layout, *job) : Status();
  store_.end_compaction();
  if (!job.has_value()) compacted_runs_ = runs;
  if (status.has_error(ErrorCode::disk_full)) {
    CIRRUS_PROBE("a compaction lacks disk space");
    skipped_step_count_ = kFullDiskSkippedStepCount;
    return false;
  }
  CIRRUS_RETURN_IF_ERROR(status);
  return job.has_value() && !is_stopped_;
}

Status Compactor::run_job(const RunSet& runs, const Layout& layout, CompactionJob job) {
  const RunSpan inputs = runs.get_runs(job.output_run_id, job.newest_run_id);
  const bool is_base = job.output_run_id == kBaseRunId;
  const KeyRange range = job.range;
  Layout output_layout = layout;
  const uint64_t input_bytes = sum_section_weights(inputs, {range.begin, range.end});
  output_layout.table_bytes = choose_table_bytes(input_bytes, layout);
  const auto pace = [&](uint64_t byte_count) {
    const bool is_urgent = is_batch_waiting_ || is_stopped_;
    store_.get_context().environment->pace_compaction(
        byte_count, is_urgent ? kUnlimitedBytesPerSecond : job.bytes_per_second);
  };
  RunWriter writer(store_.get_context(), output_layout, job.output_run_id,
                   runs.get_runs_below(job.output_run_id),
                   store_.make_write_gate(kReserveDivisor, pace), input_bytes);
  RunMerger merger(inputs, {{range.begin, range.end}, false, Access::compaction}, is_base);
  while (merger.move_to_next()) {
    if (is_stopped_.load(std::memory_order_relaxed)) return {};
    if (is_base && merger.get_kind() != EntryKind::value) continue;
    const BytesView key = merger.get_key();
    if (writer.count_full_tables(key) >= kCompactionBatchCount) {
      CIRRUS_PROBE("a compaction ends before the end of its range");
      job.range.end = key;
      job.completes_tier = false;
      break;
    }
    CIRRUS_RETURN_IF_ERROR(merger.is_cleared_range()
                               ? writer.add_cleared_range({key, merger.get_value()})
                               : writer.add_row(merger.get_kind(), key, merger.get_value()));
  }
  CIRRUS_RETURN_IF_ERROR(merger.get_status());
  CIRRUS_RETURN_IF_ERROR(writer.finish_run(job.range.end));
  const uint32_t tier =
      job.output_run_id < kFirstUpperRunId ? 0 : inputs.back()->tier + (job.completes_tier ? 1 : 0);
  return store_.commit_change(
      writer, [&](RunSet& current) { install_output(current, job, tier, writer.get_slices()); });
}

// Where a clear or a load has removed the inputs meanwhile, the runs stay as they are.
void Compactor::install_output(RunSet& runs, const CompactionJob& job, uint32_t tier,
                               const std::vector<Slice>& output) const {
  std::vector<KeyRangeView> removed_ranges;
  for (const KeyRangeView& range : store_.get_removed_ranges()) removed_ranges.push_back(range);
  removed_ranges = merge_ranges(std::move(removed_ranges));
  runs.remove_from_runs(job.output_run_id, job.newest_run_id,
                        subtract_ranges({job.range.begin, job.range.end}, removed_ranges));
  runs.add_slices(job.output_run_id, tier, remove_ranges(output, removed_ranges));
}

}  // namespace cirrus::native_engine
