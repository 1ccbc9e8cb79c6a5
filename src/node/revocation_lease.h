#pragma once

#include <algorithm>
#include <map>

#include "rpc/server_channel.h"

namespace cirrus::node {

// Decides which requests a node with TLS serves while it may have missed revocations.
//
// Invariant: kDuration after its last contact, a node serves only the requests of `status` and of
// discovery, except to a node with its own credential. Only someone with access to its data
// directory can exempt a credential. A forced change of the coordinators and a revocation cannot be
// undone, so they need a contact that began after their arrival.
class RevocationLease {
 public:
  // Above the read window, so the node has no version that a running transaction could need.
  static constexpr Duration kDuration = 10s;
  static constexpr Duration kConfirmationDuration = 10min;

  explicit RevocationLease(rpc::ServiceId storage_service) : storage_service_(storage_service) {}

  // At `time`, the node had contact with a controller or a running generation.
  void record_generation_contact(Instant time) { generation_expiry_time_ = time + kDuration; }

  // The node has the lists that a majority of the coordinators had at `time`. `has_cluster` is
  // false if it knows no membership, and has counted the nodes of its cluster file instead.
  void record_majority_contact(Instant time, bool has_cluster) {
    majority_expiry_time_ = std::max(majority_expiry_time_, time + kDuration);
    if (has_cluster) member_contact_time_ = std::max(member_contact_time_, time);
  }

  void confirm_credential(rpc::CredentialId id, Instant now) {
    confirmation_expiry_times_[id] = now + kConfirmationDuration;
  }

  // A node with the same credential is revoked only if this node is.
  void set_own_credential(rpc::CredentialId id) { own_credential_id_ = id; }

  bool admits_request(const rpc::RequestOrigin& origin, Instant now) const;
  bool admits_forced_change(rpc::CredentialId id, Instant arrival_time, Instant now) const {
    return member_contact_time_ >= arrival_time || is_confirmed(id, now);
  }

 private:
  bool is_confirmed(rpc::CredentialId id, Instant now) const;

  rpc::ServiceId storage_service_;
  rpc::CredentialId own_credential_id_ = 0;
  Instant generation_expiry_time_ = Instant::min();
  Instant majority_expiry_time_ = Instant::min();
  Instant member_contact_time_ = Instant::min();
  std::map<rpc::CredentialId, Instant> confirmation_expiry_times_;
};

}  // namespace cirrus::node
