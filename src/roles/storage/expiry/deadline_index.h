#pragma once

#include <memory>
#include <set>

#include "protocol/stored_value.h"
#include "roles/storage/expiry/deadline_format.h"

namespace cirrus::storage {

// Orders the keys of each tenant by their deadlines. New entries are in memory until the next
// batch of the engine, which stores them with their rows. It does no I/O.
//
// Invariant: each complete row with a deadline has an entry whose time is not after that deadline,
// unless its tenant has no record, or a scan has yet to reach it. An entry is only a hint, so
// renewals, clears and rollbacks need not change it. A rebuild removes the outdated ones.
class DeadlineIndex {
 public:
  // Where the next stored entries of a tenant are.
  struct Cursor {
    DeadlineQueueId queue;
    DeadlineEntry first;
  };

  explicit DeadlineIndex(const StoredDeadlines& stored = {});

  // New entries. All keys are absolute.

  // The entry that covers the `previous_deadline` of the row covers any later one too, so a usual
  // renewal adds none. Pass kNoDeadline if it is unknown.
  void record_set(BytesView key, UnixTime deadline, UnixTime previous_deadline) {
    set_weight_ += get_key_weight(key);
    if (previous_deadline == kNoDeadline || deadline < previous_deadline) add_key(key, deadline);
  }
  void add_key(BytesView key, UnixTime deadline);
  // For a row that is new to the node, so that its entry is no reason for a rebuild.
  void add_fetched_key(BytesView key, UnixTime deadline);

  // A key counts once more for each KiB.
  static uint64_t get_key_weight(BytesView key) { return 1 + key.size() / kKibibyte; }
  uint64_t get_set_weight() const { return set_weight_; }

  // Tenants.

  bool is_tracked(TenantId tenant) const { return tenants_.contains(tenant); }
  // A tenant begins with a scan, because an earlier release may have stored its rows.
  void track_tenant(TenantId tenant) { find_or_track(tenant); }
  void remove_tenant(TenantId tenant);

  // Sweeps, one for each tenant at a time: begin_sweep(), consume_page() if that has returned a
  // cursor, take_entries(), and end_sweep(). The sweep must clear each taken row, or add it again.
  // Until then, batches store the taken entries.

  bool has_entries() const { return !schedule_.empty(); }
  // The tenants that have an entry through `time`, the most overdue first.
  std::vector<TenantId> list_due_tenants(UnixTime time) const;
  bool has_due_entry(TenantId tenant, UnixTime time) const;

  std::optional<Cursor> begin_sweep(TenantId tenant, UnixTime due_time);
  void consume_page(const Cursor& cursor, DeadlinePage page);
  // Returns the entries of the page, and the due ones in memory. They last until end_sweep().
  const std::vector<DeadlineEntry>& take_entries(TenantId tenant, DeadlineLimits limits);
  void end_sweep(TenantId tenant) { sweeps_.erase(tenant); }

  // These two find the entries from `first_time` on without consuming them, so that a sweep can
  // pass a backlog. The first deducts its results from `limits`.
  std::vector<DeadlineEntry> peek_unstored_entries(TenantId tenant, UnixTime first_time,
                                                   DeadlineLimits& limits) const;
  std::vector<Cursor> list_cursors_from(TenantId tenant, UnixTime first_time) const;

  // Scans, which add the entries of existing rows. A step must read a version that includes all
  // that the node had started to apply when get_scan_start_count() last changed.

  const std::set<TenantId>& get_scanning_tenants() const { return scanning_tenants_; }
  uint64_t get_scan_start_count() const { return scan_start_count_; }
  // Returns the absolute keys that remain. Requires: `tenant` is scanning.
  KeyRange begin_scan_step(TenantId tenant);
  // Without `next_key`, the scan is complete. It has no effect if the scan has since restarted.
  void end_scan_step(TenantId tenant, const std::optional<Bytes>& next_key);
  // For the tracked tenants with keys in `range`.
  void restart_scans(const KeyRange& range);

