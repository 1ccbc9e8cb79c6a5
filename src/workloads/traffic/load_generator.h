#pragma once

#include <functional>
#include <span>
#include <vector>

#include "runtime/runtime.h"
#include "workloads/traffic/statistics.h"
#include "workloads/traffic/traffic.h"

namespace cirrus::traffic {

struct LoadOptions {
  uint64_t seed = 1;
  // In an open loop, the limit on concurrent transactions; later arrivals wait, and that counts
  // as latency.
  uint32_t client_count = 1;
  // Poisson arrivals at this rate. 0 means a closed loop.
  double rate_per_second = 0;
  // Restarts an attempt that conflicted without calling on_error(). It is off because the standard
  // retry loop calls it; set it to measure clients that bypass the loop (journal/contention.md).
  bool is_retry_immediate = false;
  TenantSlice tenant_slice;
};

// What a LoadGenerator drives and reports to.
struct LoadContext {
  Traffic& traffic;
  Store& store;
  LoadStatistics& statistics;
  Violations& violations;
  std::function<bool()> is_stopping;
  // For latencies. It may be finer than Runtime::get_time(), which is constant within a turn.
  std::function<Instant()> read_clock;
  // One for each client, or empty.
  std::span<Count> client_commit_counts;
};

// Runs the clients of one event loop, each with the standard retry loop.
class LoadGenerator {
 public:
  LoadGenerator(LoadContext context, const LoadOptions& options);

  // Returns once is_stopping() holds and the running transactions have committed. An error that
  // cannot be retried is a violation, and ends its client.
  Task<> run();

 private:
  Task<> run_client(uint32_t index);
  Task<> wake_clients_for_arrivals();
  Instant take_arrival();

  LoadContext context_;
  LoadOptions options_;
  Random random_;
  Instant next_arrival_;
  // Each element receives the scheduled time of the client's next transaction.
  struct IdleClient {
    Condition is_assigned;
    Instant start_time;
  };
  std::vector<IdleClient*> idle_clients_;
  Condition has_idle_client_;
};

enum class ChunkAction : uint8_t { prepare, audit };

// Processes chunks one at a time, with retries, until `take_chunk` returns an index past the last.
Task<Status> process_chunks(Traffic& traffic, Store& store, ChunkAction action,
                            std::function<size_t()> take_chunk, Violations& violations,
                            uint64_t seed);

}  // namespace cirrus::traffic
