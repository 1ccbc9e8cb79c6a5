#include "node/revocation_lease.h"

#include <algorithm>

#include "protocol/controller_messages.h"
#include "protocol/coordinator_messages.h"
#include "protocol/fence_messages.h"
#include "protocol/revocation_messages.h"
#include "protocol/view_messages.h"

namespace cirrus::node {
namespace {

// What `status` sends, and what a process needs to find its cluster and the revocations. None of
// them changes stored state, or returns a key, a value or a secret.
constexpr std::array kUnguardedMessageTypes{
    rpc::kMessageType<DescribeNodeRequest>,    rpc::kMessageType<ControllerStatusRequest>,
    rpc::kMessageType<ListWatchersRequest>,    rpc::kMessageType<ListExcludedNodesRequest>,
    rpc::kMessageType<GetElectionRequest>,     rpc::kMessageType<WatchElectionRequest>,
    rpc::kMessageType<ListRevocationsRequest>, rpc::kMessageType<WatchClientViewRequest>};

}  // namespace

bool RevocationLease::admits_request(const rpc::RequestOrigin& origin, Instant now) const {
  const bool has_generation_contact = now < generation_expiry_time_;
  if (origin.is_client && origin.service == storage_service_) return has_generation_contact;
  const bool needs_majority = origin.is_client && (origin.service == kCoordinatorService ||
                                                   origin.required_access == rpc::Access::node);
  return now < majority_expiry_time_ || (has_generation_contact && !needs_majority) ||
         (!origin.is_client && origin.credential_id == own_credential_id_) ||
         std::ranges::count(kUnguardedMessageTypes, origin.message_type) > 0 ||
         is_confirmed(origin.credential_id, now);
}

bool RevocationLease::is_confirmed(rpc::CredentialId id, Instant now) const {
  const auto confirmation = confirmation_expiry_times_.find(id);
  return confirmation != confirmation_expiry_times_.end() && now < confirmation->second;
}

}  // namespace cirrus::node
