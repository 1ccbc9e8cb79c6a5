#include "roles/storage/reads/row_reader.h"

#include "base/probe.h"
#include "runtime/combinators.h"

namespace cirrus::storage {
namespace {

// A scan loads at least this many rows, so that reads of a queue's head rarely reach the engine.
constexpr size_t kMinLoadRowCount = 16;
constexpr size_t kMaxLoadBytes = 256 * kKibibyte;

// The default read window: no read can succeed after a longer wait.
constexpr Duration kLoadTimeout = 5s;

// Larger loads run on a disk thread even if the engine has them in memory.
constexpr ScanLimits kMaxInlineLoad{64, 64 * kKibibyte};

Result<LoadedRows> load_rows(Engine& engine, const KeyRange& range, bool is_reverse,
                             ScanLimits limits, ReadMode mode) {
  LoadedRows loaded{range, {}, is_reverse};
  const Status status =
      engine.scan(range.begin, range.end, is_reverse, mode, [&](BytesView key, BytesView value) {
        loaded.rows.push_back({key, value});
        if (limits.deduct_row(key, value)) return true;
        if (is_reverse) {
          loaded.range.begin = key;
        } else {
          loaded.range.end = get_key_after(key);
        }
        return false;
      });
  CIRRUS_RETURN_IF_ERROR(status);
  return loaded;
}

auto apply_limits(RangeScan& scan, RowVisitor visit) {
  return [&scan, visit](BytesView key, BytesView value) {
    return visit(key, value) && scan.limits.deduct_row(key, value);
  };
}

}  // namespace

// A hung disk and damage both give the client a retryable error, because a teammate can answer.
template <typename Function>
Task<std::invoke_result_t<Function&>> RowReader::run_load(TenantId tenant, Function function) {
  auto result =
      co_await run_with_timeout(run_engine_job(tenant, std::move(function)), kLoadTimeout);
  if (!result.has_value()) {
    CIRRUS_PROBE("a storage read times out on the disk");
    co_return make_error(ErrorCode::process_behind, "a disk read has taken over {} s",
                         to_seconds(kLoadTimeout));
  }
  if (result->is_ok()) co_return *std::move(result);
  CIRRUS_PROBE("storage detects damage during a read");
  state_.fail(result->get_error());
  co_return make_error(ErrorCode::process_behind, "the node must be repaired: {}",
                       result->get_error().to_string());
}

Task<Status> RowReader::wait_for_version(ReadPoint point) {
  const Instant deadline = state_.get_runtime().get_time() + state_.options.version_wait_timeout;
  while (!has_version(point)) {
    if (state_.is_lagging) {
      CIRRUS_PROBE("storage refuses a read because it lags");
      co_return make_error(ErrorCode::process_behind, "read version {} is above version {}",
                           point.version, state_.applied.get());
    }
    const Duration timeout = deadline - state_.get_runtime().get_time();
    if (timeout <= Duration::zero()) {
      co_return make_error(ErrorCode::future_version, "read version {} is above version {}",
                           point.version, get_frontier(point).get());
    }
    co_await get_frontier(point).wait_until_at_least(point.version, timeout);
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

const Revision* RowReader::find_in_memory(BytesView key, Version version) {
  if (const Revision* revision = state_.rows.find(key, version)) return revision;
  ++state_.counters.engine_read_count;
  const Result<std::optional<Bytes>> value = state_.engine->get(key, ReadMode::memory_only);
  if (!value.is_ok()) return nullptr;
  state_.rows.cache_value(key, *value);
  state_.notify_if_over_budget();
  return state_.rows.find(key, version);
}

Task<Result<std::optional<Bytes>>> RowReader::get(Bytes key, ReadPoint point) {
  const KeyRange range = make_single_key_range(key);
  while (true) {
    const Status readable = co_await wait_until_readable(range, point);
    CIRRUS_CO_RETURN_IF_ERROR(readable);
    if (const Revision* revision = state_.rows.find(key, point.version)) {
      co_return std::optional<Bytes>(revision->get_value());
    }
    const Status loaded = co_await load_key(key);
    CIRRUS_CO_RETURN_IF_ERROR(loaded);
  }
}

Task<Status> RowReader::load_key(Bytes key) {
  const RowTable::Pin pin(state_.rows);
  auto read = [engine = state_.engine, key] { return engine->get(key, ReadMode::blocking); };
  const auto value = co_await run_load(get_tenant_of_key(key), std::move(read));
  CIRRUS_CO_RETURN_IF_ERROR(value);
  state_.rows.cache_value(key, *value);
  state_.notify_if_over_budget();
  co_return Status();
}

ScanLimits RowReader::get_load_limits(const RangeScan& scan) {
  return {std::max(scan.limits.row_count, kMinLoadRowCount),
          std::min(scan.limits.byte_count, kMaxLoadBytes)};
}

void RowReader::scan_table(RangeScan& scan, RowVisitor visit) {
  ScanResult result = state_.rows.scan(scan.range.begin, scan.range.end, scan.is_reverse,
                                       scan.point.version, apply_limits(scan, visit));
  scan.is_stopped = result.is_stopped;
  if (result.remaining_range.has_value()) {
    scan.range = *std::move(result.remaining_range);
  } else {
    scan.range.end.clear();
  }
}

void RowReader::scan_in_memory(RangeScan& scan, RowVisitor visit) {
  scan_table(scan, visit);
  if (scan.is_finished()) return;
  const ScanLimits limits = get_load_limits(scan);
  ++state_.counters.engine_read_count;
  const Result<LoadedRows> loaded =
      load_rows(*state_.engine, scan.range, scan.is_reverse,
                {std::min(limits.row_count, kMaxInlineLoad.row_count),
                 std::min(limits.byte_count, kMaxInlineLoad.byte_count)},
                ReadMode::memory_only);
  if (loaded.is_ok()) consume_loaded_rows(*loaded, scan, visit);
}

Task<Status> RowReader::scan(RangeScan& scan, RowVisitor visit) {
  while (!scan.is_finished()) {
    Status readable = co_await wait_until_readable(scan.range, scan.point);
    CIRRUS_CO_RETURN_IF_ERROR(readable);
    scan_table(scan, visit);
    if (scan.is_finished()) break;

    const RowTable::Pin pin(state_.rows);
    auto read = [engine = state_.engine, range = scan.range, is_reverse = scan.is_reverse,
                 limits = get_load_limits(scan)] {
      return load_rows(*engine, range, is_reverse, limits, ReadMode::blocking);
    };
    const auto loaded = co_await run_load(get_tenant_of_key(scan.range.begin), std::move(read));
    CIRRUS_CO_RETURN_IF_ERROR(loaded);
    readable = co_await wait_until_readable(scan.range, scan.point);
    CIRRUS_CO_RETURN_IF_ERROR(readable);
    consume_loaded_rows(*loaded, scan, visit);
  }
  co_return Status();
}

void RowReader::consume_loaded_rows(const LoadedRows& loaded, RangeScan& scan, RowVisitor visit) {
  const size_t row_limit = scan.limits.row_count;
  scan.is_stopped = state_.rows.scan_loaded(loaded, scan.point.version, apply_limits(scan, visit));
  if (scan.is_reverse) {
    scan.range.end = loaded.range.begin;
  } else {
    scan.range.begin = loaded.range.end;
  }
  // Loaded rows that the scan has skipped are deleted in memory. Caching them adds no row, and lets
  // the next read of a queue's head skip them without the engine.
  const size_t new_row_count =
      scan.is_stopped ? loaded.rows.size()
                      : std::min(loaded.rows.size(), row_limit - scan.limits.row_count);
  if (new_row_count > state_.options.max_cached_load_row_count) return;
  state_.rows.cache_range(loaded);
  state_.notify_if_over_budget();
}

}  // namespace cirrus::storage
