#pragma once

// The records that end a table and that form the manifest.

#include <algorithm>
#include <optional>
#include <vector>

#include "base/fields.h"

namespace cirrus::native_engine {

// A section has the keys from `begin_key` to the next section's.
struct SectionRecord {
  Bytes begin_key;  // That of its first row or cleared range.
  uint32_t data_bytes = 0;
  uint32_t index_bytes = 0;
  uint32_t row_count = 0;
  uint32_t row_bytes = 0;  // Of the whole keys and values.
  uint32_t cleared_range_count = 0;
  uint32_t key_list_bytes = 0;
  // An estimate of the row bytes in older runs that the section has replaced or deleted.
  uint64_t hidden_bytes = 0;
  uint32_t cleared_range_bytes = 0;  // Of their bounds.
  CIRRUS_FIELDS((1, begin_key), (2, data_bytes), (3, index_bytes), (4, row_count), (5, row_bytes),
                (6, cleared_range_count), (7, key_list_bytes), (8, hidden_bytes),
                (9, cleared_range_bytes));

  // The measure of all sizes of the layout. It does not depend on compression.
  uint64_t get_weight() const {
    return uint64_t{row_bytes} + uint64_t{16} * row_count +
           std::max<uint64_t>(cleared_range_bytes, uint64_t{64} * cleared_range_count);
  }
};

// The last block of a table.
struct TableDirectory {
  std::vector<SectionRecord> sections;
  Bytes end_key;
  // Of all other blocks, so that tables with equal ends are equal; see FileFingerprint.
  uint64_t content_hash = 0;
  CIRRUS_FIELDS((1, sections), (2, end_key), (3, content_hash));
};

struct TableRecord {
  uint64_t number = 0;
  uint64_t directory_offset = 0;
  uint32_t directory_bytes = 0;
  uint64_t directory_checksum = 0;
  CIRRUS_FIELDS((1, number), (2, directory_offset), (3, directory_bytes), (4, directory_checksum));

  uint64_t get_file_bytes() const { return directory_offset + directory_bytes; }
};

// An absent bound is that of the table.
struct SliceRecord {
  TableRecord table;
  std::optional<Bytes> begin_key;
  std::optional<Bytes> end_key;
  CIRRUS_FIELDS((1, table), (2, begin_key), (3, end_key));
};

struct RunRecord {
  uint64_t id = 0;
  uint32_t tier = 0;
  std::vector<SliceRecord> slices;
  CIRRUS_FIELDS((1, id), (2, tier), (3, slices));
};

struct ManifestRecord {
  uint64_t sequence_number = 0;
  uint64_t next_table_number = 0;
  std::vector<RunRecord> runs;  // The newest first.
  CIRRUS_FIELDS((1, sequence_number), (2, next_table_number), (3, runs));
};

}  // namespace cirrus::native_engine
