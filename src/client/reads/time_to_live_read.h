#pragma once

#include "client/attempt.h"
#include "client/read_options.h"

namespace cirrus::client {

// Returns how long `key` has until its deadline. `write` is the attempt's visible write of it.
Task<Result<std::optional<Duration>>> read_time_to_live(Attempt& attempt, Bytes key,
                                                        Result<KeyWrite> write,
                                                        Isolation isolation);

}  // namespace cirrus::client
