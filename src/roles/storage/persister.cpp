#include "roles/storage/persister.h"

#include "base/probe.h"

namespace cirrus::storage {
namespace {

// The least delay between batches that are smaller than the batch size.
constexpr Duration kMinBatchInterval = 200ms;

}  // namespace

Task<> Persister::persist_batches() {
  while (true) {
    const std::optional<Version> version = choose_batch_version();
    if (!version.has_value()) {
      co_await state_.persistence_needed.wait();
      continue;
    }
    EngineBatch batch = co_await collect_batch(*version);
    const size_t row_count = batch.rows.size();
    const auto job = state_.get_runtime().get_disk().run(
        DiskLane::storage_write,
        [engine = state_.engine, batch = std::move(batch)]() -> Result<uint64_t> {
          CIRRUS_RETURN_IF_ERROR(write_batch(*engine, batch));
          return estimate_stored_bytes(*engine);
        });
    const Result<uint64_t>& stored_bytes = co_await job;
    if (!stored_bytes.is_ok()) co_return state_.fail(stored_bytes.get_error());

    state_.get_runtime().log(Severity::debug, "storage_persisted", "{} rows through version {}",
                             row_count, *version);
    state_.rows.finish_batch();
    state_.has_complete_durable_copy = state_.shards.get_at(*version).is_owned_data_complete();
    state_.stored_bytes = *stored_bytes;
    state_.counters.persisted_row_count += row_count;
    state_.durable.advance_to(*version);
    auto& requested = state_.requested_durable_versions;
    requested.erase(requested.begin(), requested.upper_bound(*version));
    last_batch_time_ = state_.get_runtime().get_time();
    state_.eviction_needed.notify_all();
  }
}

std::optional<Version> Persister::choose_batch_version() const {
  const StorageOptions& options = state_.options;
  const uint64_t unpersisted_bytes = state_.rows.get_unpersisted_bytes();
  const bool is_window_full = unpersisted_bytes > options.get_max_window_bytes();
  const Version limit = is_window_full ? state_.committed.get() : state_.window_start;
  if (limit <= state_.durable.get()) return std::nullopt;
  if (unpersisted_bytes >= options.get_batch_bytes()) {
    const Version version = state_.rows.find_version_at_bytes(options.get_batch_bytes());
    if (is_window_full) CIRRUS_PROBE("storage shrinks its read window for lack of memory");
    if (is_window_full || version <= limit) return std::min(version, limit);
  }
  const Duration age = state_.get_runtime().get_time() - last_batch_time_;
  const bool is_due =
      age >= options.persist_interval || (age >= kMinBatchInterval && is_durability_awaited());
  return is_due ? std::optional(limit) : std::nullopt;
}

// Whether a batch now would complete a shard move or let the logs of an old generation retire.
bool Persister::is_durability_awaited() const {
  const auto& requested = state_.requested_durable_versions;
  if (!requested.empty() && *requested.begin() <= state_.window_start) return true;
  const std::vector<Generation>& generations = state_.context.views.get()->state.generations;
  return std::ranges::any_of(generations, [&](const Generation& generation) {
    return state_.durable.get() < generation.begin_version &&
           generation.begin_version <= state_.window_start;
  });
}

Task<EngineBatch> Persister::collect_batch(Version version) {
  EngineBatch batch;
  add_version_marker(batch, {state_.team, version});
  if (state_.shards.get_change_version(version) > state_.durable.get()) {
    add_shard_map(batch, state_.shards.get_at(version));
  }
  state_.shards.discard_before(version);
  for (const auto& [tenant, change] : state_.tenants.take_changes_through(version)) {
    add_tenant_change(batch, tenant, change.is_removal);
  }
  state_.rows.begin_batch(version);
  while (!state_.rows.collect_batch(batch, state_.options.slice_row_count)) {
    co_await wait_for_phase(TurnPhase::next_turn);
  }
  co_return batch;
}

Task<> Persister::evict_rows() {
  RowTable& rows = state_.rows;
  const size_t slice_row_count = state_.options.slice_row_count;
  const size_t max_bytes = state_.options.get_row_table_bytes();
  const size_t target_bytes = max_bytes - max_bytes / 1024;
  while (true) {
    co_await state_.eviction_needed.wait();
    while (rows.has_removable_deleted_rows()) {
      rows.remove_deleted_rows(slice_row_count);
      co_await wait_for_phase(TurnPhase::next_turn);
    }
    // After a whole sweep without progress, only persistence or time can free a row.
    size_t fruitless_row_count = 0;
    while (rows.get_memory_bytes() > target_bytes && fruitless_row_count < rows.get_row_count()) {
      const size_t removed_count = rows.evict(target_bytes, 4 * slice_row_count);
      fruitless_row_count = removed_count > 0 ? 0 : fruitless_row_count + 4 * slice_row_count;
      co_await wait_for_phase(TurnPhase::next_turn);
    }
    if (rows.get_memory_bytes() > max_bytes) co_await sleep_for(10ms);
  }
}

}  // namespace cirrus::storage
