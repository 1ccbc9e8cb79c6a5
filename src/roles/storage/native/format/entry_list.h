#pragma once

// A sorted list of keys with optional values, which is searched in its encoded form. Each key omits
// the prefix that it shares with the previous one, except at a restart point.

#include "roles/storage/native/format/key_heads.h"

namespace cirrus::native_engine {

enum class EntryKind : uint8_t {
  value,
  operands,    // The value is an encoded AtomicOperationList.
  key_only,    // Among rows, a deletion.
  key_prefix,  // The first bytes of a longer key, without a value.
};

// Encodes lists at the end of `output`, which nothing else may change between a list's first entry
// and finish_list().
class EntryListBuilder {
 public:
  explicit EntryListBuilder(Bytes& output) : output_(output) {}

  // Requires: the keys increase strictly.
  void add_entry(EntryKind kind, BytesView key, BytesView value = {}) {
    add_entry(kind, key, value, count_common_bytes(get_last_key(), key));
  }
  // `common_size` is that of the prefix that `key` shares with get_last_key().
  void add_entry(EntryKind kind, BytesView key, BytesView value, size_t common_size);

  // It may belong to an earlier list.
  BytesView get_last_key() const { return last_key_.get_view(); }

  size_t get_byte_count() const { return entry_bytes_ + restart_offsets_.size(); }

  // Returns the offset of the list in `output`, and begins the next one. An empty list has no
  // bytes.
  size_t finish_list();

 private:
  Bytes& output_;
  size_t entry_bytes_ = 0;
  Bytes restart_offsets_;
  KeyBuffer last_key_;
  uint32_t entry_count_ = 0;
};

// The parts of an encoded list, which may be malformed. It does not own the bytes.
struct EntryList {
  EntryList() = default;
  explicit EntryList(BytesView list);

  bool is_empty() const { return entry_count == 0 && !is_malformed; }
  size_t get_restart_count() const;
  // The entries from a restart point on.
  BytesView find_restart_entry(size_t restart_index) const;
  // Empty if the entry is malformed.
  BytesView get_restart_key(size_t restart_index) const;

  BytesView entries;
  BytesView restart_offsets;
  size_t entry_count = 0;
  bool is_malformed = false;
};

// A list that stays in memory for many searches.
struct IndexedEntryList : EntryList {
  IndexedEntryList() = default;
  explicit IndexedEntryList(BytesView list);

  // These two start to load into the CPU cache what a seek of `key` reads. The second reads what
  // the first loads.
  void prefetch_restart_points() const;
  void prefetch_entries(BytesView key) const;

  KeyHeads restart_heads;
};

struct EncodedEntry {
  size_t shared_size = 0;
  EntryKind kind = EntryKind::key_only;
  BytesView suffix;
  BytesView value;
};

enum class SeekResult : uint8_t {
  other,
  // The sought key starts with the previous entry, which is a key_prefix. A seek that finds the key
  // itself may not report this.
  after_prefix,
};

// Reads a list, which must outlive the cursor's use.
class EntryCursor {
 public:
  EntryCursor() = default;
  explicit EntryCursor(const auto& list) { reset(list); }

  // A seek must follow.
  void reset(BytesView list) { reset(EntryList(list), nullptr); }
  void reset(const IndexedEntryList& list) { reset(list, &list.restart_heads); }

  // Moves to the first key at or after `key`, or past the last entry.
  SeekResult seek(BytesView key);
  // Likewise to the first key after `key`.
  void seek_after(BytesView key);
  void seek_to_index(size_t index);

  // Requires: is_valid(). A next key that is not greater makes the list malformed.
  void move_to_next();
  // It also moves from past the last entry to the last one.
  void move_to_previous() { seek_to_index(index_ - 1); }

  bool is_valid() const { return index_ < list_.entry_count; }
  // A malformed list appears empty from the first defect on.
  bool is_malformed() const { return list_.is_malformed; }

  size_t get_index() const { return index_; }
  EntryKind get_kind() const { return entry_.kind; }
  BytesView get_key() const { return key_.get_view(); }
  BytesView get_value() const { return entry_.value; }

 private:
  void reset(const EntryList& list, const KeyHeads* restart_heads) {
    list_ = list;
    restart_heads_ = restart_heads;
    index_ = 0;
  }

  // The last restart point whose key is at most `key`, or else the first one.
  size_t find_restart_point(BytesView key) const;

  void report_malformed_list();

  EntryList list_;
  const KeyHeads* restart_heads_ = nullptr;
  size_t index_ = 0;
  BytesView next_entries_;
  EncodedEntry entry_;
  KeyBuffer key_;
};

}  // namespace cirrus::native_engine
