#pragma once

#include <vector>

#include "base/key_range.h"
#include "base/packed_list.h"

namespace cirrus {

// A row of an index, with the rows to which a mapper has pointed it.
struct MappedRow {
  Bytes key;
  Bytes value;
  KeyRange mapped_range;  // One key, unless the mapper ends with "{...}".
  KeyValueList mapped_rows;
};

struct MappedRangeResult {
  std::vector<MappedRow> rows;
  bool has_more = false;  // As in RangeResult.
};

}  // namespace cirrus
