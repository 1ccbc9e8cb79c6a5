#include "restore/batch_markers.h"

#include "runtime/combinators.h"

namespace cirrus::restore {
namespace {

// The marker of a batch is this key followed by the batch's index.
constexpr BytesView kFingerprintKey = "\xff/restore/";
constexpr BytesView kMarkerKeyEnd = "\xff/restore0";

Task<Result<RangeResult>> read_reserved_key(Transaction& transaction, BytesView key) {
  transaction.enable_system_key_reads();
  return transaction.get_range(make_single_key_range(key));
}

}  // namespace

Task<Status> write_fingerprint(Transaction& transaction, Bytes fingerprint) {
  transaction.enable_system_key_writes();
  transaction.set(kFingerprintKey, fingerprint);
  co_return Status();
}

Task<Status> check_fingerprint(Transaction& transaction, Bytes fingerprint) {
  const Result<RangeResult> stored = co_await read_reserved_key(transaction, kFingerprintKey);
  CIRRUS_CO_RETURN_IF_ERROR(stored);
  if (!stored->rows.empty() && stored->rows.begin()->value == fingerprint) co_return Status();
  co_return make_error(ErrorCode::tenant_not_found,
                       "the staging tenant is not open for this restore; another command may have "
                       "completed it");
}

Task<Status> remove_markers(Transaction& transaction) {
  transaction.enable_system_key_writes();
  transaction.clear_range(kFingerprintKey, kMarkerKeyEnd);
  co_return Status();
}

Task<Result<bool>> claim_batch(Transaction& transaction, Bytes fingerprint, uint64_t batch_index) {
  const Bytes key = concatenate(kFingerprintKey, encode_big_endian(batch_index));
  std::optional<Result<RangeResult>> marker;
  TaskGroup marker_read(co_await GetScheduler{});
  marker_read.spawn(store_result(read_reserved_key(transaction, key), marker));
  const Status status = co_await check_fingerprint(transaction, std::move(fingerprint));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_await marker_read.join();
  CIRRUS_CO_RETURN_IF_ERROR(*marker);
  if (!(*marker)->rows.empty()) co_return false;
  transaction.enable_system_key_writes();
  transaction.set(key, "");
  co_return true;
}

}  // namespace cirrus::restore
