#include "simulator/checks/retry_invariants.h"

#include "protocol/key_space.h"

namespace cirrus::simulator {
namespace {

bool has_range_across(const ConflictRanges& transaction, BytesView boundary) {
  if (boundary.empty() || get_tenant_of_key(boundary) != transaction.tenant) return false;
  const BytesView key = get_relative_key(boundary);
  for (const EncodedRanges& ranges : {transaction.reads, transaction.writes}) {
    for (const KeyRangeView& range : ranges) {
      if (range.begin < key && key < range.end) return true;
    }
  }
  return false;
}

}  // namespace

RetryInvariants::RetryInvariants(MessageTap& tap, Violations& violations)
    : violations_(violations) {
  tap.subscribe(TapPoint::reply_received, this, &RetryInvariants::record_rejections);
  tap.subscribe(TapPoint::request_sent, this, &RetryInvariants::check_locks);
}

void RetryInvariants::record_rejections(const TappedCall<ResolveRequest>& call) {
  const Result<ResolveReply> reply = call.decode_reply();
  if (!reply.is_ok() || reply->rejections.empty()) return;
  const ResolveRequest request = call.decode_request();
  std::set<RejectionId>& spanning_rejections = spanning_rejections_.get_state(call.process);
  for (const ConflictRanges& transaction : request.transactions) {
    const RejectionId id{call.service, transaction.retry_id, transaction.read_version};
    spanning_rejections.erase(id);
    if (has_range_across(transaction, request.owned_range.begin) ||
        has_range_across(transaction, request.owned_range.end)) {
      spanning_rejections.insert(id);
    }
  }
}

// A waiter locks the keys that it both reads and writes.
void RetryInvariants::check_locks(const TappedCall<AwaitRetryRequest>& call) {
  const AwaitRetryRequest request = call.decode_request();
  Reader reader(request.transaction);
  const ConflictRanges waiter = ConflictRanges::decode(reader);
  const RejectionId id{call.service, waiter.retry_id, waiter.read_version};
  if (spanning_rejections_.get_state(call.process).erase(id) == 0) return;
  if (waiter.reads.encoded.find(waiter.writes.encoded) != BytesView::npos) return;
  violations_.add("cost: {} enrols a retry that spans resolvers without locking all its writes",
                  call.process.get_name());
}

}  // namespace cirrus::simulator
