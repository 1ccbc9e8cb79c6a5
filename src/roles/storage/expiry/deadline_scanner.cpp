#include "roles/storage/expiry/deadline_scanner.h"

#include "base/probe.h"

namespace cirrus::storage {
namespace {

constexpr Duration kTrackingInterval = 1s;
constexpr Duration kPollInterval = 100ms;

constexpr ScanLimits kStepLimits{2048, kMebibyte};
// The pace is 64 MiB, or up to 500,000 small rows, a second.
constexpr double kScanBytesPerSecond = 64 * kMebibyte;
constexpr size_t kRowAllowanceBytes = 128;
constexpr size_t kStepAllowanceBytes = 16 * kKibibyte;
// A busy processor or disk slows the scan further, so that it does not delay the sweeps.
constexpr int kPauseFactor = 2;
constexpr Duration kMaxPause = 200ms;

constexpr size_t kEstimatesPerJob = 32;
constexpr Duration kEstimateInterval = 10ms;

constexpr Duration kMaxNearDelay = 10min;

bool are_entries_blocked(const ReplicaState& state) {
  return state.memory.is_batch_awaiting_space() && state.memory.has_deadline_backlog();
}

}  // namespace

bool can_hold_deadline(const ReplicaState& state, Duration delay) {
  if (!are_entries_blocked(state)) return true;
  const double free_share =
      1 - 2 * static_cast<double>(state.deadlines.get_pending_bytes()) /
              static_cast<double>(state.memory.get_budget().get_batch_bytes());
  return free_share > 0 && to_seconds(delay) < free_share * free_share * to_seconds(kMaxNearDelay);
}

DeadlineScanner::DeadlineScanner(ReplicaState& state, RowReader& reader)
    : state_(state), reader_(reader), tasks_(state.get_runtime().get_scheduler()) {
  tasks_.spawn(track_tenants());
  tasks_.spawn(scan_tenants());
  tasks_.spawn(start_rebuilds());
}

Task<> DeadlineScanner::wait_until_expiry_is_used() {
  const Metadata& metadata = state_.context.metadata.get_metadata();
  while (metadata.get_expiring_tenants().empty() && metadata.get_suspended_tenants().empty()) {
    co_await state_.context.metadata.wait_for_change();
  }
}

Task<> DeadlineScanner::track_tenants() {
  std::optional<std::pair<MetadataVersion, Version>> tracked_versions;
  while (true) {
    co_await wait_until_expiry_is_used();
    const Metadata& metadata = state_.context.metadata.get_metadata();
    const std::pair versions(metadata.get_version(), state_.shards.get_change_version(kNever));
    if (std::exchange(tracked_versions, versions) != versions) {
      track_local_tenants(metadata.get_expiring_tenants());
      track_local_tenants(metadata.get_suspended_tenants());
    }
    co_await sleep_for(kTrackingInterval);
  }
}

void DeadlineScanner::track_local_tenants(const PagedMap<TenantId>& tenants) {
  for (const auto& [name, tenant] : tenants) {
    if (!state_.deadlines.is_tracked(tenant) &&
        state_.tenants.contains(tenant, state_.versions.get_last_started()) &&
        !state_.shards.get_latest().list_intersecting(get_tenant_range(tenant)).empty()) {
      state_.deadlines.track_tenant(tenant);
    }
  }
}

// The tenants take turns.
Task<> DeadlineScanner::scan_tenants() {
  const std::set<TenantId>& tenants = state_.deadlines.get_scanning_tenants();
  for (TenantId tenant = 0;;) {
    co_await wait_until_expiry_is_used();
    const bool is_blocked = are_entries_blocked(state_);
    if (!is_blocked) near_scan_keys_.clear();
    if (tenants.empty() || (state_.memory.has_deadline_backlog() && !is_blocked) ||
        state_.termination.is_stranded()) {
      co_await sleep_for(kPollInterval);
      continue;
    }
    const auto next = tenants.upper_bound(tenant);
    tenant = next == tenants.end() ? *tenants.begin() : *next;
    const Instant start_time = state_.get_runtime().get_time();
    Task<Result<size_t>> step =
        is_blocked ? scan_for_near_deadlines(tenant) : scan_next_rows(tenant);
    const Result<size_t> byte_count = co_await std::move(step);
    const Duration paced_delay =
        byte_count.is_ok() ? from_seconds(static_cast<double>(*byte_count) / kScanBytesPerSecond)
                           : kPollInterval;
    const Duration step_duration = state_.get_runtime().get_time() - start_time;
    co_await sleep_for(std::max(paced_delay, std::min(kPauseFactor * step_duration, kMaxPause)));
  }
}

Task<Version> DeadlineScanner::wait_for_scan_version() {
  const uint64_t start_count = state_.deadlines.get_scan_start_count();
  if (std::exchange(scan_start_count_, start_count) != start_count) {
    min_scan_version_ =
        std::max(state_.versions.get_last_started(), state_.shards.get_change_version(kNever));
  }
  co_await state_.versions.wait_until_committed(min_scan_version_);
  co_return state_.versions.get_committed();
}

Task<Result<size_t>> DeadlineScanner::scan_next_rows(TenantId tenant) {
  DeadlineIndex& index = state_.deadlines;
  const auto add_entry = [&](BytesView key, UnixTime deadline) {
    if (index.is_tracked(tenant)) index.add_key(key, deadline);
  };
  const Result<ScanStep> step = co_await read_deadlines(index.begin_scan_step(tenant), add_entry);
  CIRRUS_CO_RETURN_IF_ERROR(step);
  index.end_scan_step(tenant, step->next_key);
  co_return step->byte_count;
}

// It leaves the tenant's scan where it is, so that one adds the other entries later.
Task<Result<size_t>> DeadlineScanner::scan_for_near_deadlines(TenantId tenant) {
  CIRRUS_PROBE("a scan finds near deadlines while the disk is full");
  const std::optional<TimeBounds> now = state_.clock.find_time();
  if (!now.has_value()) co_return Error{ErrorCode::unavailable, {}};
  const auto add_near_entry = [&](BytesView key, UnixTime deadline) {
    if (state_.deadlines.is_tracked(tenant) &&
        can_hold_deadline(state_, deadline - now->earliest)) {
      state_.deadlines.add_key(key, deadline);
    }
  };
  const Result<ScanStep> step = co_await read_deadlines(
      make_absolute_range(tenant, near_scan_keys_[tenant], kUserKeyEnd), add_near_entry);
  CIRRUS_CO_RETURN_IF_ERROR(step);
  near_scan_keys_[tenant] = step->next_key.has_value() ? get_relative_key(*step->next_key) : "";
  co_return step->byte_count;
}

// Visits the first rows of `range`. The fetch of an incomplete range adds the entries of its rows.
Task<Result<DeadlineScanner::ScanStep>> DeadlineScanner::read_deadlines(KeyRange range,
                                                                        DeadlineVisitor visit) {
  const Version version = co_await wait_for_scan_version();
  // Fails if the shards of the version are no longer known.
  CIRRUS_CO_RETURN_IF_ERROR(state_.check_readable({}, {}, version));
  const std::vector<ShardRecord> parts = state_.shards.get_at(version).list_intersecting(range);
  const auto part = std::ranges::find(parts, CopyState::complete,
                                      [](const ShardRecord& shard) { return shard.state.copy; });
  size_t byte_count = kStepAllowanceBytes;
  std::optional<Bytes> next_key;
  if (part != parts.end()) {
    Bytes last_key;
    const auto add_row = [&](BytesView key, BytesView stored_value) {
      last_key = key;
      byte_count += kRowAllowanceBytes + key.size() + stored_value.size();
      const UnixTime deadline = StoredValue::decode(stored_value).deadline;
      if (deadline != kNoDeadline) visit(key, deadline);
      return true;
    };
    RangeScan scan{part->range, {version, true}, kStepLimits, false, /*bypasses_cache=*/true};
    const Status status = co_await reader_.scan(scan, add_row);
    // A slow step may outlast its version, and must not lose its progress.
    if (last_key.empty()) CIRRUS_CO_RETURN_IF_ERROR(status);
    next_key = scan.is_stopped || !status.is_ok() ? get_key_after(last_key) : part->range.end;
    if (*next_key >= range.end) next_key.reset();
  }
  state_.record_deadline_read(version);
  co_return ScanStep{byte_count, std::move(next_key)};
}

// The outdated entries of a smaller queue are not worth a rebuild.
uint64_t DeadlineScanner::get_min_rebuilt_bytes() const {
  constexpr uint64_t kMemoryDivisor = 8192;
  return state_.options.memory_bytes / kMemoryDivisor;
}

Task<> DeadlineScanner::start_rebuilds() {
  while (true) {
    co_await wait_until_expiry_is_used();
    co_await sleep_for(state_.options.persist_interval);
    std::vector<DeadlineQueueId> queues =
        state_.deadlines.take_rebuild_candidates(get_min_rebuilt_bytes());
    while (!queues.empty()) {
      const auto first =
          queues.end() - static_cast<ptrdiff_t>(std::min(queues.size(), kEstimatesPerJob));
      std::vector<DeadlineQueueId> group(first, queues.end());
      queues.erase(first, queues.end());
      co_await start_due_rebuilds(std::move(group));
      co_await sleep_for(kEstimateInterval);
    }
  }
}

Task<> DeadlineScanner::start_due_rebuilds(std::vector<DeadlineQueueId> queues) {
  struct Sizes {
    TenantId tenant;
    uint64_t entry_bytes;
    uint64_t row_bytes;
  };
  auto job = reader_.run_engine_job(kExpiryTenant, [engine = state_.engine, queues] {
    std::vector<Sizes> sizes;
    sizes.reserve(queues.size());
    for (const DeadlineQueueId& queue : queues) {
      sizes.push_back({queue.tenant, engine->estimate_bytes(queue.get_range()),
                       engine->estimate_bytes(get_tenant_range(queue.tenant))});
    }
    return sizes;
  });
  const std::vector<Sizes> sizes = co_await std::move(job);
  for (const auto& [tenant, entry_bytes, row_bytes] : sizes) {
    const auto is_incomplete = [](const ShardRecord& part) {
      return part.state.copy == CopyState::incomplete;
    };
    if (state_.deadlines.record_sizes(tenant, entry_bytes, row_bytes) &&
        entry_bytes >= get_min_rebuilt_bytes() &&
        std::ranges::none_of(state_.shards.get_latest().list_intersecting(get_tenant_range(tenant)),
                             is_incomplete)) {
      state_.deadlines.begin_rebuild(tenant);
    }
  }
}

}  // namespace cirrus::storage
