#include "client/reads/reads.h"

#include "client/reads/first_read.h"
#include "client/reads/range_scan.h"

namespace cirrus::client {
namespace {

// The outcome of counting keys from a selector's base key.
struct KeyCount {
  // The last key counted; empty if there were too few.
  std::optional<Bytes> last_key;
  // The keys on which the count depends.
  KeyRange covered;
};

// Counts `count` keys forward from `base_key`, or backward if negative, within `limits`. Adds no
// conflict range.
Task<Result<KeyCount>> count_keys(Attempt& attempt, BytesView base_key, int64_t count,
                                  KeyRangeView limits, const WriteSnapshot& writes) {
  constexpr uint32_t kPageBytes = kMebibyte;
  const bool is_reverse = count < 0;
  KeyRange range{Bytes(is_reverse ? limits.begin : base_key),
                 Bytes(is_reverse ? base_key : limits.end)};
  KeyCount result{std::nullopt, range};
  for (auto remaining_count = static_cast<uint32_t>(std::abs(count));;) {
    const Result<RangeResult> page = co_await read_range(
        attempt, range, {remaining_count, kPageBytes, is_reverse, Isolation::snapshot}, writes);
    CIRRUS_CO_RETURN_IF_ERROR(page);
    if (!page->has_more) co_return result;
    const BytesView last_key = get_last_key(page->rows);
    Bytes bound = is_reverse ? Bytes(last_key) : get_key_after(last_key);
    remaining_count -= page->rows.size();
    if (remaining_count == 0) {
      (is_reverse ? result.covered.begin : result.covered.end) = std::move(bound);
      result.last_key = last_key;
      co_return result;
    }
    (is_reverse ? range.end : range.begin) = std::move(bound);
  }
}

// A range bound that is equivalent to a selector, and the keys on which that depends.
struct ResolvedBound {
  Bytes key;
  KeyRange covered;
};

Task<Result<ResolvedBound>> resolve_bound(Attempt& attempt, BytesView base_key, int64_t offset,
                                          KeyRangeView limits, const WriteSnapshot& writes) {
  const int64_t count = offset - 1;
  if (count == 0) co_return ResolvedBound{Bytes(base_key), {}};
  const Result<KeyCount> counted = co_await count_keys(attempt, base_key, count, limits, writes);
  CIRRUS_CO_RETURN_IF_ERROR(counted);
  co_return ResolvedBound{count < 0 ? counted->covered.begin : counted->covered.end,
                          counted->covered};
}

Task<Result<RangeResult>> resolve_and_read_range(Attempt& attempt, KeySelector begin,
                                                 KeySelector end, RangeOptions options,
                                                 WriteSnapshot writes) {
  const BytesView readable_end = attempt.get_readable_end();
  const Bytes begin_key = get_base_key(begin, readable_end);
  const Bytes end_key = get_base_key(end, readable_end);
  if (begin.offset >= end.offset && begin_key >= end_key) co_return RangeResult{};
  // Once the bounds have crossed the result is empty, so neither count goes past the other bound.
  const BytesView highest_end = end.offset <= 1 ? BytesView(end_key) : readable_end;
  Result<ResolvedBound> lower =
      co_await resolve_bound(attempt, begin_key, begin.offset, {{}, highest_end}, writes);
  CIRRUS_CO_RETURN_IF_ERROR(lower);
  Result<ResolvedBound> upper =
      co_await resolve_bound(attempt, end_key, end.offset, {lower->key, readable_end}, writes);
  CIRRUS_CO_RETURN_IF_ERROR(upper);
  Result<RangeResult> result =
      co_await read_range(attempt, {lower->key, upper->key}, options, writes);
  if (!result.is_ok() || options.isolation == Isolation::snapshot) co_return result;

  // A scan that stopped before the far selector's base key does not depend on the keys beyond it.
  if (result->has_more) {
    const BytesView last_key = get_last_key(result->rows);
    if (options.is_reverse && begin.offset < 1 && last_key >= lower->covered.end)
      lower->covered = {};
    if (!options.is_reverse && end.offset > 1 && last_key < upper->covered.begin)
      upper->covered = {};
  }
  for (const KeyRange* covered : {&lower->covered, &upper->covered}) {
    attempt.get_writes().add_read_conflict(covered->begin, covered->end, writes.get());
  }
  co_return result;
}

}  // namespace

Bytes get_base_key(KeySelector selector, BytesView readable_end) {
  if (selector.or_equal && selector.key != readable_end) selector.key.push_back('\0');
  selector.key.resize(truncate_bound(selector.key).size());
  return std::move(selector.key);
}

Task<Result<std::optional<Bytes>>> read_value(Attempt& attempt, Bytes key, Result<KeyWrite> write,
                                              Isolation isolation) {
  CIRRUS_CO_RETURN_IF_ERROR(write);
  if (write->is_independent) co_return std::move(write->value);
  const bool is_recorded = isolation == Isolation::serializable && !write->operations.empty();
  const WriteSnapshot writes = is_recorded ? attempt.get_write_index() : nullptr;
  GetValueRequest request{.key = std::move(key)};
  Result<GetValueReply> reply = co_await read_stored_value(attempt, request);
  CIRRUS_CO_RETURN_IF_ERROR(reply);
  if (isolation == Isolation::serializable) attempt.get_writes().add_read_conflict(request.key);
  std::optional<Bytes> value = write->apply_to(std::move(reply->value));
  if (is_recorded) {
    const MutationType type = value.has_value() ? MutationType::set : MutationType::clear;
    attempt.get_writes().record_read_result({type, request.key, value.value_or(Bytes())}, *writes);
  }
  co_return value;
}

Task<Result<RangeResult>> read_range(Attempt& attempt, KeyRange range, RangeOptions options,
                                     WriteSnapshot writes) {
  if (range.end > kServerKeyBegin) range.end = kServerKeyBegin;
  return scan_range(attempt, std::move(range), options, std::move(writes));
}

Task<Result<RangeResult>> scan_range(Attempt& attempt, KeyRange range, RangeOptions options,
                                     WriteSnapshot writes) {
  CIRRUS_ASSERT(range.end <= kServerKeyBegin || attempt.is_prepared());
  if (range.is_empty()) co_return RangeResult{};
  if (writes != nullptr && !writes->intersects(range.begin, range.end)) writes = nullptr;
  RangeScan scan(std::move(range), options, writes.get());
  GetRangeRequest request;
  while (scan.prepare_request(request)) {
    const KeyRange& unread = scan.get_unread_range();
    Result<GetRangeReply> reply =
        co_await read_stored_rows(attempt, {unread.begin, unread.end, options.is_reverse}, request);
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    scan.add_reply(request.range, *std::move(reply));
  }
  const auto [begin, end] = scan.get_covered_range();
  if (writes != nullptr) CIRRUS_CO_RETURN_IF_ERROR(writes->check_readable(begin, end));
  if (options.isolation == Isolation::serializable) {
    attempt.get_writes().add_read_conflict(begin, end, writes.get());
    if (const std::optional<KeyRange> prefix = scan.find_hidden_prefix()) {
      attempt.get_writes().record_read_result(
          {MutationType::clear_range, prefix->begin, prefix->end}, *writes);
    }
  }
  co_return scan.take_result();
}

Task<Result<RangeResult>> read_selected_range(Attempt& attempt, KeySelector begin, KeySelector end,
                                              RangeOptions options, WriteSnapshot writes) {
  if (begin.offset == 1 && end.offset == 1) {
    const BytesView readable_end = attempt.get_readable_end();
    return read_range(
        attempt,
        {get_base_key(std::move(begin), readable_end), get_base_key(std::move(end), readable_end)},
        options, std::move(writes));
  }
  return resolve_and_read_range(attempt, std::move(begin), std::move(end), options,
                                std::move(writes));
}

Task<Result<Bytes>> read_selected_key(Attempt& attempt, KeySelector selector, Isolation isolation,
                                      WriteSnapshot writes) {
  const BytesView readable_end = attempt.get_readable_end();
  const bool is_forward = selector.offset > 0;
  const int64_t count = is_forward ? selector.offset : int64_t{selector.offset} - 1;
  const Result<KeyCount> counted = co_await count_keys(
      attempt, get_base_key(selector, readable_end), count, {{}, readable_end}, writes);
  CIRRUS_CO_RETURN_IF_ERROR(counted);
  if (isolation == Isolation::serializable) {
    attempt.get_writes().add_read_conflict(counted->covered.begin, counted->covered.end,
                                           writes.get());
  }
  co_return counted->last_key.value_or(is_forward ? Bytes(readable_end) : Bytes());
}

Task<Result<EstimateSizeReply>> estimate_size(Attempt& attempt, KeyRange range,
                                              uint64_t chunk_bytes) {
  const Status status = co_await attempt.bind_tenant();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  EstimateSizeRequest request{attempt.get_tenant()->id, {}, chunk_bytes};
  constexpr Duration kResendDelay = 20ms;
  EstimateSizeReply total;
  while (!range.is_empty()) {
    Result<EstimateSizeReply> reply =
        co_await attempt.read_shard({range.begin, range.end}, request);
    // A retry of the transaction would begin at the first shard again, and might never finish.
    if (reply.has_error(ErrorCode::server_overloaded) && !total.split_keys.empty()) {
      co_await sleep_for(kResendDelay);
      continue;
    }
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    total.byte_count += reply->byte_count;
    std::ranges::move(reply->split_keys, std::back_inserter(total.split_keys));
    range.begin = request.range.end;
    if (chunk_bytes != 0 && !range.is_empty()) total.split_keys.push_back(range.begin);
  }
  co_return total;
}

Task<Result<std::vector<Bytes>>> find_shard_boundaries(Attempt& attempt) {
  const Status status = co_await attempt.bind_tenant();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  LocateRequest request{.tenant = attempt.get_tenant()->id,
                        .range = {{}, Bytes(kUserKeyEnd)},
                        .includes_all_boundaries = true};
  std::vector<Bytes> boundaries;
  while (!request.range.is_empty()) {
    const Result<LocateReply> reply =
        co_await attempt.get_context().read_version_proxies.call_until_answered(request);
    if (!reply.is_ok()) co_return co_await attempt.translate_error(reply.get_error());
    for (const ShardLocation& shard : reply->shards) {
      boundaries.push_back(std::exchange(request.range.begin, shard.range.end));
    }
  }
  co_return boundaries;
}

Task<Result<std::vector<Address>>> find_addresses(Attempt& attempt, Bytes key) {
  const Status status = co_await attempt.bind_tenant();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  // No storage node takes part, so nothing else would reveal a stale location or tenant id.
  StorageReader::forget_shard(*attempt.get_tenant(), {key});
  const Result<ReplicaSet*> replicas =
      co_await attempt.get_context().storage.locate_shard(*attempt.get_tenant(), {key});
  if (!replicas.is_ok()) co_return co_await attempt.translate_error(replicas.get_error());
  std::vector<Address> addresses;
  for (const Replica* replica : (*replicas)->get_replicas()) {
    addresses.push_back(replica->get_endpoint().address);
  }
  co_return addresses;
}

}  // namespace cirrus::client
