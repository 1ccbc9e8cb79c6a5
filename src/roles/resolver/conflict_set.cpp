#include "roles/resolver/conflict_set.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/probe.h"
#include "protocol/key_space.h"

namespace cirrus::resolver {

ConflictSet::ConflictSet(Version start_version, Version read_window, const ResolverOptions& options)
    : read_window_(read_window),
      version_(start_version),
      oldest_read_version_(start_version),
      budget_{.max_tree_version_span = read_window / 2, .max_bytes = options.max_history_bytes},
      slots_(std::bit_ceil(options.key_table_slot_count)) {}

void ConflictSet::begin_batch(Version version, const KeyRange& owned_range) {
  CIRRUS_ASSERT(version > version_);
  if (owned_range != owned_range_) record_ownership(owned_range);
  const Version elapsed_versions = version - std::exchange(version_, version);
  oldest_read_version_ = std::max(oldest_read_version_, version - read_window_);
  while (!gained_ranges_.empty() && gained_ranges_.front().version <= oldest_read_version_) {
    gained_ranges_.pop_front();
  }
  sweep_tenants(elapsed_versions);
}

void ConflictSet::record_ownership(const KeyRange& owned_range) {
  const KeyRange below = {owned_range.begin, std::min(owned_range.end, owned_range_.begin)};
  const KeyRange above = {std::max(owned_range.begin, owned_range_.end), owned_range.end};
  for (const KeyRange& range : {below, above}) {
    if (!range.is_empty()) gained_ranges_.push_back({range, version_});
  }
  owned_range_ = owned_range;
}

// Visits each tenant four times in a read window. A pass over all of them at once would delay every
// commit by about a microsecond for each tenant. No query reaches the writes that await a visit.
void ConflictSet::sweep_tenants(Version elapsed_versions) {
  const double share =
      4 * static_cast<double>(elapsed_versions) / static_cast<double>(read_window_);
  due_visit_count_ += std::min(1.0, share) * static_cast<double>(sweep_order_.size());
  for (; due_visit_count_ >= 1 && !sweep_order_.empty(); --due_visit_count_) {
    const auto entry = tenants_.find(sweep_order_.front());
    sweep_order_.pop_front();
    TenantWrites& writes = entry->second;
    writes.keys.discard_through(oldest_read_version_);
    writes.ranges.discard_through(oldest_read_version_);
    if (writes.keys.is_empty() && writes.ranges.is_empty()) {
      tenants_.erase(entry);
    } else {
      sweep_order_.push_back(entry->first);
    }
  }
}

ConflictSet::TenantWrites& ConflictSet::find_or_add_tenant(TenantId tenant) {
  const auto [entry, is_new] = tenants_.try_emplace(tenant, budget_);
  if (is_new) sweep_order_.push_back(tenant);
  return entry->second;
}

void ConflictSet::prefetch(const ConflictRanges& transaction) {
  __builtin_prefetch(
      &get_slot(compute_checksum(transaction.writes.begin()->begin, transaction.tenant)));
  const auto writes = tenants_.find(transaction.tenant);
  if (writes != tenants_.end()) writes->second.keys.prefetch_end();
}

std::optional<KeyRangeView> ConflictSet::find_conflict(const ConflictRanges& transaction) {
  if (transaction.reads.empty()) return std::nullopt;
  TenantWrites& writes = find_or_add_tenant(transaction.tenant);
  for (const KeyRangeView& read : transaction.reads) {
    if (has_conflict(writes, transaction, read)) return read;
  }
  return std::nullopt;
}

void ConflictSet::record_writes(const ConflictRanges& transaction) {
  TenantWrites& writes = find_or_add_tenant(transaction.tenant);
  for (const KeyRangeView& write : transaction.writes) {
    record_write(writes, transaction.tenant, write);
  }
}

bool ConflictSet::has_conflict(TenantWrites& writes, const ConflictRanges& transaction,
                               KeyRangeView read) {
  if (read.begin >= read.end) return false;
  const Version read_version = transaction.read_version;
  const bool has_key_conflict = read.is_single_key()
                                    ? is_key_written(writes, transaction, read)
                                    : writes.keys.intersects_after(read, read_version);
  return has_key_conflict || writes.ranges.intersects_after(read, read_version) ||
         is_range_gained(transaction, read);
}

// Two keys of one tenant with the same 64-bit hash can cause a false conflict, never a missed one.
bool ConflictSet::is_key_written(TenantWrites& writes, const ConflictRanges& transaction,
                                 KeyRangeView read) {
  const uint64_t key_hash = compute_checksum(read.begin, transaction.tenant);
  const KeySlot& slot = get_slot(key_hash);
  if (slot.version <= transaction.read_version) return false;
  if (slot.key_hash == key_hash && slot.tenant == transaction.tenant) return true;
  if (slot.evicted_version <= transaction.read_version) return false;
  return writes.keys.intersects_after(read, transaction.read_version);
}

bool ConflictSet::is_range_gained(const ConflictRanges& transaction, KeyRangeView read) const {
  for (auto gained = gained_ranges_.rbegin();
       gained != gained_ranges_.rend() && gained->version > transaction.read_version; ++gained) {
    if (gained->range.intersects(make_absolute_range(transaction.tenant, read.begin, read.end))) {
      CIRRUS_PROBE("a read precedes the handover of its range to a resolver");
      return true;
    }
  }
  return false;
}

void ConflictSet::record_write(TenantWrites& writes, TenantId tenant, KeyRangeView range) {
  if (range.begin >= range.end) return;
  if (!range.is_single_key()) {
    return writes.ranges.append(range, version_);
  }
  writes.keys.append(range, version_);
  const uint64_t key_hash = compute_checksum(range.begin, tenant);
  KeySlot& slot = get_slot(key_hash);
  const bool is_same_key = slot.key_hash == key_hash && slot.tenant == tenant;
  slot = {tenant, key_hash, version_, is_same_key ? slot.evicted_version : slot.version};
}

}  // namespace cirrus::resolver
