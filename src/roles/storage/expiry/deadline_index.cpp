// The entries, sweeps and batches of a DeadlineIndex.

#include "roles/storage/expiry/deadline_index.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus::storage {

DeadlineIndex::DeadlineIndex(const StoredDeadlines& stored)
    : read_point_(stored.read_point), is_stored_index_obsolete_(stored.is_obsolete) {
  for (const auto& [id, record] : stored.records) {
    Tenant& tenant = tenants_[id];
    tenant.record = record;
    tenant.has_unmeasured_entries = true;
    for (size_t index = 0; index < kDeadlineQueueCount; ++index) {
      tenant.queues[index].cursor.time = record.first_times[index];
    }
    update_schedule(id, tenant);
    if (record.scan_key.has_value()) scanning_tenants_.insert(id);
  }
}

size_t DeadlineIndex::measure_entry(const DeadlineEntry& entry) {
  // A slot of the tree, a mutation of the batch, and the prefix of the engine's key.
  constexpr size_t kOverheadBytes = 144;
  return kOverheadBytes + 2 * entry.key.size();
}

DeadlineIndex::Tenant* DeadlineIndex::find_tenant(TenantId id) {
  const auto position = tenants_.find(id);
  return position == tenants_.end() ? nullptr : &position->second;
}

DeadlineIndex::Tenant& DeadlineIndex::find_or_track(TenantId id) {
  const auto [position, is_new] = tenants_.try_emplace(id);
  if (is_new) start_scan(id, position->second);
  return position->second;
}

void DeadlineIndex::remove_tenant(TenantId tenant) {
  const auto node = tenants_.extract(tenant);
  if (node.empty()) return;
  for (const DeadlineEntry& entry : node.mapped().pending) pending_bytes_ -= measure_entry(entry);
  schedule_.erase({node.mapped().scheduled_time, tenant});
  scanning_tenants_.erase(tenant);
  changed_tenants_.erase(tenant);
  removed_tenants_.push_back(tenant);
}

void DeadlineIndex::add_key(BytesView key, UnixTime deadline) {
  const TenantId id = get_tenant_of_key(key);
  const UnixTime time = std::clamp(deadline, UnixTime(), UnixTime::max() - UnixTime(1));
  insert_entry(id, find_or_track(id), {time, Bytes(get_relative_key(key))});
}

void DeadlineIndex::add_fetched_key(BytesView key, UnixTime deadline) {
  add_key(key, deadline);
  reset_sizes(tenants_.at(get_tenant_of_key(key)));
}

void DeadlineIndex::insert_entry(TenantId id, Tenant& tenant, DeadlineEntry entry) {
  if (tenant.pending.empty()) changed_tenants_.insert(id);
  const auto [position, is_new] = tenant.pending.insert(std::move(entry));
  if (is_new) pending_bytes_ += measure_entry(*position);
  if (position->time < tenant.scheduled_time) update_schedule(id, tenant);
}

void DeadlineIndex::update_schedule(TenantId id, Tenant& tenant) {
  UnixTime time = std::min(tenant.queues[0].cursor.time, tenant.queues[1].cursor.time);
  if (!tenant.pending.empty()) time = std::min(time, tenant.pending.begin()->time);
  if (tenant.written != nullptr && tenant.next_written != tenant.written->entries.end()) {
    time = std::min(time, tenant.next_written->time);
  }
  schedule_.erase({std::exchange(tenant.scheduled_time, time), id});
  if (time != UnixTime::max()) schedule_.emplace(time, id);
}

std::vector<TenantId> DeadlineIndex::list_due_tenants(UnixTime time) const {
  std::vector<TenantId> ids;
  for (const auto& [first_time, id] : schedule_) {
    if (first_time > time) break;
    ids.push_back(id);
  }
  return ids;
}

