#pragma once

#include <functional>
#include <system_error>
#include <thread>

#include "base/error.h"

namespace cirrus {

// Takes the arguments of std::jthread. Fails at the process's limit of threads, which must not end
// an application that uses the client.
template <typename... Arguments>
Result<std::jthread> start_thread(Arguments&&... arguments) {
  try {
    return std::jthread(std::forward<Arguments>(arguments)...);
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::operation_failed, "cannot start a thread: {}", error.what());
  }
}

// Use this instead of detach(). glibc's pthread_detach() reads the thread's descriptor after it has
// marked the thread as detached. If the thread ends in between, its stack, which contains the
// descriptor, may already be unmapped.
Status start_detached_thread(std::function<void()> function);

}  // namespace cirrus
