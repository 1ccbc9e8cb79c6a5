#pragma once

#include "client/mapped_range.h"
#include "client/reads/reads.h"

namespace cirrus::client {

// See Transaction::get_mapped_range().
Task<Result<MappedRangeResult>> read_mapped_range(Attempt& attempt, KeySelector begin,
                                                  KeySelector end, Bytes mapper,
                                                  RangeOptions options, WriteSnapshot writes);

}  // namespace cirrus::client
