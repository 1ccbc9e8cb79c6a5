#include "roles/storage/reads/row_reader.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"

namespace cirrus::storage {
namespace {

// A scan loads at least this many rows, so that reads of a queue's head rarely reach the engine.
constexpr size_t kMinLoadRowCount = 16;
constexpr size_t kMaxLoadBytes = 256 * kKibibyte;

// The default read window: no read can succeed after a longer wait.
constexpr Duration kLoadTimeout = 5s;

// Larger loads run on a disk thread even if the engine has them in memory.
constexpr ScanLimits kMaxInlineLoad{64, 64 * kKibibyte};

// Direct reads leave the page cache empty, so one missed load in this many runs on a disk thread.
// A machine's spare memory thus fills with the blocks that are missed most often.
constexpr uint64_t kBufferedLoadInterval = 256;

ScanLimits get_first_load_limits(const RangeScan& scan) {
  return {std::clamp(scan.limits.row_count, kMinLoadRowCount, kMaxLoadBytes),
          std::min(scan.limits.byte_count, kMaxLoadBytes)};
}

ScanLimits get_inline_limits(ScanLimits limits) {
  return {std::min(limits.row_count, kMaxInlineLoad.row_count),
          std::min(limits.byte_count, kMaxInlineLoad.byte_count)};
}

// A load that does not finish its scan had rows that are deleted in memory, and more may follow.
// But if they take more than one turn, the scan pauses and discards the rest of the load.
ScanLimits get_next_load_limits(ScanLimits limits, bool is_paused) {
  if (is_paused) return {limits.row_count, limits.byte_count / 2 + 1};
  return {std::min(2 * limits.row_count, kMaxLoadBytes),
          std::min(limits.byte_count + limits.byte_count / 8 + 1, kMaxLoadBytes)};
}

auto attempt_load(Engine& engine, const auto& load, std::optional<Version> version,
                  MissedBlocks& blocks) {
  return blocks.run_attempt([&] { return run_load(engine, load, ReadMode::memory_only, version); });
}

Error make_queue_error(Duration max_queue_delay) {
  return make_error(ErrorCode::server_overloaded,
                    "the tenant's reads wait for the disk for over {} ms", max_queue_delay / 1ms);
}

auto apply_limits(RangeScan& scan, RowVisitor visit) {
  return [&scan, visit](BytesView key, BytesView value) {
    return visit(key, value) && scan.limits.deduct_row(key, value);
  };
}

}  // namespace

auto RowReader::charge_steps_on_return(BytesView key) {
  return absl::Cleanup(
      [this, tenant = get_tenant_of_key(key), first = state_.rows.get_step_count()] {
        turns_.charge_steps(tenant, state_.rows.get_step_count() - first);
      });
}

// Repeats the memory_only attempt with the blocks that it has missed, and else uses a disk thread.
// Returns nothing after kLoadTimeout. Every error but server_overloaded is the engine's.
template <typename Load>
Task<std::optional<Result<typename Load::Output>>> RowReader::load_from_disk(
    TenantId tenant, const Load& load, std::optional<Version> version, MissedBlocks& blocks,
    Duration max_queue_delay) {
  Runtime& runtime = state_.get_runtime();
  const Instant deadline = runtime.get_time() + kLoadTimeout;
  const auto get_timeout = [&] { return std::max(deadline - runtime.get_time(), Duration()); };
  const Duration queue_timeout = 2 * std::min(max_queue_delay, kLoadTimeout);
  const auto refuse_load = [&]() -> std::optional<Result<typename Load::Output>> {
    if (queue_timeout >= kLoadTimeout || get_timeout() == Duration()) return std::nullopt;
    CIRRUS_PROBE("a read times out in the queue for the disk");
    return make_queue_error(queue_timeout);
  };
  if (blocks.has_requests() && ++missed_load_count_ % kBufferedLoadInterval != 0) {
    FairSemaphore::Permit permit(direct_load_permits_, tenant, runtime.get_time());
    if (!permit.is_granted()) co_await permit.wait_in_queue(queue_timeout, get_timeout());
    if (!permit.is_granted()) co_return refuse_load();
    while (blocks.has_requests()) {
      const auto reads = runtime.get_disk().read_directly(blocks.take_requests());
      if (!co_await reads.wait(get_timeout())) co_return std::nullopt;
      if (!blocks.add_results(std::move(reads.get_value()))) break;
      auto output = attempt_load(*state_.engine, load, version, blocks);
      if (!output.is_ok()) continue;
      CIRRUS_PROBE("direct reads complete a load");
      ++disk_read_count_;
      co_return output;
    }
  }
  blocks = {};
  FairSemaphore::Permit permit(load_permits_, tenant, runtime.get_time());
  if (!permit.is_granted()) co_await permit.wait_in_queue(queue_timeout, get_timeout());
  if (!permit.is_granted()) co_return refuse_load();
  const auto job = start_engine_job([engine = state_.engine, load, version] {
    return run_load(*engine, load, ReadMode::blocking, version);
  });
  if (!co_await job.wait(get_timeout())) co_return std::nullopt;
  co_return std::move(job.get_value());
}

// A hung disk and damage both give the client a retryable error, because a teammate can answer.
template <typename Load>
Task<Result<typename Load::Output>> RowReader::load_from_engine(TenantId tenant,
                                                                const RowTable::Pin& pin,
                                                                const Load& load, bool is_inline,
                                                                Duration max_queue_delay) {
  // This precedes the engine's attempt, which costs many times as much as a refusal.
  const Instant now = state_.get_runtime().get_time();
  if (direct_load_permits_.is_congested(tenant, max_queue_delay, now) ||
      load_permits_.is_congested(tenant, max_queue_delay, now)) {
    CIRRUS_PROBE("storage refuses a read because of its queue for the disk");
    co_return make_queue_error(max_queue_delay);
  }
  const std::optional<Version> version = pin.get_engine_version();
  MissedBlocks blocks;
  if (is_inline && turns_.has_budget(tenant)) {
    ++engine_read_count_;
    turns_.charge_engine_read(tenant);
    auto output = attempt_load(*state_.engine, load, version, blocks);
    if (output.is_ok()) co_return output;
  }
  auto result = co_await load_from_disk(tenant, load, version, blocks, max_queue_delay);
  if (!result.has_value()) {
    CIRRUS_PROBE("a storage read times out on the disk");
    co_return make_error(ErrorCode::process_behind, "a disk read has taken over {} s",
                         to_seconds(kLoadTimeout));
  }
  if (result->is_ok()) {
    if (version == pin.get_engine_version()) co_return *std::move(result);
    CIRRUS_PROBE("a batch with operands overtakes a storage read");
    co_return co_await load_from_engine(tenant, pin, load, is_inline, kNoTimeout);
  }
  if (result->has_error(ErrorCode::server_overloaded)) co_return *std::move(result);
  CIRRUS_PROBE("storage detects damage during a read");
  state_.termination.fail(result->get_error());
  co_return make_error(ErrorCode::process_behind, "the node must be repaired: {}",
                       result->get_error().to_string());
}

Task<Status> RowReader::wait_for_version(ReadPoint point) {
  const Instant deadline = state_.get_runtime().get_time() + state_.options.version_wait_timeout;
  while (!has_version(point)) {
    if (state_.versions.is_lagging()) {
      CIRRUS_PROBE("storage refuses a read because it lags");
      co_return make_error(ErrorCode::process_behind, "read version {} is above version {}",
                           point.version, state_.versions.get_applied());
    }
    const Duration timeout = deadline - state_.get_runtime().get_time();
    if (timeout <= Duration::zero()) {
      co_return make_error(ErrorCode::future_version, "read version {} is above version {}",
                           point.version, get_frontier(point));
    }
    if (point.is_known_committed) {
      co_await state_.versions.wait_until_applied(point.version, timeout);
    } else {
      co_await state_.versions.wait_until_committed(point.version, timeout);
    }
  }
  co_return Status();
}

// Every wait is followed by this check, because a rollback may have lowered the applied version
// and persistence may have passed the read version.
Task<Status> RowReader::wait_until_readable(const KeyRange& range, ReadPoint point) {
  if (!has_version(point)) {
    const Status status = co_await wait_for_version(point);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return state_.check_readable(range.begin, range.end, point.version);
}

KnownValue RowReader::find_in_memory(BytesView key, Version version) {
  const auto charge_steps = charge_steps_on_return(key);
  return state_.rows.find(key, version);
}

Task<Result<std::optional<Bytes>>> RowReader::get(Bytes key, ReadPoint point,
                                                  Duration max_queue_delay) {
  const KeyRange range = make_single_key_range(key);
  while (true) {
    const Status readable = co_await wait_until_readable(range, point);
    CIRRUS_CO_RETURN_IF_ERROR(readable);
    if (const KnownValue value = find_in_memory(key, point.version)) {
      co_return std::optional<Bytes>(*value);
    }
    const Status loaded = co_await load_key(get_tenant_of_key(key), key, max_queue_delay);
    CIRRUS_CO_RETURN_IF_ERROR(loaded);
  }
}

Task<Status> RowReader::load_key(TenantId tenant, Bytes key, Duration max_queue_delay) {
  const RowTable::Pin pin(state_.rows);
  const ValueLoad load{std::move(key)};
  const auto loaded = co_await load_from_engine(tenant, pin, load, true, max_queue_delay);
  CIRRUS_CO_RETURN_IF_ERROR(loaded);
  state_.rows.cache_value(load.key, loaded->value, loaded->engine_version);
  state_.memory.request_eviction();
  co_return Status();
}

bool RowReader::scan_in_memory(RangeScan& scan, RowVisitor visit) {
  const auto charge_steps = charge_steps_on_return(scan.range.begin);
  ScanResult result =
      state_.rows.scan(scan.range.begin, scan.range.end, scan.is_reverse, scan.point.version,
                       turns_.get_step_budget(), apply_limits(scan, visit));
  scan.is_stopped = result.is_stopped;
  if (result.remaining_range.has_value()) {
    scan.range = *std::move(result.remaining_range);
  } else {
    scan.range.end.clear();
  }
  return result.is_paused;
}

Task<Status> RowReader::scan(RangeScan& scan, RowVisitor visit) {
  ScanLimits load_limits = get_first_load_limits(scan);
  bool is_inline = !scan.bypasses_cache;
  for (bool is_paused = false; !scan.is_finished();) {
    const TenantId tenant = get_tenant_of_key(scan.range.begin);
    if (is_paused) co_await turns_.wait_for_turn(tenant);
    Status readable = co_await wait_until_readable(scan.range, scan.point);
    CIRRUS_CO_RETURN_IF_ERROR(readable);
    is_paused = !scan.bypasses_cache && scan_in_memory(scan, visit);
    if (is_paused || scan.is_finished()) continue;

    const RowTable::Pin pin(state_.rows);
    const RangeLoad load{scan.range, scan.is_reverse,
                         is_inline ? get_inline_limits(load_limits) : load_limits};
    const auto loaded = co_await load_from_engine(tenant, pin, load, is_inline,
                                                  std::exchange(scan.max_queue_delay, kNoTimeout));
    CIRRUS_CO_RETURN_IF_ERROR(loaded);
    readable = co_await wait_until_readable(scan.range, scan.point);
    CIRRUS_CO_RETURN_IF_ERROR(readable);
    is_paused = consume_loaded_rows(*loaded, scan, visit);
    if (!std::exchange(is_inline, false))
      load_limits = get_next_load_limits(load_limits, is_paused);
  }
  co_return Status();
}

// Returns whether the scan has paused.
bool RowReader::consume_loaded_rows(const LoadedRows& loaded, RangeScan& scan, RowVisitor visit) {
  const auto charge_steps = charge_steps_on_return(scan.range.begin);
  const size_t row_limit = scan.limits.row_count;
  const ScanResult result = state_.rows.scan_loaded(
      loaded, scan.point.version, turns_.get_step_budget(), apply_limits(scan, visit));
  scan.is_stopped = result.is_stopped;
  KeyRange visited = loaded.range;
  if (scan.is_reverse) {
    if (result.is_paused) visited.begin = result.remaining_range->end;
    scan.range.end = visited.begin;
  } else {
    if (result.is_paused) visited.end = result.remaining_range->begin;
    scan.range.begin = visited.end;
  }
  if (scan.bypasses_cache) return result.is_paused;
  const size_t max_row_count = state_.options.max_cached_load_row_count;
  if (result.stays_empty && (result.is_paused || loaded.rows.size() > max_row_count)) {
    CIRRUS_PROBE("storage caches a load of deleted rows as an empty span");
    state_.rows.cache_empty_span({std::move(visited), scan.point.version});
    return result.is_paused;
  }
  // Loaded rows that the scan has skipped are deleted in memory. Caching them adds no row, and lets
  // the next read of a queue's head skip them without the engine.
  const size_t new_row_count =
      result.is_stopped || result.is_paused
          ? loaded.rows.size()
          : std::min(loaded.rows.size(), row_limit - scan.limits.row_count);
  if (new_row_count <= max_row_count && state_.rows.admit_range(loaded)) {
    state_.rows.cache_range(loaded, turns_.get_step_budget());
    state_.memory.request_eviction();
  }
  return result.is_paused;
}

}  // namespace cirrus::storage
