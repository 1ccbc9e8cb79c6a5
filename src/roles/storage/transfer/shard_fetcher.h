#pragma once

#include <array>

#include "roles/storage/transfer/transfer_messages.h"
#include "roles/storage/versions/stream_applier.h"

namespace cirrus::storage {

// Completes the incomplete ranges from their current owner, or through a teammate. It streams
// batches of pages into the engine, past the row table. Each page has its own committed version, so
// no source pins a snapshot.
class ShardFetcher {
 public:
  ShardFetcher(ReplicaState& state, StreamApplier& applier, FetchTracker& tracker)
      : state_(state), applier_(applier), tracker_(tracker) {}

  Task<> fetch_incomplete_ranges();

  uint64_t get_fetched_bytes() const { return fetched_bytes_; }

  // The time spent in failed fetches since the last installed batch. It outlasts a cancelled move
  // for as long as no teammate is reachable, because the next move would stall too.
  Duration get_stall() const { return stall_; }

 private:
  // A page costs a round trip and disk reads, so this many shards are fetched at once.
  static constexpr size_t kSlotCount = kRangeLoaderCount;

  // Adjacent pages that the loader of `slot` receives.
  struct Batch {
    size_t slot = 0;
    bool is_relayed = false;
    std::vector<FetchedPage> pages;
    // The loader's latest job. The next one starts only if this one has succeeded.
    Future<Status> last_job;
  };

  std::vector<KeyRange> choose_ranges();
  Task<> delete_cancelled_rows();
  Task<> end_stall_if_connected();
  Task<bool> fetch_in_slot(KeyRange range, size_t slot);
  Task<Status> fetch_batch(NodeInfo source, KeyRange range, Batch& batch);
  Task<Status> fetch_pages(rpc::Endpoint source, KeyRange range, Batch& batch);
  Task<bool> wait_for_deadline_memory(Instant deadline);
  Task<> index_deadlines(const KeyValueList& rows);
  Task<Result<FetchPageReply>> fetch_page(rpc::Endpoint source, FetchPageRequest request);
  Task<Result<Version>> install_batch(const Batch& batch);
  Task<std::optional<Version>> install_pages(std::span<const FetchedPage> pages);
  template <typename Function>
  Future<Status> run_loader_job(size_t slot, Function function);
  Task<Status> replace_rows(KeyRange range, std::optional<size_t> slot);
  void report_engine_error(const Status& status);
  std::optional<NodeInfo> find_relay(BytesView key) const;
  Result<NodeInfo> choose_source(BytesView key, size_t source_index) const;

  ReplicaState& state_;
  StreamApplier& applier_;
  FetchTracker& tracker_;
  // A failure rotates the source of its slot, and several rotate the ranges.
  std::array<size_t, kSlotCount> failure_counts_{};
  Instant relay_resume_time_ = Instant::min();
  uint64_t fetched_bytes_ = 0;
  Duration stall_{};
};

}  // namespace cirrus::storage
