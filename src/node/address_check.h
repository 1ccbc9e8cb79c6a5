#pragma once

#include "cluster/role.h"
#include "node/elector.h"
#include "protocol/identity_messages.h"
#include "rpc/service.h"

namespace cirrus::node {

// Finds out whether another process runs on a copy of this node's data directory, in the two cases
// that the directory itself cannot show: the copy claims the same address, or it has been moved.
class AddressCheck {
 public:
  AddressCheck(RoleContext context, Elector& elector) : context_(context), elector_(elector) {}

  void add_handlers(rpc::Service& service);

  // Fails with duplicate_node if this node still answers at `previous_address`.
  Task<Status> check_original_is_absent(Address previous_address);

  // Returns once another coordinator has reached this process at its public address. Fails with
  // duplicate_node if that address leads to another process of this node.
  Task<Status> confirm_public_address();

 private:
  Result<IdentifyReply> handle_identify(const IdentifyRequest& request);
  Task<Result<IdentifyReply>> handle_identify_peer(IdentifyPeerRequest request);
  Task<Status> ask_coordinators();

  RoleContext context_;
  Elector& elector_;
};

}  // namespace cirrus::node
