#include "roles/storage/versions/fetch_tracker.h"

#include "base/probe.h"

namespace cirrus::storage {
namespace {

constexpr size_t kMaxDeferredBytes = 32 * kMebibyte;

}  // namespace

void FetchTracker::end_fetch() {
  fetch_version_ = kNever;
  fetch_ended_.notify_all();
}

bool FetchTracker::defer_if_incomplete(const MutationView& mutation, Version version) {
  const ShardMap& shards = state_.shards.get_latest();
  if (!shards.has_incomplete_range() || mutation.type == MutationType::control) return false;
  const bool is_range = mutation.type == MutationType::clear_range;
  const bool is_complete =
      is_range ? shards.has_copy_state(mutation.key, mutation.value, CopyState::complete)
               : shards.get_copy_state(mutation.key) == CopyState::complete;
  if (is_complete) return false;
  deferred_mutations_.push_back(
      {version, mutation.type, Bytes(mutation.key), Bytes(mutation.value)});
  deferred_byte_count_ += mutation.key.size() + mutation.value.size();
  return !is_range || KeyRangeView{mutation.key, mutation.value}.is_single_key();
}

void FetchTracker::record_range_change(const KeyRange& range, Version version) {
  std::erase_if(recent_range_changes_, [this](const Span& change) {
    return change.version <= state_.rows.get_evictable_version();
  });
  recent_range_changes_.push_back({range, version});
}

bool FetchTracker::try_release_range(const KeyRange& range) {
  // The next opening of the engine would delete the rows of a range that it lists as awaiting.
  if (!state_.shards.get_at(state_.versions.get_durable()).list_awaiting_clear(range).empty()) {
    state_.versions.request_durability(
        state_.shards.get_change_version(state_.versions.get_applied()));
    return false;
  }
  for (const auto& [part, state] : state_.shards.get_latest().list_intersecting(range)) {
    if (state.copy == CopyState::complete || state.dropped_version != 0) return false;
  }
  Version last_change_version = 0;
  for (const Span& change : recent_range_changes_) {
    if (change.range.intersect(range).is_empty()) continue;
    last_change_version = std::max(last_change_version, change.version);
  }
  state_.versions.request_durability(last_change_version);
  return last_change_version <= state_.rows.get_evictable_version();
}

MutationList FetchTracker::list_later_mutations(std::span<const FetchedPage> pages) const {
  const auto get_end = [](const FetchedPage& page) -> const Bytes& { return page.range.end; };
  MutationList mutations;
  for (const auto& [version, type, key, value] : deferred_mutations_) {
    auto page = std::ranges::upper_bound(pages, key, {}, get_end);
    if (type != MutationType::clear_range) {
      if (page != pages.end() && page->range.begin <= key && page->version < version) {
        CIRRUS_PROBE("storage replays a mutation onto a fetched page");
        mutations.push_back({type, key, value});
      }
      continue;
    }
    for (; page != pages.end() && page->range.begin < value; ++page) {
      const KeyRange cleared = page->range.intersect({key, value});
      if (page->version < version) mutations.push_back({type, cleared.begin, cleared.end});
    }
  }
  return mutations;
}

void FetchTracker::roll_back(Version version) {
  while (!deferred_mutations_.empty() && deferred_mutations_.back().version > version) {
    deferred_mutations_.pop_back();
  }
  std::erase_if(recent_range_changes_,
                [&](const Span& change) { return change.version > version; });
}

void FetchTracker::discard_committed_mutations() {
  const Version committed = state_.versions.get_committed();
  while (!deferred_mutations_.empty() &&
         deferred_mutations_.front().version <= std::min(committed, fetch_version_)) {
    deferred_mutations_.pop_front();
  }
}

bool FetchTracker::is_full() const {
  return fetch_version_ != kNever && deferred_byte_count_ > kMaxDeferredBytes;
}

}  // namespace cirrus::storage
