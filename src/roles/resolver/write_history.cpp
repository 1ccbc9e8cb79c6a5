#include "roles/resolver/write_history.h"

#include <algorithm>
#include <array>

#include "base/range_union.h"

namespace cirrus::resolver {

namespace {

constexpr std::array<uint64_t, 4> kBlockSizes = {16384, 2048, 256, 32};

// Returns the size of the largest block that begins at `begin` and ends by `end`, or 1.
uint64_t choose_block_size(uint64_t begin, uint64_t end) {
  if (begin % kBlockSizes.back() != 0) return 1;
  for (const uint64_t size : kBlockSizes) {
    if (begin % size == 0 && begin + size <= end) return size;
  }
  return 1;
}

bool does_summary_intersect(const std::vector<KeyRangeView>& summary, KeyRangeView range) {
  const auto written = std::ranges::upper_bound(summary, range.begin, {}, &KeyRangeView::end);
  return written != summary.end() && written->begin < range.end;
}

}  // namespace

StoredRange KeyArena::store_range(KeyRangeView range, Version version) {
  const size_t max_size = range.begin.size() + range.end.size();
  CIRRUS_ASSERT(max_size <= UINT16_MAX);
  if (chunks_.empty() || chunks_.back().bytes.size() + max_size > kChunkBytes) {
    chunks_.emplace_back().bytes.reserve(kChunkBytes);
  }
  Chunk& chunk = chunks_.back();
  chunk.last_version = version;
  StoredRange stored{chunk.bytes.data() + chunk.bytes.size(),
                     static_cast<uint16_t>(range.end.size()),
                     static_cast<uint16_t>(range.begin.size())};
  chunk.bytes.append(range.end);
  if (!range.end.starts_with(range.begin)) {
    stored.begin_offset = stored.end_size;
    chunk.bytes.append(range.begin);
  }
  return stored;
}

void KeyArena::discard_through(Version version) {
  while (!chunks_.empty() && chunks_.front().last_version <= version) chunks_.pop_front();
}

bool WriteHistory::search_from(uint64_t sequence, KeyRangeView range) {
  const uint64_t end = first_sequence_ + writes_.size();
  if (const Summary* summary = find_repeated_summary({sequence, end - sequence})) {
    return does_summary_intersect(*summary, range);
  }
  while (sequence < end) {
    const uint64_t block_size = choose_block_size(sequence, end);
    if (block_size == 1) {
      if (do_ranges_intersect(writes_[sequence - first_sequence_].range.get_view(), range)) {
        return true;
      }
    } else if (does_summary_intersect(get_summary({sequence, block_size}), range)) {
      return true;
    }
    sequence += block_size;
  }
  return false;
}

// Searches from the end, because most read versions are recent.
uint64_t WriteHistory::find_first_after(Version version) const {
  size_t distance = 1;
  while (distance < writes_.size() && writes_[writes_.size() - distance].version > version) {
    distance *= 2;
  }
  const auto first = std::ranges::upper_bound(writes_.end() - std::min(distance, writes_.size()),
                                              writes_.end(), version, {}, &Write::version);
  return first_sequence_ + (first - writes_.begin());
}

const WriteHistory::Summary& WriteHistory::get_summary(Block block) {
  if (summaries_ == nullptr) summaries_ = std::make_unique<Summaries>();
  Summary& summary = summaries_->aligned_blocks[block];
  if (summary.empty()) summary = build_summary(block);
  return summary;
}

const WriteHistory::Summary* WriteHistory::find_repeated_summary(Block block) {
  // One query through aligned blocks costs about as much as sorting this many writes.
  constexpr uint64_t kWritesPerQuery = 8;
  if (summaries_ == nullptr || block.size < kBlockSizes.back()) return nullptr;
  Summary& summary = summaries_->repeated_summary;
  if (std::exchange(summaries_->repeated_block, block) != block) {
    summaries_->repeat_count = 0;
    summary = Summary();
  }
  if (++summaries_->repeat_count * kWritesPerQuery < block.size) return nullptr;
  if (summary.empty()) summary = build_summary(block);
  return &summary;
}

WriteHistory::Summary WriteHistory::build_summary(Block block) const {
  Summary ranges;
  ranges.reserve(block.size);
  for (uint64_t offset = 0; offset < block.size; ++offset) {
    ranges.push_back(writes_[block.begin - first_sequence_ + offset].range.get_view());
  }
  return merge_ranges(std::move(ranges));
}

void WriteHistory::discard_through(Version version) {
  const uint64_t first_kept = find_first_after(version);
  writes_.erase(writes_.begin(), writes_.begin() + (first_kept - first_sequence_));
  first_sequence_ = first_kept;
  if (summaries_ != nullptr) {
    std::map<Block, Summary>& blocks = summaries_->aligned_blocks;
    blocks.erase(blocks.begin(), blocks.lower_bound({first_kept, 0}));
    summaries_->repeated_summary = Summary();
  }
}

}  // namespace cirrus::resolver
