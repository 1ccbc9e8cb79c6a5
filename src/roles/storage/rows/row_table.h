#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "base/packed_list.h"
#include "protocol/atomic_operation_list.h"
#include "roles/storage/persistence/engine.h"
#include "roles/storage/persistence/engine_batch.h"
#include "roles/storage/rows/byte_sample.h"
#include "roles/storage/rows/empty_spans.h"
#include "roles/storage/rows/key_queue.h"
#include "roles/storage/rows/miss_history.h"
#include "roles/storage/rows/row_index.h"
#include "roles/storage/rows/value_cache.h"
#include "roles/storage/rows/wide_clears.h"

namespace cirrus::storage {

// All rows that the engine holds in `range`, in the order of the scan that loaded them.
struct LoadedRows {
  KeyRange range;
  KeyValueList rows;
  bool is_reverse = false;
  Version engine_version = 0;  // See RowTable::Pin.
};

struct ScanResult {
  // Whether the visitor ended the scan.
  bool is_stopped = false;
  // Whether the scan ended at its step limit.
  bool is_paused = false;
  // Only for scan_loaded(): whether the visited part has no key, and no change after the version.
  bool stays_empty = false;
  // The range that the scan has not visited, if it paused or reached keys that only the engine
  // knows.
  std::optional<KeyRange> remaining_range;
};

// The multi-version rows in memory, above a single-version engine. It is both the version window
// and a write-back cache: a row stays after the engine has it, until it is evicted. It does no I/O.
//
// Every version from get_oldest_version() on is readable. Where memory has no answer, the engine's
// is correct, because a key that changed after the engine's version is always in memory.
//
// A key without a row may be in the value cache. It then has that value at every readable version,
// because the insertion of a row and a clear of unknown keys both remove the entry.
//
// The amortized time and memory of a write are proportional to the size of its mutation.
class RowTable {
 public:
  // See begin_sweep().
  static constexpr size_t kPartialAgingSweepCount = 2;
  // This many sweeps evict every evictable row that is not read meanwhile.
  static constexpr size_t kMaxSweepCount = kPartialAgingSweepCount + Row::kMaxUseCount + 2;

  // Keeps in memory all that changes after the engine's current state, so that the result of an
  // engine read that starts now stays usable however late it arrives.
  class Pin {
   public:
    explicit Pin(RowTable& table)
        : table_(table), position_(table.pinned_versions_.insert(table.engine_version_)) {}
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin() { table_.pinned_versions_.erase(position_); }

    // Returns the `engine_version` of every read since the construction: the version through which
    // the result includes operands. Returns nothing once a batch with operands may have reached the
    // engine; the caller must then find the version of the state that it reads.
    std::optional<Version> get_engine_version() const {
      return table_.merged_version_ <= *position_ ? std::optional(*position_) : std::nullopt;
    }

   private:
    RowTable& table_;
    std::multiset<Version>::iterator position_;
  };

  RowTable(Version engine_version, uint64_t hash_seed, size_t max_value_cache_bytes = 0,
           size_t max_empty_span_bytes = 0)
      : shared_index_(std::make_shared<RowIndex>(hash_seed)),
        values_(max_value_cache_bytes, hash_seed),
        empty_spans_(max_empty_span_bytes),
        new_rows_(hash_seed),
        engine_version_(engine_version),
        oldest_version_(engine_version) {}

  // Writes. Versions never decrease, except by a rollback, and exceed get_oldest_version().

  void write(BytesView key, OptionalValue value, Version version);

  // Returns false if the key's value is unknown and it has gathered many operands. To keep reads of
  // it cheap, the caller should then load the value and write() it at the same version.
  bool apply_atomic_operation(const MutationView& mutation, Version version);

  // Deletes the rows one by one if there are at most `max_row_count` of them in memory, and recent
  // clears have not visited too many. Otherwise it records a wide clear.
  void clear_range(BytesView begin, BytesView end, Version version, size_t max_row_count);

  // Discards the writes above `version`. Requires: version >= get_oldest_version().
  void roll_back(Version version);

  // Reads. They require version >= get_oldest_version().

  // The result lasts until the next read or change.
  KnownValue find(BytesView key, Version version);

  KeyPrefetcher make_key_prefetcher() const { return index_.make_key_prefetcher(); }

  ScanResult scan(BytesView begin, BytesView end, bool is_reverse, Version version,
                  size_t max_step_count, RowVisitor visit);

  // The work of all reads beyond the rows that they returned. A step passes one deleted row, one
  // newer revision or one unit of operand weight.
  uint64_t get_step_count() const { return step_count_; }

  // Approximates the bytes of the keys and values in `range` that the engine does not have yet.
  uint64_t estimate_new_bytes(const KeyRange& range);
  // Samples the rows behind that estimate, which may replace stored rows that memory does not know.
  std::vector<SampledRow> sample_new_rows(const KeyRange& range, size_t max_row_count);

  // The next three take the result of an engine read, which a Pin must have covered.

