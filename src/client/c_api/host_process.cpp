#include "client/c_api/host_process.h"

namespace cirrus::c_api {
namespace {

// Calls a function of CPython's stable ABI. Returns zero if the process has no symbol `name`.
template <typename Return, typename... Arguments>
Return call_python_function(const char* name, Arguments... arguments) {
  const auto function = reinterpret_cast<Return (*)(Arguments...)>(dlsym(RTLD_DEFAULT, name));
  return function == nullptr ? Return{} : function(arguments...);
}

}  // namespace

void PythonHost::detect_interpreter(void (*on_finalized)()) {
  void* thread_state = call_python_function<void*>("PyGILState_GetThisThreadState");
  if (thread_state == nullptr) return;
  interpreter_ = call_python_function<void*>("PyThreadState_GetInterpreter", thread_state);
  has_interpreter_ = true;
  call_python_function<int>("Py_AtExit", on_finalized);
}

void PythonHost::attach_thread() const {
  if (interpreter_ == nullptr || call_python_function<int>("Py_IsInitialized") == 0) return;
  call_python_function<void*>("PyThreadState_New", interpreter_.load());
}

bool PythonHost::is_callback_finalized(FDBCallback callback) const {
  if (!has_interpreter_) return false;
  // ctypes generates the code of a callback at run time, so no loaded object contains it.
  Dl_info object;
  if (dladdr(reinterpret_cast<void*>(callback), &object) != 0) return false;
  // The functions of Py_AtExit() run only at the end of the finalization.
  return call_python_function<int>("Py_IsInitialized") == 0 || is_finalized_;
}

}  // namespace cirrus::c_api
