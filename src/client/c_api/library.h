#pragma once

#include "client/c_api/conversions.h"
#include "client/c_api/network_thread.h"
#include "client/options.h"

namespace cirrus::c_api {

// Requires: fdb_setup_network() has succeeded, as it has wherever a handle exists.
NetworkThread& get_network_thread();

// The version passed to fdb_select_api_version(), or 0.
int get_api_version();

// Combines the network options and the environment. Fails if the network is not set up, or closed.
Result<DatabaseOptions> make_database_options();

}  // namespace cirrus::c_api
