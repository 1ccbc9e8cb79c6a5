#include "client/reads/claimed_reads.h"

#include "client/reads/claims.h"
#include "protocol/feed_rows.h"

namespace cirrus::client {
namespace {

// A request waits at the last shard of its range, and does not notice new rows in the others.
constexpr Duration kMaxMultiShardWait = 1s;
constexpr Duration kHeartbeatTimeout = 3 * kClaimHeartbeatInterval;
// Fewer keys are read in parallel, with one point read each.
constexpr size_t kMinPagedKeyCount = 5;
constexpr uint32_t kClaimedPageBytes = 1 * kMebibyte;

// All clients ask the replicas in one order, so that one node knows all claims of a shard.
Task<Result<ClaimResult>> claim_at_replicas(Attempt& attempt, const ReplicaSet& replica_set,
                                            ClaimRowsRequest& request) {
  DatabaseContext& context = attempt.get_context();
  std::vector<Replica*> replicas = replica_set.get_replicas();
  std::ranges::sort(replicas, {}, &Replica::get_endpoint);
  const uint64_t hash = compute_checksum(encode_big_endian(request.context.tenant));
  std::ranges::rotate(replicas, replicas.begin() + static_cast<ptrdiff_t>(hash % replicas.size()));
  std::ranges::stable_partition(replicas, [now = context.runtime.get_time()](Replica* replica) {
    return !replica->is_avoided(now);
  });
  Result<ClaimResult> result = Error{ErrorCode::wrong_shard, {}};
  request.can_repeat = true;
  for (size_t index = 0; index < replicas.size();) {
    Replica* replica = replicas[index];
    request.claim_id = context.runtime.get_random().draw_bits();
    const Instant send_time = context.runtime.get_time();
    auto stream = context.transport.open_stream(replica->get_endpoint(), request);
    result = co_await stream.read_next(context.options.max_hedge_delay);
    if (result.is_ok()) replica->record_reply(send_time, context.runtime.get_time());
    while (result.is_ok() && result->is_waiting) {
      result = co_await stream.read_next(kHeartbeatTimeout);
    }
    if (result.is_ok() && !result->keys.empty()) {
      attempt.get_claims().add_claim(replica->get_endpoint(), request.claim_id, std::move(stream),
                                     result->keys);
    }
    if (result.is_ok() && result->should_repeat && request.can_repeat) {
      CIRRUS_PROBE("client repeats a claim after the lapse of another");
      // Each request may wait for claimed rows beyond its own wait, so the repetitions must end.
      request.can_repeat = request.wait_milliseconds > 0U;
    } else if (result.is_ok() || result.has_error(ErrorCode::tenant_throttled) ||
               StorageReader::is_permanent_for_shard(result.get_error())) {
      break;
    } else {
      CIRRUS_PROBE("client asks another replica for a claim");
      if (!result.has_error(ErrorCode::wrong_shard)) {
        replica->record_failure(context.runtime.get_time());
      }
      ++index;
    }
    if (request.wait_milliseconds.has_value()) {
      const int64_t elapsed_milliseconds = (context.runtime.get_time() - send_time) / 1ms;
      *request.wait_milliseconds -=
          std::min<int64_t>(*request.wait_milliseconds, elapsed_milliseconds);
    }
  }
  co_return result;
}

// Adds keys to the attempt's claims, and removes from `range` the part that nodes have scanned.
Task<Status> claim_rows(Attempt& attempt, KeyRange& range, RangeOptions options,
                        std::optional<Duration> wait) {
  const Status bound = co_await attempt.bind_tenant();
  CIRRUS_CO_RETURN_IF_ERROR(bound);
  DatabaseContext& context = attempt.get_context();
  TenantShards& tenant = *attempt.get_tenant();
  ClaimRowsRequest request{.row_limit = options.row_limit,
                           .byte_limit = options.byte_limit,
                           .is_reverse = options.is_reverse};
  for (bool has_relocated = false; !range.is_empty();) {
    const ShardTarget target{range.begin, range.end, options.is_reverse};
    const Result<ReplicaSet*> replicas = co_await context.storage.locate_shard(tenant, target);
    CIRRUS_CO_RETURN_IF_ERROR(replicas);
    const auto shard = StorageReader::find_shard(tenant, target);
    request.context = {tenant.id, context.observation.version};
    request.range = {Bytes(std::max<BytesView>(range.begin, shard.begin)),
                     Bytes(std::min<BytesView>(range.end, shard.end))};
    request.wait_milliseconds.reset();
    if (wait.has_value() && request.range == range) request.wait_milliseconds = *wait / 1ms;
    const Result<ClaimResult> result = co_await claim_at_replicas(attempt, **replicas, request);
    if (result.has_error(ErrorCode::wrong_shard) && !std::exchange(has_relocated, true)) {
      StorageReader::forget_shard(tenant, target);
      continue;
    }
    CIRRUS_CO_RETURN_IF_ERROR(result);
    if (result->is_limited) {
      if (result->keys.empty()) break;
      if (options.is_reverse) {
        range.end = result->keys.back();
      } else {
        range.begin = std::min(get_key_after(result->keys.back()), range.end);
      }
      break;
    }
    if (request.row_limit != 0) request.row_limit -= result->keys.size();
    if (wait.has_value()) wait = std::min(*wait, kMaxMultiShardWait);
    if (!result->keys.empty()) wait.reset();
    if (options.is_reverse) {
      range.end = request.range.begin;
    } else {
      range.begin = request.range.end;
    }
  }
  co_return Status();
}

Result<KeyWrite> find_write(const WriteSnapshot& writes, BytesView key) {
  return writes == nullptr ? KeyWrite{} : writes->find_write(key);
}

// Returns the attempt's claimed keys in `range` that it has not cleared, in scan order.
std::vector<Bytes> select_claimed_keys(const Claims& claims, const KeyRange& range,
                                       const RangeOptions& options, const WriteSnapshot& writes) {
  std::vector<Bytes> keys;
  const auto end = claims.get_keys().lower_bound(range.end);
  for (auto key = claims.get_keys().lower_bound(range.begin); key != end; ++key) {
    const Result<KeyWrite> write = find_write(writes, *key);
    if (!write.is_ok() || !write->is_independent || write->value.has_value()) keys.push_back(*key);
  }
  if (options.is_reverse) std::ranges::reverse(keys);
  if (options.row_limit != 0 && keys.size() > options.row_limit) keys.resize(options.row_limit);
  return keys;
}

Task<Result<KeyValueList>> read_keys(Attempt& attempt, const std::vector<Bytes>& keys,
                                     const WriteSnapshot& writes) {
  std::vector<Task<Result<std::optional<Bytes>>>> reads;
  reads.reserve(keys.size());
  for (const Bytes& key : keys) {
    reads.push_back(read_value(attempt, key, find_write(writes, key), Isolation::snapshot));
  }
  const auto values = co_await run_all(std::move(reads));
  KeyValueList rows;
  for (size_t index = 0; index < keys.size(); ++index) {
    CIRRUS_CO_RETURN_IF_ERROR(values[index]);
    if (values[index]->has_value()) rows.push_back({keys[index], **values[index]});
  }
  co_return rows;
}

// Each point read counts against a quota, whereas a page of a range read counts once. A page has
// the rows of other consumers too, so it is limited to twice the keys that remain.
Task<Result<KeyValueList>> read_keys_in_pages(Attempt& attempt, std::span<const Bytes> keys,
                                              bool is_reverse) {
  KeyValueList rows;
  while (!keys.empty()) {
    const auto [lowest, highest] = std::minmax(keys.front(), keys.back());
    KeyRange range{lowest, get_key_after(highest)};
    const RangeOptions options{.row_limit = static_cast<uint32_t>(2 * keys.size()),
                               .byte_limit = kClaimedPageBytes,
                               .is_reverse = is_reverse,
                               .isolation = Isolation::snapshot};
    const Result<RangeResult> page = co_await read_range(attempt, std::move(range), options, {});
    CIRRUS_CO_RETURN_IF_ERROR(page);
    for (const KeyValueView& row : page->rows) {
      for (; !keys.empty() && (is_reverse ? keys.front() >= row.key : keys.front() <= row.key);
           keys = keys.subspan(1)) {
        if (keys.front() == row.key) rows.push_back(row);
      }
    }
    if (!page->has_more) break;
  }
  co_return rows;
}

// Claims rows of `unscanned`, and waits for some if the attempt has nothing else to do.
Task<Status> claim_or_wait(Attempt& attempt, KeyRange& unscanned, RangeOptions limits,
                           bool should_wait) {
  Claims& claims = attempt.get_claims();
  if (!should_wait) co_return co_await claim_rows(attempt, unscanned, limits, std::nullopt);
  const KeyRange range = unscanned;
  // No row that arrives after the read version would be visible, and that version would expire.
  if (claims.get_empty_wait() > 0s && !attempt.has_requested_read_version()) {
    std::optional<Status> status;
    co_await race(
        store_result(claim_rows(attempt, unscanned, limits, claims.get_empty_wait()), status),
        claims.wait_for_read_version_request());
    if (status.has_value()) co_return *std::move(status);
    CIRRUS_PROBE("another read ends the wait of a claim");
    unscanned = range;
  }
  const Status status = co_await claim_rows(attempt, unscanned, limits, 0s);
  if (!status.is_ok() || !claims.get_keys().empty() || attempt.get_read_version().has_value()) {
    co_return status;
  }
  // The node may lag behind a push. The next claim names this version, and so waits for it.
  const Future<Result<Version>> request =
      attempt.get_context().read_versions.request_read_version();
  const Result<Version>& version = co_await request;
  CIRRUS_CO_RETURN_IF_ERROR(version);
  unscanned = range;
  co_return co_await claim_rows(attempt, unscanned, limits, 0s);
}

KeyRange get_scanned_part(const KeyRange& range, const KeyRange& unscanned, bool is_reverse) {
  return is_reverse ? KeyRange{unscanned.end, range.end} : KeyRange{range.begin, unscanned.begin};
}

// Removes from `range` the part before the first row that the attempt sees, in scan order.
Task<Status> skip_to_first_row(Attempt& attempt, KeyRange& range, bool is_reverse,
                               const WriteSnapshot& writes) {
  const RangeOptions options{1, 0, is_reverse, Isolation::snapshot};
  const Result<RangeResult> first = co_await read_range(attempt, range, options, writes);
  CIRRUS_CO_RETURN_IF_ERROR(first);
  if (is_reverse) {
    range.end = first->rows.empty() ? range.begin : get_key_after(first->rows.begin()->key);
  } else {
    range.begin = first->rows.empty() ? range.end : Bytes(first->rows.begin()->key);
  }
  co_return Status();
}

// Claims rows of `unscanned` until `keys` reaches the row limit. Each request adds a key, or passes
// a row that the attempt sees: the node also returns the rows that the attempt has cleared.
Task<Status> fill_row_limit(Attempt& attempt, KeyRange& unscanned, RangeOptions options,
                            const WriteSnapshot& writes, std::vector<Bytes>& keys) {
  const uint32_t row_limit = options.row_limit;
  for (bool has_added_key = !keys.empty(); keys.size() < row_limit && !unscanned.is_empty();) {
    if (!has_added_key) {
      const Status status =
          co_await skip_to_first_row(attempt, unscanned, options.is_reverse, writes);
      CIRRUS_CO_RETURN_IF_ERROR(status);
    }
    const KeyRange range = unscanned;
    options.row_limit = row_limit - keys.size();
    const Status status = co_await claim_rows(attempt, unscanned, options, std::nullopt);
    const std::vector<Bytes> added_keys = select_claimed_keys(
        attempt.get_claims(), get_scanned_part(range, unscanned, options.is_reverse), options,
        writes);
    keys.insert(keys.end(), added_keys.begin(), added_keys.end());
    if (!status.is_ok() || unscanned == range) co_return status;
    has_added_key = !added_keys.empty();
  }
  co_return Status();
}

// Invariant: up to its last row, or in all of `range` without has_more, a result lacks only the
// stored rows that the node has reported as claimed by others or as removed.
//
// `has_queue_claims` tells that an earlier read has claimed rows of the queue, such as the previous
// page of this one. The result may then be empty although others hold rows.
Task<Result<RangeResult>> claim_and_read_rows(Attempt& attempt, KeyRange range,
                                              RangeOptions options, const WriteSnapshot& writes,
                                              bool has_queue_claims) {
  if (range.end > kServerKeyBegin) range.end = kServerKeyBegin;
  if (range.is_empty()) co_return RangeResult{};
  attempt.require_read_version();
  const Claims& claims = attempt.get_claims();
  const bool has_own_writes = writes != nullptr && writes->intersects(range.begin, range.end);
  // An attempt with claims has work to do, and delays other consumers while it waits.
  const bool should_wait = claims.get_keys().empty() && !has_own_writes;

  // No row beyond the held ones that fill the limit can be part of the result.
  KeyRange needed = range;
  RangeOptions limits = options;
  const std::vector<Bytes> held_keys = select_claimed_keys(claims, range, options, writes);
  if (options.row_limit != 0 && held_keys.size() == options.row_limit) {
    if (options.is_reverse) {
      needed.begin = held_keys.back();
    } else {
      needed.end = get_key_after(held_keys.back());
    }
  } else if (options.row_limit != 0) {
    limits.row_limit -= held_keys.size();
  }
  KeyRange unscanned = needed;
  // A node limits the wait of one request, but a read may send several.
  const Duration timeout = kMaxContendedClaimWait +
                           (attempt.has_requested_read_version() ? 0s : claims.get_empty_wait());
  Status claim =
      (co_await run_with_timeout(claim_or_wait(attempt, unscanned, limits, should_wait), timeout))
          .value_or(Error{ErrorCode::timed_out, {}});
  // Without a claim a read-only consumer would never wait. After any other failure, the plain read
  // below reports the error or replaces the claim.
  if (claim.has_error(ErrorCode::permission_denied)) co_return claim.get_error();
  std::vector<Bytes> keys = select_claimed_keys(
      claims, get_scanned_part(needed, unscanned, options.is_reverse), options, writes);
  // Without a byte limit, a caller may ignore has_more, as asList() of the Java binding does.
  if (claim.is_ok() && options.byte_limit == 0) {
    claim = co_await fill_row_limit(attempt, unscanned, options, writes, keys);
  }
  const KeyRange scanned = get_scanned_part(needed, unscanned, options.is_reverse);
  const bool has_more =
      scanned != range || (options.row_limit != 0 && keys.size() == options.row_limit);
  const auto has_own_write = [&](const Bytes& key) {
    return writes != nullptr && writes->intersects(key, get_key_after(key));
  };
  Task<Result<KeyValueList>> read =
      keys.size() >= kMinPagedKeyCount && std::ranges::none_of(keys, has_own_write)
          ? read_keys_in_pages(attempt, keys, options.is_reverse)
          : read_keys(attempt, keys, writes);
  Result<KeyValueList> rows = co_await std::move(read);
  CIRRUS_CO_RETURN_IF_ERROR(rows);
  if (!rows->empty()) co_return RangeResult{*std::move(rows), has_more};
  if (has_queue_claims && claim.is_ok() && !scanned.is_empty() &&
      !(has_own_writes && writes->may_add_row(range.begin, range.end))) {
    if (!has_more) co_return RangeResult{};
    // The claimed rows are newer than the read version, or cleared. The search continues at the
    // next row of that version, because further new rows would be claimed in vain.
    const bool is_full = options.row_limit != 0 && keys.size() == options.row_limit;
    if (options.is_reverse) {
      range.end = is_full ? keys.back() : scanned.begin;
    } else {
      range.begin = is_full ? get_key_after(keys.back()) : scanned.end;
    }
    const Status status = co_await skip_to_first_row(attempt, range, options.is_reverse, writes);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    co_return co_await claim_and_read_rows(attempt, std::move(range), options, writes, true);
  }

  // Only a read at the read version can show that the range is empty. It also reports any error.
  CIRRUS_PROBE("a read with skip_claimed continues without a claim");
  co_return co_await read_range(attempt, std::move(range), options, writes);
}

}  // namespace

Task<Result<RangeResult>> read_unclaimed_range(Attempt& attempt, KeySelector begin, KeySelector end,
                                               RangeOptions options, WriteSnapshot writes) {
  const BytesView readable_end = attempt.get_readable_end();
  KeyRange range{get_base_key(begin, readable_end), get_base_key(end, readable_end)};
  Task<Result<RangeResult>> read =
      attempt.get_claims().admit_range(range) && begin.offset == 1 && end.offset == 1
          ? claim_and_read_rows(attempt, std::move(range), options, writes,
                                attempt.get_claims().has_key_in_queue())
          : read_selected_range(attempt, begin, end, options, writes);
  Result<RangeResult> result = co_await read;
  CIRRUS_CO_RETURN_IF_ERROR(result);
  add_row_conflicts(attempt, result->rows, writes);
  co_return result;
}

void add_row_conflicts(Attempt& attempt, const KeyValueList& rows, const WriteSnapshot& writes) {
  for (const KeyValueView& row : rows) {
    attempt.get_writes().add_read_conflict(row.key, get_key_after(row.key), writes.get());
  }
}

}  // namespace cirrus::client
