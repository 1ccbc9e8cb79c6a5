#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/random.h"
#include "workloads/traffic/statistics.h"
#include "workloads/traffic/store.h"
#include "workloads/violations.h"

namespace cirrus::traffic {

struct TransactionPlan {
  uint32_t tenant = 0;
  bool is_writing = false;
};

// One sequential client. Each Task is one attempt on a session that the caller has begun,
// including the commit; the caller retries it. A wrong answer is a violation, not an error.
class TrafficClient {
 public:
  virtual ~TrafficClient() = default;

  // Returns a Task while the client is not ready for its next transaction. The caller awaits it
  // outside the latencies, and asks again unless it stops, so the Task should end within a second.
  virtual std::optional<Task<>> make_wait() { return std::nullopt; }

  // Selects the transaction that the following calls of run_attempt() execute.
  virtual TransactionPlan draw_transaction() = 0;
  virtual Task<Status> run_attempt() = 0;

  // Loads one chunk of the data, or adopts what an earlier run left there.
  virtual Task<Status> prepare_chunk(size_t chunk) = 0;

  // Checks that one chunk holds every acknowledged write exactly once.
  virtual Task<Status> audit_chunk(size_t chunk) = 0;
};

// One of `count` equal shares of the traffic, in the order of the tenants' ranks. Clients that
// cover all slices evenly give the whole distribution, while each one uses few tenants.
struct TenantSlice {
  uint32_t index = 0;
  uint32_t count = 1;
};

struct ClientContext {
  Session& session;
  Violations& violations;
  Random random;
  TenantSlice tenant_slice;
  // Both are set only for a client that runs transactions.
  LoadStatistics* statistics = nullptr;
  std::function<Instant()> read_clock;
};

// A measured workload: its data, its transactions and its checks. The expected state lives in
// shared memory, so clients may run on any thread of any process forked after construction.
class Traffic {
 public:
  virtual ~Traffic() = default;

  virtual std::vector<Bytes> get_tenant_names() const = 0;

  // The data is prepared and audited in chunks, each within one tenant. The count may grow while
  // transactions run.
  virtual size_t get_chunk_count() const = 0;
  virtual uint32_t get_chunk_tenant(size_t chunk) const = 0;

  virtual std::unique_ptr<TrafficClient> make_client(ClientContext context) = 0;
};

}  // namespace cirrus::traffic
