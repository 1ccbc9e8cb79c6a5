#include "runtime/real/thread_start.h"

#include <pthread.h>

#include <memory>

namespace cirrus {

Status start_detached_thread(std::function<void()> function) {
  using Function = std::function<void()>;
  const auto run_function = [](void* parameter) -> void* {
    (*std::unique_ptr<Function>(static_cast<Function*>(parameter)))();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  auto* parameter = new Function(std::move(function));
  pthread_t thread{};
  const int error_number = pthread_create(&thread, &attributes, run_function, parameter);
  pthread_attr_destroy(&attributes);
  if (error_number == 0) return {};
  delete parameter;
  return make_error(ErrorCode::operation_failed, "cannot start a thread: {}",
                    std::generic_category().message(error_number));
}

}  // namespace cirrus
