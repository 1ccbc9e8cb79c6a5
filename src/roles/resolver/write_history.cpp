#include "roles/resolver/write_history.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus::resolver {
namespace {

// A tree costs several times as much for each write as the list, so a longer list saves CPU time.
// One transaction may have to move all of it, which takes up to 50 ms.
constexpr size_t kMaxRecentWriteCount = 32'768;
constexpr size_t kMaxRecentBytes = 2 * kMebibyte;
// Scanning this many writes costs about as much as searching a tree.
constexpr size_t kShortScanWriteCount = 128;
// Scanning this many writes costs less than moving a block.
constexpr size_t kScannedWritesPerMove = 4096;
// Blocks grow with the list. The maximum bounds the time of one append.
constexpr size_t kMinBlockBytes = 250;
constexpr size_t kMaxBlockBytes = 4000;
// A history holds at most half of the budget, and so four trees of the maximum size.
constexpr size_t kTreesPerBudget = 8;
// find_last_write() always examines this many writes, which suffices for most tenants.
constexpr size_t kFreeStepCount = 8;

// Makes `range` contain the non-empty `other`.
void extend_range(KeyRange& range, KeyRangeView other) {
  if (range.end.empty() || other.begin < range.begin) range.begin = other.begin;
  if (other.end > range.end) range.end = other.end;
}

}  // namespace

template <typename Tree>
void WriteHistory<Tree>::append(KeyRangeView range, Version version) {
  if (!last_block_.has_capacity_for(range)) {
    seal_last_block();
    while (sealed_write_count_ > kMaxRecentWriteCount || sealed_byte_count_ > kMaxRecentBytes) {
      move_block_to_trees();
    }
    last_block_ = WriteList(std::clamp(sealed_byte_count_, kMinBlockBytes, kMaxBlockBytes));
  }
  last_block_.append(range, version);
  last_version_ = version;
}

template <typename Tree>
std::optional<Write> WriteHistory<Tree>::scan_recent_writes(auto visit) const {
  const WriteList* block = &last_block_;
  for (auto next = sealed_blocks_.begin();; block = &*next++) {
    for (const Write& write : *block) {
      if (!visit(write)) return write;
    }
    if (next == sealed_blocks_.end()) return std::nullopt;
  }
}

// Long scans shorten the list, so the many reads of one transaction do not all repeat them.
template <typename Tree>
bool WriteHistory<Tree>::search_writes(KeyRangeView range, Version read_version) {
  const RangeMatcher matcher(range);
  size_t scan_count = 0;
  const std::optional<Write> last_write = scan_recent_writes([&](const Write& write) {
    ++scan_count;
    return write.version > read_version && !matcher.intersects(write);
  });
  const bool is_written = last_write.has_value() ? last_write->version > read_version
                                                 : search_older_writes(range, read_version);
  excess_scan_count_ += scan_count - std::min(scan_count, kShortScanWriteCount);
  for (; excess_scan_count_ >= kScannedWritesPerMove; excess_scan_count_ -= kScannedWritesPerMove) {
    if (sealed_blocks_.empty()) seal_last_block();
    if (!sealed_blocks_.empty()) move_block_to_trees();
  }
  return is_written;
}

template <typename Tree>
Version WriteHistory<Tree>::find_last_write(KeyRangeView range, Version horizon,
                                            int64_t& step_count) const {
  if (last_version_ == 0) return 0;
  const RangeMatcher matcher(range);
  size_t scan_count = 0;
  const std::optional<Write> last_write = scan_recent_writes([&](const Write& write) {
    if (++scan_count > kFreeStepCount) {
      if (write.version <= horizon || step_count == 0) return false;
      --step_count;
    }
    return !matcher.intersects(write);
  });
  if (last_write.has_value()) return last_write->version;
  if (older_ == nullptr) return 0;
  const Version version =
      older_->epochs.empty() ? older_->coarse_version : older_->epochs.back().last_version;
  return version <= horizon || search_older_writes(range, horizon) ? version : horizon;
}

