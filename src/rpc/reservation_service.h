#pragma once

#include <map>

#include "rpc/memory_reservation.h"
#include "rpc/service.h"
#include "runtime/semaphore.h"

namespace cirrus::rpc {

// Grants memory reservations. Each waits for its tenant's budget and then for the node's, so a
// tenant occupies a bounded part of the node's queue however many clients it has.
class ReservationService {
 public:
  ReservationService(Transport& transport, const ClientLimits& limits);

  size_t get_reserved_bytes() const { return node_budget_.get_granted_weight(); }

 private:
  Task<> handle_reservation(ReserveMemoryRequest request, StreamWriter<Empty> writer);
  Task<> wait_for_expiration(uint64_t connection_id);
  Task<> hold_reservation(ReserveMemoryRequest request, StreamWriter<Empty>& writer);

  const ClientLimits& limits_;
  Semaphore node_budget_;
  std::map<uint64_t, Semaphore> tenant_budgets_;
  std::map<uint64_t, Condition> expirations_;  // By connection id.
  Service service_;
};

}  // namespace cirrus::rpc
