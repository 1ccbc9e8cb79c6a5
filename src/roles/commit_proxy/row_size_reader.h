#pragma once

#include "protocol/row_size_messages.h"
#include "rpc/transport.h"

namespace cirrus::commit_proxy {

// Asks one of `replicas`. It also works while a rolling upgrade has not reached any of them.
Task<Result<MeasureRowsReply>> read_row_sizes(rpc::Transport& transport,
                                              std::vector<rpc::Endpoint> replicas,
                                              MeasureRowsRequest request);

}  // namespace cirrus::commit_proxy
