#pragma once

// The stored part of the DeadlineIndex. docs/design/storage.md describes its keys.
// All functions that take an Engine block.

#include <absl/container/btree_set.h>

#include <array>
#include <map>

#include "protocol/history.h"
#include "protocol/key_space.h"
#include "roles/storage/persistence/engine_batch.h"

namespace cirrus::storage {

// The row with the relative `key` must be examined at `time`.
struct DeadlineEntry {
  UnixTime time = UnixTime::max();  // The default follows all entries.
  Bytes key;

  friend auto operator<=>(const DeadlineEntry&, const DeadlineEntry&) = default;
};

using DeadlineEntries = absl::btree_set<DeadlineEntry>;

// A tenant has two queues of entries. A rebuild fills one while sweeps still use the other.
inline constexpr uint8_t kDeadlineQueueCount = 2;

struct DeadlineQueueId {
  TenantId tenant = 0;
  uint8_t index = 0;

  KeyRange get_range() const { return get_range_before({}); }
  KeyRange get_range_before(const DeadlineEntry& end) const;
};

// What the engine stores for each tenant besides its entries.
struct DeadlineRecord {
  uint8_t current_queue = 0;  // It receives the new entries.
  // If set, the rows from this relative key on may lack an entry in the current queue.
  std::optional<Bytes> scan_key;
  // For each queue, a lower bound of the times of its entries.
  std::vector<UnixTime> first_times;
  // Estimates since the last scan or fetch: the least size of the entries, if it is known yet,
  // scaled by the later growth of the second; and the greatest size of the rows.
  std::optional<uint64_t> min_entry_bytes;
  uint64_t max_row_bytes = 0;
  CIRRUS_FIELDS((1, current_queue), (2, scan_key), (3, first_times), (4, min_entry_bytes),
                (5, max_row_bytes));
};

struct StoredDeadlines {
  HistoryPoint read_point;  // See DeadlineIndex::record_read_version().
  std::map<TenantId, DeadlineRecord> records;
  // Whether the engine has an index that does not match its rows. `records` is then empty.
  bool is_obsolete = false;
};

// The changes of the index that one batch of the engine includes.
struct DeadlineBatch {
  struct TenantChange {
    TenantId tenant = 0;
    DeadlineRecord record;
    DeadlineEntries entries;  // For the current queue.
  };

  Version version = 0;                     // Of the batch's marker.
  std::optional<HistoryPoint> read_point;  // Empty while the index has no tenant.
  bool clears_index = false;
  std::vector<TenantId> removed_tenants;
  std::vector<KeyRange> consumed_ranges;
  std::vector<TenantChange> changes;  // In the order of the tenants.
};

// Consecutive entries of one queue, and a lower bound of those that follow.
struct DeadlinePage {
  std::vector<DeadlineEntry> entries;
  DeadlineEntry next;
};

// A selection of entries ends after `due_time`, or with the entry that reaches either count.
struct DeadlineLimits {
  UnixTime due_time{};
  size_t entry_count = 0;
  size_t key_bytes = 0;

  // Returns whether the selection includes `entry`, and if so deducts it.
  bool deduct_entry(const DeadlineEntry& entry);
};

// All keys of the index. They follow the keys that describe the copy.
KeyRange get_deadline_index_range();

// `version` is that of the engine's marker. An index that another release has not maintained, or
// whose records are damaged, is obsolete.
Result<StoredDeadlines> load_deadlines(Engine& engine, Version version);

// Adds all of `deadlines` but the entries to `batch`.
void add_deadline_records(EngineBatch& batch, const DeadlineBatch& deadlines);

// Like write_batch(), with the entries of `deadlines`.
Status write_batch_with_entries(Engine& engine, const EngineBatch& batch,
                                const DeadlineBatch& deadlines);

Result<DeadlinePage> read_deadline_page(Engine& engine, DeadlineQueueId queue,
                                        const DeadlineEntry& first, DeadlineLimits limits);

}  // namespace cirrus::storage
