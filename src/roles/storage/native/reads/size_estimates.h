#pragma once

#include "base/key_range.h"
#include "roles/storage/native/run_set.h"

namespace cirrus::native_engine {

// The stored rows of all runs in one range, to the precision of a block. All members block, and
// tolerate read errors.
class StoredRange {
 public:
  StoredRange(std::shared_ptr<const RunSet> runs, KeyRange range);

  // The bytes of the keys and values, with those that newer runs hide.
  uint64_t get_row_bytes() const { return row_bytes_; }

  uint64_t estimate_live_bytes(size_t sample_count) const;

  // See Engine::find_split_keys().
  std::vector<Bytes> find_split_keys(size_t part_count) const;

 private:
  // Both bounds count the row bytes from the start of the table.
  struct TablePart {
    const Table* table = nullptr;
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  // Returns up to `sample_count` keys, each of which stands for an equal share of the row bytes.
  std::vector<Bytes> sample_keys(size_t sample_count) const;

  std::shared_ptr<const RunSet> runs_;
  KeyRange range_;
  std::vector<TablePart> parts_;
  uint64_t row_bytes_ = 0;
};

// Engine::estimate_file_ratio() from the sections that intersect `range`, without I/O.
double estimate_section_file_ratio(RunSpan runs, KeyRangeView range);

}  // namespace cirrus::native_engine
