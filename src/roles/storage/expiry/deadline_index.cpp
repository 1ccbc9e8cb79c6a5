#include "roles/storage/expiry/deadline_index.h"

#include <algorithm>

#include "base/probe.h"

namespace cirrus::storage {
namespace {

size_t count_common_bytes(BytesView left, BytesView right) {
  return std::ranges::mismatch(left, right).in1 - left.begin();
}

}  // namespace

std::vector<TenantId> DeadlineIndex::list_tracked_tenants() const {
  std::vector<TenantId> ids;
  ids.reserve(tenants_.size());
  for (const auto& [id, tenant] : tenants_) ids.push_back(id);
  return ids;
}

void DeadlineIndex::untrack_tenant(TenantId tenant) {
  for (const auto& entry : tenants_.at(tenant).entries) memory_bytes_ -= measure_entry(entry);
  tenants_.erase(tenant);
  pending_tenants_.erase(tenant);
}

size_t DeadlineIndex::measure_entry(const Entries::value_type& entry) {
  constexpr size_t kTreeNodeBytes = 192;
  return kTreeNodeBytes + entry.first.size() + entry.second.last_key.size();
}

size_t DeadlineIndex::get_max_entry_row_count() const {
  // At `max_bytes_` an entry has 4,096 keys.
  constexpr size_t kDoublingCount = 24;
  constexpr size_t kMaxShift = 40;
  const size_t excess_bytes = memory_bytes_ - std::min(memory_bytes_, max_bytes_ / 2);
  return size_t{1} << std::min(kDoublingCount * excess_bytes / max_bytes_, kMaxShift);
}

void DeadlineIndex::insert_entry(Tenant& tenant, Bytes first_key, Entry entry) {
  const auto [position, is_new] = tenant.entries.emplace(std::move(first_key), std::move(entry));
  CIRRUS_ASSERT(is_new);
  tenant.schedule.emplace(position->second.time, position->first);
  memory_bytes_ += measure_entry(*position);
}

std::pair<Bytes, DeadlineIndex::Entry> DeadlineIndex::remove_entry(Tenant& tenant,
                                                                   Entries::iterator position) {
  memory_bytes_ -= measure_entry(*position);
  tenant.schedule.erase({position->second.time, position->first});
  auto node = tenant.entries.extract(position);
  return {std::move(node.key()), std::move(node.mapped())};
}

void DeadlineIndex::add_key(BytesView key, UnixTime deadline) {
  const auto found = tenants_.find(get_tenant_of_key(key));
  if (found == tenants_.end()) return;
  Tenant& tenant = found->second;
  Entries& entries = tenant.entries;
  const auto next = entries.upper_bound(key);
  auto nearest = next == entries.begin() ? entries.end() : std::prev(next);
  const bool is_covered = nearest != entries.end() && key <= nearest->second.last_key;
  if (is_covered && nearest->second.time <= deadline) return;

  if (!is_covered) {
    // The entry with the longer common prefix is less likely to lie beyond unrelated rows.
    if (nearest == entries.end() ||
        (next != entries.end() && count_common_bytes(key, next->first) >
                                      count_common_bytes(key, nearest->second.last_key))) {
      nearest = next;
    }
    if (nearest == entries.end() || nearest->second.row_count >= get_max_entry_row_count()) {
      pending_tenants_.insert(found->first);
      return insert_entry(tenant, Bytes(key), {Bytes(key), deadline});
    }
    CIRRUS_PROBE("an entry of the deadline index covers several keys");
  }
  auto [first_key, entry] = remove_entry(tenant, nearest);
  if (key < first_key) first_key = key;
  if (key > entry.last_key) entry.last_key = key;
  entry.time = std::min(entry.time, deadline);
  if (!is_covered) ++entry.row_count;
  insert_entry(tenant, std::move(first_key), std::move(entry));
}

void DeadlineIndex::add_unscanned_range(const KeyRange& range) {
  Bytes first_prefix = range.begin;
  first_prefix.resize(kTenantPrefixBytes);
  for (auto position = tenants_.lower_bound(get_tenant_of_key(first_prefix));
       position != tenants_.end(); ++position) {
    const KeyRange keys = make_absolute_range(position->first, {}, kUserKeyEnd);
    if (keys.begin >= range.end) return;
    KeyRange part = keys.intersect(range);
    if (part.is_empty()) continue;
    position->second.unscanned_ranges.push_back(std::move(part));
    pending_tenants_.insert(position->first);
  }
}

bool DeadlineIndex::has_due_range(TenantId tenant, UnixTime time) const {
  const auto found = tenants_.find(tenant);
  if (found == tenants_.end()) return false;
  const auto& [entries, schedule, unscanned_ranges] = found->second;
  return !unscanned_ranges.empty() || (!schedule.empty() && schedule.begin()->first <= time);
}

std::vector<KeyRange> DeadlineIndex::take_due_ranges(TenantId tenant, UnixTime time,
                                                     size_t max_row_count) {
  std::vector<KeyRange> ranges;
  if (!is_tracked(tenant)) return ranges;
  Tenant& state = tenants_.at(tenant);
  auto& [entries, schedule, unscanned_ranges] = state;
  for (size_t row_count = 0;
       row_count < max_row_count && !schedule.empty() && schedule.begin()->first <= time;) {
    auto [first_key, entry] = remove_entry(state, entries.find(schedule.begin()->second));
    ranges.push_back({std::move(first_key), get_key_after(entry.last_key)});
    row_count += entry.row_count;
  }
  if (!unscanned_ranges.empty()) {
    ranges.push_back(std::move(unscanned_ranges.front()));
    unscanned_ranges.pop_front();
  }
  if (entries.empty() && unscanned_ranges.empty()) pending_tenants_.erase(tenant);
  return ranges;
}

}  // namespace cirrus::storage
