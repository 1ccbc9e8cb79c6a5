#pragma once

#include "roles/storage/conversion/engine_conversion.h"
#include "roles/storage/replica_state.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "rpc/service.h"

namespace cirrus::storage {

// Runs the EngineConversion of a replica, if it has one, for at most half of the time.
//
// Invariant: a step starts only after every other member has reported a complete and current copy,
// and none with a lower id a pending conversion. So a team converts one member at a time.
class Converter {
 public:
  explicit Converter(ReplicaState& state)
      : state_(state), conversion_(state.engine->get_conversion()) {}

  void add_handlers(rpc::Service& service);

  // Returns once the conversion is complete, or after it has reported a failure to the state.
  Task<> convert_copy();

  // See StorageProgress.
  std::optional<uint64_t> get_unconverted_bytes() const;
  bool is_converting() const { return is_converting_; }

 private:
  Result<DescribeConversionReply> handle_describe_conversion(
      const DescribeConversionRequest& request);
  Status check_own_copy() const;
  Task<Status> check_turn();
  Task<Result<uint64_t>> run_step();

  ReplicaState& state_;
  EngineConversion* conversion_;
  bool is_converting_ = false;
};

// Fails with kConversionDeferred unless `team` has `node`, and only ready members, in at least
// `replica_count` zones. `team` may be null.
Status check_full_replication(const Team* team, NodeId node, uint32_t replica_count);

}  // namespace cirrus::storage
