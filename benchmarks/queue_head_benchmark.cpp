// Usage: queue_head_benchmark CLUSTER_FILE ITEM_COUNT
//
// Appends ITEM_COUNT items to a queue in the default tenant, dequeues as many with one clear each,
// and then times reads of the head. Every read starts at the beginning of the key space, so it has
// to cross all deleted keys. The queue keeps one batch of items between runs.

#include <algorithm>

#include "client/transaction.h"
#include "runtime/real/real_runtime.h"

namespace cirrus {
namespace {

constexpr uint32_t kBatchItemCount = 1000;
constexpr size_t kTimedReadCount = 5000;

Task<Result<RangeResult>> read_end(Transaction& transaction, uint32_t row_limit, bool is_tail) {
  return transaction.get_range({"", "\xff"}, {.row_limit = row_limit, .is_reverse = is_tail});
}

// Returns the index of the first new item.
Task<Result<uint64_t>> enqueue_batch(Transaction& transaction) {
  const Result<RangeResult> tail = co_await read_end(transaction, 1, true);
  CIRRUS_CO_RETURN_IF_ERROR(tail);
  const uint64_t first = tail->rows.empty() ? 0 : decode_big_endian(tail->rows.begin()->key) + 1;
  for (uint64_t index = first; index < first + kBatchItemCount; ++index) {
    transaction.set(encode_big_endian(index), "sixteen-byte-job");
  }
  co_return first;
}

Task<Status> dequeue_batch(Transaction& transaction, uint64_t expected_index) {
  const Result<RangeResult> head = co_await read_end(transaction, kBatchItemCount, false);
  CIRRUS_CO_RETURN_IF_ERROR(head);
  for (const KeyValueView& row : head->rows) {
    if (decode_big_endian(row.key) != expected_index++) {
      co_return make_error(ErrorCode::check_failed, "item {} is missing", expected_index - 1);
    }
    transaction.clear(row.key);
  }
  co_return Status();
}

Task<Status> cycle_items(Database& database, uint64_t item_count) {
  const Tenant tenant = database.get_default_tenant();
  uint64_t end_index = 0;
  for (uint64_t count = 0; count < item_count;) {
    const Result<uint64_t> first = co_await run_transaction(database, tenant, enqueue_batch);
    CIRRUS_CO_RETURN_IF_ERROR(first);
    end_index = *first + kBatchItemCount;
    if (*first > 0) count += kBatchItemCount;
  }
  for (uint64_t count = item_count; count > 0; count -= kBatchItemCount) {
    const Status status = co_await run_transaction(database, tenant, [&](Transaction& current) {
      return dequeue_batch(current, end_index - kBatchItemCount - count);
    });
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

// Leaves the read version out of the time.
Task<Result<Duration>> time_head_read(Transaction& transaction) {
  const Result<Version> version = co_await transaction.get_read_version();
  CIRRUS_CO_RETURN_IF_ERROR(version);
  const Instant start_time = std::chrono::steady_clock::now();
  const Result<RangeResult> head = co_await read_end(transaction, 1, false);
  CIRRUS_CO_RETURN_IF_ERROR(head);
  if (head->rows.empty()) co_return Error{ErrorCode::check_failed, "the queue is empty"};
  co_return std::chrono::steady_clock::now() - start_time;
}

Task<Status> run_benchmark(Database& database, uint64_t item_count) {
  const Status status = co_await cycle_items(database, item_count);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const Instant start_time = std::chrono::steady_clock::now();
  Duration first_duration{};
  std::vector<int64_t> microseconds;
  while (microseconds.size() < kTimedReadCount) {
    const Result<Duration> time =
        co_await run_transaction(database, database.get_default_tenant(), time_head_read);
    CIRRUS_CO_RETURN_IF_ERROR(time);
    if (microseconds.empty()) first_duration = std::chrono::steady_clock::now() - start_time;
    microseconds.push_back(*time / 1us);
  }
  std::ranges::sort(microseconds);
  fmt::print("head read p50 {} us, p99 {} us, first transaction {} ms\n",
             microseconds[kTimedReadCount / 2], microseconds[kTimedReadCount * 99 / 100],
             first_duration / 1ms);
  co_return Status();
}

Status run_command(const char* cluster_file_path, uint64_t item_count) {
  const Result<ClusterFile> cluster_file = read_cluster_file(cluster_file_path);
  CIRRUS_RETURN_IF_ERROR(cluster_file);
  RealRuntime runtime;
  Database database(runtime, *cluster_file);
  return runtime.run(run_benchmark(database, item_count - item_count % kBatchItemCount));
}

}  // namespace
}  // namespace cirrus

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr, "usage: queue_head_benchmark CLUSTER_FILE ITEM_COUNT\n");
    return 2;
  }
  const cirrus::Status status =
      cirrus::run_command(arguments[1], std::strtoull(arguments[2], nullptr, 10));
  if (!status.is_ok()) fmt::print(stderr, "{}\n", status.get_error().to_string());
  return status.is_ok() ? 0 : 1;
}
