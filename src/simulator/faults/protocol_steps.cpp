#include "simulator/faults/protocol_steps.h"

#include "protocol/coordinator_messages.h"
#include "protocol/log_messages.h"
#include "protocol/sequencer_messages.h"
#include "protocol/shard_messages.h"
#include "roles/storage/transfer/transfer_messages.h"

namespace cirrus::simulator {
namespace {

// Requires: the request has a value.
ProtocolStep classify_write(const VoteRequest& request) {
  if (request.value->is_joint()) return ProtocolStep::joint_write_sent;
  const bool is_preparation = request.voter_sets.size() == 1 &&
                              request.voter_sets.front() != request.value->membership.coordinators;
  return is_preparation ? ProtocolStep::preparation_sent : ProtocolStep::write_sent;
}

}  // namespace

std::string_view get_step_name(ProtocolStep step) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"claim_answered", "write_sent", "preparation_sent", "joint_write_sent", "fence_answered",
       "append_received", "delta_proposed", "page_requested", "range_confirmed",
       "checkpoint_requested"});
  return kNames.at(static_cast<size_t>(step));
}

void subscribe_to_steps(MessageTap& tap,
                        const std::function<void(Process&, ProtocolStep)>& handler) {
  const auto report = [&handler](ProtocolStep step) {
    return [handler, step](const EncodedCall& call) { handler(call.process, step); };
  };
  tap.subscribe<FenceRequest>(TapPoint::reply_sent, report(ProtocolStep::fence_answered));
  tap.subscribe<AppendMessage>(TapPoint::request_received, report(ProtocolStep::append_received));
  tap.subscribe<ProposeDeltaRequest>(TapPoint::request_sent, report(ProtocolStep::delta_proposed));
  tap.subscribe<FetchPageRequest>(TapPoint::request_sent, report(ProtocolStep::page_requested));
  tap.subscribe<storage::CopyCheckpointRequest>(TapPoint::request_sent,
                                                report(ProtocolStep::checkpoint_requested));
  tap.subscribe<AwaitRangeDurableRequest>(TapPoint::reply_sent,
                                          report(ProtocolStep::range_confirmed));
  tap.subscribe<VoteRequest>(TapPoint::request_sent, [handler](const auto& call) {
    const VoteRequest request = call.decode_request();
    if (request.value.has_value()) handler(call.process, classify_write(request));
  });
  tap.subscribe<VoteRequest>(TapPoint::reply_sent, [handler](const auto& call) {
    if (!call.decode_request().value.has_value()) {
      handler(call.process, ProtocolStep::claim_answered);
    }
  });
}

}  // namespace cirrus::simulator
