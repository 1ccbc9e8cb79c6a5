#pragma once

#include "protocol/backpressure_messages.h"
#include "protocol/shard_messages.h"
#include "roles/storage/reads/row_size_service.h"
#include "roles/storage/reads/size_estimator.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "rpc/service.h"
#include "runtime/semaphore.h"

namespace cirrus::storage {

// Answers the distributor, the commit proxies, the destinations of shard moves and the replica
// verifier.
class ShardService {
 public:
  ShardService(ReplicaState& state, RowReader& reader, RowSizeService& row_sizes)
      : state_(state), reader_(reader), row_sizes_(row_sizes) {}

  void add_handlers(rpc::Service& service);

 private:
  // Each page takes memory, and one of the threads that also serve clients.
  static constexpr size_t kMaxPageReadCount = 3;

  Task<Result<ShardLoadsReply>> handle_shard_loads(ShardLoadsRequest request);
  Task<Result<RangeSizesReply>> handle_range_sizes(RangeSizesRequest request);
  Task<Result<rpc::Empty>> handle_await_range_durable(AwaitRangeDurableRequest request);
  Result<rpc::Empty> handle_confirm_copy(const ConfirmCopyRequest& request);
  Task<Result<rpc::Empty>> handle_relay_confirmation(RelayConfirmationRequest request);
  Task<Result<rpc::Empty>> handle_await_applied(AwaitAppliedRequest request);
  Task<Result<RangeDigestReply>> handle_range_digest(RangeDigestRequest request);
  Task<Result<FetchPageReply>> handle_fetch_page(FetchPageRequest request);
  Result<ReadableRangesReply> handle_readable_ranges(const ReadableRangesRequest& request);

  Task<> wait_for_arrival(Bytes key, Duration timeout);
  bool is_range_durable(const KeyRange& range, Version min_durable_version) const;

  ReplicaState& state_;
  RowReader& reader_;
  RowSizeService& row_sizes_;
  SizeEstimator sizes_{state_, reader_};
  Semaphore page_permits_{kMaxPageReadCount};
};

}  // namespace cirrus::storage
