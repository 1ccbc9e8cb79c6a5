#include "roles/storage/reads/row_size_service.h"

#include "base/checksum.h"
#include "protocol/key_space.h"
#include "protocol/stored_value.h"

namespace cirrus::storage {
namespace {

// Of one request, and of one step of a count.
constexpr ScanLimits kMaxScan{4096, kMebibyte};

}  // namespace

Task<Result<MeasureRowsReply>> RowSizeService::handle_measure_rows(MeasureRowsRequest request) {
  const TenantId tenant = request.context.tenant;
  const ReadPoint point{request.context.version, request.context.is_known_committed};
  ScanLimits limits{kMaxScan.row_count,
                    std::clamp<size_t>(request.byte_limit, 1, kMaxScan.byte_count)};
  MeasureRowsReply reply;
  for (const KeyRangeView range : request.ranges) {
    CIRRUS_CO_RETURN_IF_ERROR(check_range(range.begin, range.end));
    if (!reader_.get_turns().can_run(tenant)) co_await reader_.get_turns().wait_for_turn(tenant);
    KeyRange keys = make_absolute_range(tenant, range.begin, range.end);
    ScanLimits range_limits = limits;
    Result<RowSizes> sizes = RowSizes{};
    if (range.is_single_key()) {
      sizes = co_await measure_key(std::move(keys.begin), point, request.checksum_seed);
    } else {
      sizes = co_await measure_range(std::move(keys), point, range_limits);
    }
    CIRRUS_CO_RETURN_IF_ERROR(sizes);
    limits.byte_count -= std::min<size_t>(limits.byte_count, sizes->byte_count);
    reply.ranges.push_back(*std::move(sizes));
    if (limits.byte_count == 0) break;
  }
  co_return reply;
}

Task<Result<RowSizes>> RowSizeService::measure_key(Bytes key, ReadPoint point,
                                                   uint64_t checksum_seed) {
  const Result<std::optional<Bytes>> row = co_await reader_.get(key, point);
  CIRRUS_CO_RETURN_IF_ERROR(row);
  const BytesView stored_value = OptionalValue(*row).value_or(BytesView());
  reader_.get_turns().charge_read(get_tenant_of_key(key), stored_value.size());
  if (!row->has_value()) co_return RowSizes{};
  const BytesView value = StoredValue::decode(stored_value).value;
  co_return RowSizes{.byte_count = get_relative_key(key).size() + stored_value.size(),
                     .has_header = value.size() < stored_value.size(),
                     .value_checksum = compute_checksum(value, checksum_seed)};
}

// Deducts the counted rows from `limits`.
Task<Result<RowSizes>> RowSizeService::measure_range(KeyRange range, ReadPoint point,
                                                     ScanLimits& limits) {
  const TenantId tenant = get_tenant_of_key(range.begin);
  RangeScan scan{std::move(range), point, limits};
  RowSizes sizes;
  const auto count_row = [&](BytesView absolute_key, BytesView value) {
    const BytesView key = get_relative_key(absolute_key);
    if (sizes.counted_range.end.empty()) sizes.counted_range.begin = key;
    sizes.counted_range.end.assign(key).push_back('\0');
    sizes.byte_count += key.size() + value.size();
    return true;
  };
  const Status status = co_await reader_.scan(scan, count_row);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  reader_.get_turns().charge_read(tenant, limits.byte_count - scan.limits.byte_count);
  limits = scan.limits;
  sizes.has_more = scan.is_stopped;
  co_return sizes;
}

Task<Result<uint64_t>> RowSizeService::count_absolute_bytes(KeyRange range, ReadPoint point,
                                                            uint64_t byte_limit) {
  const TenantId tenant = get_tenant_of_key(range.begin);
  uint64_t byte_count = 0;
  while (byte_count < byte_limit) {
    if (!reader_.get_turns().can_run(tenant)) co_await reader_.get_turns().wait_for_turn(tenant);
    ScanLimits limits = kMaxScan;
    const Result<RowSizes> sizes = co_await measure_range(range, point, limits);
    CIRRUS_CO_RETURN_IF_ERROR(sizes);
    byte_count += sizes->byte_count + (kMaxScan.row_count - limits.row_count) * kTenantPrefixBytes;
    if (!sizes->has_more) break;
    range.begin = make_absolute_key(tenant, sizes->counted_range.end);
  }
  co_return byte_count;
}

}  // namespace cirrus::storage
