#pragma once

#include "protocol/row_size_messages.h"
#include "roles/storage/reads/row_reader.h"
#include "rpc/service.h"

namespace cirrus::storage {

// Counts the bytes of rows exactly. It works in the turns of their tenant.
class RowSizeService {
 public:
  explicit RowSizeService(RowReader& reader) : reader_(reader) {}

  void add_handlers(rpc::Service& service) {
    service.add_handler(this, &RowSizeService::handle_measure_rows);
  }

  // `range` is absolute and within one tenant. Stops after the row that reaches `byte_limit`.
  Task<Result<uint64_t>> count_absolute_bytes(KeyRange range, ReadPoint point, uint64_t byte_limit);

 private:
  Task<Result<MeasureRowsReply>> handle_measure_rows(MeasureRowsRequest request);
  Task<Result<RowSizes>> measure_key(Bytes key, ReadPoint point, uint64_t checksum_seed);
  Task<Result<RowSizes>> measure_range(KeyRange range, ReadPoint point, ScanLimits& limits);

  RowReader& reader_;
};

}  // namespace cirrus::storage
