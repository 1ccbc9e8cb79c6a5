#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/hash_map.h"
#include "protocol/resolver_messages.h"
#include "roles/resolver/resolver.h"
#include "roles/resolver/write_history.h"

namespace cirrus::resolver {

// The writes of the read window. It accepts a transaction if no write after its read version
// intersects one of its reads.
class ConflictSet {
 public:
  // Read versions below `start_version` are too old.
  ConflictSet(Version start_version, Version read_window, const ResolverOptions& options);
  ConflictSet(const ConflictSet&) = delete;
  ConflictSet& operator=(const ConflictSet&) = delete;

  // Keys that `owned_range` adds to the previous batch's count as written at the previous batch's
  // version, because another resolver holds their history. Requires: versions increase.
  void begin_batch(Version version, const KeyRange& owned_range);

  // Starts loading the memory that the transaction will need. Call it a few transactions ahead.
  void prefetch(const ConflictRanges& transaction);

  bool is_too_old(const ConflictRanges& transaction) const {
    return !transaction.reads.empty() && transaction.read_version < oldest_read_version_;
  }

  // Returns a read that a recorded write invalidates. Requires: !is_too_old(transaction).
  std::optional<KeyRangeView> find_conflict(const ConflictRanges& transaction);

  // Records the writes at the current batch's version.
  void record_writes(const ConflictRanges& transaction);

  size_t get_history_byte_size() const { return budget_.used_bytes; }
  size_t get_tenant_count() const { return tenants_.size(); }

 private:
  struct TenantWrites {
    explicit TenantWrites(HistoryBudget& budget) : keys(budget), ranges(budget) {}

    WriteHistory keys;
    WriteHistory ranges;
  };

  // A direct-mapped cache that decides most reads of single keys without the history.
  struct KeySlot {
    TenantId tenant = 0;
    uint64_t key_hash = 0;
    Version version = 0;
    Version evicted_version = 0;  // The newest write of any other key of this slot.
  };

  struct GainedRange {
    KeyRange range;
    Version version = 0;
  };

  bool has_conflict(TenantWrites& writes, const ConflictRanges& transaction, KeyRangeView read);
  bool is_key_written(TenantWrites& writes, const ConflictRanges& transaction, KeyRangeView read);
  bool is_range_gained(const ConflictRanges& transaction, KeyRangeView read) const;
  void record_write(TenantWrites& writes, TenantId tenant, KeyRangeView range);
  void record_ownership(const KeyRange& owned_range);
  void sweep_tenants(Version elapsed_versions);
  TenantWrites& find_or_add_tenant(TenantId tenant);

  KeySlot& get_slot(uint64_t key_hash) { return slots_[key_hash & (slots_.size() - 1)]; }

  Version read_window_;
  Version version_;
  Version oldest_read_version_;
  KeyRange owned_range_;
  std::deque<GainedRange> gained_ranges_;
  HistoryBudget budget_;
  HashMap<TenantId, TenantWrites> tenants_;
  std::deque<TenantId> sweep_order_;  // Each key of tenants_ once.
  double due_visit_count_ = 0;
  std::vector<KeySlot> slots_;
};

}  // namespace cirrus::resolver