  // Scans `loaded.range` without caching it. It takes from memory only what the engine lacks.
  ScanResult scan_loaded(const LoadedRows& loaded, Version version, size_t max_step_count,
                         RowVisitor visit);
  void cache_value(BytesView key, OptionalValue value, Version engine_version);
  // Records the gaps as empty only for the first `max_row_count` rows in memory.
  void cache_range(const LoadedRows& loaded, size_t max_row_count = SIZE_MAX);

  // Records the miss, and returns whether the rows are worth caching. Once the table has been full,
  // that takes a second scan from the same key, before the table's size in other misses.
  bool admit_range(const LoadedRows& loaded);

  // Lets scans cross `span` in one step. Unlike cache_range(), it visits none of its deleted rows.
  // Requires: the preceding scan_loaded() has visited it, and found that it stays empty.
  void cache_empty_span(Span span) { empty_spans_.insert(std::move(span)); }

  // Discards what is cached of `range`, after a write to the engine that bypassed the table.
  // Requires: no key of it has changed after get_evictable_version().
  void invalidate_range(const KeyRange& range);

  // Expiry: begin_expiry(), then expire_changes() until it returns true. It frees the revisions
  // that no reader needs any more, and leaves the changed rows dirty.

  // Makes `version`, which must be committed, the oldest readable one.
  void begin_expiry(Version version);
  bool expire_changes(size_t max_change_count);

  // Returns the version at which the unexpired changes reach `byte_count`, or kNever.
  Version find_version_at_bytes(uint64_t byte_count) const;

  // Persistence of get_oldest_version(): collect_batch() until it returns true, the engine's write,
  // and finish_batch(). Anything but expiry may run between the calls. The batch refers to keys and
  // values in the table, which stay unchanged meanwhile.

  bool collect_batch(EngineBatch& batch, size_t max_row_count);
  void finish_batch();
  // Replaces finish_batch() for a wholly collected batch that the engine has refused. The next
  // batch includes its changes.
  void cancel_batch(EngineBatch batch);

  // Removes deleted rows, so that scans need not step over them, and returns whether none is left
  // to examine. Requires: neither expiry nor a batch is in progress.
  bool remove_deleted_rows(size_t max_row_count);

  // Examines at most `max_row_count` rows, fewer if they have many revisions, and returns the
  // number that it evicted.
  size_t evict(size_t target_memory_bytes, size_t max_row_count);
  // The number of passes over all rows that evict() has completed.
  uint64_t get_sweep_count() const { return sweep_count_; }

  // Its memory is no part of get_memory_bytes().
  const ValueCache& get_value_cache() const { return values_; }
  // See ValueCache::set_limits(). The values of the other keys are cached as rows.
  void set_value_cache_limits(size_t capacity_bytes, double key_share) {
    values_.set_limits(capacity_bytes, key_share);
  }

  // The engine has every change through this version, and so has each pending read of it.
  Version get_evictable_version() const;
  Version get_oldest_version() const { return oldest_version_; }
  size_t get_row_count() const { return index_.get_row_count(); }
  size_t get_memory_bytes() const {
    return index_.get_memory_bytes() + changes_.size() * sizeof(Change) + window_copy_bytes_ +
           dirty_copy_bytes_ + new_rows_.get_key_bytes() + deleted_keys_.get_memory_bytes();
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
      range,        // The next two keys of cleared_bounds_.
      wide_clear,
    };

    Version version = 0;
    Row* row = nullptr;
    // The revision that it added. To find it from the row, expiry would walk a whole read window.
    Revision* revision = nullptr;
    uint64_t written_bytes = 0;  // The running total, this change included.
    Kind kind = Kind::row;
  };

  // One pass of eviction over all rows.
  struct Sweep {
    // The consecutive sweeps before this one that have removed few rows.
    size_t unproductive_count = 0;
    uint8_t max_aged_use_count = 0;
    Bytes next_key;
    size_t removed_row_count = 0;
  };

  class LoadedRowMerger;

  // The rows that one version has written, as far as `changes_` has been indexed.
  struct VersionWrites {
    Version version = kNever;
    uint64_t written_bytes = 0;
    std::map<BytesView, Row*> rows;
  };

  Row& find_or_insert(BytesView key);
  Iterator insert_after(Iterator previous, BytesView key);
  void write_row(Row& row, OptionalValue value, Version version);
  void record_if_new(const Row& row, size_t value_size, Version version);
  void add_revision(Row& row, OptionalValue value, Version version, Change::Kind kind);
  void add_change(Version version, Row* row, size_t byte_count, Change::Kind kind);
  // About half of the bytes of a change without a row are copies of the bounds of its range.
  static uint64_t get_copy_bytes(uint64_t change_bytes) { return change_bytes / 2; }
  void discard_above(Row& row, Version version);

  void add_operand(Row& row, const MutationView& mutation, Version version,
                   size_t remaining_weight);
  AtomicOperationList list_operands(const Revision& newest, Version after_version);
  KnownValue compute_value(const Revision& operand);
  KnownValue get_value(const Revision* revision) {
    if (revision == nullptr) return std::nullopt;
    return revision->is_operand() ? compute_value(*revision)
                                  : KnownValue(std::in_place, revision->get_value());
  }
  void set_base_value(Row& row, OptionalValue value, Version engine_version);
  bool collect_operands(Row& row, Revision*& operand, EngineBatch& batch);

