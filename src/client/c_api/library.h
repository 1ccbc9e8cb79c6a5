#pragma once

#include <span>

#include "client/c_api/conversions.h"
#include "client/c_api/host_process.h"
#include "client/c_api/network_thread.h"
#include "client/options.h"

namespace cirrus::c_api {

// Requires: fdb_setup_network() has succeeded, as it has wherever a handle exists.
std::span<NetworkThread> get_network_threads();

// The network thread that is the calling thread, or else that serves its new transactions.
// Application threads are assigned round-robin.
size_t get_network_thread_index();
NetworkThread& get_network_thread();

// Whether no network thread will run another command.
bool has_network_ended();

// Keeps `handle` reachable, so that the application's leak checker does not report it.
void retain_handle(const void* handle);

const PythonHost& get_python_host();

// Whether the calling thread has called fdb_stop_network().
bool has_current_thread_requested_stop();

// The version passed to fdb_select_api_version(), or 0.
int get_api_version();

// Combines the network options and the environment. Fails if the network is not set up, or closed.
// After its own checks it fails with `cluster_file_status`, so that it frees an unused TLS context
// while the exit handler still waits.
Result<DatabaseOptions> make_database_options(const Status& cluster_file_status);

}  // namespace cirrus::c_api