  // Sweeps and scans omit the entries of rows that are cleared at their version, which may not be
  // durable yet. They record it with the first function. If `history` has lost it in `stream`, both
  // restart all scans.
  void record_read_version(const History& history, StreamId stream, Version version);
  void follow_history(const History& history, StreamId stream);

  // Rebuilds.

  // The current queues that have new entries since the previous call, or had at least
  // `min_entry_bytes` at their last estimate.
  std::vector<DeadlineQueueId> take_rebuild_candidates(uint64_t min_entry_bytes);
  // Takes estimates of the engine, and returns whether many of the tenant's entries may be
  // outdated: they have doubled in proportion to its rows, or most rows have gone, since its last
  // scan.
  bool record_sizes(TenantId tenant, uint64_t entry_bytes, uint64_t row_bytes);
  // Scans the tenant into its other queue, and then deletes the former one.
  // Requires: record_sizes() has returned true, and the node fetches none of the tenant's rows.
  void begin_rebuild(TenantId tenant);

  // Persistence: begin_batch(), and then one of the other two. Any thread may read the batch.

  std::shared_ptr<const DeadlineBatch> begin_batch(Version version);
  void finish_batch();
  // Scans replace the entries of the batch, so the next one lacks those of cleared rows.
  void cancel_batch();

  // Both include what a batch needs to write the entries. The second includes the batch in flight.
  size_t get_pending_bytes() const { return pending_bytes_; }
  size_t get_memory_bytes() const { return pending_bytes_ + batch_bytes_; }

 private:
  struct Queue {
    DeadlineEntry cursor;         // The stored entries before it are consumed.
    bool needs_clearing = false;  // Whether the engine may have such entries.
  };

  struct Tenant {
    bool is_queue_obsolete(uint8_t index) const {
      return index != record.current_queue && !record.scan_key.has_value();
    }

    DeadlineRecord record;
    std::array<Queue, kDeadlineQueueCount> queues;
    DeadlineEntries pending;
    // Its part of the batch in flight, and the first entry there that no sweep has taken.
    const DeadlineBatch::TenantChange* written = nullptr;
    DeadlineEntries::const_iterator next_written;
    UnixTime scheduled_time = UnixTime::max();
    // The sizes in the engine mean nothing until this many batches have ended.
    uint64_t min_measured_batch_count = 0;
    uint64_t measured_entry_bytes = 0;
    bool has_unmeasured_entries = false;
    bool is_scan_step_valid = false;
  };

  struct Sweep {
    std::vector<DeadlineEntry> entries;
    // The first entry that a batch has stored since the sweep began. Its page may lack that.
    DeadlineEntry first_stored;
  };

  static size_t measure_entry(const DeadlineEntry& entry);
  Tenant* find_tenant(TenantId id);
  Tenant& find_or_track(TenantId id);
  void insert_entry(TenantId id, Tenant& tenant, DeadlineEntry entry);
  void update_schedule(TenantId id, Tenant& tenant);
  void start_scan(TenantId id, Tenant& tenant);
  void reset_sizes(Tenant& tenant) const;
  DeadlineBatch::TenantChange take_change(TenantId id, Tenant& tenant, DeadlineBatch& batch);
  void release_batch();

  std::map<TenantId, Tenant> tenants_;
  std::set<std::pair<UnixTime, TenantId>> schedule_;  // The earliest entry of each tenant.
  std::map<TenantId, Sweep> sweeps_;
  std::set<TenantId> scanning_tenants_;
  uint64_t scan_start_count_ = 0;
  HistoryPoint read_point_;  // The last read version, or 0 once a batch includes that.
  uint64_t set_weight_ = 0;

  // What the next batch must write.
  std::set<TenantId> changed_tenants_;
  std::vector<TenantId> removed_tenants_;
  bool is_stored_index_obsolete_;
  size_t pending_bytes_ = 0;

  std::shared_ptr<const DeadlineBatch> batch_;
  size_t batch_bytes_ = 0;
  uint64_t ended_batch_count_ = 0;
};

}  // namespace cirrus::storage
