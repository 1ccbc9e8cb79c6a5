#include "client/c_api/future.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <climits>

#include "client/c_api/library.h"

using namespace cirrus;
using namespace cirrus::c_api;

namespace {

FDBKey to_key(BytesView key) { return {to_pointer(key), static_cast<int>(key.size())}; }

std::vector<FDBKeyValue> make_row_array(const KeyValueList& rows) {
  std::vector<FDBKeyValue> array;
  array.reserve(rows.size());
  for (const auto& [key, value] : rows) {
    array.push_back({to_pointer(key), static_cast<int>(key.size()), to_pointer(value),
                     static_cast<int>(value.size())});
  }
  return array;
}

}  // namespace

void FDB_future::store(const Status& status) {
  if (!status.is_ok()) store(status.get_error());
}

void FDB_future::store(std::optional<Bytes> value) {
  is_value_large_ = value.has_value() && value->size() > kMaxSmallValueBytes;
  value_.emplace<std::optional<Bytes>>(std::move(value));
}

void FDB_future::store(RangeResult result) {
  is_value_large_ = result.rows.get_byte_size() > kMaxSmallValueBytes;
  RowArray& array = value_.emplace<RowArray>(RowArray{std::move(result)});
  array.rows = make_row_array(array.result.rows);
}

void FDB_future::store(MappedRangeResult result) {
  is_value_large_ = true;
  auto array = std::make_unique<MappedRowArray>(MappedRowArray{std::move(result)});
  for (const MappedRow& row : array->result.rows) {
    std::vector<FDBKeyValue>& rows =
        array->mapped_rows.emplace_back(make_row_array(row.mapped_rows));
    const auto row_count = static_cast<int>(rows.size());
    array->rows.push_back({to_key(row.key),
                           to_key(row.value),
                           {{to_key(row.mapped_range.begin), 0, 1},
                            {to_key(row.mapped_range.end), 0, 1},
                            rows.data(),
                            row_count,
                            row_count}});
  }
  value_ = std::move(array);
}

void FDB_future::store(std::vector<Bytes> keys) {
  is_value_large_ = true;
  KeyArray& array = value_.emplace<KeyArray>(KeyArray{std::move(keys)});
  for (const Bytes& key : array.owned_keys) array.keys.push_back(to_key(key));
}

void FDB_future::store(const std::vector<Address>& addresses) {
  StringArray& array = value_.emplace<StringArray>();
  for (const Address& address : addresses) array.owned_strings.push_back(address.to_string());
  for (const std::string& text : array.owned_strings) array.strings.push_back(text.c_str());
}

bool FDB_future::mark_ready() {
  const int flags = flags_.fetch_or(kReady, std::memory_order_acq_rel);
  CIRRUS_ASSERT((flags & kReady) == 0);
  if ((flags & kHasWaiter) != 0) syscall(SYS_futex, &flags_, FUTEX_WAKE_PRIVATE, INT_MAX);
  for (Callback* callback = callbacks_.exchange(get_closed_list()); callback != nullptr;) {
    Callback* older_callback = std::exchange(callback->next, due_callbacks_);
    due_callbacks_ = std::exchange(callback, older_callback);
  }
  return due_callbacks_ != nullptr;
}

FDB_future::Callback* FDB_future::get_closed_list() {
  static constinit Callback sentinel;
  return &sentinel;
}

void FDB_future::publish() {
  if (mark_ready()) run_callbacks();
}

void FDB_future::run_callbacks(bool (*is_callable)(FDBCallback)) {
  // A callback may release this future, but the network thread destroys it only later.
  while (due_callbacks_ != nullptr) {
    const Callback callback = *due_callbacks_;
    if (due_callbacks_ != &first_callback_) delete due_callbacks_;
    due_callbacks_ = callback.next;
    if (is_callable != nullptr && !is_callable(callback.function)) continue;
    callback.function(this, callback.parameter);
    thread_->exit_thread_if_forked();
  }
}

bool FDB_future::abandon(ErrorCode code) {
  if (is_ready()) return false;
  error_ = to_number(code);
  return mark_ready();
}

