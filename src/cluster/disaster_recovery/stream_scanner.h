#pragma once

#include "cluster/disaster_recovery/moved_rows.h"
#include "cluster/view_holder.h"
#include "rpc/transport.h"

namespace cirrus {

// Reads the streams of `plan` as far as the running logs supply them. Fails if a log that holds the
// next versions is too slow; the message completes the phrase "waiting for".
Task<Result<StreamScans>> scan_streams(rpc::Transport& transport, ViewHolder& views,
                                       StreamScanPlan plan);

}  // namespace cirrus
