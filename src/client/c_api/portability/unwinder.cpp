#include <unwind.h>

namespace {

// If a callback calls pthread_exit(), the process's libgcc_s unwinds the library's frames. Their
// personality routine then calls the library's own copy of libgcc, which aborts unless an earlier
// unwinding has filled its table of register sizes.
[[gnu::constructor]] void initialize_unwinder() {
  _Unwind_Backtrace([](_Unwind_Context*, void*) { return _URC_END_OF_STACK; }, nullptr);
}

}  // namespace
