#include "roles/resolver/conflict_set.h"

#include <algorithm>
#include <bit>

#include "base/probe.h"
#include "protocol/key_space.h"

namespace cirrus::resolver {

ConflictSet::ConflictSet(Version start_version, Version read_window, size_t key_table_slot_count)
    : read_window_(read_window),
      version_(start_version),
      oldest_read_version_(start_version),
      discarded_version_(start_version),
      slots_(std::bit_ceil(key_table_slot_count)) {}

void ConflictSet::begin_batch(Version version, const KeyRange& owned_range) {
  CIRRUS_ASSERT(version > version_);
  if (owned_range != owned_range_) record_ownership(owned_range);
  version_ = version;
  oldest_read_version_ = std::max(oldest_read_version_, version - read_window_);
  if (oldest_read_version_ - discarded_version_ > read_window_ / 4) discard_old_writes();
}

void ConflictSet::record_ownership(const KeyRange& owned_range) {
  const KeyRange below = {owned_range.begin, std::min(owned_range.end, owned_range_.begin)};
  const KeyRange above = {std::max(owned_range.begin, owned_range_.end), owned_range.end};
  for (const KeyRange& range : {below, above}) {
    if (!range.is_empty()) gained_ranges_.push_back({range, version_});
  }
  owned_range_ = owned_range;
}

void ConflictSet::discard_old_writes() {
  discarded_version_ = oldest_read_version_;
  boost::unordered::erase_if(tenants_, [this](auto& entry) {
    TenantWrites& writes = entry.second;
    writes.keys.discard_through(discarded_version_);
    writes.ranges.discard_through(discarded_version_);
    return writes.keys.is_empty() && writes.ranges.is_empty();
  });
  keys_.discard_through(discarded_version_);
  while (!gained_ranges_.empty() && gained_ranges_.front().version <= discarded_version_) {
    gained_ranges_.pop_front();
  }
}

void ConflictSet::prefetch(const ConflictRanges& transaction) {
  __builtin_prefetch(
      &get_slot(compute_checksum(transaction.writes.begin()->begin, transaction.tenant)));
  const auto writes = tenants_.find(transaction.tenant);
  if (writes != tenants_.end()) writes->second.keys.prefetch_end();
}

std::optional<KeyRangeView> ConflictSet::find_conflict(const ConflictRanges& transaction) {
  if (transaction.reads.empty()) return std::nullopt;
  TenantWrites& writes = tenants_[transaction.tenant];
  for (const KeyRangeView& read : transaction.reads) {
    if (has_conflict(writes, transaction, read)) return read;
  }
  return std::nullopt;
}

void ConflictSet::record_writes(const ConflictRanges& transaction) {
  TenantWrites& writes = tenants_[transaction.tenant];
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
    return writes.ranges.append(keys_.store_range(range, version_), version_);
  }
  writes.keys.append(keys_.store_range(range, version_), version_);
  const uint64_t key_hash = compute_checksum(range.begin, tenant);
  KeySlot& slot = get_slot(key_hash);
  const bool is_same_key = slot.key_hash == key_hash && slot.tenant == tenant;
  slot = {tenant, key_hash, version_, is_same_key ? slot.evicted_version : slot.version};
}

}  // namespace cirrus::resolver