template <typename Tree>
bool WriteHistory<Tree>::search_older_writes(KeyRangeView range, Version read_version) const {
  if (older_ == nullptr) return false;
  if (older_->coarse_version > read_version &&
      do_ranges_intersect({older_->coarse_range.begin, older_->coarse_range.end}, range)) {
    return true;
  }
  return std::ranges::any_of(older_->epochs, [&](const Epoch& epoch) {
    return epoch.tree.intersects_after(range, read_version);
  });
}

template <typename Tree>
void WriteHistory<Tree>::seal_last_block() {
  if (last_block_.get_write_count() == 0) return;
  sealed_write_count_ += last_block_.get_write_count();
  sealed_byte_count_ += last_block_.get_byte_size();
  sealed_blocks_.push_front(std::exchange(last_block_, {}));
}

template <typename Tree>
WriteList WriteHistory<Tree>::take_oldest_block() {
  WriteList block = std::move(sealed_blocks_.back());
  sealed_blocks_.pop_back();
  sealed_write_count_ -= block.get_write_count();
  sealed_byte_count_ -= block.get_byte_size();
  return block;
}

template <typename Tree>
void WriteHistory<Tree>::move_block_to_trees() {
  CIRRUS_PROBE("a resolver moves writes into a tree");
  if (older_ == nullptr) older_ = std::make_unique<OlderWrites>();
  const WriteList block = take_oldest_block();
  for (const Write& write : block.list_oldest_first()) {
    Epoch& epoch = find_or_add_epoch(write.version);
    epoch.last_version = write.version;
    extend_range(epoch.covering_range, write.range);
    epoch.tree.add_write(write.range, write.version);
  }
  update_charged_bytes();
  while (!older_->epochs.empty() &&
         budget_->used_bytes + older_->charged_bytes > budget_->max_bytes) {
    coarsen_oldest_epoch();
  }
}

template <typename Tree>
auto WriteHistory<Tree>::find_or_add_epoch(Version version) -> Epoch& {
  std::list<Epoch>& epochs = older_->epochs;
  if (epochs.empty() || epochs.back().tree.get_byte_size() > budget_->max_bytes / kTreesPerBudget ||
      version - epochs.back().first_version > budget_->max_tree_version_span) {
    epochs.emplace_back().first_version = version;
  }
  return epochs.back();
}

template <typename Tree>
void WriteHistory<Tree>::coarsen_oldest_epoch() {
  CIRRUS_PROBE("a tenant's write history exceeds its share of a resolver's memory");
  const Epoch& epoch = older_->epochs.front();
  extend_range(older_->coarse_range, {epoch.covering_range.begin, epoch.covering_range.end});
  older_->coarse_version = epoch.last_version;
  older_->epochs.pop_front();
  update_charged_bytes();
}

template <typename Tree>
void WriteHistory<Tree>::update_charged_bytes() {
  budget_->used_bytes -= std::exchange(older_->charged_bytes, 0);
  for (const Epoch& epoch : older_->epochs) older_->charged_bytes += epoch.tree.get_byte_size();
  budget_->used_bytes += older_->charged_bytes;
}

template <typename Tree>
void WriteHistory<Tree>::discard_through(Version version) {
  if (last_version_ <= version) seal_last_block();
  while (!sealed_blocks_.empty() && sealed_blocks_.back().get_last_version() <= version) {
    take_oldest_block();
  }
  if (older_ == nullptr) return;
  older_->epochs.remove_if([&](const Epoch& epoch) { return epoch.last_version <= version; });
  update_charged_bytes();
  if (older_->coarse_version > version) return;
  older_->coarse_range = {};
  if (older_->epochs.empty()) older_ = nullptr;
}

template class WriteHistory<KeyTree>;
template class WriteHistory<RangeTree>;

}  // namespace cirrus::resolver