bool DeadlineIndex::has_due_entry(TenantId tenant, UnixTime time) const {
  const auto position = tenants_.find(tenant);
  return position != tenants_.end() && position->second.scheduled_time <= time;
}

std::optional<DeadlineIndex::Cursor> DeadlineIndex::begin_sweep(TenantId tenant,
                                                                UnixTime due_time) {
  const bool is_new = sweeps_.try_emplace(tenant).second;
  CIRRUS_ASSERT(is_new);
  const Tenant* state = find_tenant(tenant);
  if (state == nullptr) return std::nullopt;
  const uint8_t index = state->queues[1].cursor < state->queues[0].cursor ? 1 : 0;
  if (state->queues[index].cursor.time > due_time) return std::nullopt;
  return Cursor{{tenant, index}, state->queues[index].cursor};
}

void DeadlineIndex::consume_page(const Cursor& cursor, DeadlinePage page) {
  const auto [id, index] = cursor.queue;
  Tenant* tenant = find_tenant(id);
  if (tenant == nullptr || tenant->is_queue_obsolete(index)) return;
  Sweep& sweep = sweeps_.at(id);
  Queue& queue = tenant->queues[index];
  queue.cursor = std::min(page.next, sweep.first_stored);
  queue.needs_clearing |= !page.entries.empty();
  sweep.entries = std::move(page.entries);
  changed_tenants_.insert(id);
  update_schedule(id, *tenant);
}

const std::vector<DeadlineEntry>& DeadlineIndex::take_entries(TenantId tenant,
                                                              DeadlineLimits limits) {
  std::vector<DeadlineEntry>& entries = sweeps_.at(tenant).entries;
  Tenant* state = find_tenant(tenant);
  if (state == nullptr) return entries;
  if (state->written != nullptr) {
    for (auto& next = state->next_written;
         next != state->written->entries.end() && limits.deduct_entry(*next); ++next) {
      entries.push_back(*next);
    }
  }
  auto end = state->pending.begin();
  for (; end != state->pending.end() && limits.deduct_entry(*end); ++end) {
    pending_bytes_ -= measure_entry(*end);
    entries.push_back(*end);
  }
  state->pending.erase(state->pending.begin(), end);
  update_schedule(tenant, *state);
  return entries;
}

std::vector<DeadlineEntry> DeadlineIndex::peek_unstored_entries(TenantId tenant,
                                                                UnixTime first_time,
                                                                DeadlineLimits& limits) const {
  std::vector<DeadlineEntry> result;
  const auto add_entries = [&](const DeadlineEntries& entries) {
    for (auto next = entries.lower_bound({first_time});
         next != entries.end() && limits.deduct_entry(*next); ++next) {
      result.push_back(*next);
    }
  };
  const auto position = tenants_.find(tenant);
  if (position == tenants_.end()) return result;
  if (position->second.written != nullptr) add_entries(position->second.written->entries);
  add_entries(position->second.pending);
  return result;
}

std::vector<DeadlineIndex::Cursor> DeadlineIndex::list_cursors_from(TenantId tenant,
                                                                    UnixTime first_time) const {
  std::vector<Cursor> cursors;
  const auto position = tenants_.find(tenant);
  for (uint8_t index = 0; position != tenants_.end() && index < kDeadlineQueueCount; ++index) {
    const DeadlineEntry& first = position->second.queues[index].cursor;
    if (first.time != UnixTime::max()) {
      cursors.push_back({{tenant, index}, std::max(first, DeadlineEntry{first_time})});
    }
  }
  return cursors;
}

