#pragma once

#include "client/attempt.h"

namespace cirrus::client {

// Both read the first shard of their keys at the attempt's read version, without its own writes,
// and set `request.context`. If the attempt has no read version yet, they read at an earlier
// version while they wait for it, and read again unless the resolvers confirm the result.
Task<Result<GetValueReply>> read_stored_value(Attempt& attempt, GetValueRequest& request);
Task<Result<GetRangeReply>> read_stored_rows(Attempt& attempt, ShardTarget target,
                                             GetRangeRequest& request);

}  // namespace cirrus::client
