#pragma once

#include <array>

#include "roles/storage/transfer/byte_pacer.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "roles/storage/versions/stream_applier.h"

namespace cirrus::storage {

// Completes the incomplete ranges from the members of their current owner. It writes many pages as
// one engine batch, which bypasses the row table. Each page has its own committed version, so no
// source pins a snapshot.
class ShardFetcher {
 public:
  ShardFetcher(ReplicaState& state, StreamApplier& applier) : state_(state), applier_(applier) {}

  Task<> fetch_incomplete_ranges();

  uint64_t get_fetched_bytes() const { return fetched_bytes_; }

 private:
  // A page costs a round trip and disk reads, so this many shards are fetched at once.
  static constexpr size_t kSlotCount = 4;

  std::vector<KeyRange> choose_ranges();
  Task<> delete_cancelled_rows();
  Task<bool> fetch_in_slot(KeyRange range, size_t slot);
  Task<Status> fetch_batch(KeyRange range, size_t source_index);
  Task<Status> fetch_pages(rpc::Endpoint source, KeyRange range, std::vector<FetchedPage>& pages);
  Task<Result<FetchedPage>> fetch_page(rpc::Endpoint source, FetchPageRequest request);
  Task<Status> write_to_engine(KeyRange range, std::shared_ptr<std::vector<FetchedPage>> pages);
  Result<NodeInfo> choose_source(BytesView key, size_t source_index) const;

  ReplicaState& state_;
  StreamApplier& applier_;
  // A failure rotates the source of its slot, and several rotate the ranges.
  std::array<size_t, kSlotCount> failure_counts_{};
  uint64_t fetched_bytes_ = 0;
  BytePacer pacer_{state_.get_runtime(), state_.options.fetch_bytes_per_second};
};

}  // namespace cirrus::storage
