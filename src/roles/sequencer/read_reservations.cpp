#include "roles/sequencer/read_reservations.h"

#include <algorithm>

namespace cirrus::sequencer {
namespace {

constexpr Duration kMaxWait = 3s;  // Includes the wait at the resolvers.
constexpr size_t kMaxWaiterCount = 100'000;

}  // namespace

std::optional<WaiterId> ReadReservations::admit_transaction(const ConflictRanges& transaction,
                                                            Instant now) {
  const auto entry = tenants_.find(transaction.tenant);
  if (entry == tenants_.end()) return std::nullopt;
  const auto blocker = entry->second.reservations.admit_transaction(transaction, now);
  update_deadline(transaction.tenant, now);
  return blocker;
}

std::optional<WaiterId> ReadReservations::add_waiter(ReservationWait wait, Instant now) {
  if (!wait.blocker.has_value() && !wait.request.has_value()) return std::nullopt;
  if (wait.request.has_value() && !wait.request->is_tenant_change) {
    ReservationRequest& request = *wait.request;
    if (const CoveringRanges* reads = last_reads_.find(request.retry_id))
      cover_moved_reads(request, *reads);
    last_reads_.set(request.retry_id, request.exact_reads.value_or(request.reads));
  }
  TenantState& state = tenants_[wait.tenant];
  std::optional<WaiterId> id;
  // A tenant may take only as many entries as remain free.
  if (waiter_count_ + state.waiter_deadlines.size() < kMaxWaiterCount) {
    id = ++last_waiter_id_;
    ++waiter_count_;
    const Instant deadline =
        std::min(state.reservations.add_waiter(*id, wait.blocker, std::move(wait.request), now),
                 wait.rejection_time + kMaxWait);
    state.waiter_deadlines.emplace(*id, deadline);
    state.waiters_by_deadline.emplace(deadline, *id);
  }
  update_deadline(wait.tenant, now);
  return id;
}

std::vector<WaiterId> ReadReservations::release_waiters(Version granted_version, Instant now) {
  std::vector<WaiterId> released_waiters;
  while (get_deadline() <= now) {
    const TenantId tenant = deadlines_.begin()->second;
    TenantState& state = tenants_.at(tenant);
    const auto release_waiter = [&](WaiterId id) {
      const auto deadline = state.waiter_deadlines.extract(id);
      if (deadline.empty()) return;
      state.waiters_by_deadline.erase({deadline.mapped(), id});
      state.reservations.remove_request(id);
      --waiter_count_;
      released_waiters.push_back(id);
    };
    std::ranges::for_each(state.reservations.release_waiters(granted_version, now), release_waiter);
    while (!state.waiters_by_deadline.empty() && state.waiters_by_deadline.begin()->first <= now) {
      release_waiter(state.waiters_by_deadline.begin()->second);
    }
    update_deadline(tenant, now);
  }
  return released_waiters;
}

void ReadReservations::update_deadline(TenantId tenant, Instant now) {
  TenantState& state = tenants_.at(tenant);
  Instant deadline = state.reservations.get_deadline(now).value_or(Instant::max());
  if (!state.waiters_by_deadline.empty()) {
    deadline = std::min(deadline, state.waiters_by_deadline.begin()->first);
  }
  deadlines_.erase({std::exchange(state.deadline, deadline), tenant});
  if (deadline == Instant::max()) {
    tenants_.erase(tenant);
  } else {
    deadlines_.emplace(deadline, tenant);
  }
}

}  // namespace cirrus::sequencer
