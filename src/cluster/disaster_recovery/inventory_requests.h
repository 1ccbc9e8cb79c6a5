#pragma once

// Asks running nodes what their disks hold. The controller plans from the replies, and the
// distributor checks the sources of the accepted plan with the same requests.

#include "cluster/disaster_recovery/salvage_tenants.h"
#include "rpc/transport.h"

namespace cirrus {

// Sets the description of each node of `copies`. `request` has `should_strand` for
// `nodes_to_close`. Fails if a node does not describe its copy; its entry then stays unchanged.
Task<Status> fetch_copy_descriptions(rpc::Transport& transport, CopyInventory& copies,
                                     DescribeCopyRequest request,
                                     std::set<NodeId> nodes_to_close = {});

// Sets the former copies of each node of `copies` that answers. Fails if a node with quarantined
// data does not.
Task<Status> fetch_former_copies(rpc::Transport& transport, CopyInventory& copies);

// Returns the request for the tenants whose creation `metadata` lacks.
ListKnownTenantsRequest make_tenant_request(const Metadata& metadata);

// Returns the request for the tenants of the newest metadata that the logs of `sources` have lost.
ListKnownTenantsRequest make_lost_metadata_request(const SalvageSources& sources);

// Storage copies have no tenant names. Replaces `known` by the reply of the node that has followed
// the metadata furthest, unless `known` is as recent.
Task<Status> fetch_known_tenants(rpc::Transport& transport, std::vector<Address> nodes,
                                 ListKnownTenantsRequest request, KnownTenants& known);

}  // namespace cirrus