  bool try_clear_rows(BytesView begin, BytesView end, Version version, size_t max_row_count);
  void add_wide_clear(BytesView begin, BytesView end, Version version);
  void index_version_writes(Version version);
  static size_t get_range_change_bytes(KeyRangeView range);
  bool apply_wide_clears(EngineBatch& batch, size_t max_row_count);
  void apply_wide_clear(Row& row, Version version);

  void prefetch_changes() const;
  void expire_row(const Change& change);
  void mark_dirty(Row& row, const Revision& revision);
  size_t count_dirty_bytes(const Row& row, const Revision& newest) const;
  // A cancelled batch leaves revisions that dirty_bytes_ has not counted, so this saturates.
  void subtract_dirty_bytes(uint64_t byte_count) {
    dirty_bytes_ -= std::min(dirty_bytes_, byte_count);
  }
  void collect_row(Row& row, EngineBatch& batch);

  Version find_wide_clear(BytesView key, Version version) {
    return wide_clears_.is_empty() ? kBaseVersion
                                   : wide_clears_.find_version(key, version, step_count_);
  }
  const Revision* find_revision(const Row& row, Version version);
  bool is_gap_empty(const Row& row, Version version);
  ScanResult scan_forward(BytesView begin, BytesView end, Version version, uint64_t step_limit,
                          RowVisitor visit);
  ScanResult scan_reverse(BytesView begin, BytesView end, Version version, uint64_t step_limit,
                          RowVisitor visit);
  ScanResult merge_loaded_rows(LoadedRowMerger& merger, const LoadedRows& loaded,
                               uint64_t step_limit);
  RowPrefetcher gather_rows(Iterator position) const;
  void prefetch_forward(Iterator position, BytesView end) const;
  void prefetch_reverse(Iterator position, BytesView begin) const;
  Version find_empty_version(const Row& row, Version version);
  Iterator skip_deleted_rows(Iterator position, BytesView end, Version version,
                             uint64_t step_limit);
  Iterator skip_deleted_rows_in_reverse(Iterator position, BytesView begin, Version version,
                                        uint64_t step_limit);

  bool has_no_state(BytesView key);
  bool is_evictable(Iterator position) const;
  bool has_pending_clear(const Row& row) const;
  bool is_removable_deletion(Iterator position) const;
  bool is_implied_by_gaps(Iterator position) const;
  Iterator remove_row(Iterator position);
  bool evict_persisted_revisions(Row& row, size_t& revision_count);
  void begin_sweep();

  // Shared with the batch in flight, which a disk job may read after the table is destroyed.
  std::shared_ptr<RowIndex> shared_index_;
  RowIndex& index_ = *shared_index_;
  ValueCache values_;
  EmptySpans empty_spans_;
  // The unpersisted rows that were not known to exist before.
  ByteSample new_rows_;

  // A revision of the same version as a wide clear was written after it.
  WideClears wide_clears_;
  // The rows at the bounds of wide clears, with the version of the last one. They stay in memory,
  // so that each gap is wholly inside or wholly outside a clear.
  std::map<BytesView, Version> wide_clear_bounds_;
  VersionWrites version_writes_;
  // The rows that clears have visited, less an allowance for each mutation since.
  size_t clear_cost_ = 0;

  Version engine_version_;
  Version oldest_version_;
  // The version of the last batch that has operands.
  Version merged_version_ = kBaseVersion;
  std::multiset<Version> pinned_versions_;

  // The changes above oldest_version_, in version order.
  std::deque<Change> changes_;
  KeyQueue cleared_bounds_;  // The begin and the end of each change of Kind::range.
  uint64_t written_bytes_ = 0;
  uint64_t expired_bytes_ = 0;
  uint64_t persisted_bytes_ = 0;
  // The memory outside `index_`: of unexpired range clears, and of the expired ones together with
  // the operands of the batch in flight.
  uint64_t window_copy_bytes_ = 0;
  uint64_t dirty_copy_bytes_ = 0;

  // What changed between engine_version_ and oldest_version_. A removed row leaves a null.
  std::vector<Row*> dirty_rows_;
  KeyRangeList dirty_ranges_;
  uint64_t dirty_bytes_ = 0;
  size_t collected_row_count_ = 0;
  // The rows before this key show the expired wide clears.
  Bytes wide_clear_cursor_;

  // Candidates for remove_deleted_rows().
  KeyQueue deleted_keys_;

  Sweep sweep_;
  uint64_t sweep_count_ = 0;
  MissHistory misses_;
  uint64_t aged_miss_count_ = 0;  // The miss count at the last sweep that aged all rows.

  uint64_t step_count_ = 0;
  // The last value that a read has computed from operands.
  std::optional<Bytes> computed_value_;
};

}  // namespace cirrus::storage
