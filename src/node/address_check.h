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
  // A sole coordinator asks `known_nodes` instead, and succeeds if none answers.
  Task<Status> confirm_public_address(std::vector<Address> known_nodes);

  // Returns duplicate_node once a coordinator reaches another process at this node's public
  // address, as after its host name has passed to a replacement. The controller gives an address
  // only one session, so this asks only while `is_registered` returns false. A process with
  // another node id and another public address does not count.
  Task<Error> wait_for_address_loss(std::function<bool()> is_registered);

 private:
  Result<IdentifyReply> handle_identify(const IdentifyRequest& request);
  Task<Result<IdentifyReply>> handle_identify_peer(IdentifyPeerRequest request);
  // Returns the process that a coordinator reaches at the public address.
  Task<Result<IdentifyReply>> ask_nodes(std::set<Address> nodes);

  RoleContext context_;
  Elector& elector_;
};

}  // namespace cirrus::node
