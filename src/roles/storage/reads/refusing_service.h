#pragma once

#include <functional>

#include "protocol/claim_messages.h"
#include "protocol/expiry_messages.h"
#include "protocol/moved_row_messages.h"
#include "protocol/row_size_messages.h"
#include "protocol/salvage_messages.h"
#include "protocol/shard_messages.h"
#include "protocol/storage_messages.h"
#include "roles/storage/persistence/former_copies.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "rpc/service.h"

namespace cirrus::storage {

// The storage endpoint of a node without an open copy. It sends clients to other replicas.
class RefusingService {
 public:
  using DescribeFunction = std::function<CopyDescription(const DescribeCopyRequest&)>;
  using RangesFunction = std::function<Result<ReadableRangesReply>(const ReadableRangesRequest&)>;
  using ContinueFunction = std::function<void(const ContinueRowsMessage&)>;

  RefusingService(rpc::Transport& transport, NodeId node, DescribeFunction describe_copy,
                  RangesFunction list_readable_ranges, ContinueFunction continue_rows,
                  FormerCopyService& former_copies)
      : describe_copy_(std::move(describe_copy)),
        list_readable_ranges_(std::move(list_readable_ranges)),
        continue_rows_(std::move(continue_rows)),
        service_(transport, node) {
    service_.add_handler(this, &RefusingService::handle_describe_copy);
    service_.add_handler(this, &RefusingService::handle_readable_ranges);
    service_.add_handler(this, &RefusingService::handle_continue_rows);
    former_copies.add_handlers(service_);
    refuse_requests<GetValueRequest, GetRangeRequest, GetTimeToLiveRequest, FindOutcomeRequest,
                    EstimateSizeRequest, WatchRequest, ClaimRowsRequest, RangeDigestRequest,
                    MeasureRowsRequest>();
  }

 private:
  template <typename... Requests>
  void refuse_requests() {
    (service_.add_handler(this, &RefusingService::refuse<Requests>), ...);
  }

  template <typename Request>
  void refuse(const Request& /*request*/, rpc::ReplyHandle handle) {
    handle.fail({ErrorCode::wrong_shard, "the storage node has no open copy of any shard"});
  }

  Result<CopyDescription> handle_describe_copy(const DescribeCopyRequest& request) {
    return describe_copy_(request);
  }

  Result<ReadableRangesReply> handle_readable_ranges(const ReadableRangesRequest& request) {
    return list_readable_ranges_(request);
  }

  void handle_continue_rows(const ContinueRowsMessage& message) { continue_rows_(message); }

  DescribeFunction describe_copy_;
  RangesFunction list_readable_ranges_;
  ContinueFunction continue_rows_;
  rpc::Service service_;
};

}  // namespace cirrus::storage
