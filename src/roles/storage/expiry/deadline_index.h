#pragma once

#include <list>
#include <map>
#include <set>
#include <vector>

#include "protocol/key_space.h"
#include "protocol/stored_value.h"

namespace cirrus::storage {

// Tells where rows may be due. It is in memory only, and does no I/O. All keys are absolute.
//
// Invariant: each row with a deadline of a tracked tenant lies in an entry whose time is not after
// that deadline, in an unscanned range, or in a range that a sweep has taken. An entry is only a
// hint, so renewals, clears and rollbacks need not change it.
//
// An entry is one key until half of `max_bytes` is used. From there on the keys of an entry grow
// exponentially with the memory, which trades the memory for rows that a sweep reads in vain.
class DeadlineIndex {
 public:
  explicit DeadlineIndex(size_t max_bytes) : max_bytes_(max_bytes) {}

  bool has_tracked_tenants() const { return !tenants_.empty(); }
  bool is_tracked(TenantId tenant) const { return tenants_.contains(tenant); }
  std::vector<TenantId> list_tracked_tenants() const;
  // The caller then adds the tenant's rows as unscanned ranges.
  void track_tenant(TenantId tenant) { tenants_.try_emplace(tenant); }
  void untrack_tenant(TenantId tenant);

  // These three ignore the keys of untracked tenants.

  // The entry that covers the `previous_deadline` of the row covers any later one too, so a usual
  // renewal needs no lookup. Pass kNoDeadline if it is unknown.
  void record_set(BytesView key, UnixTime deadline, UnixTime previous_deadline) {
    ++set_count_;
    if (previous_deadline == kNoDeadline || deadline < previous_deadline) add_key(key, deadline);
  }
  void add_key(BytesView key, UnixTime deadline);
  void add_unscanned_range(const KeyRange& range);

  // The tenants that have an entry or an unscanned range.
  const std::set<TenantId>& get_pending_tenants() const { return pending_tenants_; }
  bool has_due_range(TenantId tenant, UnixTime time) const;

  // Removes the entries through `time`, oldest first, until they have about `max_row_count` keys,
  // and then one unscanned range. The caller must add again whatever it does not clear.
  std::vector<KeyRange> take_due_ranges(TenantId tenant, UnixTime time, size_t max_row_count);

  uint64_t get_set_count() const { return set_count_; }
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  // It covers its key in `entries` through `last_key`.
  struct Entry {
    Bytes last_key;
    UnixTime time{};
    size_t row_count = 1;
  };
  using Entries = std::map<Bytes, Entry, std::less<>>;

  struct Tenant {
    Entries entries;                                    // Disjoint.
    std::set<std::pair<UnixTime, BytesView>> schedule;  // The time and the key of each entry.
    std::list<KeyRange> unscanned_ranges;
  };

  static size_t measure_entry(const Entries::value_type& entry);
  size_t get_max_entry_row_count() const;
  void insert_entry(Tenant& tenant, Bytes first_key, Entry entry);
  std::pair<Bytes, Entry> remove_entry(Tenant& tenant, Entries::iterator position);

  size_t max_bytes_;
  size_t memory_bytes_ = 0;
  uint64_t set_count_ = 0;
  std::map<TenantId, Tenant> tenants_;
  std::set<TenantId> pending_tenants_;
};

}  // namespace cirrus::storage
