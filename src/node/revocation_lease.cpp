#include "node/revocation_lease.h"

#include <algorithm>

#include "protocol/coordinator_messages.h"

namespace cirrus::node {

bool RevocationLease::admits_request(const rpc::RequestOrigin& origin, Instant now) const {
  if (origin.is_open_to_other_instances) return true;
  const bool is_node_request = origin.required_access == rpc::Access::node;
  if (origin.service != storage_service_ && origin.service != kCoordinatorService &&
      !is_node_request) {
    return true;
  }
  if (origin.is_client) {
    if (origin.service == storage_service_) return now < generation_expiry_time_;
    if (now < majority_expiry_time_) return true;
  } else if (origin.admission_time < std::max(generation_expiry_time_, majority_expiry_time_) ||
             origin.credential_id == own_credential_id_) {
    // Open connections keep a generation running that has outlived its coordinators.
    return true;
  }
  return is_confirmed(origin.credential_id, now);
}

bool RevocationLease::is_confirmed(rpc::CredentialId id, Instant now) const {
  const auto confirmation = confirmation_expiry_times_.find(id);
  return confirmation != confirmation_expiry_times_.end() && now < confirmation->second;
}

}  // namespace cirrus::node