std::shared_ptr<const DeadlineBatch> DeadlineIndex::begin_batch(Version version) {
  CIRRUS_ASSERT(batch_ == nullptr);
  for (const auto& [id, sweep] : sweeps_) {
    Tenant* tenant = find_tenant(id);
    if (tenant == nullptr) continue;
    for (const DeadlineEntry& entry : sweep.entries) insert_entry(id, *tenant, entry);
  }
  const auto batch = std::make_shared<DeadlineBatch>();
  batch->clears_index = std::exchange(is_stored_index_obsolete_, false);
  batch->removed_tenants = std::exchange(removed_tenants_, {});
  batch->version = version;
  if (read_point_.version <= version) read_point_ = {};
  if (!tenants_.empty()) batch->read_point = read_point_;
  batch->changes.reserve(changed_tenants_.size());
  for (const TenantId id : std::exchange(changed_tenants_, {})) {
    Tenant& tenant = tenants_.at(id);
    tenant.written = &batch->changes.emplace_back(take_change(id, tenant, *batch));
    tenant.next_written = tenant.written->entries.begin();
  }
  batch_bytes_ = std::exchange(pending_bytes_, 0);
  batch_ = batch;
  return batch_;
}

DeadlineBatch::TenantChange DeadlineIndex::take_change(TenantId id, Tenant& tenant,
                                                       DeadlineBatch& batch) {
  DeadlineBatch::TenantChange change{id, tenant.record, std::exchange(tenant.pending, {})};
  change.record.first_times.clear();
  for (uint8_t index = 0; index < kDeadlineQueueCount; ++index) {
    Queue& queue = tenant.queues[index];
    if (std::exchange(queue.needs_clearing, false)) {
      batch.consumed_ranges.push_back(DeadlineQueueId{id, index}.get_range_before(queue.cursor));
    }
    const bool has_new_entries = index == change.record.current_queue && !change.entries.empty();
    change.record.first_times.push_back(std::min(
        queue.cursor.time, has_new_entries ? change.entries.begin()->time : UnixTime::max()));
  }
  return change;
}

// A cursor that moves back may return some entries again, which only costs their reads.
void DeadlineIndex::finish_batch() {
  for (const DeadlineBatch::TenantChange& change : batch_->changes) {
    Tenant* tenant = find_tenant(change.tenant);
    const uint8_t index = change.record.current_queue;
    if (tenant == nullptr || tenant->written != &change || change.entries.empty() ||
        tenant->is_queue_obsolete(index)) {
      continue;
    }
    tenant->has_unmeasured_entries = true;
    Queue& queue = tenant->queues[index];
    if (tenant->next_written != change.entries.begin()) {
      queue.needs_clearing = true;
      changed_tenants_.insert(change.tenant);
    }
    if (tenant->next_written == change.entries.end()) continue;
    queue.cursor = std::min(queue.cursor, *tenant->next_written);
    if (const auto sweep = sweeps_.find(change.tenant); sweep != sweeps_.end()) {
      sweep->second.first_stored = std::min(sweep->second.first_stored, *tenant->next_written);
    }
  }
  release_batch();
}

void DeadlineIndex::cancel_batch() {
  is_stored_index_obsolete_ = batch_->clears_index;
  removed_tenants_.insert(removed_tenants_.end(), batch_->removed_tenants.begin(),
                          batch_->removed_tenants.end());
  for (const DeadlineBatch::TenantChange& change : batch_->changes) {
    Tenant* tenant = find_tenant(change.tenant);
    if (tenant == nullptr) continue;
    for (Queue& queue : tenant->queues) queue.needs_clearing = true;
    changed_tenants_.insert(change.tenant);
    if (change.entries.empty()) continue;
    CIRRUS_PROBE("a scan replaces the deadline entries of a refused batch");
    start_scan(change.tenant, *tenant);
  }
  release_batch();
}

void DeadlineIndex::release_batch() {
  for (const DeadlineBatch::TenantChange& change : batch_->changes) {
    Tenant* tenant = find_tenant(change.tenant);
    if (tenant == nullptr) continue;
    tenant->written = nullptr;
    update_schedule(change.tenant, *tenant);
  }
  batch_.reset();
  batch_bytes_ = 0;
  ++ended_batch_count_;
}

}  // namespace cirrus::storage
