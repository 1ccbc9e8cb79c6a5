#include "restore/lease_holder.h"

#include "runtime/combinators.h"

namespace cirrus::restore {
namespace {

// After this time, the expiry of the lease deletes the staging tenants instead.
constexpr Duration kAbortTimeout = 10s;
constexpr Duration kRenewalInterval = 10s;

}  // namespace

LeaseHolder::LeaseHolder(Database& database, uint64_t store_id)
    : client_(database),
      restore_(database.get_runtime().get_random().draw_bits()),
      store_id_(store_id),
      renewals_(database.get_runtime().get_scheduler()) {}

Task<Status> LeaseHolder::acquire_lease() {
  const Result<BeginRestoreReply> reply =
      co_await client_.begin_restore({.restore = restore_, .store_id = store_id_});
  CIRRUS_CO_RETURN_IF_ERROR(reply);
  renewals_.spawn(renew_periodically());
  co_return Status();
}

Task<Status> LeaseHolder::adopt_restore(RestoreId restore) {
  const Status status = co_await client_.renew_restore(restore);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_await abort_restore();
  restore_ = restore;
  status_ = {};
  renewals_.spawn(renew_periodically());
  co_return Status();
}

Task<> LeaseHolder::abort_restore() {
  end_renewals();
  co_await run_with_timeout(client_.abort_restore(restore_), kAbortTimeout);
}

Task<Status> LeaseHolder::wait_for_loss() {
  while (status_.is_ok()) co_await lost_.wait();
  co_return status_;
}

Task<> LeaseHolder::renew_periodically() {
  while (status_.is_ok()) {
    co_await sleep_for(kRenewalInterval);
    const Status status = co_await client_.renew_restore(restore_);
    if (is_lease_lost(status)) status_ = status;
  }
  lost_.notify_all();
}

}  // namespace cirrus::restore
