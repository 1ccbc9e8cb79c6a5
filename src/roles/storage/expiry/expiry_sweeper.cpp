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
// A sweep holds about eight copies of its keys. Each may take the first size from the engine,
// from memory and past a backlog, and those with a backlog share the second.
constexpr size_t kMinSweepKeyBytes = 16 * kKibibyte;
constexpr size_t kSharedSweepKeyBytes = kMebibyte;
constexpr size_t kSliceKeyCount = 256;
constexpr size_t kMaxLoadCount = 64;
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
      load_permits_(kMaxLoadCount),
      sweeps_(state.get_runtime().get_scheduler()),
      tasks_(state.get_runtime().get_scheduler()) {
  tasks_.spawn(schedule_sweeps());
}

void ExpirySweeper::measure_set_rate() {
  const uint64_t set_weight = state_.deadlines.get_set_weight();
  const Duration interval = get_time() - std::exchange(sample_time_, get_time());
  const double window_seconds = to_seconds(kSetRateWindow);
  const auto new_count =
      static_cast<double>(set_weight - std::exchange(sampled_set_weight_, set_weight));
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
  DeadlineIndex& index = state_.deadlines;
  const Metadata& metadata = state_.context.metadata.get_metadata();
  while (true) {
    while (metadata.get_expiring_tenants().empty()) {
      co_await state_.context.metadata.wait_for_change();
    }
    measure_set_rate();
    index.follow_history(state_.context.views.get()->state.history, state_.team);
    std::vector<DueTenant> due_tenants;
    // A lagging node would fail each sweep, and then write its entries again.
    if (index.has_entries() && !state_.termination.is_stranded() && !state_.versions.is_lagging()) {
      co_await refresh_time_if_due();
      if (const std::optional<UnixTime> time = state_.clock.find_measured_time()) {
        due_tenants = list_due_tenants(*time - kGracePeriod);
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

bool ExpirySweeper::can_sweep(TenantId tenant) const {
  const TenantInfo* info = state_.context.metadata.get_metadata().find_tenant(tenant);
  return info != nullptr && !info->is_read_only() &&
         info->is_expiry_active(state_.context.views.get()->state.expiry_suspension_id);
}

// Sweeps use only measured times. The node's own clocks tell when another one is needed.
Task<> ExpirySweeper::refresh_time_if_due() {
  const std::optional<TimeBounds> now = state_.clock.find_time();
  if (!now.has_value() || now->earliest - *state_.clock.find_measured_time() < kPollInterval) {
    co_return;
  }
  if (list_due_tenants(now->earliest - kGracePeriod).empty()) co_return;
  co_await state_.clock.compare_clocks(kPollInterval);
}

std::vector<ExpirySweeper::DueTenant> ExpirySweeper::list_due_tenants(UnixTime latest_due_time) {
  std::vector<DueTenant> due_tenants;
  std::map<TenantId, UnixTime> backlogged_tenants;
  for (const TenantId tenant : state_.deadlines.list_due_tenants(latest_due_time)) {
    if (!can_sweep(tenant)) continue;
    backlogged_tenants.insert(backlogged_tenants_.extract(tenant));
    const UnixTime due_time = latest_due_time - get_sweep_delay(tenant);
    if (!sweeping_tenants_.contains(tenant) && state_.deadlines.has_due_entry(tenant, due_time)) {
      due_tenants.push_back({tenant, due_time});
    }
  }
  backlogged_tenants_ = std::move(backlogged_tenants);
  return due_tenants;
}

// The tenants with a backlog share the clears of one poll interval.
DeadlineLimits ExpirySweeper::choose_limits(TenantId tenant, UnixTime due_time) const {
  DeadlineLimits limits{due_time, kMaxCommitKeyCount, kMinSweepKeyBytes};
  if (!backlogged_tenants_.contains(tenant)) return limits;
  const double key_count =
      std::min(get_clears_per_second() * to_seconds(kPollInterval), kMaxSweepKeyCount);
  limits.entry_count += static_cast<size_t>(key_count) / backlogged_tenants_.size();
  // The pace counts each KiB of a key as one more clear.
  limits.key_bytes += std::min(kSharedSweepKeyBytes, static_cast<size_t>(key_count) * kKibibyte) /
                      backlogged_tenants_.size();
  return limits;
}

Task<> ExpirySweeper::sweep_tenant(TenantId tenant, UnixTime due_time) {
  Sweep sweep{tenant, due_time};
  std::vector<Bytes> keys = co_await take_due_keys(tenant, choose_limits(tenant, due_time));
  const bool is_large = keys.size() >= kMaxCommitKeyCount;
  if (!keys.empty()) co_await sweep_keys(sweep, std::move(keys), 0);
  state_.deadlines.end_sweep(tenant);
  if (sweep.has_failed) co_await sleep_for(kFailureDelay);
  // The conflict may be with another member's sweep, to which this one then yields.
  if (sweep.has_conflicted) co_await sleep_for(get_sweep_delay(tenant));
  sweeping_tenants_.erase(tenant);
  // While sweeps are slow, a small one after each large one would only add its round trips.
  const bool has_due_entry = state_.deadlines.has_due_entry(tenant, due_time);
  if (has_due_entry || is_large) {
    backlogged_tenants_[tenant] = due_time;
  } else {
    backlogged_tenants_.erase(tenant);
  }
  if (has_due_entry) backlog_found_.notify_all();
}

// Returns distinct absolute keys, in order.
Task<std::vector<Bytes>> ExpirySweeper::take_due_keys(TenantId tenant, DeadlineLimits limits) {
  DeadlineIndex& index = state_.deadlines;
  std::vector<Bytes> keys;
  if (const std::optional<DeadlineIndex::Cursor> cursor =
          index.begin_sweep(tenant, limits.due_time)) {
    CIRRUS_PROBE("a sweep reads stored deadlines");
    index.consume_page(*cursor, co_await read_page(*cursor, limits));
  }
  const auto add_keys = [&](const std::vector<DeadlineEntry>& entries) {
    for (const DeadlineEntry& entry : entries) keys.push_back(make_absolute_key(tenant, entry.key));
  };
  add_keys(index.take_entries(tenant, limits));
  add_keys(co_await peek_recent_entries(tenant, limits));
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  co_return keys;
}

// Behind a backlog, returns the entries that have become due since the previous sweep. So a mass
// expiry, or as many outdated entries, delay only the keys that are due at the same time.
Task<std::vector<DeadlineEntry>> ExpirySweeper::peek_recent_entries(TenantId tenant,
                                                                    DeadlineLimits limits) {
  const DeadlineIndex& index = state_.deadlines;
  const auto previous = backlogged_tenants_.find(tenant);
  if (previous == backlogged_tenants_.end() || !index.has_due_entry(tenant, previous->second)) {
    co_return std::vector<DeadlineEntry>();
  }
  CIRRUS_PROBE("a sweep passes a backlog");
  const UnixTime first_time = previous->second;
  std::vector<DeadlineEntry> entries = index.peek_unstored_entries(tenant, first_time, limits);
  for (const DeadlineIndex::Cursor& cursor : index.list_cursors_from(tenant, first_time)) {
    if (cursor.first.time > limits.due_time) continue;
    DeadlinePage page = co_await read_page(cursor, limits);
    for (DeadlineEntry& entry : page.entries) {
      if (limits.deduct_entry(entry)) entries.push_back(std::move(entry));
    }
  }
  co_return entries;
}

Task<DeadlinePage> ExpirySweeper::read_page(DeadlineIndex::Cursor cursor, DeadlineLimits limits) {
  auto job = reader_.run_engine_job(kExpiryTenant, [engine = state_.engine, cursor, limits] {
    return read_deadline_page(*engine, cursor.queue, cursor.first, limits);
  });
  Result<DeadlinePage> page = co_await std::move(job);
  if (!page.is_ok()) {
    state_.termination.fail(page.get_error());
    co_await sleep_forever();
  }
  co_return *std::move(page);
}

double ExpirySweeper::get_clears_per_second() const {
  return kMinClearsPerSecond + kClearsPerSet * sets_per_second_;
}

void ExpirySweeper::charge_rows(double row_count) {
  next_sweep_time_ =
      std::max(next_sweep_time_, get_time()) + from_seconds(row_count / get_clears_per_second());
}

Task<> ExpirySweeper::sweep_keys(Sweep& sweep, std::vector<Bytes> keys, uint32_t conflict_count) {
  const Result<Version> version = co_await obtain_read_version();
  // The rows of that version may have deadlines in a time that has been set back.
  const std::optional<UnixTime> time = state_.clock.find_measured_time();
  if (!version.is_ok() || !time.has_value()) {
    for (const Bytes& key : keys) return_failed_key(sweep, key);
    co_return;
  }
  sweep.due_time = std::min(sweep.due_time, *time - kGracePeriod);
  state_.record_deadline_read(*version);
  KeyReads reads{.due = {*version}};
  DueKeys& due = reads.due;
  for (size_t key_count = 0; Bytes & key : keys) {
    if (++key_count % kSliceKeyCount == 0) co_await wait_for_phase(TurnPhase::next_turn);
    if (!try_examine_key(sweep, key, due)) reads.unread_keys.push_back(std::move(key));
  }
  keys = {};
  TaskGroup loads(state_.get_runtime().get_scheduler());
  for (size_t count = std::min(reads.unread_keys.size(), kMaxLoadCount); count > 0; --count) {
    loads.spawn(load_keys(sweep, reads));
  }
  co_await loads.join();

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

// Entries that a full disk cannot take would fill the memory, and stop the stream.
void ExpirySweeper::return_key(const Sweep& sweep, BytesView key, UnixTime time) {
  if (!state_.deadlines.is_tracked(sweep.tenant)) return;
  const Duration delay = time - sweep.due_time;
  if (delay > kFailureDelay && !can_hold_deadline(state_, delay)) {
    CIRRUS_PROBE("a scan replaces a deadline entry that the disk has no space for");
    return state_.deadlines.restart_scans(get_tenant_range(sweep.tenant));
  }
  state_.deadlines.add_key(key, time);
}

void ExpirySweeper::return_failed_key(Sweep& sweep, BytesView key) {
  sweep.has_failed = true;
  return_key(sweep, key, sweep.due_time);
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

Task<> ExpirySweeper::load_keys(Sweep& sweep, KeyReads& reads) {
  while (!reads.unread_keys.empty()) {
    const Bytes key = std::move(reads.unread_keys.back());
    reads.unread_keys.pop_back();
    FairSemaphore::Permit permit(load_permits_, sweep.tenant);
    co_await permit.wait_until_granted();
    while (!try_examine_key(sweep, key, reads.due)) {
      const Status status = co_await reader_.load_key(kExpiryTenant, key);
      if (status.is_ok()) continue;
      return_failed_key(sweep, key);
      break;
    }
  }
}

// Returns false, and does nothing, if the row must be loaded first.
bool ExpirySweeper::try_examine_key(Sweep& sweep, const Bytes& key, DueKeys& due) {
  if (!reader_.has_version({due.version, true}) ||
      !state_.check_readable({}, {}, due.version).is_ok()) {
    return_failed_key(sweep, key);
    return true;
  }
  const CopyState copy = state_.shards.get_at(due.version).get_copy_state(key);
  const KnownValue value =
      copy == CopyState::complete ? state_.rows.find(key, due.version) : KnownValue(std::in_place);
  if (!value.has_value()) return false;
  const BytesView stored_value = value->value_or(BytesView());
  charge_rows(kReadCost * (1 + static_cast<double>(key.size() + stored_value.size()) / kKibibyte));
  const UnixTime deadline = StoredValue::decode(stored_value).deadline;
  if (copy == CopyState::incomplete) {
    CIRRUS_PROBE("a sweep postpones a key that is being fetched");
    return_key(sweep, key, sweep.due_time + kFailureDelay);
  } else if (deadline > sweep.due_time) {
    return_key(sweep, key, deadline);
  } else if (deadline != kNoDeadline) {
    due.keys.insert(key);
  }
  return true;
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
  for (const Bytes& key : due.keys)
    charge_rows(static_cast<double>(DeadlineIndex::get_key_weight(key)));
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
    state_.record_deadline_read(reply->version);
    co_return;
  }
  if (reply.has_error(ErrorCode::not_committed) && conflict_count < kMaxConflictCount) {
    CIRRUS_PROBE("a sweep conflicts");
    sweep.has_conflicted = true;
    co_return co_await sweep_keys(sweep, {due.keys.begin(), due.keys.end()}, conflict_count + 1);
  }
  // After an unknown outcome, the next sweep finds the rows either cleared or still due.
  for (const Bytes& key : due.keys) return_failed_key(sweep, key);
}

}  // namespace cirrus::storage
