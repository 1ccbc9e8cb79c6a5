#include "roles/storage/native/writes/compaction_planner.h"

#include <cmath>
#include <map>

#include "roles/storage/native/writes/partitions.h"

namespace cirrus::native_engine {
namespace {

// This many upper runs of one tier are merged into one of the next tier.
constexpr size_t kTierWidth = 12;

// This many newest runs are merged sooner if together they are below this fraction of a batch.
constexpr size_t kSmallRunCount = 4;
constexpr uint64_t kSmallRunDivisor = 256;

// The base is rewritten while the changes exceed the first share of all of it, or the second share
// of one partition. In a steady sweep, a partition is merged at twice the first share.
constexpr double kMeanChangeShare = 1.0 / 8;
constexpr double kMaxChangeShare = 0.3;

// Upper runs move to the middle run once their key lists take a third of the memory for indexes,
// but not below this share of the base, which bounds the rewrites of the middle run.
constexpr double kMinUpperShare = 1.0 / 48;

// A sweep passes over partitions whose priority is below this share of the highest.
constexpr double kMinPriorityShare = 0.75;

// Tables are rewritten while their unused parts exceed this share of the used ones. With the spare
// tables they take a sixth.
constexpr double kMaxUnusedShare = 1.0 / 6 - 1.0 / SpareTables::kWeightDivisor;

// The rate doubles for each 2 batches of backlog, and for each tier of runs above the usual count.
constexpr double kMinBytesPerSecond = 64 * kMebibyte;
constexpr double kMaxRateDoublingCount = 8;
constexpr double kUsualRunCount = 3 * kTierWidth;

constexpr size_t kMaxRunCount = 6 * kTierWidth;
constexpr double kMaxBacklogBatchCount = 16;

// The range covers the newer runs, so an interrupted merge continues where they now begin.
CompactionJob make_upper_job(RunSpan runs, bool completes_tier) {
  CompactionJob job{runs.back()->id, runs.front()->id, {Bytes(kEngineKeyEnd), {}}, completes_tier};
  for (const auto& run : runs.first(runs.size() - 1)) {
    job.range.begin = std::min(job.range.begin, run->slices.front().begin);
    job.range.end = std::max(job.range.end, run->slices.back().end);
  }
  return job;
}

std::optional<CompactionJob> choose_upper_job(RunSpan upper_runs, const Layout& layout) {
  size_t small_count = 0;
  for (uint64_t weight = 0; small_count < upper_runs.size(); ++small_count) {
    weight += upper_runs[small_count]->weight;
    if (weight > layout.batch_bytes / kSmallRunDivisor) break;
  }
  if (small_count >= kSmallRunCount) return make_upper_job(upper_runs.first(small_count), false);
  for (size_t first = 0, end = 0; first < upper_runs.size(); first = end) {
    while (end < upper_runs.size() && upper_runs[end]->tier == upper_runs[first]->tier) ++end;
    if (end - first >= kTierWidth) {
      return make_upper_job(upper_runs.subspan(end - kTierWidth, kTierWidth), true);
    }
  }
  return std::nullopt;
}

// Returns the range of the first urgent partition from `next_key` on, and advances that key.
KeyRange continue_sweep(const std::vector<Partition>& partitions, Bytes& next_key,
                        auto get_priority) {
  double max_priority = 0;
  for (const Partition& entry : partitions)
    max_priority = std::max(max_priority, get_priority(entry));
  size_t index = std::ranges::lower_bound(partitions, next_key, {}, &Partition::begin_key) -
                 partitions.begin();
  for (index %= partitions.size();
       get_priority(partitions[index]) < kMinPriorityShare * max_priority;) {
    index = (index + 1) % partitions.size();
  }
  next_key = index + 1 < partitions.size() ? partitions[index + 1].begin_key : kEngineKeyEnd;
  return {Bytes(partitions[index].begin_key), next_key};
}

// Rewrites one slice of the table that is most wasteful.
std::optional<CompactionJob> choose_rewrite(const RunSet& runs, const Layout& layout) {
  struct TableUse {
    const Run* run;
    const Slice* slice;
    double used_bytes = 0;
    double get_unused_bytes() const {
      return std::max(0.0, static_cast<double>(slice->table->get_weight()) - used_bytes);
    }
  };
  std::map<uint64_t, TableUse> uses;
  for (const auto& run : runs.get_runs()) {
    for (const Slice& slice : run->slices) {
      if (slice.get_weight() == slice.table->get_weight()) continue;
      TableUse& use =
          uses.try_emplace(slice.table->get_record().number, TableUse{run.get(), &slice})
              .first->second;
      use.used_bytes += static_cast<double>(slice.get_weight());
    }
  }
  double unused_bytes = 0;
  for (const auto& [number, use] : uses) unused_bytes += use.get_unused_bytes();
  if (unused_bytes <=
      kMaxUnusedShare * static_cast<double>(runs.get_weight()) + get_negligible_bytes(layout)) {
    return std::nullopt;
  }
  const TableUse& use = std::ranges::max_element(uses, {}, [](const auto& entry) {
                          return entry.second.get_unused_bytes() / (entry.second.used_bytes + 1);
                        })->second;
  return CompactionJob{use.run->id, use.run->id, {use.slice->begin, use.slice->end}};
}

// The bytes beyond the largest share that a partition should have.
double sum_backlog(const std::vector<Partition>& partitions, auto get_bytes) {
  double byte_count = 0;
  for (const Partition& partition : partitions) {
    byte_count += std::max(0.0, get_bytes(partition) - kMaxChangeShare * partition.base_bytes);
  }
  return byte_count;
}

}  // namespace

std::optional<CompactionJob> CompactionPlanner::choose_job(const RunSet& runs,
                                                           const Layout& layout) {
  if (runs.get_runs().empty()) return std::nullopt;
  const std::vector<Partition> partitions = list_partitions(runs, layout);
  const auto get_changes = [](const Partition& entry) { return entry.get_change_bytes(); };
  const auto get_change_share = [](const Partition& entry) {
    return entry.get_change_bytes() / entry.base_bytes;
  };
  const auto get_upper_share = [](const Partition& entry) {
    return entry.upper_bytes / entry.base_bytes;
  };
  Partition total;
  double change_bytes = 0;
  for (const Partition& partition : partitions) {
    total.base_bytes += partition.base_bytes;
    total.upper_bytes += partition.upper_bytes;
    total.key_list_bytes += partition.key_list_bytes;
    change_bytes += partition.get_change_bytes();
  }
  const double backlog_bytes = sum_backlog(partitions, get_changes);
  const uint64_t newest_id = runs.get_runs().front()->id;

  std::optional<CompactionJob> job =
      choose_upper_job(runs.get_runs(kFirstUpperRunId, newest_id), layout);
  if (!job && (backlog_bytes > 0 || change_bytes > kMeanChangeShare * total.base_bytes)) {
    job = {kBaseRunId, newest_id, continue_sweep(partitions, next_base_key_, get_change_share)};
  }
  if (!job && 3 * total.key_list_bytes > static_cast<double>(layout.index_memory_bytes) &&
      total.upper_bytes > kMinUpperShare * total.base_bytes) {
    job = {kMiddleRunId, newest_id, continue_sweep(partitions, next_middle_key_, get_upper_share)};
  }
  if (!job) job = choose_rewrite(runs, layout);
  if (!job) return std::nullopt;

  const double excess_bytes =
      std::max(backlog_bytes, change_bytes - kMeanChangeShare * total.base_bytes);
  const double doubling_count =
      excess_bytes / (2 * static_cast<double>(layout.batch_bytes)) +
      std::max(0.0, static_cast<double>(runs.get_runs().size()) - kUsualRunCount) / kTierWidth;
  job->bytes_per_second = static_cast<uint64_t>(
      kMinBytesPerSecond * std::exp2(std::floor(std::min(doubling_count, kMaxRateDoublingCount))));
  return job;
}

bool CompactionPlanner::is_overloaded(const RunSet& runs, const Layout& layout) {
  const auto get_stored_changes = [](const Partition& entry) {
    return entry.upper_bytes + entry.middle_bytes;
  };
  return runs.get_runs().size() > kMaxRunCount ||
         sum_backlog(list_partitions(runs, layout), get_stored_changes) >
             kMaxBacklogBatchCount * static_cast<double>(layout.batch_bytes);
}

}  // namespace cirrus::native_engine