bool FDB_future::poll_readiness() const {
  return is_ready() || (has_current_thread_requested_stop() && thread_->has_ended());
}

// std::atomic::wait yields the processor several times before it sleeps, which costs more CPU
// than a whole read.
void FDB_future::block_until_ready() {
  for (int flags = flags_.fetch_or(kHasWaiter) | kHasWaiter; (flags & kReady) == 0;
       flags = flags_) {
    syscall(SYS_futex, &flags_, FUTEX_WAIT_PRIVATE, flags, nullptr);
  }
}

fdb_error_t FDB_future::set_callback(FDBCallback callback, void* parameter) {
  if (!poll_readiness()) {
    const int flags = flags_.fetch_or(kIsCallbackClaimed, std::memory_order_acquire);
    Callback* entry = (flags & kIsCallbackClaimed) == 0 ? &first_callback_ : new Callback;
    *entry = {callback, parameter, callbacks_.load()};
    for (Callback* head = entry->next; head != get_closed_list(); entry->next = head) {
      // This must be the last access, because the callback may run at once and destroy the future.
      if (callbacks_.compare_exchange_weak(head, entry)) return 0;
    }
    if (entry != &first_callback_) delete entry;
  }
  callback(this, parameter);
  return 0;
}

void FDB_future::cancel() {
  if (is_ready()) return;
  thread_->post(Urgency::immediate, [this](BytesView, BytesView) { cancel_operation(); });
}

void FDB_future::cancel_operation() {
  if (is_ready()) return;
  if (detachable_reference_ != nullptr) {
    *detachable_reference_ = nullptr;
  } else {
    operation_.destroy();
  }
  store(Error{ErrorCode::operation_cancelled, {}});
  publish();
}

void FDB_future::release() {
  if (thread_ == nullptr) return delete this;
  const bool can_wait = is_ready() && !is_value_large_;
  thread_->post_destruction(can_wait ? Urgency::deferred : Urgency::immediate, *this);
}

void FDB_future::destroy() {
  cancel_operation();
  get_network_thread().recycle_object(this);
}

fdb_error_t FDB_future::acquire_value() {
  if (const fdb_error_t error = get_error(); error != 0) return error;
  for (int64_t count = value_use_count_; count != kReleased;) {
    if (value_use_count_.compare_exchange_weak(count, count + 1)) return 0;
  }
  return to_number(ErrorCode::future_released);
}

void FDB_future::release_memory() {
  if (get_error() != 0) return;
  int64_t count = value_use_count_;
  while (!value_use_count_.compare_exchange_weak(count, count > 1 ? count - 1 : kReleased)) {
  }
  if (is_value_large_ && (count == 0 || count == 1)) value_ = std::monostate();
}

fdb_error_t FDB_future::get_error() const {
  // A getter follows, which writes to the cache line that the network thread has just written.
  prefetch_object(this);
  if (!is_ready() && !thread_->has_ended()) return to_number(ErrorCode::future_not_set);
  // poll_readiness() may have reported this failure, which the closing of the queue will store.
  if (!is_ready()) return to_number(ErrorCode::network_stopped);
  return value_use_count_ == kReleased ? to_number(ErrorCode::future_released) : error_;
}

namespace {

// The Python binding passes null for a future that it has destroyed, which another finalizer of the
// same garbage collection can still use. The error implies no outcome of the operation.
FDBFuture& resolve_future(FDBFuture* future) {
  if (future != nullptr) return *future;
  static FDBFuture& failed_future =
      *FDBFuture::make_ready(Error{ErrorCode::client_invalid_operation, {}});
  return failed_future;
}

}  // namespace

void fdb_future_cancel(FDBFuture* future) { resolve_future(future).cancel(); }

void fdb_future_release_memory(FDBFuture* future) { resolve_future(future).release_memory(); }

void fdb_future_destroy(FDBFuture* future) {
  if (future != nullptr) future->release();
}

