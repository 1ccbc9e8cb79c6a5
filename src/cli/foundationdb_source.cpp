#include "cli/foundationdb_source.h"

#include "runtime/wait.h"

namespace cirrus::cli {
namespace {

using bench::ClientLibrary;
using Handle = ClientLibrary::Handle;
using OwnedHandle = std::unique_ptr<void, void (*)(Handle)>;

// The numbers are those of the C API.
constexpr int kRawAccessOption = 303;  // A cluster that requires tenants refuses other reads.
constexpr int kTimeoutOption = 500;
constexpr int kLockAwareOption = 700;
constexpr int kWantAllMode = -2;
constexpr int kReadConflictRange = 0;
constexpr int kWriteConflictRange = 1;

constexpr int64_t kTimeoutMilliseconds = 20'000;
constexpr int kPageBytes = 256 * kKibibyte;
constexpr Duration kPollInterval = 200us;

int get_size(const Bytes& key) { return static_cast<int>(key.size()); }

// One transaction of the source. Its functions return the C API's error numbers.
class SourceTransaction {
 public:
  explicit SourceTransaction(const ClientLibrary& library) : library_(library) {}

  // Repeats the attempt that `start_attempt(transaction)` begins until its future has a value.
  // With `is_read_version_fixed`, a conflict or an old read version is final.
  Task<Status> run_attempts(std::function<Handle(Handle)> start_attempt,
                            bool is_read_version_fixed = false) {
    Handle created = nullptr;
    int number = library_.database_create_transaction(library_.database, &created);
    transaction_.reset(created);
    while (number == 0) {
      library_.transaction_set_option(get_handle(), kRawAccessOption, nullptr, 0);
      library_.transaction_set_option(get_handle(), kLockAwareOption, nullptr, 0);
      library_.transaction_set_option(get_handle(), kTimeoutOption,
                                      reinterpret_cast<const char*>(&kTimeoutMilliseconds),
                                      sizeof(kTimeoutMilliseconds));
      number = co_await wait_for_future(start_attempt(get_handle()));
      if (number == 0) co_return Status();
      const auto code = static_cast<ErrorCode>(number);
      if (is_read_version_fixed &&
          (code == ErrorCode::not_committed || code == ErrorCode::transaction_too_old))
        break;
      number = co_await wait_for_future(library_.transaction_on_error(get_handle(), number));
    }
    co_return describe_error(number);
  }

  Handle get_handle() const { return transaction_.get(); }
  Handle get_future() const { return future_.get(); }

  Status describe_error(int number) const {
    if (number == 0) return {};
    return make_error(static_cast<ErrorCode>(number), "the source has failed with error {}: {}",
                      number, library_.get_error(number));
  }

 private:
  Task<int> wait_for_future(Handle future) {
    future_.reset(future);
    while (library_.future_is_ready(future) == 0) co_await sleep_for(kPollInterval);
    co_return library_.future_get_error(future);
  }

  const ClientLibrary& library_;
  OwnedHandle transaction_{nullptr, library_.transaction_destroy};
  OwnedHandle future_{nullptr, library_.future_destroy};
};

}  // namespace

Task<Result<Version>> FoundationDbSource::get_read_version() {
  SourceTransaction transaction(library_);
  const Status status = co_await transaction.run_attempts(library_.transaction_get_read_version);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  Version version = 0;
  CIRRUS_CO_RETURN_IF_ERROR(
      transaction.describe_error(library_.future_get_int64(transaction.get_future(), &version)));
  co_return version;
}

Task<Result<RangeResult>> FoundationDbSource::read_first_rows(KeyRange range) {
  SourceTransaction transaction(library_);
  const Status status = co_await transaction.run_attempts([&](Handle handle) {
    // Both selectors are "first greater or equal".
    return library_.transaction_get_range(handle, range.begin.data(), get_size(range.begin), 0, 1,
                                          range.end.data(), get_size(range.end), 0, 1, /*limit=*/0,
                                          kPageBytes, kWantAllMode, /*iteration=*/0,
                                          /*snapshot=*/1, /*reverse=*/0);
  });
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const ClientLibrary::KeyValue* rows = nullptr;
  int row_count = 0;
  int has_more = 0;
  CIRRUS_CO_RETURN_IF_ERROR(transaction.describe_error(
      library_.future_get_keyvalue_array(transaction.get_future(), &rows, &row_count, &has_more)));
  RangeResult result{.has_more = has_more != 0};
  for (const ClientLibrary::KeyValue& row : std::span(rows, row_count)) {
    result.rows.push_back(
        {BytesView(row.key, row.key_length), BytesView(row.value, row.value_length)});
  }
  co_return result;
}

Task<Result<Version>> FoundationDbSource::commit_conflict_ranges(Version read_version,
                                                                 std::vector<KeyRange> read_ranges,
                                                                 KeyRange write_range) {
  SourceTransaction transaction(library_);
  int range_error = 0;
  const auto add_range = [&](Handle handle, const KeyRange& range, int type) {
    range_error = std::max(range_error, library_.transaction_add_conflict_range(
                                            handle, range.begin.data(), get_size(range.begin),
                                            range.end.data(), get_size(range.end), type));
  };
  const auto start_commit = [&](Handle handle) {
    library_.transaction_set_read_version(handle, read_version);
    for (const KeyRange& range : read_ranges) add_range(handle, range, kReadConflictRange);
    add_range(handle, write_range, kWriteConflictRange);
    return library_.transaction_commit(handle);
  };
  const Status status =
      co_await transaction.run_attempts(start_commit, /*is_read_version_fixed=*/true);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  CIRRUS_CO_RETURN_IF_ERROR(transaction.describe_error(range_error));
  Version version = 0;
  CIRRUS_CO_RETURN_IF_ERROR(transaction.describe_error(
      library_.transaction_get_committed_version(transaction.get_handle(), &version)));
  if (version > read_version) co_return version;
  co_return make_error(ErrorCode::operation_failed,
                       "the source has committed at version {} after read version {}", version,
                       read_version);
}

}  // namespace cirrus::cli
