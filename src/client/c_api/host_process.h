#pragma once

// Two bindings call fdb_stop_network() in an exit handler, in a state that the C ABI cannot convey.

#include <dlfcn.h>
#include <foundationdb/fdb_c.h>

#include <atomic>

#include "base/time.h"

namespace cirrus::c_api {

// The CPython interpreter that runs the network, if any. Any thread may query it.
class PythonHost {
 public:
  // Requires: the calling thread is in fdb_run_network(). If it is a thread of an interpreter, that
  // will call `on_finalized`, which must call record_finalization().
  void detect_interpreter(void (*on_finalized)());
  // Gives the calling thread a Python thread state, which the interpreter frees when it finalizes.
  // ctypes would otherwise create one in each callback. That takes a lock without the GIL, which
  // the child of a concurrent os.fork() may then wait for forever.
  // Requires: fdb_run_network() has not returned, and no fork() can run during the call.
  void attach_thread() const;
  void record_finalization() { is_finalized_ = true; }

  // How long futures stay pending after the stop. CPython aborts if a daemon thread is printing the
  // error when the interpreter begins to finalize, so an exiting process must wake no thread.
  Duration get_failure_delay_after_stop() const { return has_interpreter_ ? 10s : 0s; }

  // Whether `callback` is a Python function whose interpreter has begun to finalize.
  bool is_callback_finalized(FDBCallback callback) const;

 private:
  std::atomic<bool> has_interpreter_ = false;
  std::atomic<void*> interpreter_ = nullptr;  // Null before Python 3.9.
  // Stays true if the application initializes another interpreter.
  std::atomic<bool> is_finalized_ = false;
};

// In Node.js a callback waits for room in the queue of the main thread, also while that thread
// joins the caller of fdb_run_network().
inline bool can_callback_block_the_stop() {
  return dlsym(RTLD_DEFAULT, "napi_call_threadsafe_function") != nullptr;
}

}  // namespace cirrus::c_api
