#pragma once

#include <deque>
#include <span>
#include <utility>

#include "roles/storage/replica_state.h"

namespace cirrus::storage {

// A `range` whose rows at the committed `version` have been copied from another node.
struct FetchedPage {
  KeyRange range;
  Version version = 0;
};

// Records what the stream does to incomplete ranges, so that a fetch can install older pages there.
class FetchTracker {
 public:
  explicit FetchTracker(ReplicaState& state) : state_(state) {}

  // Returns whether the mutation is of one key in an incomplete range, so that nothing else
  // remains.
  bool defer_if_incomplete(const MutationView& mutation, Version version);
  // Call it when `range` is completed or deleted at `version`.
  void record_range_change(const KeyRange& range, Version version);
  void record_cancellation(const KeyRange& range) { cancelled_ranges_.push_back(range); }
  void roll_back(Version version);
  void discard_committed_mutations();

  // Whether the stream must wait for the end of the running fetch.
  bool is_full() const;
  Suspension wait_for_fetch_end() { return fetch_ended_.wait(); }

  // Keeps the mutations of incomplete ranges after the committed version, until end_fetch().
  void begin_fetch() { fetch_version_ = state_.versions.get_committed(); }
  void end_fetch();

  // Whether no read, rollback, restart or pending batch concerns the engine's rows of `range`, so
  // that a fetch may replace them. Requests the persistence that this needs.
  bool try_release_range(const KeyRange& range);

  // Returns the incomplete ranges that have been dropped since the previous call.
  std::vector<KeyRange> take_cancelled_ranges() { return std::exchange(cancelled_ranges_, {}); }

  // Returns the bytes that the stream has written to incomplete ranges since the previous call.
  size_t take_deferred_byte_count() { return std::exchange(deferred_byte_count_, 0); }

  // Whether the running fetch has all mutations of `range` since its beginning.
  bool is_fetch_current(const KeyRange& range) const {
    return state_.shards.is_incomplete_since(range, fetch_version_);
  }

  // Returns the mutations that follow the version of each of the adjacent `pages`.
  MutationList list_later_mutations(std::span<const FetchedPage> pages) const;

 private:
  struct DeferredMutation {
    Version version = 0;
    MutationType type = MutationType::set;
    Bytes key;
    Bytes value;
  };

  ReplicaState& state_;
  // The mutations of incomplete ranges after min(committed, fetch_version_).
  std::deque<DeferredMutation> deferred_mutations_;
  size_t deferred_byte_count_ = 0;
  Version fetch_version_ = kNever;
  // The ranges that have been completed or deleted, until the row table can evict those changes.
  std::vector<Span> recent_range_changes_;
  std::vector<KeyRange> cancelled_ranges_;
  Condition fetch_ended_;
};

}  // namespace cirrus::storage
