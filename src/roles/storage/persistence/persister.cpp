#include "roles/storage/persistence/persister.h"

#include "base/probe.h"
#include "roles/storage/persistence/early_clear.h"
#include "runtime/disk_space.h"
#include "runtime/ticks.h"

namespace cirrus::storage {
namespace {

// Expiry costs the same for each row however often it changed, so it runs at intervals.
constexpr Duration kExpiryInterval = 200ms;

// The second applies once the process has half of its memory.
constexpr Duration kBudgetInterval = 100ms;
constexpr Duration kShortBudgetInterval = 20ms;

// A disk that needs longer for a batch counts as lagging.
constexpr Duration kMaxBatchDuration = 5s;

constexpr uint64_t kUnpacedBytesPerSecond = 64 * kGibibyte;

constexpr size_t kMaxSampledRowCount = 256;

}  // namespace

Persister::Persister(ReplicaState& state, RowReader& reader, const Scrubber& scrubber,
                     const StoredReplica& stored)
    : state_(state),
      reader_(reader),
      scrubber_(scrubber),
      stored_bytes_(stored.stored_bytes),
      file_bytes_(stored.file_bytes) {
  schedule_batch();
}

// The jitter keeps the members of a team from writing at the same time.
void Persister::schedule_batch() {
  Runtime& runtime = state_.get_runtime();
  batch_size_fraction_ = 1 - runtime.get_random().draw_fraction() / 2;
  next_batch_time_ = runtime.get_time() + from_seconds(to_seconds(state_.options.persist_interval) *
                                                       batch_size_fraction_);
}

void Persister::end_pacing() {
  is_paced_ = false;
  state_.engine->set_write_rate(choose_write_rate());
}

Duration Persister::get_max_unpersisted_duration() const {
  const ClusterView* view = state_.context.views.get().get();
  const Version read_window = (view == nullptr ? VersionLimits() : view->state.limits).read_window;
  return Duration(1s) / kVersionsPerSecond * read_window + state_.options.persist_interval +
         kMaxBatchDuration;
}

Task<> Persister::persist_batches() {
  const Status deletion = co_await delete_rows_awaiting_clear(state_);
  if (!deletion.is_ok()) co_return state_.termination.fail(deletion.get_error());
  while (true) {
    const Version version = std::min(choose_expiry_version(), state_.versions.get_oldest_held());
    const bool can_expire = version > state_.rows.get_oldest_version();
    if (can_expire) co_await expire_through(version);
    if (is_batch_due(can_expire)) {
      const Status status = co_await persist_batch();
      if (!status.is_ok()) co_return state_.termination.fail(status.get_error());
    } else if (!can_expire) {
      // The removal of deleted rows also frees memory, and a paused stream would never wake this.
      state_.memory.notify_memory_freed();
      // Expiry and batches become due with time, and full logs send nothing until they are trimmed.
      const bool has_backlog = state_.versions.get_window_start() > state_.versions.get_durable();
      co_await state_.versions.wait_for_persistence_work(has_backlog ? kExpiryInterval
                                                                     : kNoTimeout);
      continue;
    }
    state_.memory.notify_memory_freed();
    state_.memory.request_eviction();
    co_await remove_deleted_rows();
  }
}

// One step expires a fraction of a batch at most, so that a batch does not grow far past its size.
Version Persister::choose_expiry_version() {
  const RowTable& rows = state_.rows;
  const Instant now = state_.get_runtime().get_time();
  // Entries of the deadline index can fill the memory while no expired version awaits a batch.
  const bool is_window_full = state_.memory.is_window_full() ||
                              (state_.memory.needs_persistence() &&
                               rows.get_oldest_version() == state_.versions.get_durable());
  if (!is_window_full && now < next_expiry_time_) return rows.get_oldest_version();
  const Version step_version =
      rows.find_version_at_bytes(state_.memory.get_budget().get_batch_bytes() / 8);
  if (is_window_full) {
    CIRRUS_PROBE("storage shrinks its read window for lack of memory");
    return std::min(step_version, state_.versions.get_committed());
  }
  if (step_version < state_.versions.get_window_start()) return step_version;
  next_expiry_time_ = now + kExpiryInterval;
  return state_.versions.get_window_start();
}

Task<> Persister::expire_through(Version version) {
  state_.rows.begin_expiry(version);
  while (!state_.rows.expire_changes(state_.options.slice_row_count)) {
    co_await wait_for_phase(TurnPhase::next_turn);
  }
}

bool Persister::is_batch_due(bool is_expiring) const {
  const RowTable& rows = state_.rows;

  if (rows.get_oldest_version() == state_.versions.get_durable()) return false;
  const auto batch_bytes = static_cast<uint64_t>(
      static_cast<double>(state_.memory.get_budget().get_batch_bytes()) * batch_size_fraction_);
  const bool have_writes_paused = rows.get_dirty_bytes() > 0 && rows.get_window_bytes() == 0;
  // Expiry takes no memory, so it first fills the batch. With a batch for each step of expiry,
  // their fixed cost would keep a lagging member from catching up.
  const bool is_out_of_memory = !is_expiring && state_.memory.needs_persistence();
  // A restart replays these bytes, so a batch that is much smaller does not wait for the maximum.
  const uint64_t max_replay_bytes = state_.options.max_replay_bytes;
  const uint64_t replay_limit_bytes =
      std::clamp<uint64_t>(4 * rows.get_dirty_bytes(), max_replay_bytes / 32, max_replay_bytes);
  const uint64_t deadline_bytes = state_.deadlines.get_pending_bytes();
  return have_writes_paused || state_.get_runtime().get_time() >= next_batch_time_ ||
         rows.get_dirty_bytes() + deadline_bytes >= batch_bytes || is_out_of_memory ||
         rows.get_replay_bytes() >= replay_limit_bytes || is_durability_awaited();
}

// Whether a batch now would complete a shard move or let the logs of an old generation retire.
bool Persister::is_durability_awaited() const {
  const Version version = state_.rows.get_oldest_version();
  if (state_.versions.has_durability_request_through(version)) return true;
  const std::vector<Generation>& generations = state_.context.views.get()->state.generations;
  return std::ranges::any_of(generations, [&](const Generation& generation) {
    return state_.versions.get_durable() < generation.begin_version &&
           generation.begin_version <= version;
  });
}

Task<Status> Persister::persist_batch() {
  Batch batch = co_await collect_batch(state_.rows.get_oldest_version());
  const Result<WrittenBatch> written = co_await write_to_engine(std::move(batch));
  CIRRUS_CO_RETURN_IF_ERROR(written);
  const Version version = state_.rows.get_oldest_version();

  state_.get_runtime().log(Severity::debug, "storage_persisted", "{} rows through version {}",
                           written->row_count, version);
  tenant_changes_.clear();
  state_.rows.finish_batch();
  state_.shards.discard_before(version);
  stored_bytes_ = written->stored_bytes;
  file_bytes_ = written->file_bytes;
  persisted_row_count_ += written->row_count;
  state_.versions.mark_durable(version);
  schedule_batch();
  co_return Status();
}

// The node keeps serving reads while it waits for space. The clear that would free that space
// follows the batch, so a batch whose rows have been cleared is extended to include the clear.
Task<Result<Persister::WrittenBatch>> Persister::write_to_engine(Batch first_batch) {
  Runtime& runtime = state_.get_runtime();
  const auto batch = std::make_shared<Batch>(std::move(first_batch));
  std::optional<ClearLookahead> lookahead;
  for (SpaceWaiter waiter(runtime);;) {
    const Future<Result<WrittenBatch>> attempt = runtime.get_disk().run(
        DiskLane::storage_write, [engine = state_.engine, batch]() -> Result<WrittenBatch> {
          CIRRUS_RETURN_IF_ERROR(write_batch_with_entries(*engine, batch->rows, *batch->deadlines));
          // This frees the batch outside the event loop.
          const size_t row_count = std::exchange(batch->rows, {}).rows.size();
          return WrittenBatch{row_count, estimate_stored_bytes(*engine),
                              engine->count_file_bytes()};
        });
    const Result<WrittenBatch>& written = co_await attempt;
    state_.memory.set_batch_awaiting_space(written.has_error(ErrorCode::disk_full));
    if (written.is_ok()) finish_deadline_batch(std::move(batch->deadlines));
    if (!is_awaiting_space()) co_return written;
    co_await waiter.wait_for_space(written.get_error());

    // A stream that has paused for lack of memory no longer advances the read window.
    const Version max_version = state_.memory.needs_persistence()
                                    ? state_.versions.get_committed()
                                    : state_.versions.get_window_start();
    const Version version = std::min(max_version, state_.versions.get_oldest_held());
    if (version <= state_.rows.get_oldest_version() || !is_mostly_cleared(batch->rows, version)) {
      if (!waiter.is_blocked()) continue;
      if (!lookahead.has_value()) lookahead.emplace(state_, reader_);
      const Status status = co_await lookahead->store_cleared_ranges(
          state_.memory.is_persistence_behind() ? kNever : max_version);
      CIRRUS_CO_RETURN_IF_ERROR(status);
      continue;
    }
    state_.rows.cancel_batch(std::exchange(*batch, {}).rows);
    state_.deadlines.cancel_batch();
    co_await expire_through(version);
    *batch = co_await collect_batch(version);
  }
}

void Persister::finish_deadline_batch(std::shared_ptr<const DeadlineBatch> deadlines) {
  state_.deadlines.finish_batch();
  if (deadlines->changes.empty()) return;
  // This frees the entries outside the event loop.
  static_cast<void>(state_.get_runtime().get_disk().run(
      DiskLane::storage_write, [deadlines = std::move(deadlines)]() mutable {
        deadlines.reset();
        return Status();
      }));
}

// Whether most bytes in a sample of `batch` belong to keys that are absent at `version`.
bool Persister::is_mostly_cleared(const EngineBatch& batch, Version version) {
  uint64_t sampled_bytes = 0;
  uint64_t cleared_bytes = 0;
  const size_t stride = batch.rows.size() / kMaxSampledRowCount + 1;
  for (size_t index = 0; index < batch.rows.size(); index += stride) {
    const MutationView& row = batch.rows[index];
    if (row.type == MutationType::clear || row.key >= kAbsoluteKeyEnd) continue;
    const size_t byte_count = row.key.size() + row.value.size();
    sampled_bytes += byte_count;
    const KnownValue value = state_.rows.find(row.key, version);
    if (value.has_value() && !value->has_value()) cleared_bytes += byte_count;
  }
  return 2 * cleared_bytes > sampled_bytes;
}

Task<> Persister::remove_deleted_rows() {
  while (!state_.rows.remove_deleted_rows(state_.options.slice_row_count)) {
    co_await wait_for_phase(TurnPhase::next_turn);
  }
}

Task<Persister::Batch> Persister::collect_batch(Version version) {
  EngineBatch batch;
  add_version_marker(batch, {state_.team, version, state_.versions.locate_version(version).timeline,
                             state_.versions.get_uncorrected_seed(version),
                             state_.versions.find_unsalvaged_fork(version)});
  scrubber_.add_position(batch);
  if (state_.shards.get_change_version(version) > state_.versions.get_durable()) {
    add_shard_map(batch, state_.shards.get_at(version));
  }
  for (const auto& [tenant, change] : state_.tenants.take_changes_through(version)) {
    tenant_changes_[tenant] = change.is_removal;
    if (change.is_removal) state_.deadlines.remove_tenant(tenant);
  }
  for (const auto& [tenant, is_removal] : tenant_changes_) {
    add_tenant_change(batch, tenant, is_removal);
  }

  while (!state_.rows.collect_batch(batch, 4 * state_.options.slice_row_count)) {
    co_await wait_for_phase(TurnPhase::next_turn);
  }
  std::shared_ptr<const DeadlineBatch> deadlines = state_.deadlines.begin_batch(version);
  add_deadline_records(batch, *deadlines);
  co_return Batch{std::move(batch), std::move(deadlines)};
}

// Writes are slow while memory has room, and ever faster as unpersisted changes fill it.
uint64_t Persister::choose_write_rate() const {
  if (!is_paced_) return kUnpacedBytesPerSecond;
  const double load = static_cast<double>(state_.memory.get_unpersisted_bytes()) /
                      static_cast<double>(state_.memory.get_budget().get_max_unpersisted_bytes());
  const double headroom = std::clamp(2 * (1 - load), 0.1, 1.0);
  const auto rate = static_cast<double>(state_.options.min_write_bytes_per_second);
  return static_cast<uint64_t>(rate / (headroom * headroom));
}

Task<> Persister::adapt_budget() {
  while (true) {
    const uint64_t resident_bytes = state_.get_runtime().get_usage().resident_bytes;
    const auto transfer_bytes =
        static_cast<uint64_t>(state_.transfers.get_activity() *
                              static_cast<double>(state_.memory.get_budget().get_transfer_bytes()));
    // A paused stream and idle persistence otherwise wait for each other.
    if (state_.memory.adapt_to_resident_bytes(resident_bytes -
                                              std::min(resident_bytes, transfer_bytes))) {
      state_.versions.wake_persistence();
    }
    state_.engine->set_write_rate(choose_write_rate());
    const bool is_half_full = resident_bytes > state_.options.memory_bytes / 2;
    co_await sleep_until_tick(state_.get_runtime(),
                              is_half_full ? kShortBudgetInterval : kBudgetInterval);
  }
}

}  // namespace cirrus::storage
