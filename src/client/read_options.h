#pragma once

#include <cstdint>

#include "base/packed_list.h"
#include "protocol/key_space.h"

namespace cirrus {

enum class Isolation : uint8_t {
  serializable,
  snapshot,  // The read adds no conflict range.
};

struct RangeOptions {
  uint32_t row_limit = 0;   // 0 means no limit.
  uint32_t byte_limit = 0;  // The read stops after the row that reaches it. 0 means no limit.
  bool is_reverse = false;
  Isolation isolation = Isolation::serializable;
};

struct RangeResult {
  KeyValueList rows;
  // True only if a limit was reached. The rest of the range may still be empty.
  bool has_more = false;
};

}  // namespace cirrus
