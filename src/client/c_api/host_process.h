#pragma once

// Two bindings call fdb_stop_network() in an exit handler, in a state that the C ABI cannot convey.

#include <dlfcn.h>

#include "base/time.h"

namespace cirrus::c_api {

// How long futures stay pending after the stop. CPython aborts if a daemon thread is printing the
// error when the interpreter begins to finalize, so an exiting process must wake no thread.
inline Duration get_failure_delay_after_stop() {
  return dlsym(RTLD_DEFAULT, "Py_IsInitialized") != nullptr ? 10s : 0s;
}

// In Node.js a callback waits for room in the queue of the main thread, also while that thread
// joins the caller of fdb_run_network().
inline bool can_callback_block_the_stop() {
  return dlsym(RTLD_DEFAULT, "napi_call_threadsafe_function") != nullptr;
}

}  // namespace cirrus::c_api
