#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>

#include "client/c_api/future.h"
#include "client/c_api/library.h"

namespace cirrus::c_api {

enum class OperationKind : uint8_t {
  request,  // It ends after a few round trips.
  // A request that continues if its future is cancelled, because the commit depends on it.
  read,
  watch,
};

// A database, tenant or transaction of the C ABI. An application thread obtains it; from then on
// its network thread alone uses its state and counts its references.
class Handle {
 public:
  Handle() = default;
  Handle(const Handle&) = delete;
  Handle& operator=(const Handle&) = delete;
  virtual ~Handle() = default;

  NetworkThread& get_thread() const { return *thread_; }
  void set_thread(NetworkThread& thread) { thread_ = &thread; }

  // A command that can affect a future must not be deferred. The first test saves a cache miss.
  Urgency get_urgency() const {
    const bool is_immediate = thread_->is_wake_pending() || has_operations();
    return is_immediate ? Urgency::immediate : Urgency::deferred;
  }
  bool has_operations() const { return operation_count_.load() > 0; }

  // For a command that ends the attempt.
  Urgency get_interruption_urgency() const {
    return may_hold_claims_.load(std::memory_order_relaxed) ? Urgency::immediate : get_urgency();
  }

  // Posts a command that ends operations, which another thread may be starting meanwhile.
  void post_interruption(const auto& command) {
    const Urgency urgency = get_interruption_urgency();
    thread_->post(urgency, command);
    // An operation that precedes the command in the queue has been counted by now.
    if (urgency == Urgency::deferred && has_operations()) {
      thread_->post(Urgency::immediate, [](BytesView, BytesView) {});
    }
  }

  // Releases the application's reference.
  virtual void destroy() { intrusive_ptr_release(this); }

  // Returns the future of the Task that `start(first, second)` creates on the network thread. The
  // Task runs up to its first suspension before the next command.
  template <OperationKind kKind = OperationKind::request, typename Start>
  FDBFuture* start_operation(const Start& start, BytesView first = {}, BytesView second = {}) {
    ++operation_count_;
    return thread_->post_creation<FDBFuture>(
        Urgency::immediate,
        [this, start](FDBFuture& future, BytesView first_copy, BytesView second_copy) {
          run_operation(future, *this, kKind, start(first_copy, second_copy));
        },
        first, second);
  }

  friend void intrusive_ptr_add_ref(Handle* handle) { ++handle->reference_count_; }
  friend void intrusive_ptr_release(Handle* handle) {
    if (--handle->reference_count_ == 0) handle->free_memory();
  }

 protected:
  // Runs after each operation, before its future is ready.
  virtual void finish_operation() {}
  virtual void free_memory() { delete this; }

  // Requires: it is called within an operation.
  bool has_other_operations() const { return operation_count_.load() > 1; }
  // Other clients wait for claims, so their release must not be deferred.
  void set_may_hold_claims(bool value) { may_hold_claims_.store(value, std::memory_order_relaxed); }

 private:
  // A coroutine that starts at once, destroys itself on completion, and registers with its future.
  struct Operation {
    struct promise_type : PromiseBase {
      promise_type(FDBFuture& future, Handle& handle, const auto&... /*arguments*/) {
        scheduler = &handle.thread_->get_runtime().get_scheduler();
        future.set_operation(std::coroutine_handle<promise_type>::from_promise(*this));
      }
      static Operation get_return_object() { return {}; }
      static std::suspend_never initial_suspend() noexcept { return {}; }
      static std::suspend_never final_suspend() noexcept { return {}; }
      static void return_void() {}
    };
  };

  struct OperationScope {
    OperationScope(Handle& owner, OperationKind kind)
        : handle(&owner), request_count(kind == OperationKind::watch ? 0 : 1) {
      handle->thread_->add_request_count(request_count);
    }
    OperationScope(const OperationScope&) = delete;
    OperationScope& operator=(const OperationScope&) = delete;
    ~OperationScope() {
      handle->thread_->add_request_count(-request_count);
      handle->finish_operation();
      --handle->operation_count_;
    }

    boost::intrusive_ptr<Handle> handle;
    int request_count;
  };

  template <typename Outcome>
  static Operation run_operation(FDBFuture& future, Handle& handle, OperationKind kind,
                                 Task<Outcome> task) {
    FDBFuture* receiver = &future;
    if (kind == OperationKind::read) future.set_detachable_reference(receiver);
    {
      const OperationScope scope(handle, kind);
      Task<Outcome> scoped_task = std::move(task);
      Outcome outcome = co_await scoped_task;
      if (receiver == nullptr) co_return;
      receiver->store(std::move(outcome));
    }
    receiver->publish();
  }

  // Starts with the application's reference.
  uint32_t reference_count_ = 1;
  // The members that application threads use begin here, and continue in a derived class.
  alignas(kCacheLineBytes) std::atomic<uint32_t> operation_count_ = 0;
  std::atomic<bool> may_hold_claims_ = false;
  NetworkThread* thread_ = nullptr;
};

}  // namespace cirrus::c_api
