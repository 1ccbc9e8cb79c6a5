#pragma once

#include "base/backoff.h"
#include "base/probe.h"
#include "runtime/object_store.h"
#include "runtime/runtime.h"

namespace cirrus::backup {

// Repeats an operation after throttling, a server's error or a timeout, with a jittered exponential
// backoff. A repeated creation fails with object_exists if an earlier attempt has taken effect.
class RetryingStore final : public ObjectStore {
 public:
  // Only the second attempt begins later than `retry_timeout` after the first, which may have
  // stalled for that long.
  RetryingStore(Runtime& runtime, std::shared_ptr<ObjectStore> store, Duration retry_timeout)
      : runtime_(runtime), store_(std::move(store)), retry_timeout_(retry_timeout) {}

  void set_retry_timeout(Duration timeout) { retry_timeout_ = timeout; }

  Task<Status> create_object(std::string name, Bytes content) override {
    return run_attempts([this, name, content = std::move(content)] {
      return store_->create_object(name, content);
    });
  }

  Task<Result<Bytes>> read_object(std::string name, uint64_t offset, size_t size) override {
    return run_attempts(
        [this, name, offset, size] { return store_->read_object(name, offset, size); });
  }

  Task<Result<std::vector<ListedObject>>> list_objects(std::string prefix, std::string start_after,
                                                       size_t max_count) override {
    return run_attempts([this, prefix, start_after, max_count] {
      return store_->list_objects(prefix, start_after, max_count);
    });
  }

  Task<Status> delete_object(std::string name) override {
    return run_attempts([this, name] { return store_->delete_object(name); });
  }

  const std::string& get_url() const override { return store_->get_url(); }

 private:
  static constexpr Duration kMinRetryDelay = 50ms;
  static constexpr Duration kMaxRetryDelay = 5s;

  template <typename Start>
  std::invoke_result_t<Start&> run_attempts(Start start_attempt) {
    const Instant deadline = runtime_.get_time() + retry_timeout_;
    for (uint32_t failure_count = 0;; ++failure_count) {
      auto result = co_await start_attempt();
      if (result.is_ok() || result.get_error().get_class() == ErrorClass::permanent)
        co_return result;
      const Duration delay =
          draw_backoff(runtime_.get_random(), failure_count, kMinRetryDelay, kMaxRetryDelay);
      if (failure_count > 0 && runtime_.get_time() + delay > deadline) co_return result;
      CIRRUS_PROBE("an operation of an object store is repeated");
      co_await sleep_for(delay);
    }
  }

  Runtime& runtime_;
  std::shared_ptr<ObjectStore> store_;
  Duration retry_timeout_;
};

}  // namespace cirrus::backup
