#include "workloads/expensive_requests/request_catalog.h"

#include <algorithm>

#include "runtime/combinators.h"

namespace cirrus::traffic {
namespace {

// Keeps every request within kMaxTransactionBytes.
constexpr uint64_t kMaxKeyCount = 100'000;
constexpr BytesView kSuffix = "ssssssssssssssssssss";

Bytes encode_index(uint32_t index) { return encode_big_endian(index).substr(sizeof(index)); }

Bytes encode_integer(uint32_t integer) {
  Bytes encoded;
  Writer(encoded).write_fixed(integer);
  return encoded;
}

template <void (*add_operation)(const RequestContext& context, uint32_t index)>
Task<Status> repeat_operation(RequestContext context) {
  for (uint32_t index = 0; index < context.request.operation_count; ++index) {
    add_operation(context, index);
  }
  co_return Status();
}

template <Task<Status> (*read)(RequestContext context, uint32_t index)>
Task<Status> read_concurrently(RequestContext context) {
  std::vector<Task<Status>> reads;
  while (reads.size() < context.request.operation_count)
    reads.push_back(read(context, reads.size()));
  const std::vector<Status> statuses = co_await run_all(std::move(reads));
  for (const Status& status : statuses) CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return Status();
}

void append_to_key(const RequestContext& context, uint32_t index) {
  context.transaction.apply_atomic(MutationType::append_if_fits, context.keys.make_key(index),
                                   kSuffix);
}

void append_to_first_key(const RequestContext& context, uint32_t /*index*/) {
  append_to_key(context, 0);
}

void increment_first_key(const RequestContext& context, uint32_t /*index*/) {
  context.transaction.apply_atomic(MutationType::add, context.keys.make_key(0), encode_integer(1));
}

// The result of each of these operations is the existing value.
void compare_first_value(const RequestContext& context, uint32_t index) {
  const MutationType type =
      index % 2 == 0 ? MutationType::byte_max : MutationType::compare_and_clear;
  context.transaction.apply_atomic(type, context.keys.make_key(0), {});
}

void clear_all_keys(const RequestContext& context, uint32_t /*index*/) {
  const KeyRange range = context.keys.get_range();
  context.transaction.clear_range(range.begin, range.end);
}

// No clear contains an earlier one, and each key that is set survives.
void clear_from_key_and_set_it(const RequestContext& context, uint32_t index) {
  const Bytes key = context.keys.make_key(index);
  context.transaction.clear_range(key, context.keys.get_range().end);
  context.transaction.set(key, kSuffix);
}

void clear_random_key(const RequestContext& context, uint32_t /*index*/) {
  context.transaction.clear(context.keys.prefix + context.random.draw_bytes(3));
}

void set_versionstamped_key(const RequestContext& context, uint32_t index) {
  const Bytes key = context.keys.make_key(index);
  context.transaction.apply_atomic(
      MutationType::set_versionstamped_key,
      key + Bytes(kVersionstampBytes, '\0') + encode_integer(key.size()), kSuffix);
}

// The old read version makes a resolver compare the reads with many writes. Two such transactions
// never conflict, because their key prefixes differ.
Task<Status> add_conflict_ranges(RequestContext context) {
  constexpr Duration kReadAgePerRange = 3us;
  Transaction& transaction = context.transaction;
  const Result<Version> read_version = co_await transaction.get_read_version();
  CIRRUS_CO_RETURN_IF_ERROR(read_version);
  co_await sleep_for(kReadAgePerRange * context.request.operation_count);
  for (uint32_t index = 0; index < context.request.operation_count; ++index) {
    const Bytes key = context.keys.make_key(context.random.draw_below(INT32_MAX));
    const Status status = index % 2 == 0 ? transaction.add_write_conflict_range(key, key + "z")
                                         : transaction.add_read_conflict_range(key, key + "z");
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

Task<Status> read_first_value(RequestContext context, uint32_t /*index*/) {
  const Result<std::optional<Bytes>> value =
      co_await context.transaction.get(context.keys.make_key(0));
  if (value.is_ok() && *value != context.request.initial_rows.value) {
    context.violations.add("{}: a read differs from the loaded value", context.request.name);
  }
  co_return value.to_status();
}

Task<Status> read_split_points(RequestContext context, uint32_t index) {
  const Result<std::vector<Bytes>> keys = co_await context.transaction.get_range_split_points(
      context.keys.get_range(), uint64_t{1} << (index % 24));
  if (keys.is_ok() && !std::ranges::is_sorted(*keys)) {
    context.violations.add("{}: the keys are unsorted or outside the range", context.request.name);
  }
  co_return keys.to_status();
}

Task<Status> resolve_distant_selector(RequestContext context, uint32_t index) {
  const KeyRange range = context.keys.get_range();
  const auto row_count = static_cast<int32_t>(context.request.initial_rows.count);
  const std::vector<std::pair<KeySelector, Bytes>> selectors = {
      {{range.begin, false, row_count}, context.keys.make_key(row_count - 1)},
      {{range.end, false, 1 - row_count}, context.keys.make_key(0)},
      {{"\xfe", false, INT32_MAX}, Bytes(kUserKeyEnd)},
      {{Bytes(1, '\0'), false, INT32_MIN}, Bytes()}};
  const auto& [selector, expected_key] = selectors[index % selectors.size()];
  const Result<Bytes> key = co_await context.transaction.get_key(selector);
  if (key.is_ok() && *key != expected_key) {
    context.violations.add("{}: offset {} selects key {}, expected {}", context.request.name,
                           selector.offset, escape_bytes(*key), escape_bytes(expected_key));
  }
  co_return key.to_status();
}

}  // namespace

RequestKeys::RequestKeys(const ExpensiveRequest& request, uint32_t execution_index)
    : prefix(encode_index(execution_index)), min_key_bytes(request.min_key_bytes) {}

Bytes RequestKeys::make_key(uint32_t index) const {
  // The padding precedes the index, so that every comparison and shard boundary includes it.
  Bytes key = prefix;
  if (min_key_bytes > key.size() + sizeof(index)) key.resize(min_key_bytes - sizeof(index), 'k');
  return key + encode_index(index);
}

std::vector<ExpensiveRequest> list_expensive_requests(const TrafficOptions& options) {
  constexpr size_t kLongKeyBytes = kMaxKeyBytes - 1;
  const auto count = static_cast<uint32_t>(std::min(options.key_count, kMaxKeyCount));
  const uint32_t long_key_count = 2 + count / 250;
  const uint32_t large_value_count = 1 + count / 100;
  const Bytes large_value =
      Random(options.seed)
          .draw_bytes(std::clamp<size_t>(options.value_bytes, 1, kMaxValueBytes - kSuffix.size()));
  const UniformRows large_row = {1, large_value};
  const UniformRows large_rows = {large_value_count, large_value};
  const UniformRows small_rows = {count, "initial"};
  const UniformRows scanned_rows = {options.scan_row_count, "initial"};
  // clang-format off
  return {
      {"appends-to-one-key", repeat_operation<append_to_first_key>, count, {},
       {1, Bytes(std::min(count * kSuffix.size(), kMaxValueBytes), kSuffix.front())}},
      {"appends-to-large-values", repeat_operation<append_to_key>, large_value_count, large_rows,
       {large_value_count, concatenate(large_value, kSuffix)}},
      {"comparisons-with-large-value", repeat_operation<compare_first_value>, count, large_row,
       large_row},
      {"additions-to-watched-key", repeat_operation<increment_first_key>, count, {},
       {1, encode_integer(count)}, 0, 1 + count / 4},
      {"repeated-clears", repeat_operation<clear_all_keys>, count, small_rows, {}},
      {"repeated-clears-of-long-keys", repeat_operation<clear_all_keys>, count,
       {2 + count / 100, large_value}, {}, kLongKeyBytes},
      {"overlapping-clears", repeat_operation<clear_from_key_and_set_it>, count, small_rows,
       {count, Bytes(kSuffix)}},
      {"tiny-mutations", repeat_operation<clear_random_key>, 4 * count, {}, {}},
      {"versionstamped-keys", repeat_operation<set_versionstamped_key>, count, {},
       {count, Bytes(kSuffix)}},
      {"conflict-ranges", add_conflict_ranges, 4 * count, {}, {}},
      {"long-conflict-ranges", add_conflict_ranges, long_key_count, {}, {}, kLongKeyBytes},
      {"reads-of-large-value", read_concurrently<read_first_value>,
       1 + options.scan_row_count / 100, large_row, large_row},
      {"split-points", read_concurrently<read_split_points>, 4 + count / 1000, large_rows,
       large_rows},
      {"selector-offsets", read_concurrently<resolve_distant_selector>, 4 + count / 10'000,
       scanned_rows, scanned_rows},
  };
  // clang-format on
}

}  // namespace cirrus::traffic
