#include "roles/storage/versions/stream_applier.h"

#include "base/probe.h"
#include "cluster/disaster_recovery/returned_logs.h"
#include "roles/storage/persistence/early_clear.h"
#include "roles/storage/transfer/stream_spool.h"
#include "runtime/combinators.h"
#include "runtime/ticks.h"

namespace cirrus::storage {
namespace {

constexpr Duration kDecayInterval = 100ms;
constexpr Duration kPersistenceRequestInterval = 50ms;
// A node that catches up after a reboot would otherwise report a burst, and shards would move.
constexpr Version kMaxTrafficAge = 5 * kVersionsPerSecond;
constexpr size_t kMaxConcurrentLoadCount = 32;

void prefetch_rows(const RowTable& rows, MutationList::Iterator position) {
  KeyPrefetcher prefetcher = rows.make_key_prefetcher();
  for (; !prefetcher.is_full() && position != std::default_sentinel; ++position) {
    prefetcher.add_key(position->key);
  }
  prefetcher.prefetch_rows().prefetch_revisions();
}

// A salvage omits the parts of outcome buckets on purpose.
bool has_earlier_dropped_rows(const ShardMap& shards, const KeyRange& range, Version version) {
  return std::ranges::any_of(shards.list_intersecting(range), [&](const ShardRecord& part) {
    const TenantId tenant = get_tenant_of_key(part.range.begin);
    const bool is_in_bucket =
        is_outcome_bucket(tenant) && get_tenant_of_key(part.range.end) == tenant;
    return part.state.dropped_version != 0 && part.state.dropped_version < version && !is_in_bucket;
  });
}

// The plan replaces the team of a copy that lacks its newest version, and a copy that had followed
// the recovery could no longer read returning logs. Returns the version at which `batch`, which
// follows `position`, now ends for that reason.
std::optional<Version> truncate_at_fork(const ClusterState& state, TeamId team, Version position,
                                        StreamBatch& batch) {
  const std::optional<UnappliedFork> fork = find_unapplied_fork(state, team);
  if (!fork.has_value() || fork->fork_version >= fork->newest_version ||
      position > fork->fork_version || batch.end_version <= fork->fork_version) {
    return std::nullopt;
  }
  batch.end_version = fork->fork_version;
  std::erase_if(batch.entries,
                [&](const StreamEntry& entry) { return entry.version > batch.end_version; });
  return batch.end_version;
}

// Requires: the row table does not have `set` yet.
void index_deadline(ReplicaState& state, const MutationView& set, Version version) {
  const UnixTime deadline = StoredValue::decode(set.value).deadline;
  if (deadline == kNoDeadline) return;
  const OptionalValue previous = state.rows.find(set.key, version).value_or(std::nullopt);
  state.deadlines.record_set(set.key, deadline,
                             StoredValue::decode(previous.value_or(BytesView())).deadline);
}

Task<> wait_for_view_change(ViewHolder& views) { co_await views.wait_for_change(); }

}  // namespace

Task<> StreamApplier::follow_stream(std::shared_ptr<StreamSpool> spool) {
  if (spool != nullptr) co_await read_spool(*spool);
  spool.reset();
  TaskGroup demand_tasks(state_.get_runtime().get_scheduler());
  demand_tasks.spawn(report_new_waiters());
  while (!state_.termination.is_stranded()) {
    Status status = co_await read_logs();
    cursor_.reset();
    if (!status.is_ok()) status = co_await read_returned_logs(status.get_error());
    if (!status.is_ok()) state_.termination.strand(status.get_error());
  }
  co_await persist_committed_versions();
  state_.termination.fail(state_.termination.get_strand_reason());
}

void StreamApplier::commit_received_versions(const HistoryPoint& point) {
  if (cursor_.has_value() && cursor_->mark_committed(point))
    state_.versions.advance_committed(point.version);
}

Task<> StreamApplier::read_spool(StreamSpool& spool) {
  const VersionTracker& versions = state_.versions;
  while (true) {
    std::optional<StreamBatch> batch = co_await spool.read_next(versions.get_applied());
    if (!batch.has_value() || state_.termination.is_stranded() ||
        !spool.can_continue(versions.locate_version(versions.get_applied()))) {
      co_return;
    }
    CIRRUS_PROBE("a rebuilt copy replays its spool");
    const CursorBatch next{std::nullopt, *std::move(batch)};
    co_await consume_batch(state_.context.views.get(), next);
  }
}

// Succeeds only once the copy is stranded.
Task<Status> StreamApplier::read_logs() {
  const VersionTracker& versions = state_.versions;
  StreamCursor& cursor = cursor_.emplace(
      state_.context.transport, state_.context.views, state_.team, versions.get_applied(),
      StreamCursorOptions{.reports_demand = true,
                          .local_node = state_.context.node.id,
                          .timeline = versions.locate_version(versions.get_applied()).timeline});
  while (!state_.termination.is_stranded()) {
    report_demand();
    Result<CursorBatch> next = co_await cursor.read_next();
    CIRRUS_CO_RETURN_IF_ERROR(next);
    const std::optional<Version> fork_version = truncate_at_fork(
        cursor.get_view()->state, state_.team, versions.get_applied(), next->batch);
    co_await consume_batch(cursor.get_view(), *next);
    if (!fork_version.has_value()) continue;
    CIRRUS_PROBE("an outdated copy stops at the fork of a lossy recovery");
    co_return make_error(ErrorCode::stream_trimmed,
                         "the logs of team {} end at version {}, before the newest version of the "
                         "recovery plan",
                         state_.team, *fork_version);
  }
  co_return Status();
}

// Returns `end_of_logs` unless the accepted plan continues the copy from logs that have returned.
// Succeeds once it has read those, or the view has changed.
Task<Status> StreamApplier::read_returned_logs(Error end_of_logs) {
  const std::shared_ptr<const ClusterView> view = state_.context.views.get();
  const HistoryPoint point = state_.versions.locate_version(state_.versions.get_committed());
  const std::optional<UnappliedFork> fork = find_unapplied_fork(view->state, state_.team);
  if (!fork.has_value() || !fork->continues_copy(point)) co_return end_of_logs;
  CIRRUS_PROBE("a copy reads logs that a lossy recovery has given up");
  ViewHolder views;
  views.update(make_view_of_returned_logs(view->state, *fork));
  StreamCursor cursor(state_.context.transport, views, state_.team, point.version,
                      {.local_node = state_.context.node.id});
  const CursorBatch rollback{point.version, {{}, point.version, point.version}};
  co_await consume_batch(views.get(), rollback);
  while (!state_.termination.is_stranded() && state_.context.views.get() == view &&
         state_.versions.get_committed() < fork->get_end_version()) {
    std::optional<Result<CursorBatch>> next;
    co_await race(store_result(cursor.read_next(), next),
                  wait_for_view_change(state_.context.views));
    if (!next.has_value()) break;
    CIRRUS_CO_RETURN_IF_ERROR(*next);
    co_await consume_batch(views.get(), **next);
  }
  co_return Status();
}

// Applies `batch`, which was read under `view`, and waits until the replica can take another.
Task<> StreamApplier::consume_batch(std::shared_ptr<const ClusterView> view,
                                    const CursorBatch& batch) {
  state_.versions.set_followed_view(view);
  co_await apply_batch(batch);
  if (state_.termination.is_stranded()) co_return;
  co_await wait_for_memory();
  // A fetch that waits for a stalled disk keeps all later mutations of incomplete ranges.
  if (fetches_.is_full()) co_await fetches_.wait_for_fetch_end();
}

void StreamApplier::report_demand() {
  if (!cursor_.has_value()) return;
  cursor_->set_demand({state_.versions.has_stream_waiters(), state_.watches.has_subscriptions()});
}

// A new watch awaits the commit of its version, so it is reported too.
Task<> StreamApplier::report_new_waiters() {
  while (true) {
    co_await state_.versions.wait_for_stream_waiter();
    report_demand();
  }
}

// The node's memory may hold the last copy of these versions.
Task<> StreamApplier::persist_committed_versions() {
  FairSemaphore::Permit lock(writer_lock_, 0);
  co_await lock.wait_until_granted();
  const Version version = state_.versions.get_committed();
  roll_back(version);
  state_.versions.stop_following();
  while (state_.versions.get_durable() < version) {
    state_.versions.request_immediate_durability();
    co_await state_.versions.wait_until_durable(version, kPersistenceRequestInterval);
  }
}

Task<> StreamApplier::decay_recent_bytes() {
  while (true) {
    co_await sleep_until_tick(state_.get_runtime(), kDecayInterval);
    recent_bytes_ *= 1 - to_seconds(kDecayInterval);
  }
}

// True only while eviction or persistence can free memory. Uncommitted data is bounded by the
// commit path, and only the stream can tell that it has committed.
bool StreamApplier::must_wait_for_memory() const {
  return state_.memory.is_eviction_behind() ||
         (state_.memory.is_persistence_behind() &&
          state_.versions.get_durable() < state_.versions.get_committed());
}

Task<> StreamApplier::wait_for_memory() {
  // A partly applied batch may be the first to report that earlier versions have committed.
  if (state_.memory.needs_persistence()) state_.versions.advance_committed(log_committed_version_);
  if (must_wait_for_memory()) state_.versions.wake_persistence();
  while (must_wait_for_memory()) {
    CIRRUS_PROBE("storage pauses its stream for lack of memory");
    co_await state_.memory.wait_for_freed_memory();
  }
}

Task<> StreamApplier::apply_batch(const CursorBatch& batch) {
  FairSemaphore::Permit lock(writer_lock_, 0);
  co_await lock.wait_until_granted();
  if (batch.rollback_version.has_value()) roll_back(*batch.rollback_version);
  loaded_byte_count_ = 0;
  log_committed_version_ = batch.batch.known_committed_version;
  for (const StreamEntry& entry : batch.batch.entries) {
    state_.versions.start_version(entry.version);
    state_.versions.detect_salvage(entry.version, entry.payload);
    is_replaying_ = entry.version + kMaxTrafficAge < batch.batch.known_committed_version;
    co_await apply_mutations(entry.payload, entry.version);
    if (state_.termination.is_stranded()) co_return;
    for (const KeyRange& range : list_emptied_ranges(state_.shards.get_latest(), entry)) {
      clear_complete_parts(range.begin, range.end, entry.version);
    }
    state_.versions.mark_applied(entry.version);
  }
  state_.transfers.record_commit_delay(Duration(1s) / kVersionsPerSecond *
                                       std::min(batch.batch.commit_lag, kVersionsPerSecond));
  advance_versions(batch.batch.end_version, batch.batch.known_committed_version);
  state_.versions.detect_salvage(state_.context.metadata.get_metadata());
}

void StreamApplier::roll_back(Version version) {
  state_.get_runtime().log(Severity::info, "storage_rollback", "from version {} to {}",
                           state_.versions.get_applied(), version);
  state_.rows.roll_back(version);
  state_.shards.roll_back(version);
  state_.tenants.roll_back(version);
  fetches_.roll_back(version);
  state_.versions.roll_back(version);
  shards_changed_.notify_all();
}

void StreamApplier::advance_versions(Version applied_version, Version log_committed_version) {
  if (!state_.versions.is_following_stream()) state_.context.health_changed.notify_all();
  state_.versions.mark_applied(applied_version);
  abandon_lost_clears();
  state_.versions.mark_committed(log_committed_version, state_.context.views.get()->state);
  fetches_.discard_committed_mutations();
  state_.memory.request_eviction();
}

// A lossy recovery may have lost a clear that a range awaits. The node must then fetch that range.
void StreamApplier::abandon_lost_clears() {
  const Version version = state_.versions.get_applied();
  const Version first_clear_version = state_.shards.get_latest().get_first_clear_version();
  if (first_clear_version == 0 || first_clear_version > version) return;
  for (const auto& [range, state] : state_.shards.get_latest().list_awaiting_clear()) {
    if (state.clear_version <= version)
      state_.shards.modify(version + 1).assign(range, {CopyState::incomplete, state.is_owned});
  }
  shards_changed_.notify_all();
}

Task<> StreamApplier::apply_mutations(BytesView encoded, Version version) {
  recent_bytes_ += static_cast<double>(encoded.size());
  size_t count = 0;
  for (MutationList::Iterator position(encoded); position != std::default_sentinel; ++position) {
    if (count++ % RowPrefetcher::kCapacity == 0) prefetch_rows(state_.rows, position);
    ++mutation_count_;
    if (is_slice_full(position->value)) co_await yield_to_event_loop();
    if (fetches_.defer_if_incomplete(*position, version) || apply_mutation(*position, version))
      continue;
    co_await stop_at_undecodable_mutation(position->type, version);
  }
  if (keys_to_load_.empty()) co_return;
  TaskGroup loads(state_.get_runtime().get_scheduler());
  for (size_t count = std::min(keys_to_load_.size(), kMaxConcurrentLoadCount); count > 0; --count)
    loads.spawn(store_whole_values(version));
  co_await loads.join();
  keys_to_load_.clear();
}

// A small operand can need a large value, so one batch of the stream loads a bounded amount. The
// remaining keys keep their operands, which the engine merges.
Task<> StreamApplier::store_whole_values(Version version) {
  while (!keys_to_load_.empty() &&
         loaded_byte_count_ < state_.memory.get_budget().get_batch_bytes() / 8) {
    Bytes key = std::move(keys_to_load_.extract(keys_to_load_.begin()).value());
    co_await store_whole_value(std::move(key), version);
  }
}

// Every teammate meets the same mutation, so neither a restart nor a new copy would help.
Task<> StreamApplier::stop_at_undecodable_mutation(MutationType type, Version version) {
  state_.get_runtime().log(Severity::error, "storage_stream_undecodable",
                           "team {} cannot decode a mutation of type {} at version {}; upgrade "
                           "this node if a later software version wrote it",
                           state_.team, static_cast<int>(type), version);
  co_await sleep_forever();
}

bool StreamApplier::apply_mutation(const MutationView& mutation, Version version) {
  if (mutation.type == MutationType::control) return apply_control(mutation.value, version);
  if (!is_replaying_)
    state_.traffic.record(mutation.key, mutation.value.size(), true,
                          state_.get_runtime().get_time());
  const bool is_range = mutation.type == MutationType::clear_range;
  if (is_range && !KeyRangeView{mutation.key, mutation.value}.is_single_key()) {
    clear_complete_parts(mutation.key, mutation.value, version);
    return true;
  }
  if (mutation.type == MutationType::set) {
    index_deadline(state_, mutation, version);
    state_.rows.write(mutation.key, mutation.value, version);
  } else if (mutation.type == MutationType::clear || is_range) {
    state_.rows.write(mutation.key, std::nullopt, version);
  } else {
    if (!is_atomic_operation(mutation.type)) return false;
    const uint64_t window_bytes = state_.rows.get_window_bytes();
    if (!state_.rows.apply_atomic_operation(mutation, version)) keys_to_load_.emplace(mutation.key);
    // A small operand can copy a large value, and eviction runs only between slices.
    slice_row_count_ += (state_.rows.get_window_bytes() - window_bytes) / kKibibyte;
  }
  state_.watches.notify_key(mutation.key, version);
  return true;
}

Task<> StreamApplier::store_whole_value(Bytes key, Version version) {
  CIRRUS_PROBE("the stream loads a value that has many operands");
  while (!state_.rows.find(key, version).has_value()) {
    const Status loaded = co_await reader_.load_key(kNodeTenant, key);
    if (!loaded.is_ok() && state_.termination.has_failed()) co_await sleep_forever();
  }
  const OptionalValue value = *state_.rows.find(key, version);
  loaded_byte_count_ += value.value_or(BytesView()).size();
  state_.rows.write(key, value, version);
}

// Elsewhere the clear could reach the engine after the rows that a fetch has written there.
void StreamApplier::clear_complete_parts(BytesView begin, BytesView end, Version version) {
  if (state_.shards.get_latest().get_first_clear_version() != 0) {
    for (const auto& [part, state] :
         state_.shards.get_latest().list_awaiting_clear({Bytes(begin), Bytes(end)})) {
      CIRRUS_PROBE("a clear completes a range whose rows were deleted early");
      state_.shards.modify(version).assign(part, {CopyState::complete, state.is_owned});
      fetches_.record_range_change(part, version);
    }
  }
  const ShardMap& shards = state_.shards.get_latest();
  if (shards.has_copy_state(begin, end, CopyState::complete))
    return clear_range(begin, end, version);
  for (const auto& [part, state] : shards.list_intersecting({Bytes(begin), Bytes(end)})) {
    if (state.copy == CopyState::complete) clear_range(part.begin, part.end, version);
  }
}

void StreamApplier::clear_range(BytesView begin, BytesView end, Version version) {
  state_.rows.clear_range(begin, end, version, state_.options.slice_row_count);
  state_.watches.notify_range(begin, end, version);
}

bool StreamApplier::apply_control(BytesView encoded, Version version) {
  const Result<TeamControl> control = deserialize<TeamControl>(encoded);
  if (!control.is_ok()) return false;
  const KeyRange& range = control->range;
  switch (control->kind) {
    case TeamControl::Kind::add_tenants:
      for (const TenantId tenant : control->tenants) state_.tenants.add(tenant, version);
      return true;
    case TeamControl::Kind::remove_tenants:
      for (const TenantId tenant : control->tenants) {
        state_.tenants.remove(tenant, version);
        const KeyRange keys = get_tenant_range(tenant);
        state_.watches.notify_range(keys.begin, keys.end, version);
      }
      return true;
    case TeamControl::Kind::end_stream:
      state_.termination.strand({ErrorCode::history_diverged, "a salvage has abandoned the team"});
      return true;
    case TeamControl::Kind::create_range:
      if (has_earlier_dropped_rows(state_.shards.get_latest(), range, version)) {
        state_.termination.strand({ErrorCode::history_diverged,
                                   "a salvage has emptied a range of which the copy has rows"});
        return true;
      }
      // After a salvage, the engine may have dropped rows or those of an unfinished fetch.
      if (state_.versions.get_followed_history().forced_timeline.start_version != 0) {
        clear_range(range.begin, range.end, version);
      }
      state_.shards.modify(version).assign(range, {CopyState::complete, true});
      // The range has never had data, so no read of it needs the engine until rows are evicted.
      state_.rows.cache_range({range});
      break;
    case TeamControl::Kind::fetch_range:
      state_.shards.modify(version).begin_fetch(range);
      break;
    case TeamControl::Kind::own_range:
      state_.shards.modify(version).set_owned(range);
      break;
    case TeamControl::Kind::restore_range:
      state_.deadlines.restart_scans(range);
      state_.shards.modify(version).assign(range, {CopyState::complete, true});
      break;
    case TeamControl::Kind::drop_range:
      drop_range(range, version);
      break;
    default:
      return false;
  }
  state_.get_runtime().log(Severity::debug, "storage_shard_control", "kind {} for {} at version {}",
                           static_cast<int>(control->kind), range.to_string(), version);
  shards_changed_.notify_all();
  return true;
}

void StreamApplier::drop_range(const KeyRange& range, Version version) {
  for (const auto& [part, state] : state_.shards.get_latest().list_intersecting(range)) {
    if (state.copy == CopyState::incomplete) fetches_.record_cancellation(part);
  }
  const bool are_rows_current = !state_.versions.get_uncorrected_seed(version - 1).has_value() &&
                                !state_.versions.find_unsalvaged_fork(version - 1).has_value();
  state_.shards.modify(version).drop_range(
      range, version, are_rows_current ? std::optional(state_.team) : std::nullopt);
  state_.watches.notify_range(range.begin, range.end, version);
}

void StreamApplier::clear_dropped_rows(const KeyRange& range, Version version,
                                       Version max_dropped_version) {
  for (const auto& [part, state] : state_.shards.get_latest().list_intersecting(range)) {
    if (state.dropped_version == 0 || state.dropped_version > max_dropped_version) continue;
    state_.shards.modify(version).assign(part, {state.copy, state.is_owned});
    clear_range(part.begin, part.end, version);
    fetches_.record_range_change(part, version);
  }
}

// Counts one more row in the current slice.
bool StreamApplier::is_slice_full(BytesView value) {
  slice_row_count_ += 1 + value.size() / kKibibyte;
  return slice_row_count_ >= state_.options.slice_row_count;
}

Task<> StreamApplier::yield_to_event_loop() {
  slice_row_count_ = 0;
  state_.memory.request_eviction();
  co_await wait_for_phase(TurnPhase::next_turn);
  // The rows of one version can take many times the size of its mutations.
  co_await wait_for_memory();
}

}  // namespace cirrus::storage
