#pragma once

#include <atomic>
#include <coroutine>
#include <memory>
#include <variant>
#include <vector>

#include "client/c_api/command_buffer.h"
#include "client/c_api/conversions.h"
#include "client/mapped_range.h"
#include "client/read_options.h"
#include "runtime/address.h"

namespace cirrus::c_api {

class NetworkThread;

// Results with the arrays through which C reads them. The arrays point into the owning member.
struct RowArray {
  RangeResult result;
  std::vector<FDBKeyValue> rows;
};
struct MappedRowArray {
  MappedRangeResult result;
  std::vector<FDBMappedKeyValue> rows;
  std::vector<std::vector<FDBKeyValue>> mapped_rows;
};
struct KeyArray {
  std::vector<Bytes> owned_keys;
  std::vector<FDBKey> keys;
};
struct StringArray {
  std::vector<std::string> owned_strings;
  std::vector<const char*> strings;
};

}  // namespace cirrus::c_api

// Shared by the application and one operation. Only the network thread completes and destroys it,
// apart from a future that is created ready.
// NOLINTNEXTLINE(readability-identifier-naming)
struct alignas(cirrus::c_api::kCacheLineBytes) FDB_future {
 public:
  // Returns a ready future that the network thread never sees, so that it need not exist.
  template <typename Outcome>
  static FDBFuture* make_ready(Outcome outcome) {
    auto* future = new FDBFuture;
    future->store(std::move(outcome));
    future->publish();
    return future;
  }

  void set_thread(cirrus::c_api::NetworkThread& thread) { thread_ = &thread; }

  // The operation's side: store() once, then publish().
  template <typename Value>
  void store(cirrus::Result<Value> result) {
    result.is_ok() ? store(*std::move(result)) : store(result.get_error());
  }
  void store(const cirrus::Status& status);
  void store(const cirrus::Error& error) { error_ = cirrus::c_api::to_number(error.code); }
  void store(int64_t number) { value_ = number; }
  void store(uint64_t number) { value_ = static_cast<int64_t>(number); }
  void store(cirrus::Bytes key) { value_.emplace<cirrus::Bytes>(std::move(key)); }
  void store(std::optional<cirrus::Bytes> value);
  void store(cirrus::RangeResult result);
  void store(cirrus::MappedRangeResult result);
  void store(std::vector<cirrus::Bytes> keys);
  void store(const std::vector<cirrus::Address>& addresses);
  void publish();

  // Fails this future if it is pending, for an operation that will never run again. Returns whether
  // a callback is due, which is left to run_callbacks().
  bool abandon(cirrus::ErrorCode code);
  // Discards each callback for which `is_callable`, if given, returns false.
  void run_callbacks(bool (*is_callable)(FDBCallback) = nullptr);

  // The coroutine that a cancellation destroys.
  void set_operation(std::coroutine_handle<> operation) { operation_ = operation; }
  // A cancellation then sets the operation's `reference` to null, and lets the operation continue.
  void set_detachable_reference(FDBFuture*& reference) { detachable_reference_ = &reference; }

  // Cancels the operation if it is running, and recycles this object.
  void destroy();

  // The application's side.
  bool is_ready() const { return (flags_.load(std::memory_order_acquire) & kReady) != 0; }
  // As is_ready(), but a thread that has stopped the network is exempt from the delay of
  // PythonHost::get_failure_delay_after_stop(): it runs the exit, which must end within that delay.
  // The future stays pending for other threads, which would otherwise wake during the exit.
  bool poll_readiness() const;
  void block_until_ready();
  fdb_error_t set_callback(FDBCallback callback, void* parameter);
  void cancel();
  void release_memory();
  void release();
  fdb_error_t get_error() const;

  template <typename Value>
  bool has_value_type() const {
    return is_ready() && std::holds_alternative<Value>(value_);
  }

  // Passes the value to `read` if the future has succeeded with that type.
  template <typename Value>
  fdb_error_t read_value(const auto& read) {
    if (const fdb_error_t error = acquire_value(); error != 0) return error;
    Value* value = std::get_if<Value>(&value_);
    if (value == nullptr)
      return cirrus::c_api::to_number(cirrus::ErrorCode::client_invalid_operation);
    read(*value);
    return 0;
  }

 private:
  struct Callback {
    FDBCallback function = nullptr;
    void* parameter = nullptr;
    Callback* next = nullptr;
  };

  static constexpr int kReady = 1;
  static constexpr int kHasWaiter = 2;
  static constexpr int kIsCallbackClaimed = 4;
  static constexpr int64_t kReleased = -1;
  static constexpr size_t kMaxSmallValueBytes = 16 * cirrus::kKibibyte;

  // Keeps the value alive until a matching release_memory().
  fdb_error_t acquire_value();
  void cancel_operation();
  // Returns whether a callback is due.
  bool mark_ready();
  // The value of callbacks_ once the future is ready.
  static Callback* get_closed_list();

  std::atomic<int> flags_ = 0;
  uint16_t error_ = 0;
  // A small value is freed later, by the thread that allocated it.
  bool is_value_large_ = false;
  // The getter calls that release_memory() has not matched yet, or kReleased.
  std::atomic<int64_t> value_use_count_ = 0;
  std::atomic<Callback*> callbacks_ = nullptr;  // Newest first.
  Callback* due_callbacks_ = nullptr;           // Oldest first.
  // Further ones are allocated. Python sets one for each on_ready() and each waiting thread.
  Callback first_callback_;
  std::coroutine_handle<> operation_;
  FDBFuture** detachable_reference_ = nullptr;
  cirrus::c_api::NetworkThread* thread_ = nullptr;  // Null after make_ready().
  std::variant<std::monostate, int64_t, cirrus::Bytes, std::optional<cirrus::Bytes>,
               cirrus::c_api::RowArray, std::unique_ptr<cirrus::c_api::MappedRowArray>,
               cirrus::c_api::KeyArray, cirrus::c_api::StringArray>
      value_;
};
