#include "roles/resolver/conflict_set.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/probe.h"
#include "protocol/key_space.h"

namespace cirrus::resolver {
namespace {

// A first read is rarely this far behind the commits, so earlier writes are not worth a scan.
constexpr Version kScanHorizon = kVersionsPerSecond / 10;
// Limits the scans for one tenant to about 2% of a core.
constexpr int64_t kScanStepsPerVersion = 2;
// Each scan may use only a part of the allowance, so all scans shorten as their rate rises.
constexpr int64_t kScansPerAllowance = 128;

}  // namespace

ConflictSet::ConflictSet(Version start_version, Version read_window, const ResolverOptions& options,
                         uint64_t hash_seed)
    : hash_seed_(hash_seed),
      read_window_(read_window),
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
    writes.histories->keys.discard_through(oldest_read_version_);
    writes.histories->ranges.discard_through(oldest_read_version_);
    if (writes.histories->keys.is_empty() && writes.histories->ranges.is_empty() &&
        writes.unlisted_write_version <= oldest_read_version_) {
      tenants_.erase(entry);
    } else {
      sweep_order_.push_back(entry->first);
    }
  }
}

ConflictSet::TenantWrites& ConflictSet::find_or_add_tenant(TenantId tenant) {
  TenantWrites& writes = tenants_[tenant];
  if (writes.histories == nullptr) {
    writes.histories = std::make_unique<Histories>(budget_);
    sweep_order_.push_back(tenant);
  }
  return writes;
}

void ConflictSet::prefetch_tenant(TenantId tenant, KeyRangeView range, bool needs_history) {
  __builtin_prefetch(&get_slot(hash_key(tenant, range.begin)));
  if (!needs_history) return;
  const auto entry = tenants_.find(tenant);
  if (entry != tenants_.end()) __builtin_prefetch(&entry->second.histories->keys);
}

void ConflictSet::prefetch_history(TenantId tenant) const {
  const auto entry = tenants_.find(tenant);
  if (entry != tenants_.end()) entry->second.histories->keys.prefetch_end();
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
  if (transaction.has_unlisted_writes) writes.unlisted_write_version = version_;
}

Version ConflictSet::find_last_write(const FirstRead& read, Version commit_lag) {
  if (read.range.begin >= read.range.end || !is_owned(read)) return LastWrites::kUnknown;
  Version version = std::max(oldest_read_version_, unlisted_write_version_);
  version = find_last_handover(read.tenant, read.range, version);
  const auto entry = tenants_.find(read.tenant);
  if (entry == tenants_.end()) return version;
  TenantWrites& writes = entry->second;
  if (read.range.is_single_key()) version = std::max(version, find_last_key_write(read));
  return std::max({version, writes.unlisted_write_version,
                   scan_for_last_write(writes, read.range, commit_lag)});
}

Version ConflictSet::find_last_key_write(const FirstRead& read) {
  const uint64_t key_hash = hash_key(read.tenant, read.range.begin);
  const KeySlot& slot = get_slot(key_hash);
  return slot.has_key(read.tenant, key_hash) ? slot.version : slot.evicted_version;
}

Version ConflictSet::scan_for_last_write(TenantWrites& writes, KeyRangeView range,
                                         Version commit_lag) const {
  // What delays the commits also delays their way to the storage nodes.
  const Version horizon = std::max(version_ - 2 * commit_lag - kScanHorizon, oldest_read_version_);
  const Version charge_version =
      std::max({writes.scan_charge_version, version_ - kScanHorizon, oldest_read_version_});
  const int64_t max_step_count =
      (version_ - charge_version) * kScanStepsPerVersion / kScansPerAllowance;
  int64_t step_count = max_step_count;
  Version version = writes.range_write_version;
  if (version > horizon)
    version = writes.histories->ranges.find_last_write(range, horizon, step_count);
  if (!range.is_single_key()) {
    version = std::max(version, writes.histories->keys.find_last_write(range, horizon, step_count));
  }
  writes.scan_charge_version =
      charge_version + (max_step_count - step_count) / kScanStepsPerVersion;
  return version;
}

bool ConflictSet::is_owned(const FirstRead& read) const {
  const bool is_inner_tenant = get_tenant_of_key(owned_range_.begin) < read.tenant &&
                               read.tenant < get_tenant_of_key(owned_range_.end);
  return is_inner_tenant ||
         owned_range_.contains(make_absolute_range(read.tenant, read.range.begin, read.range.end));
}

bool ConflictSet::has_conflict(TenantWrites& writes, const ConflictRanges& transaction,
                               KeyRangeView read) {
  if (read.begin >= read.end) return false;
  const Version read_version = transaction.read_version;
  const bool has_key_conflict = read.is_single_key()
                                    ? is_key_written(writes, transaction, read)
                                    : writes.histories->keys.intersects_after(read, read_version);
  return has_key_conflict ||
         (writes.range_write_version > read_version &&
          writes.histories->ranges.intersects_after(read, read_version)) ||
         find_last_handover(transaction.tenant, read, read_version) > read_version;
}

// Two keys of one tenant with the same 64-bit hash can cause a false conflict, never a missed one.
bool ConflictSet::is_key_written(TenantWrites& writes, const ConflictRanges& transaction,
                                 KeyRangeView read) {
  const uint64_t key_hash = hash_key(transaction.tenant, read.begin);
  const KeySlot& slot = get_slot(key_hash);
  if (slot.version <= transaction.read_version) return false;
  if (slot.has_key(transaction.tenant, key_hash)) return true;
  if (slot.evicted_version <= transaction.read_version) return false;
  return writes.histories->keys.intersects_after(read, transaction.read_version);
}

Version ConflictSet::find_last_handover(TenantId tenant, KeyRangeView range,
                                        Version min_version) const {
  for (auto gained = gained_ranges_.rbegin();
       gained != gained_ranges_.rend() && gained->version > min_version; ++gained) {
    if (gained->range.intersects(make_absolute_range(tenant, range.begin, range.end))) {
      CIRRUS_PROBE("a read precedes the handover of its range to a resolver");
      return gained->version;
    }
  }
  return min_version;
}

void ConflictSet::record_write(TenantWrites& writes, TenantId tenant, KeyRangeView range) {
  if (range.begin >= range.end) return;
  if (!range.is_single_key()) {
    writes.range_write_version = version_;
    return writes.histories->ranges.append(range, version_);
  }
  writes.histories->keys.append(range, version_);
  const uint64_t key_hash = hash_key(tenant, range.begin);
  KeySlot& slot = get_slot(key_hash);
  const bool is_same_key = slot.has_key(tenant, key_hash);
  slot = {tenant, key_hash, version_, is_same_key ? slot.evicted_version : slot.version};
}

}  // namespace cirrus::resolver
