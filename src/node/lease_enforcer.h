#pragma once

#include <functional>

#include "node/revocation_lease.h"
#include "node/revocation_list.h"

namespace cirrus::node {

// A file in the data directory whose name is this prefix and a credential id confirms that
// credential. The node deletes the file once it has applied it.
inline constexpr std::string_view kConfirmationFilePrefix = "confirm-credential-";

// Renews the RevocationLease of a node with TLS, and refuses the requests that it does not admit.
class LeaseEnforcer {
 public:
  // The node has contact with a generation while `is_view_current()` is true, or while
  // `get_committed_version()` or the position of its metadata grows. Those two cover a generation
  // without a controller.
  LeaseEnforcer(RoleContext context, RevocationList& revocations,
                std::function<bool()> is_view_current,
                std::function<Version()> get_committed_version);
  LeaseEnforcer(const LeaseEnforcer&) = delete;
  LeaseEnforcer& operator=(const LeaseEnforcer&) = delete;
  ~LeaseEnforcer();

 private:
  Status check_request(const rpc::RequestOrigin& origin);
  void poll_generation_contact();
  Task<> renew_lease();
  Task<> apply_confirmations();

  RoleContext context_;
  const RevocationList& revocations_;
  RevocationLease& lease_;
  std::function<bool()> is_view_current_;
  std::function<Version()> get_committed_version_;
  Version newest_committed_version_ = 0;
  Version newest_metadata_position_ = 0;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
