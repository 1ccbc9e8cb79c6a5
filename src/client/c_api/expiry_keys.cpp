#include "client/c_api/expiry_keys.h"

namespace cirrus::c_api {

Status write_time_to_live_key(Transaction& transaction, BytesView value) {
  const Result<Duration> time_to_live = parse_time_to_live(value);
  CIRRUS_RETURN_IF_ERROR(time_to_live);
  transaction.set_time_to_live(*time_to_live);
  return {};
}

Task<Result<std::optional<Bytes>>> read_time_to_live_key(Transaction& transaction, Bytes key,
                                                         Isolation isolation) {
  const Result<std::optional<Duration>> time_to_live =
      co_await transaction.get_time_to_live(key.substr(kTimeToLivePrefix.size()), isolation);
  CIRRUS_CO_RETURN_IF_ERROR(time_to_live);
  if (!time_to_live->has_value()) co_return std::nullopt;
  co_return std::to_string(**time_to_live / 1ms);
}

}  // namespace cirrus::c_api
