#pragma once

#include <deque>
#include <optional>
#include <set>

#include "base/packed_list.h"
#include "roles/storage/persistence/engine.h"
#include "roles/storage/persistence/engine_batch.h"
#include "roles/storage/rows/deferred_clear.h"
#include "roles/storage/rows/empty_spans.h"
#include "roles/storage/rows/row_index.h"

namespace cirrus::storage {

// All rows that the engine holds in `range`, in the order of the scan that loaded them.
struct LoadedRows {
  KeyRange range;
  KeyValueList rows;
  bool is_reverse = false;
};

struct ScanResult {
  // Whether the visitor ended the scan.
  bool is_stopped = false;
  // Set if the scan reached keys that only the engine knows: the range that it has not visited.
  std::optional<KeyRange> remaining_range;
};

// The multi-version rows in memory, above a single-version engine. It is both the version window
// and a write-back cache: a row stays after the engine has it, until it is evicted. It does no I/O.
//
// Every version from get_oldest_version() on is readable. Where memory has no answer, the engine's
// is correct, because a key that changed after the engine's version is always in memory.
class RowTable {
 public:
  // Keeps in memory all that changes after the engine's current state, so that the result of an
  // engine read that starts now stays usable however late it arrives.
  class Pin {
   public:
    explicit Pin(RowTable& table)
        : table_(table), position_(table.pinned_versions_.insert(table.engine_version_)) {}
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin() { table_.pinned_versions_.erase(position_); }

   private:
    RowTable& table_;
    std::multiset<Version>::iterator position_;
  };

  RowTable(Version engine_version, uint64_t hash_seed)
      : shared_index_(std::make_shared<RowIndex>(hash_seed)),
        engine_version_(engine_version),
        oldest_version_(engine_version) {}

  // Writes. Versions never decrease, except by a rollback, and exceed get_oldest_version().

  void write(BytesView key, OptionalValue value, Version version);

  // Clears a prefix of [begin, end) that has at most `max_row_count` rows in memory. Returns the
  // key at which to continue, or nothing if the whole range is cleared.
  // Requires: !get_deferred_clear().intersects(begin, end).
  std::optional<Bytes> clear_range(BytesView begin, BytesView end, Version version,
                                   size_t max_row_count);

  // Clears [begin, end) for all readers now, at a cost that does not depend on its row count. Call
  // continue_deferred_clear() until it returns true; anything but the expiry of `version` may run
  // between the calls. Requires: begin < end, and no deferred clear is pending.
  void defer_clear(BytesView begin, BytesView end, Version version);
  bool continue_deferred_clear(size_t max_row_count);
  const DeferredClear& get_deferred_clear() const { return deferred_clear_; }

  // Discards the writes above `version`. Requires: version >= get_oldest_version().
  void roll_back(Version version);

  // Reads. They require version >= get_oldest_version().

  // Returns null if only the engine knows the value. The result lasts until the next change.
  const Revision* find(BytesView key, Version version);

  KeyPrefetcher make_key_prefetcher() const { return index_.make_key_prefetcher(); }

  ScanResult scan(BytesView begin, BytesView end, bool is_reverse, Version version,
                  RowVisitor visit);

  // The next three take the result of an engine read, which a Pin must have covered.

  // Scans `loaded.range` without caching it. Returns whether the visitor ended the scan.
  bool scan_loaded(const LoadedRows& loaded, Version version, RowVisitor visit) const;
  void cache_value(BytesView key, OptionalValue value);
  void cache_range(const LoadedRows& loaded);

  // Expiry: begin_expiry(), then expire_changes() until it returns true. It frees the revisions
  // that no reader needs any more, and leaves the changed rows dirty.

  // Makes `version`, which must be committed, the oldest readable one.
  // Requires: version < get_deferred_clear().version.
  void begin_expiry(Version version);
  bool expire_changes(size_t max_change_count);

  // Returns the version at which the unexpired changes reach `byte_count`, or kNever.
  Version find_version_at_bytes(uint64_t byte_count) const;

  // Persistence of get_oldest_version(): collect_batch() until it returns true, the engine's write,
  // and finish_batch(). Anything but expiry may run between the calls. The batch refers to keys and
  // values in the table, which stay unchanged meanwhile.

  bool collect_batch(EngineBatch& batch, size_t max_row_count);
  void finish_batch();

  // Removes deleted rows, so that scans need not step over them, and returns whether none is left
  // to examine. Requires: neither expiry nor a batch is in progress.
  bool remove_deleted_rows(size_t max_row_count);

