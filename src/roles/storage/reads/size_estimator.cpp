#include "roles/storage/reads/size_estimator.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <numeric>
#include <ranges>

#include "protocol/key_space.h"

namespace cirrus::storage {
namespace {

constexpr size_t kRangesPerJob = 32;
constexpr size_t kPartsPerJob = 16;
// A client abandons a request that no replica answers within 1.5 s.
constexpr Duration kMaxSplitDuration = 1s;
constexpr size_t kMaxSplitKeyBytes = kMebibyte;

constexpr Duration kMaxSamplingDuration = 250ms;
constexpr size_t kSampledBlocksPerRequest = 1024;
constexpr size_t kMaxSampledBlocksPerRange = 128;

constexpr size_t kMaxNewMidpointCount = 64;
constexpr size_t kMaxCachedMidpointCount = 10'000;
// A midpoint is outdated once the size of its range has changed by this fraction.
constexpr double kMidpointTolerance = 0.125;

struct Piece {
  KeyRange range;
  size_t part_count = 0;
};

// Returns the bytes by which `rows` exceed the stored rows that they replace. An unreadable row
// counts as absent.
uint64_t measure_growth(Engine& engine, const std::vector<SampledRow>& rows) {
  double byte_count = 0;
  for (const SampledRow& row : rows) {
    const Result<std::optional<Bytes>> stored = engine.get(row.key, ReadMode::blocking);
    const bool is_stored = stored.is_ok() && stored->has_value();
    const size_t stored_size = is_stored ? (*stored)->size() : 0;
    const size_t value_size =
        std::min(row.value_size + (row.is_appended ? stored_size : 0), kMaxValueBytes);
    const size_t added_bytes =
        is_stored ? value_size - std::min(value_size, stored_size) : row.key.size() + value_size;
    byte_count += row.represented_row_count * static_cast<double>(added_bytes);
  }
  return static_cast<uint64_t>(std::llround(byte_count));
}

}  // namespace

template <typename Function>
Task<std::invoke_result_t<Function&>> SizeEstimator::run_job(TenantId tenant, Function function) {
  FairSemaphore::Permit permit(job_permits_, tenant);
  co_await permit.wait_until_granted();
  co_return co_await reader_.run_engine_job(kNodeTenant, std::move(function));
}

Task<std::vector<uint64_t>> SizeEstimator::estimate_sizes(std::span<const KeyRange> ranges) {
  std::vector<uint64_t> sizes;
  while (sizes.size() < ranges.size()) {
    const auto next_ranges = ranges.subspan(sizes.size()) | std::views::take(kRangesPerJob);
    auto job = [engine = state_.engine,
                group = std::vector(next_ranges.begin(), next_ranges.end())] {
      std::vector<uint64_t> group_sizes;
      group_sizes.reserve(group.size());
      for (const KeyRange& range : group) {
        group_sizes.push_back(range.is_empty() ? 0 : engine->estimate_bytes(range));
      }
      return group_sizes;
    };
    const std::vector<uint64_t> stored_sizes = co_await run_job(kNodeTenant, std::move(job));
    for (const uint64_t stored_bytes : stored_sizes) {
      sizes.push_back(stored_bytes + state_.rows.estimate_new_bytes(ranges[sizes.size()]));
    }
  }
  co_return sizes;
}

Task<std::vector<uint64_t>> SizeEstimator::estimate_live_sizes(std::span<const KeyRange> ranges) {
  std::vector<uint64_t> sizes = co_await estimate_sizes(ranges);
  std::vector<size_t> indexes(ranges.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::stable_sort(indexes, {}, [&](size_t index) { return sizes[index]; });
  const Instant deadline = state_.get_runtime().get_time() + kMaxSamplingDuration;
  for (const size_t index : indexes) {
    if (sizes[index] == 0) continue;
    if (state_.get_runtime().get_time() >= deadline) break;
    const size_t block_count = std::clamp(kSampledBlocksPerRequest / ranges.size(),
                                          kMinSampledBlocksPerRange, kMaxSampledBlocksPerRange);
    sizes[index] = co_await sample_size(kNodeTenant, ranges[index], block_count);
  }
  co_return sizes;
}

Task<uint64_t> SizeEstimator::sample_size(TenantId tenant, KeyRange range, size_t block_count) {
  if (range.is_empty()) co_return 0;
  auto job = [engine = state_.engine, range, block_count,
              rows = state_.rows.sample_new_rows(range, block_count)] {
    if (rows.empty()) return engine->estimate_live_bytes(range, block_count);
    const auto measure_size = [&] {
      const uint64_t stored_bytes = engine->estimate_live_bytes(range, block_count);
      return stored_bytes + measure_growth(*engine, rows);
    };
    // The rows of a batch that arrives between the two steps are counted by neither.
    const uint64_t initial_bytes = engine->estimate_bytes(range);
    const uint64_t byte_count = measure_size();
    return engine->estimate_bytes(range) == initial_bytes ? byte_count : measure_size();
  };
  co_return co_await run_job(tenant, std::move(job));
}

// Halves the pieces, largest first, until one job can divide each.
Task<std::vector<Bytes>> SizeEstimator::find_split_keys(TenantId tenant, KeyRange range,
                                                        size_t part_count) {
  const Instant deadline = state_.get_runtime().get_time() + kMaxSplitDuration;
  std::deque<Piece> pieces{{std::move(range), part_count}};
  std::vector<Bytes> all_keys;
  for (size_t key_bytes = 0; !pieces.empty() && key_bytes < kMaxSplitKeyBytes &&
                             state_.get_runtime().get_time() < deadline;
       pieces.pop_front()) {
    const Piece& piece = pieces.front();
    const bool is_halved = piece.part_count > kPartsPerJob;
    auto job = [engine = state_.engine, piece, is_halved] {
      return engine->find_split_keys(piece.range, is_halved ? 2 : piece.part_count);
    };
    const std::vector<Bytes> keys = co_await run_job(tenant, std::move(job));
    for (const Bytes& key : keys) key_bytes += key.size();
    all_keys.insert(all_keys.end(), keys.begin(), keys.end());
    if (!is_halved || keys.empty()) continue;
    pieces.push_back({{piece.range.begin, keys.front()}, piece.part_count / 2});
    pieces.push_back({{keys.front(), piece.range.end}, (piece.part_count + 1) / 2});
  }
  std::ranges::sort(all_keys);
  co_return all_keys;
}

bool SizeEstimator::needs_midpoint(const ShardLoad& shard) const {
  const auto position = midpoints_.find(shard.range);
  if (position == midpoints_.end()) return shard.stored_bytes > 0;
  const Midpoint& midpoint = position->second;
  if (midpoint.durable_version == state_.versions.get_durable()) return false;
  const auto old_bytes = static_cast<double>(midpoint.range_bytes);
  return std::abs(static_cast<double>(shard.stored_bytes) - old_bytes) >
         kMidpointTolerance * old_bytes;
}

Task<std::vector<ShardLoad>> SizeEstimator::measure_shards(std::vector<KeyRange> ranges) {
  const std::vector<uint64_t> sizes = co_await estimate_sizes(ranges);
  auto ratio_job = [engine = state_.engine, ranges] {
    std::vector<double> ratios(ranges.size());
    std::ranges::transform(ranges, ratios.begin(), [&](const KeyRange& range) {
      return range.is_empty() ? 1 : engine->estimate_file_ratio(range);
    });
    return ratios;
  };
  const std::vector<double> file_ratios = co_await run_job(kNodeTenant, std::move(ratio_job));
  if (midpoints_.size() > kMaxCachedMidpointCount) midpoints_.clear();
  std::vector<ShardLoad> shards;
  std::vector<size_t> outdated;
  for (size_t index = 0; index < ranges.size(); ++index) {
    shards.push_back(
        {.range = ranges[index], .stored_bytes = sizes[index], .file_ratio = file_ratios[index]});
    if (needs_midpoint(shards.back())) outdated.push_back(index);
  }

  std::ranges::stable_sort(outdated, std::greater(), [&](size_t index) { return sizes[index]; });
  for (const size_t index : outdated | std::views::take(kMaxNewMidpointCount)) {
    const KeyRange& range = ranges[index];
    const uint64_t new_bytes = std::min(sizes[index], state_.rows.estimate_new_bytes(range));
    Midpoint midpoint{{}, sizes[index] - new_bytes, state_.versions.get_durable()};
    const std::vector<Bytes> keys = co_await find_split_keys(kNodeTenant, range, 2);
    if (!keys.empty()) midpoint.key = keys.front();
    midpoints_[range] = std::move(midpoint);
  }
  for (ShardLoad& shard : shards) {
    const auto midpoint = midpoints_.find(shard.range);
    if (midpoint != midpoints_.end()) shard.size_split_key = midpoint->second.key;
  }
  co_return shards;
}

}  // namespace cirrus::storage
