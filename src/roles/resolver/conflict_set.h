#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/hash_map.h"
#include "protocol/last_write_messages.h"
#include "protocol/resolver_messages.h"
#include "roles/resolver/resolver.h"
#include "roles/resolver/write_history.h"

namespace cirrus::resolver {

// The writes of the read window. It accepts a transaction if no write after its read version
// intersects one of its reads.
class ConflictSet {
 public:
  // Read versions below `start_version` are too old. A tenant that knew `hash_seed` could choose a
  // key that shares a slot with another tenant's, and learn when that is written.
  ConflictSet(Version start_version, Version read_window, const ResolverOptions& options,
              uint64_t hash_seed = 0);
  ConflictSet(const ConflictSet&) = delete;
  ConflictSet& operator=(const ConflictSet&) = delete;

  // Keys that `owned_range` adds to the previous batch's count as written at the previous batch's
  // version, because another resolver holds their history. Requires: versions increase.
  void begin_batch(Version version, const KeyRange& owned_range);

  // These start loading the memory that an access to `range` needs. The second follows pointers
  // that the first loads, so call each for several accesses in turn.
  void prefetch_tenant(TenantId tenant, KeyRangeView range, bool needs_history);
  void prefetch_history(TenantId tenant) const;

  bool is_too_old(const ConflictRanges& transaction) const {
    return !transaction.reads.empty() && transaction.read_version < oldest_read_version_;
  }

  // Returns a read that a recorded write invalidates. Requires: !is_too_old(transaction).
  std::optional<KeyRangeView> find_conflict(const ConflictRanges& transaction);

  // Records the writes at the current batch's version.
  void record_writes(const ConflictRanges& transaction);

  // Records that the current batch may change any key. That causes no conflict.
  void record_unlisted_writes() { unlisted_write_version_ = version_; }

  // Returns a version after which no batch so far has changed the result of `read`. The
  // committed version is `commit_lag` below the last batch.
  Version find_last_write(const FirstRead& read, Version commit_lag = 0);

  size_t get_history_byte_size() const { return budget_.used_bytes; }
  size_t get_tenant_count() const { return tenants_.size(); }

 private:
  struct Histories {
    explicit Histories(HistoryBudget& budget) : keys(budget), ranges(budget) {}

    WriteHistory<KeyTree> keys;
    WriteHistory<RangeTree> ranges;
  };

  // Small, because most reads of single keys need nothing else of their tenant.
  struct TenantWrites {
    std::unique_ptr<Histories> histories;
    Version range_write_version = 0;  // Of the last write in `histories->ranges`.
    // Of the last mutation that may have had no write conflict range.
    Version unlisted_write_version = 0;
    // The scans of find_last_write() have used the tenant's allowance through this version.
    Version scan_charge_version = 0;
  };

  // A direct-mapped cache that decides most reads of single keys without the history.
  struct KeySlot {
    TenantId tenant = 0;
    uint64_t key_hash = 0;
    Version version = 0;
    Version evicted_version = 0;  // The newest write of any other key of this slot.

    bool has_key(TenantId id, uint64_t hash) const { return key_hash == hash && tenant == id; }
  };

  struct GainedRange {
    KeyRange range;
    Version version = 0;
  };

  bool has_conflict(TenantWrites& writes, const ConflictRanges& transaction, KeyRangeView read);
  bool is_key_written(TenantWrites& writes, const ConflictRanges& transaction, KeyRangeView read);
  Version find_last_key_write(const FirstRead& read);
  Version scan_for_last_write(TenantWrites& writes, KeyRangeView range, Version commit_lag) const;
  bool is_owned(const FirstRead& read) const;
  // Returns the version of the last handover of any part of `range`, or else `min_version`.
  Version find_last_handover(TenantId tenant, KeyRangeView range, Version min_version) const;
  void record_write(TenantWrites& writes, TenantId tenant, KeyRangeView range);
  void record_ownership(const KeyRange& owned_range);
  void sweep_tenants(Version elapsed_versions);
  TenantWrites& find_or_add_tenant(TenantId tenant);

  uint64_t hash_key(TenantId tenant, BytesView key) const {
    return compute_checksum(key, tenant ^ hash_seed_);
  }
  KeySlot& get_slot(uint64_t key_hash) { return slots_[key_hash & (slots_.size() - 1)]; }

  uint64_t hash_seed_;
  Version read_window_;
  Version version_;
  Version oldest_read_version_;
  Version unlisted_write_version_ = 0;
  KeyRange owned_range_;
  std::deque<GainedRange> gained_ranges_;
  HistoryBudget budget_;
  HashMap<TenantId, TenantWrites> tenants_;
  std::deque<TenantId> sweep_order_;  // Each key of tenants_ once.
  double due_visit_count_ = 0;
  std::vector<KeySlot> slots_;
};

}  // namespace cirrus::resolver