fdb_error_t fdb_future_block_until_ready(FDBFuture* future) {
  if (resolve_future(future).poll_readiness()) return 0;
  if (get_network_thread().is_current_thread()) {
    return to_number(ErrorCode::blocked_from_network_thread);
  }
  resolve_future(future).block_until_ready();
  return 0;
}

fdb_bool_t fdb_future_is_ready(FDBFuture* future) {
  return resolve_future(future).poll_readiness();
}

fdb_error_t fdb_future_set_callback(FDBFuture* future, FDBCallback callback, void* parameter) {
  if (future != nullptr) return future->set_callback(callback, parameter);
  callback(nullptr, parameter);
  return 0;
}

fdb_error_t fdb_future_get_error(FDBFuture* future) { return resolve_future(future).get_error(); }

fdb_error_t fdb_future_get_int64(FDBFuture* future, int64_t* result) {
  return resolve_future(future).read_value<int64_t>([&](int64_t number) { *result = number; });
}

fdb_error_t fdb_future_get_version(FDBFuture* future, int64_t* version) {
  return fdb_future_get_int64(future, version);
}

fdb_error_t fdb_future_get_uint64(FDBFuture* future, uint64_t* result) {
  return resolve_future(future).read_value<int64_t>([&](int64_t number) { *result = number; });
}

fdb_error_t fdb_future_get_bool(FDBFuture* future, fdb_bool_t* result) {
  return resolve_future(future).read_value<int64_t>([&](int64_t number) { *result = number != 0; });
}

fdb_error_t fdb_future_get_double(FDBFuture* future, double* result) {
  return resolve_future(future).read_value<int64_t>(
      [&](int64_t number) { *result = static_cast<double>(number); });
}

fdb_error_t fdb_future_get_key(FDBFuture* future, const uint8_t** key, int* key_length) {
  return resolve_future(future).read_value<Bytes>([&](const Bytes& bytes) {
    *key = to_pointer(bytes);
    *key_length = static_cast<int>(bytes.size());
  });
}

fdb_error_t fdb_future_get_value(FDBFuture* future, fdb_bool_t* is_present, const uint8_t** value,
                                 int* value_length) {
  // The Go binding reads the client status with this function, and the others read it as a key.
  if (resolve_future(future).has_value_type<Bytes>()) {
    *is_present = true;
    return fdb_future_get_key(future, value, value_length);
  }
  return resolve_future(future).read_value<std::optional<Bytes>>(
      [&](const std::optional<Bytes>& bytes) {
        *is_present = bytes.has_value();
        if (!bytes.has_value()) return;
        *value = to_pointer(*bytes);
        *value_length = static_cast<int>(bytes->size());
      });
}

fdb_error_t fdb_future_get_keyvalue_array(FDBFuture* future, const FDBKeyValue** rows, int* count,
                                          fdb_bool_t* has_more) {
  return resolve_future(future).read_value<RowArray>([&](const RowArray& array) {
    *rows = array.rows.data();
    *count = static_cast<int>(array.rows.size());
    *has_more = array.result.has_more;
  });
}

fdb_error_t fdb_future_get_mappedkeyvalue_array(FDBFuture* future, const FDBMappedKeyValue** rows,
                                                int* count, fdb_bool_t* has_more) {
  return resolve_future(future).read_value<std::unique_ptr<MappedRowArray>>([&](const auto& array) {
    *rows = array->rows.data();
    *count = static_cast<int>(array->rows.size());
    *has_more = array->result.has_more;
  });
}

fdb_error_t fdb_future_get_key_array(FDBFuture* future, const FDBKey** keys, int* count) {
  return resolve_future(future).read_value<KeyArray>([&](const KeyArray& array) {
    *keys = array.keys.data();
    *count = static_cast<int>(array.keys.size());
  });
}

fdb_error_t fdb_future_get_string_array(FDBFuture* future, const char*** strings, int* count) {
  return resolve_future(future).read_value<StringArray>([&](StringArray& array) {
    *strings = array.strings.data();
    *count = static_cast<int>(array.strings.size());
  });
}
