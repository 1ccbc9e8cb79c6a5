// The scans and rebuilds of a DeadlineIndex.

#include <algorithm>

#include "base/probe.h"
#include "roles/storage/expiry/deadline_index.h"

namespace cirrus::storage {
namespace {

// A rebuild reads at most this many bytes of rows for each byte of entries.
constexpr uint64_t kMaxRowBytesPerEntryByte = 16;
constexpr uint64_t kEntryGrowthFactor = 2;
constexpr uint64_t kRowShrinkFactor = 3;

}  // namespace

void DeadlineIndex::start_scan(TenantId id, Tenant& tenant) {
  tenant.record.scan_key = Bytes();
  tenant.is_scan_step_valid = false;
  scanning_tenants_.insert(id);
  changed_tenants_.insert(id);
  ++scan_start_count_;
}

KeyRange DeadlineIndex::begin_scan_step(TenantId tenant) {
  Tenant& state = tenants_.at(tenant);
  state.is_scan_step_valid = true;
  return make_absolute_range(tenant, *state.record.scan_key, kUserKeyEnd);
}

void DeadlineIndex::end_scan_step(TenantId tenant, const std::optional<Bytes>& next_key) {
  Tenant* state = find_tenant(tenant);
  if (state == nullptr || !state->is_scan_step_valid) return;
  changed_tenants_.insert(tenant);
  if (next_key.has_value()) {
    state->record.scan_key = Bytes(get_relative_key(*next_key));
    return;
  }
  state->record.scan_key.reset();
  scanning_tenants_.erase(tenant);
  Queue& former_queue = state->queues[1 - state->record.current_queue];
  // The batch in flight may store entries in it.
  former_queue.needs_clearing |=
      former_queue.cursor != DeadlineEntry() || state->written != nullptr;
  former_queue.cursor = {};
  update_schedule(tenant, *state);
  reset_sizes(*state);
}

void DeadlineIndex::restart_scans(const KeyRange& range) {
  Bytes first_prefix = range.begin;
  first_prefix.resize(kTenantPrefixBytes);
  for (auto position = tenants_.lower_bound(get_tenant_of_key(first_prefix));
       position != tenants_.end() && make_absolute_key(position->first, {}) < range.end;
       ++position) {
    start_scan(position->first, position->second);
  }
}

void DeadlineIndex::record_read_version(const History& history, StreamId stream, Version version) {
  follow_history(history, stream);
  if (version > read_point_.version) read_point_ = history.locate_version(version, stream);
}

void DeadlineIndex::follow_history(const History& history, StreamId stream) {
  if (read_point_.version == 0 || history.contains(read_point_, stream)) return;
  CIRRUS_PROBE("a recovery has lost a version that the deadline index reflects");
  read_point_ = {};
  restart_scans({{}, Bytes(kAbsoluteKeyEnd)});
}

void DeadlineIndex::reset_sizes(Tenant& tenant) const {
  tenant.record.min_entry_bytes.reset();
  tenant.record.max_row_bytes = 0;
  tenant.min_measured_batch_count = ended_batch_count_ + (batch_ == nullptr ? 1 : 2);
  tenant.has_unmeasured_entries = true;
}

std::vector<DeadlineQueueId> DeadlineIndex::take_rebuild_candidates(uint64_t min_entry_bytes) {
  std::vector<DeadlineQueueId> queues;
  for (auto& [id, tenant] : tenants_) {
    const DeadlineRecord& record = tenant.record;
    if (record.scan_key.has_value() || ended_batch_count_ < tenant.min_measured_batch_count) {
      continue;
    }
    if (std::exchange(tenant.has_unmeasured_entries, false) ||
        tenant.measured_entry_bytes >= min_entry_bytes) {
      queues.push_back({id, record.current_queue});
    }
  }
  return queues;
}

bool DeadlineIndex::record_sizes(TenantId tenant, uint64_t entry_bytes, uint64_t row_bytes) {
  Tenant* state = find_tenant(tenant);
  if (state == nullptr || state->record.scan_key.has_value() ||
      ended_batch_count_ < state->min_measured_batch_count) {
    return false;
  }
  state->measured_entry_bytes = entry_bytes;
  DeadlineRecord& record = state->record;
  if (!record.min_entry_bytes.has_value()) changed_tenants_.insert(tenant);
  // Entries that grow with the rows, as in a bulk load, are no sign of outdated ones.
  if (record.min_entry_bytes.has_value() && record.max_row_bytes > 0 &&
      row_bytes > record.max_row_bytes) {
    const double growth =
        static_cast<double>(row_bytes) / static_cast<double>(record.max_row_bytes);
    record.min_entry_bytes = static_cast<uint64_t>(std::min(
        growth * static_cast<double>(*record.min_entry_bytes), static_cast<double>(entry_bytes)));
  }
  record.min_entry_bytes = std::min(record.min_entry_bytes.value_or(entry_bytes), entry_bytes);
  record.max_row_bytes = std::max(record.max_row_bytes, row_bytes);
  return entry_bytes > row_bytes / kMaxRowBytesPerEntryByte &&
         (entry_bytes > kEntryGrowthFactor * *record.min_entry_bytes ||
          row_bytes < record.max_row_bytes / kRowShrinkFactor);
}

void DeadlineIndex::begin_rebuild(TenantId tenant) {
  CIRRUS_PROBE("storage rebuilds the deadline index of a tenant");
  Tenant& state = tenants_.at(tenant);
  CIRRUS_ASSERT(!state.record.scan_key.has_value());
  state.record.current_queue ^= 1;
  start_scan(tenant, state);
}

}  // namespace cirrus::storage
