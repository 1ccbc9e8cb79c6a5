#pragma once

#include <set>
#include <tuple>

#include "protocol/resolver_messages.h"
#include "simulator/cluster/message_tap.h"
#include "workloads/violations.h"

namespace cirrus::simulator {

// Checks that the retry of a transaction that spans resolvers locks all its writes.
class RetryInvariants {
 public:
  RetryInvariants(MessageTap& tap, Violations& violations);

 private:
  // The resolver, and the attempt's retry_id and read_version.
  using RejectionId = std::tuple<rpc::ServiceId, uint64_t, Version>;

  void record_rejections(const TappedCall<ResolveRequest>& call);
  void check_locks(const TappedCall<AwaitRetryRequest>& call);

  Violations& violations_;
  // Of each sequencer: the rejected attempts with a range across a resolver boundary.
  ProcessStates<std::set<RejectionId>> spanning_rejections_;
};

}  // namespace cirrus::simulator
