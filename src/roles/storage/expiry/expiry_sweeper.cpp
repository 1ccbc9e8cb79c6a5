#include "roles/storage/expiry/expiry_sweeper.h"

#include "base/probe.h"
#include "cluster/read_version_call.h"
#include "protocol/expiry_conflicts.h"

namespace cirrus::storage {
namespace {

// It covers the time from a commit's timestamp to its acknowledgment, and the skew of good clocks.
constexpr Duration kGracePeriod = 100ms;
constexpr Duration kMemberDelay = 500ms;
constexpr Duration kPollInterval = 100ms;
constexpr Duration kFailureDelay = 200ms;
constexpr Duration kRequestTimeout = 2s;

constexpr size_t kMaxSweepCount = 64;
constexpr size_t kMaxCommitKeyCount = 256;
constexpr size_t kMaxCommitKeyBytes = 64 * kKibibyte;
constexpr size_t kSliceRangeCount = 64;
constexpr ScanLimits kScanLimits{2048, kMebibyte};
// The pace also grows with the rate of sets, or a steady load could outrun the sweeps.
constexpr double kMinClearsPerSecond = 20'000;
constexpr double kClearsPerSet = 2;
constexpr Duration kSetRateWindow = 2s;
constexpr double kMaxSweepKeyCount = 16'384;
// What reading a row, and each KiB of it, costs in clears.
constexpr double kReadCost = 0.125;

// A conflict divides the keys of a commit by this factor, which isolates a busy key. That one then
// retries until the resolvers reserve it, as for a client.
constexpr size_t kConflictSplitCount = 8;
constexpr uint32_t kMaxConflictCount = 2 * kMinReservingConflictCount;

}  // namespace

ExpirySweeper::ExpirySweeper(ReplicaState& state, RowReader& reader)
    : state_(state),
      reader_(reader),
      sweeps_(state.get_runtime().get_scheduler()),
      tasks_(state.get_runtime().get_scheduler()) {
  tasks_.spawn(track_tenants());
  tasks_.spawn(schedule_sweeps());
}

Task<> ExpirySweeper::track_tenants() {
  DeadlineIndex& index = state_.deadlines;
  while (true) {
    const Metadata& metadata = state_.context.metadata.get_metadata();
    for (const TenantId tenant : index.list_tracked_tenants()) {
      const TenantInfo* info = metadata.find_tenant(tenant);
      if (info == nullptr || info->expiry != ExpiryState::active) index.untrack_tenant(tenant);
    }
    for (const auto& [name, tenant] : metadata.get_expiring_tenants()) {
      if (index.is_tracked(tenant)) continue;
      index.track_tenant(tenant);
      for (const ShardRecord& part :
           state_.shards.get_latest().list_intersecting(get_tenant_range(tenant))) {
        index.add_unscanned_range(part.range);
      }
      tenant_tracked_.notify_all();
    }
    co_await state_.context.metadata.wait_for_change();
    if (index.has_tracked_tenants()) co_await sleep_for(kPollInterval);
  }
}

void ExpirySweeper::measure_set_rate() {
  const uint64_t set_count = state_.deadlines.get_set_count();
  const Duration interval = get_time() - std::exchange(sample_time_, get_time());
  const double window_seconds = to_seconds(kSetRateWindow);
  const auto new_count =
      static_cast<double>(set_count - std::exchange(sampled_set_count_, set_count));
  sets_per_second_ =
      (sets_per_second_ * window_seconds + new_count) / (window_seconds + to_seconds(interval));
}

Duration ExpirySweeper::get_sweep_delay(TenantId tenant) const {
  const Team* team = state_.context.metadata.get_metadata().find_team(state_.team);
  const TeamMember* member = team == nullptr ? nullptr : team->find_member(state_.context.node.id);
  if (member == nullptr) return kMemberDelay;
  const auto member_index = static_cast<size_t>(member - team->members.data());
  return static_cast<int64_t>((member_index + get_tenant_number(tenant)) % team->members.size()) *
         kMemberDelay;
}

Task<> ExpirySweeper::schedule_sweeps() {
  const DeadlineIndex& index = state_.deadlines;
  while (true) {
    while (!index.has_tracked_tenants()) co_await tenant_tracked_.wait();
    measure_set_rate();
    const std::optional<TimeBounds> now =
        index.get_pending_tenants().empty() ? std::nullopt : state_.clock.find_time();
    std::vector<std::pair<TenantId, UnixTime>> due_tenants;
    for (const TenantId tenant : index.get_pending_tenants()) {
      if (!now.has_value() || state_.termination.is_stranded()) break;
      const UnixTime latest_due_time = now->earliest - kGracePeriod;
      if (sweeping_tenants_.contains(tenant) || !index.has_due_range(tenant, latest_due_time)) {
        continue;
      }
      const UnixTime due_time = latest_due_time - get_sweep_delay(tenant);
      const TenantInfo* info = state_.context.metadata.get_metadata().find_tenant(tenant);
      const IncarnationId suspension_id = state_.context.views.get()->state.expiry_suspension_id;
      if (info != nullptr && !info->is_read_only() && info->is_expiry_active(suspension_id) &&
          index.has_due_range(tenant, due_time)) {
        due_tenants.emplace_back(tenant, due_time);
      }
    }
    // Each due tenant gets one sweep in each round, so a mass expiry delays no other tenant's.
    for (const auto& [tenant, due_time] : due_tenants) {
      co_await sweeps_.wait_until_at_most(kMaxSweepCount - 1);
      sweeping_tenants_.insert(tenant);
      sweeps_.spawn(sweep_tenant(tenant, due_time));
    }
    co_await backlog_found_.wait(kPollInterval);
    if (next_sweep_time_ > get_time()) co_await sleep_for(next_sweep_time_ - get_time());
  }
}

Task<> ExpirySweeper::sweep_tenant(TenantId tenant, UnixTime due_time) {
  const double extra_key_count = kClearsPerSet * sets_per_second_ * to_seconds(kPollInterval);
  Sweep sweep{
      tenant, due_time,
      static_cast<size_t>(std::min(kMaxCommitKeyCount + extra_key_count, kMaxSweepKeyCount))};
  co_await sweep_ranges(sweep,
                        state_.deadlines.take_due_ranges(tenant, due_time, sweep.max_key_count), 0);
  if (sweep.has_failed) co_await sleep_for(kFailureDelay);
  // The conflict may be with another member's sweep, to which this one then yields.
  if (sweep.has_conflicted) co_await sleep_for(get_sweep_delay(tenant));
  sweeping_tenants_.erase(tenant);
  if (state_.deadlines.has_due_range(tenant, due_time)) backlog_found_.notify_all();
}

void ExpirySweeper::charge_rows(double row_count) {
  next_sweep_time_ =
      std::max(next_sweep_time_, get_time()) +
      from_seconds(row_count / (kMinClearsPerSecond + kClearsPerSet * sets_per_second_));
}

Task<> ExpirySweeper::sweep_ranges(Sweep& sweep, std::vector<KeyRange> ranges,
                                   uint32_t conflict_count) {
  const Result<Version> version = co_await obtain_read_version();
  Status status = version.to_status();
  DueKeys due{version.is_ok() ? *version : 0};
  for (size_t range_count = 0; const KeyRange& range : ranges) {
    if (++range_count % kSliceRangeCount == 0) co_await wait_for_phase(TurnPhase::next_turn);
    if (status.is_ok()) status = co_await find_due_keys(sweep, range, due);
    if (status.is_ok()) continue;
    sweep.has_failed = true;
    return_range(range);
  }
  const size_t max_key_count =
      conflict_count == 0 ? kMaxCommitKeyCount : 1 + due.keys.size() / (kConflictSplitCount + 1);
  TaskGroup commits(state_.get_runtime().get_scheduler());
  while (!due.keys.empty()) {
    DueKeys part{due.version};
    for (size_t byte_count = 0; !due.keys.empty() && part.keys.size() < max_key_count &&
                                byte_count < kMaxCommitKeyBytes;) {
      byte_count += due.keys.begin()->size();
      part.keys.insert(due.keys.extract(due.keys.begin()));
    }
    commits.spawn(clear_keys(sweep, std::move(part), conflict_count));
  }
  co_await commits.join();
}

void ExpirySweeper::return_range(const KeyRange& range) {
  if (KeyRangeView{range.begin, range.end}.is_single_key()) {
    state_.deadlines.add_key(range.begin, UnixTime());
  } else {
    state_.deadlines.add_unscanned_range(range);
  }
}

// The version includes every write that the index had recorded, or ignored, before the call.
Task<Result<Version>> ExpirySweeper::obtain_read_version() {
  const Version min_version =
      std::max(state_.versions.get_last_started(), state_.shards.get_change_version(kNever));
  const Result<Version> version = co_await fetch_read_version(state_.context, kRequestTimeout);
  CIRRUS_CO_RETURN_IF_ERROR(version);
  const ReadPoint point{std::max(min_version, *version), *version >= min_version};
  const Status status = co_await reader_.wait_for_version(point);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return point.version;
}

Task<Status> ExpirySweeper::find_due_keys(const Sweep& sweep, KeyRange range, DueKeys& due) {
  const auto visit_row = [&](BytesView key, BytesView stored_value) {
    charge_rows(kReadCost * (1 + static_cast<double>(stored_value.size()) / kKibibyte));
    const UnixTime deadline = StoredValue::decode(stored_value).deadline;
    if (deadline == kNoDeadline) return true;
    if (deadline <= sweep.due_time && due.keys.size() < sweep.max_key_count) {
      due.keys.emplace(key);
    } else {
      state_.deadlines.add_key(key, deadline);
    }
    return true;
  };
  // Fails if the shards of the version are no longer known.
  CIRRUS_CO_RETURN_IF_ERROR(state_.check_readable({}, {}, due.version));
  // A part that is completed later becomes an unscanned range then.
  for (const auto& [part, shard] : state_.shards.get_at(due.version).list_intersecting(range)) {
    if (shard.copy != CopyState::complete) continue;
    if (KeyRangeView{part.begin, part.end}.is_single_key()) {
      const Result<std::optional<Bytes>> value =
          co_await reader_.get(part.begin, {due.version, true});
      CIRRUS_CO_RETURN_IF_ERROR(value);
      visit_row(part.begin, value->has_value() ? BytesView(**value) : BytesView());
      continue;
    }
    RangeScan scan{part, {due.version, true}, kScanLimits, false, /*bypasses_cache=*/true};
    Bytes last_key;
    const auto visit_scanned_row = [&](BytesView key, BytesView stored_value) {
      last_key = key;
      return visit_row(key, stored_value);
    };
    const Status status = co_await reader_.scan(scan, visit_scanned_row);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (!scan.is_stopped) continue;
    state_.deadlines.add_unscanned_range({get_key_after(last_key), range.end});
    break;
  }
  co_return Status();
}

CommitRequest ExpirySweeper::make_commit(TenantId tenant, const DueKeys& due,
                                         uint32_t conflict_count) {
  // A node that never sweeps draws no random number.
  if (!last_commit_id_.has_value()) {
    last_commit_id_ = CommitId{state_.get_runtime().get_random().draw_bits()};
  }
  ++last_commit_id_->sequence;
  CommitRequest request{
      .tenant = tenant,
      .id = *last_commit_id_,
      .read_version = due.version,
      .expiry_version = due.version + state_.context.views.get()->state.limits.max_commit_expiry,
      .transaction_id = compute_checksum(*due.keys.begin()),
      .conflict_count = conflict_count,
      .is_internal = true};
  for (const Bytes& absolute_key : due.keys) {
    const BytesView key = get_relative_key(absolute_key);
    const Bytes conflict_key = make_sweep_conflict_key(key);
    request.read_ranges.push_back({key, get_key_after(key)});
    request.read_ranges.push_back({conflict_key, get_key_after(conflict_key)});
    request.mutations.push_back({MutationType::clear, key, {}});
  }
  return request;
}

Task<> ExpirySweeper::clear_keys(Sweep& sweep, DueKeys due, uint32_t conflict_count) {
  charge_rows(static_cast<double>(due.keys.size()));
  const std::shared_ptr<const ClusterView> view = state_.context.views.get();
  const std::vector<RoleInstance>& proxies = view->transaction_roles.commit_proxies;
  Result<CommitReply> reply = Error{ErrorCode::unavailable, {}};
  if (!proxies.empty()) {
    const size_t index = state_.get_runtime().get_random().draw_below(proxies.size());
    auto call = state_.context.transport.call(proxies[index].get_endpoint(),
                                              make_commit(sweep.tenant, due, conflict_count));
    reply = co_await call.get_result(kRequestTimeout);
  }
  if (reply.is_ok()) {
    CIRRUS_PROBE("a sweep clears due keys");
    expired_key_count_ += due.keys.size();
    co_return;
  }
  std::vector<KeyRange> ranges;
  ranges.reserve(due.keys.size());
  for (const Bytes& key : due.keys) ranges.push_back(make_single_key_range(key));
  if (reply.has_error(ErrorCode::not_committed) && conflict_count < kMaxConflictCount) {
    CIRRUS_PROBE("a sweep conflicts");
    sweep.has_conflicted = true;
    co_return co_await sweep_ranges(sweep, std::move(ranges), conflict_count + 1);
  }
  // After an unknown outcome, the next sweep finds the rows either cleared or still due.
  sweep.has_failed = true;
  for (const KeyRange& range : ranges) return_range(range);
}

}  // namespace cirrus::storage
