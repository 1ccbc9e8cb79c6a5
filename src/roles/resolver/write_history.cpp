#include "roles/resolver/write_history.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus::resolver {
namespace {

// A tree costs ten times as much for each write as the list, so a longer list saves CPU time. One
// transaction may have to move all of it, which takes about 50 ms.
constexpr size_t kMaxRecentWriteCount = 32'768;
constexpr size_t kMaxRecentBytes = 2 * kMebibyte;
// Scanning this many writes costs about as much as searching a tree.
constexpr size_t kShortScanWriteCount = 64;
// Scanning this many writes costs less than moving one.
constexpr size_t kScannedWritesPerMovedWrite = 16;
// Bounds the time of one append.
constexpr size_t kWritesPerMove = 256;
// A history holds at most half of the budget, and so four trees of the maximum size.
constexpr size_t kTreesPerBudget = 8;
// find_last_write() always examines this many writes, which suffices for most tenants.
constexpr size_t kFreeStepCount = 8;

}  // namespace

void WriteHistory::append(KeyRangeView range, Version version) {
  recent_writes_.push_back({version, erased_bytes_ + recent_ranges_.size()});
  Writer writer(recent_ranges_);
  range.encode(writer);
  last_version_ = version;
  if (recent_writes_.size() - first_index_ > kMaxRecentWriteCount ||
      (recent_ranges_.size() > kMaxRecentBytes &&
       recent_writes_.back().offset - recent_writes_[first_index_].offset > kMaxRecentBytes)) {
    move_writes_to_trees(kWritesPerMove);
  }
}

// Each long scan shortens the list, so the many reads of one transaction do not all repeat it.
bool WriteHistory::search_writes(KeyRangeView range, Version read_version) {
  const size_t first_index = find_first_after(read_version);
  bool is_written = first_index == first_index_ && search_older_writes(range, read_version);
  for (size_t index = first_index; index < recent_writes_.size() && !is_written; ++index) {
    is_written = do_ranges_intersect(get_recent_range(index), range);
  }
  const size_t scan_count = recent_writes_.size() - first_index;
  if (scan_count > kShortScanWriteCount) {
    move_writes_to_trees(std::max(kWritesPerMove, scan_count / kScannedWritesPerMovedWrite));
  }
  return is_written;
}

Version WriteHistory::find_last_write(KeyRangeView range, Version horizon,
                                      int64_t& step_count) const {
  for (size_t index = recent_writes_.size(); index-- > first_index_;) {
    const Version version = recent_writes_[index].version;
    if (recent_writes_.size() - index > kFreeStepCount) {
      if (version <= horizon || step_count == 0) return version;
      --step_count;
    }
    if (do_ranges_intersect(get_recent_range(index), range)) return version;
  }
  if (older_ == nullptr) return 0;
  const Version version =
      older_->trees.empty() ? older_->coarse_version : older_->trees.back().get_last_version();
  return version <= horizon || search_older_writes(range, horizon) ? version : horizon;
}

bool WriteHistory::search_older_writes(KeyRangeView range, Version read_version) const {
  if (older_ == nullptr) return false;
  if (older_->coarse_version > read_version &&
      do_ranges_intersect({older_->coarse_range.begin, older_->coarse_range.end}, range)) {
    return true;
  }
  return std::ranges::any_of(older_->trees, [&](const VersionTree& tree) {
    return tree.intersects_after(range, read_version);
  });
}

// Searches from the end, because most read versions are recent.
size_t WriteHistory::find_first_after(Version version) const {
  const size_t count = recent_writes_.size() - first_index_;
  size_t distance = 1;
  while (distance < count && (recent_writes_.end() - distance)->version > version) distance *= 2;
  return std::ranges::upper_bound(recent_writes_.end() - std::min(distance, count),
                                  recent_writes_.end(), version, {}, &RecentWrite::version) -
         recent_writes_.begin();
}

KeyRangeView WriteHistory::get_recent_range(size_t index) const {
  Reader reader(BytesView(recent_ranges_).substr(recent_writes_[index].offset - erased_bytes_));
  return KeyRangeView::decode(reader);
}

// Erasing shifts the remaining writes, so it waits until a quarter of them are removed.
void WriteHistory::remove_writes_before(size_t index) {
  first_index_ = index;
  if (4 * index < recent_writes_.size()) return;
  recent_writes_.erase(recent_writes_.begin(),
                       recent_writes_.begin() + std::exchange(first_index_, 0));
  const size_t byte_count = recent_writes_.empty() ? recent_ranges_.size()
                                                   : recent_writes_.front().offset - erased_bytes_;
  recent_ranges_.erase(0, byte_count);
  erased_bytes_ += byte_count;
}

void WriteHistory::move_writes_to_trees(size_t max_count) {
  CIRRUS_PROBE("a resolver moves writes into a tree");
  if (older_ == nullptr) older_ = std::make_unique<OlderWrites>();
  const size_t end_index = std::min(first_index_ + max_count, recent_writes_.size());
  for (size_t index = first_index_; index < end_index; ++index) {
    const Version version = recent_writes_[index].version;
    find_or_add_tree(version).add_write(get_recent_range(index), version);
  }
  remove_writes_before(end_index);
  update_charged_bytes();
  while (!older_->trees.empty() &&
         budget_->used_bytes + older_->charged_bytes > budget_->max_bytes) {
    coarsen_oldest_tree();
  }
}

VersionTree& WriteHistory::find_or_add_tree(Version version) {
  std::list<VersionTree>& trees = older_->trees;
  if (trees.empty() || trees.back().get_byte_size() > budget_->max_bytes / kTreesPerBudget ||
      version - trees.back().get_first_version() > budget_->max_tree_version_span) {
    trees.emplace_back();
  }
  return trees.back();
}

void WriteHistory::coarsen_oldest_tree() {
  CIRRUS_PROBE("a tenant's write history exceeds its share of a resolver's memory");
  const VersionTree& tree = older_->trees.front();
  extend_range(older_->coarse_range, tree.get_covering_range());
  older_->coarse_version = tree.get_last_version();
  older_->trees.pop_front();
  update_charged_bytes();
}

void WriteHistory::update_charged_bytes() {
  budget_->used_bytes -= std::exchange(older_->charged_bytes, 0);
  for (const VersionTree& tree : older_->trees) older_->charged_bytes += tree.get_byte_size();
  budget_->used_bytes += older_->charged_bytes;
}

void WriteHistory::discard_through(Version version) {
  remove_writes_before(find_first_after(version));
  if (older_ == nullptr) return;
  older_->trees.remove_if(
      [&](const VersionTree& tree) { return tree.get_last_version() <= version; });
  update_charged_bytes();
  if (older_->coarse_version > version) return;
  older_->coarse_range = {};
  if (older_->trees.empty()) older_ = nullptr;
}

}  // namespace cirrus::resolver
