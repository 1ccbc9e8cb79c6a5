#pragma once

#include "base/key_range.h"
#include "roles/storage/native/reads/block_reader.h"
#include "roles/storage/native/run_set.h"

namespace cirrus::native_engine {

struct ScanOptions {
  // Whether the scan reaches `left` before `right`.
  [[gnu::always_inline]] bool is_before(BytesView left, BytesView right) const {
    return is_reverse ? is_less(right, left) : is_less(left, right);
  }
  BytesView get_start() const { return is_reverse ? range.end : range.begin; }
  BytesView get_stop() const { return is_reverse ? range.begin : range.end; }

  KeyRangeView range;
  bool is_reverse = false;
  Access access = Access::blocking;
};

// Iterates over either the rows or the cleared ranges of one run. It reads only in resolve(), so a
// merge loads no block before the scan has reached the first key that the block can contribute.
// Invariant: no remaining entry precedes get_key() in the direction of the scan.
class RunCursor {
 public:
  enum class Stream : uint8_t { rows, cleared_ranges };

  // `run` and `options` must outlive the cursor, which must not move after the first call.
  RunCursor(const Run& run, Stream stream, const ScanOptions& options);

  Stream get_stream() const { return stream_; }
  bool is_loaded() const { return stage_ == Stage::loaded; }
  bool is_finished() const { return stage_ == Stage::finished; }
  // Whether the cursor has ever requested a block of rows, or loaded a cleared range.
  bool has_needed_entries() const { return has_needed_entries_; }

  // Of a loaded cleared range, this is the bound that the scan reaches first.
  BytesView get_key() const { return is_loaded() ? key_ : position_.get_view(); }

  // Advances get_key(), or comes closer to loading its entry. Requires: neither loaded nor
  // finished.
  Status resolve();

  // The end of the keys from get_key() on that the failed read may hold. Requires: resolve() has
  // failed in a forward scan.
  Bytes get_unreadable_end() const;

  // These four require is_loaded().
  EntryKind get_kind() const { return entries_.get_kind(); }
  BytesView get_value() const { return entries_.get_value(); }
  BytesView get_cleared_range_stop() const;
  void move_to_next();

  // Skips the row with `key`, if any. Requires: key == get_key().
  void skip_row(BytesView key);
  // Skips the keys below `bound`, or in reverse those from `bound` on.
  void skip_to(BytesView bound);

  // The key up to which a short scan will probably get without another read of this run, if the
  // cursor has requested a block and knows such a key. It lasts until the next call of any member.
  std::optional<BytesView> find_read_horizon();

 private:
  enum class Stage : uint8_t { seeking, filtered, loaded, finished, malformed };

  Status enter_section();
  void apply_key_list();
  Status load_block();
  uint64_t choose_read_ahead_bytes(bool is_short_range) const;
  FileExtent choose_window();
  void seek_cleared_range();
  void accept_row();
  void accept_cleared_range();
  void set_position(BytesView position);
  void advance_position(BytesView position);

  const Run& run_;
  const ScanOptions& options_;
  Stream stream_;
  Stage stage_ = Stage::seeking;
  bool has_needed_entries_ = false;
  // The scan continues at this key, or in reverse below it.
  KeyBuffer position_;
  BytesView key_;

  // The current section. `limit_` is where it, its slice or the range ends for this scan.
  const Table* table_ = nullptr;
  size_t section_ = 0;
  std::shared_ptr<const SectionIndex> index_;
  BytesView limit_;

  size_t block_ = 0;
  std::optional<size_t> window_last_block_;  // In the direction of the scan.
  bool is_window_final_ = false;             // No later block has rows of the range.
  bool has_sought_separator_ = false;        // In the current section.
  size_t window_count_ = 0;
  size_t unloaded_skip_count_ = 0;  // Since the last block was loaded.
  EntryCursor separators_;
  EntryCursor entries_;
  BlockReader reader_;
};

}  // namespace cirrus::native_engine
