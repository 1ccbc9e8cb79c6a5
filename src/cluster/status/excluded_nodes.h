#pragma once

#include <set>

#include "rpc/transport.h"

namespace cirrus {

// Asks `nodes` and `controller` for the fenced nodes and the nodes of other restores, and returns a
// problem sentence for each.
Task<std::vector<std::string>> describe_excluded_nodes(rpc::Transport& transport,
                                                       std::set<Address> nodes,
                                                       std::optional<Address> controller,
                                                       Duration timeout);

}  // namespace cirrus
