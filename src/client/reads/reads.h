#pragma once

// The read operations of an attempt. Their keys are legal, and the attempt outlives their Tasks.

#include "client/attempt.h"
#include "client/key_selector.h"
#include "client/read_options.h"

namespace cirrus::client {

// The own writes that a read sees; null for none.
using WriteSnapshot = std::shared_ptr<const WriteIndex>;

// Returns the bound at which first_greater_or_equal has the selector's offset 1.
Bytes get_base_key(KeySelector selector, BytesView readable_end);

// Requires: for a serializable read, no write comes between finding `write` and the Task's start.
Task<Result<std::optional<Bytes>>> read_value(Attempt& attempt, Bytes key, Result<KeyWrite> write,
                                              Isolation isolation);
// Leaves out the server keys.
Task<Result<RangeResult>> read_range(Attempt& attempt, KeyRange range, RangeOptions options,
                                     WriteSnapshot writes);
// Requires: if `range` has server keys, the attempt is prepared, so that this is no first read.
Task<Result<RangeResult>> scan_range(Attempt& attempt, KeyRange range, RangeOptions options,
                                     WriteSnapshot writes);
Task<Result<RangeResult>> read_selected_range(Attempt& attempt, KeySelector begin, KeySelector end,
                                              RangeOptions options, WriteSnapshot writes);
Task<Result<Bytes>> read_selected_key(Attempt& attempt, KeySelector selector, Isolation isolation,
                                      WriteSnapshot writes);

// Sums the estimates of the shards. With `chunk_bytes`, shard boundaries are split keys too.
Task<Result<EstimateSizeReply>> estimate_size(Attempt& attempt, KeyRange range,
                                              uint64_t chunk_bytes);
Task<Result<std::vector<Bytes>>> find_shard_boundaries(Attempt& attempt);
Task<Result<std::vector<Address>>> find_addresses(Attempt& attempt, Bytes key);

}  // namespace cirrus::client
