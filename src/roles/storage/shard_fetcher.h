#pragma once

#include <deque>

#include "roles/storage/stream_applier.h"

namespace cirrus::storage {

// Completes the incomplete ranges, one page at a time, from the members of their current owner.
// Each page has its own committed version, so no source pins a snapshot.
class ShardFetcher {
 public:
  ShardFetcher(ReplicaState& state, StreamApplier& applier) : state_(state), applier_(applier) {}

  Task<> fetch_incomplete_ranges();

 private:
  struct InstalledPage {
    Version version = 0;
    size_t byte_count = 0;
  };

  std::optional<KeyRange> choose_range() const;
  Task<> wait_for_page_budget();
  Task<Status> fetch_page(KeyRange range);
  Result<NodeInfo> choose_source(KeyRange& range) const;

  ReplicaState& state_;
  StreamApplier& applier_;
  // Rotates over the sources and the ranges after each failure.
  size_t failure_count_ = 0;
  std::deque<InstalledPage> unexpired_pages_;
  size_t unexpired_bytes_ = 0;
};

}  // namespace cirrus::storage
