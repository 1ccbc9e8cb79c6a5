#include "roles/commit_proxy/row_size_reader.h"

#include "base/checksum.h"
#include "cluster/replica_read.h"

namespace cirrus::commit_proxy {

Task<Result<MeasureRowsReply>> read_row_sizes(rpc::Transport& transport,
                                              std::vector<rpc::Endpoint> replicas,
                                              MeasureRowsRequest request) {
  Result<MeasureRowsReply> reply = co_await read_any_replica(transport, replicas, request);
  if (reply.is_ok()) co_return reply;

  // The last error may be that of a dead member, so any error can hide a node of 0.4.0. Those only
  // return rows, without their deadlines, which overstates the growth.
  const KeyRangeView range = *request.ranges.begin();
  GetRangeRequest read{.context = request.context,
                       .range = {Bytes(range.begin), Bytes(range.end)},
                       .byte_limit = 64 * kKibibyte};
  read.context.is_internal = true;
  const Result<GetRangeReply> rows = co_await read_any_replica(transport, replicas, read);
  CIRRUS_CO_RETURN_IF_ERROR(rows);
  RowSizes sizes{.has_more = rows->has_more};
  for (const auto& [key, value] : rows->rows) {
    if (sizes.counted_range.end.empty()) sizes.counted_range.begin = key;
    sizes.counted_range.end = get_key_after(key);
    sizes.byte_count += key.size() + value.size();
    sizes.value_checksum = compute_checksum(value, request.checksum_seed);
  }
  co_return MeasureRowsReply{{std::move(sizes)}};
}

}  // namespace cirrus::commit_proxy