  // Examines at most `max_row_count` rows, and returns the number that it evicted.
  size_t evict(size_t target_memory_bytes, size_t max_row_count);

  Version get_oldest_version() const { return oldest_version_; }
  size_t get_row_count() const { return index_.get_row_count(); }
  size_t get_memory_bytes() const {
    return index_.get_memory_bytes() +
           (changes_.size() + deferred_changes_.size()) * sizeof(Change);
  }
  // The memory that cannot be evicted: first for the unexpired changes, then for the dirty rows.
  uint64_t get_window_bytes() const { return written_bytes_ - expired_bytes_; }
  uint64_t get_dirty_bytes() const { return dirty_bytes_; }
  uint64_t get_unpersisted_bytes() const { return get_window_bytes() + dirty_bytes_; }

  // The expired changes that a restart would have to apply again.
  uint64_t get_replay_bytes() const { return expired_bytes_ - persisted_bytes_; }

 private:
  using Iterator = RowIndex::Iterator;

  struct Change {
    enum class Kind : uint8_t {
      row,
      covered_row,  // A range clear in the same version deletes the row in the engine.
      range,        // The next element of cleared_ranges_.
    };

    Version version = 0;
    Row* row = nullptr;
    // The revision that it added. To find it from the row, expiry would walk a whole read window.
    Revision* revision = nullptr;
    uint64_t written_bytes = 0;  // The running total, this change included.
    Kind kind = Kind::row;
  };

  struct ClearedRange {
    KeyRange range;
    size_t deferred_change_count = 0;  // Its elements of deferred_changes_.
  };

  Row& find_or_insert(BytesView key);
  Iterator insert_after(Iterator previous, BytesView key);
  void add_revision(Row& row, OptionalValue value, Version version, Change::Kind kind);
  void add_change(Version version, Row* row, size_t byte_count, Change::Kind kind);
  size_t push_revision(Row& row, OptionalValue value, Version version);
  void add_range_change(BytesView begin, BytesView end, Version version);
  static size_t get_range_change_bytes(const KeyRange& range);
  void apply_deferred_clear(Row& row);
  void add_deferred_change(Row& row);
  void discard_above(Row& row, Version version);
  void set_base_value(Row& row, OptionalValue value);
  static void prefetch_changes(const std::deque<Change>& all_changes);
  bool expire_range_step(size_t step_index);
  void expire_row(const Change& change);
  void mark_dirty(Row& row, const Revision& revision);
  void collect_row(Row& row, EngineBatch& batch);

  ScanResult scan_forward(BytesView begin, BytesView end, Version version, RowVisitor visit);
  ScanResult scan_reverse(BytesView begin, BytesView end, Version version, RowVisitor visit);
  RowPrefetcher gather_rows(Iterator position) const;
  void prefetch_forward(Iterator position, BytesView end) const;
  void prefetch_reverse(Iterator position, BytesView begin) const;
  Iterator skip_deleted_rows(Iterator position, BytesView end, Version version);

  Version get_evictable_version() const;
  bool is_evictable(Iterator position) const;
  bool has_pending_clear(const Row& row) const;
  bool is_removable_deletion(Iterator position) const;
  Iterator remove_row(Iterator position);

  // Shared with the batch in flight, which a disk job may read after the table is destroyed.
  std::shared_ptr<RowIndex> shared_index_;
  RowIndex& index_ = *shared_index_;
  EmptySpans empty_spans_;

  Version engine_version_;
  Version oldest_version_;
  std::multiset<Version> pinned_versions_;

  // The changes above oldest_version_, in version order.
  std::deque<Change> changes_;
  std::deque<ClearedRange> cleared_ranges_;
  // The rows that deferred clears have deleted. They expire with their range, whose position in
  // changes_ is before any later change of those rows.
  std::deque<Change> deferred_changes_;
  DeferredClear deferred_clear_;
  ClearedRange* deferred_range_ = nullptr;  // Valid while deferred_clear_ is pending.
  uint64_t written_bytes_ = 0;
  uint64_t expired_bytes_ = 0;
  uint64_t persisted_bytes_ = 0;

  // What changed between engine_version_ and oldest_version_. A removed row leaves a null.
  std::vector<Row*> dirty_rows_;
  std::vector<KeyRange> dirty_ranges_;
  uint64_t dirty_bytes_ = 0;
  size_t collected_row_count_ = 0;

  // Candidates for remove_deleted_rows().
  std::deque<Bytes> deleted_keys_;

  // Where the eviction sweep continues.
  Bytes sweep_key_;
};

}  // namespace cirrus::storage
