#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "protocol/mutation.h"
#include "roles/storage/prefetch.h"

namespace cirrus::storage {

// The version of a value that was loaded from the engine. It precedes every readable version.
inline constexpr Version kBaseVersion = 0;
inline constexpr Version kNever = std::numeric_limits<Version>::max();

using OptionalValue = std::optional<BytesView>;

// A key's value, or nothing if it depends on what only the engine knows.
using KnownValue = std::optional<OptionalValue>;

// A key's value from `version` until the next revision, or the operand of an atomic operation on
// the value of the older revisions. The bytes follow it in one allocation.
struct Revision {
  Revision* older = nullptr;
  Version version = kBaseVersion;
  uint32_t value_size = 0;
  bool is_present = false;  // True for every operand.
  MutationType type = MutationType::set;
  // For an operand: the weight of the operands that may follow before the value is stored whole.
  uint16_t remaining_weight = 0;

  bool is_operand() const { return type != MutationType::set; }
  BytesView get_bytes() const { return {reinterpret_cast<const char*>(this + 1), value_size}; }
  OptionalValue get_value() const { return is_present ? OptionalValue(get_bytes()) : std::nullopt; }

  // Returns the first revision from this one on that is no operand, or null.
  const Revision* find_base() const {
    const Revision* revision = this;
    while (revision != nullptr && revision->is_operand()) revision = revision->older;
    return revision;
  }
};

struct RowLeaf;

// One key in memory. The key's bytes follow it in one allocation.
struct Row {
  static constexpr uint32_t kClean = std::numeric_limits<uint32_t>::max();
  static constexpr uint8_t kReusedCount = 2;
  static constexpr uint8_t kMaxUseCount = 7;

  // In descending version order. Before the last one, only the engine knows the value.
  Revision* newest = nullptr;
  // The node of the ordered index that lists the row.
  RowLeaf* leaf = nullptr;
  // From this version on, no key exists between this row and the next row in memory.
  Version gap_empty_since = kNever;
  // The row's index among the rows that the next engine batch includes.
  uint32_t dirty_index = kClean;
  uint16_t key_size = 0;
  // Reads raise it and an aging sweep lowers it.
  uint8_t use_count = 0;
  // While the row is dirty: false if deleting it needs no engine write of its own.
  bool may_be_stored : 1 = false;
  // False if the row exists only for a read, or as the bound of a range. No change refers to it.
  bool was_written : 1 = false;

  BytesView get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }

  // Returns the link to the newest revision at or before `version`. It is null if there is none.
  Revision*& find_link(Version version) {
    Revision** link = &newest;
    while (*link != nullptr && (*link)->version > version) link = &(*link)->older;
    return *link;
  }

  bool is_known_absent() const { return newest != nullptr && !newest->is_present; }

  // Most rows that were only written, or read once, are never read again.
  bool is_reused() const { return use_count >= kReusedCount; }

  void record_use() {
    if (use_count < kMaxUseCount) ++use_count;
  }

  // A cached range needs many rows to save one disk read, so they do not outlast an aging sweep.
  void record_scan() {
    if (!is_reused()) ++use_count;
  }
};

// Loads a group of rows into the CPU cache. Each row costs three dependent cache misses; taking
// them stage by stage overlaps the misses of the whole group.
class RowPrefetcher {
 public:
  static constexpr size_t kCapacity = 16;

  bool is_full() const { return row_count_ == kCapacity; }

  // Ignores null.
  void add_row(const Row* row) {
    if (row == nullptr) return;
    prefetch_bytes(row, sizeof(Row) + kTypicalKeyBytes);
    rows_[row_count_++] = row;
  }

  void prefetch_revisions() const {
    for (size_t index = 0; index < row_count_; ++index) __builtin_prefetch(rows_[index]->newest);
  }

  std::span<const Row* const> get_rows() const { return {rows_.data(), row_count_}; }

  void discard_last_while(auto is_unneeded_key) {
    while (row_count_ > 0 && is_unneeded_key(rows_[row_count_ - 1]->get_key())) --row_count_;
  }

  void prefetch_values() const {
    prefetch_revisions();
    for (const Row* row : get_rows()) {
      if (row->newest != nullptr) prefetch_bytes(row->newest + 1, row->newest->value_size);
    }
  }

 private:
  static constexpr size_t kTypicalKeyBytes = 32;

  std::array<const Row*, kCapacity> rows_;
  size_t row_count_ = 0;
};

}  // namespace cirrus::storage
