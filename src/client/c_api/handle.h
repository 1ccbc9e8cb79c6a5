#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "client/c_api/future.h"
#include "client/c_api/library.h"

namespace cirrus::c_api {

// A database, tenant or transaction of the C ABI. An application thread allocates it; from then
// on the network thread alone uses its state and counts its references.
class Handle : public boost::intrusive_ref_counter<Handle, boost::thread_unsafe_counter> {
 public:
  // Starts with the application's reference.
  Handle() { intrusive_ptr_add_ref(this); }
  virtual ~Handle() = default;

  // Whether a command can affect a future, so that it must not be deferred.
  Urgency get_urgency() const { return has_operations() ? Urgency::immediate : Urgency::deferred; }
  bool has_operations() const { return operation_count_.load() > 0; }

  void release_application_reference() { intrusive_ptr_release(this); }

  // Returns the future of the Task that `start(first, second)` creates on the network thread. The
  // Task runs up to its first suspension before the next command.
  template <typename Start>
  FDBFuture* start_operation(const Start& start, BytesView first = {}, BytesView second = {}) {
    auto* future = new FDBFuture;
    ++operation_count_;
    get_network_thread().post(
        Urgency::immediate,
        [this, future, start](BytesView first_copy, BytesView second_copy) {
          run_operation(*future, *this, start(first_copy, second_copy));
        },
        first, second);
    return future;
  }

 protected:
  // Runs after each operation, before its future is ready.
  virtual void finish_operation() {}

 private:
  // A coroutine that starts at once, destroys itself on completion, and registers with its future.
  struct Operation {
    struct promise_type : PromiseBase {
      promise_type(FDBFuture& future, const auto&... /*arguments*/) {
        scheduler = &get_network_thread().get_runtime().get_scheduler();
        future.set_operation(std::coroutine_handle<promise_type>::from_promise(*this));
      }
      static Operation get_return_object() { return {}; }
      static std::suspend_never initial_suspend() noexcept { return {}; }
      static std::suspend_never final_suspend() noexcept { return {}; }
      static void return_void() {}
    };
  };

  struct OperationScope {
    ~OperationScope() {
      handle->finish_operation();
      --handle->operation_count_;
    }

    boost::intrusive_ptr<Handle> handle;
  };

  template <typename Outcome>
  static Operation run_operation(FDBFuture& future, Handle& handle, Task<Outcome> task) {
    {
      const OperationScope scope{&handle};
      Task<Outcome> scoped_task = std::move(task);
      future.store(co_await scoped_task);
    }
    future.publish();
  }

  std::atomic<uint32_t> operation_count_ = 0;
};

}  // namespace cirrus::c_api
